"""The states that a run's guards reached, as features that are read from its trace.

A feature is a text. One with a count has its order of magnitude, so that a state which is reached
much more often is a new feature.
"""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from msgspec import Struct

from gact.core.hint_fields import NumberField
from gact.evidence.entries import Balance, Observation, RecordedOutcome
from gact.evidence.reader import iterate_segments
from gact.evidence.segment import Segment
from gact.spec.experiment import ExperimentSpec

_TIMER_FRACTIONS = (0.5, 0.75, 0.9, 1.0)  # of the timeout, that a certified round took
_BALANCE_FRACTIONS = (-4, -2, -1, 0, 0.5)  # of a budget's capacity


class Coverage(Struct, frozen=True):
    features: tuple[str, ...] = ()
    uses: tuple[str, ...] = ()  # the hint fields that took effect; a number has its direction


def measure_coverage(run_directory: Path, spec: ExperimentSpec) -> Coverage:
    counts, uses = Counter[str](), set[str]()
    for segment in iterate_segments(run_directory):
        uses.update(*map(_list_uses, segment.list_entries(RecordedOutcome)))
        for features in (_iterate_decisions(segment), _iterate_balances(segment, spec)):
            for name, count in features:
                counts[name] += count
    node_count = spec.cluster.node_count
    # The levels are: some nodes once, each node up to 3 times, up to 15 times and so on.
    levels = {name: ((count // node_count).bit_length() + 1) // 2 for name, count in counts.items()}
    return Coverage(tuple(sorted(f"{x} *{level}" for x, level in levels.items())), (*sorted(uses),))


def _list_uses(outcome: RecordedOutcome) -> list[str]:
    uses = []
    for field in outcome.list_advised_fields():
        if isinstance(field, NumberField):
            is_higher = getattr(outcome, field.name) >= outcome.get_baseline_value(field)
            uses.append(f"{field.comparatives[is_higher]} {field.noun}")
        else:
            uses.append(field.noun)
    return uses


def _iterate_decisions(segment: Segment) -> Iterator[tuple[str, int]]:
    """An evaluation's observation describes the round that the node's previous outcome governed."""
    rows = segment.find_rows(RecordedOutcome)
    outcomes = segment.indexes[rows]
    observations = segment.indexes[segment.find_rows(Observation)]
    timeouts_us = segment.map_entries(RecordedOutcome, _get_timeout_us)[outcomes]
    timer_levels = np.searchsorted(_TIMER_FRACTIONS, segment.values[rows[1:]] / timeouts_us[:-1])
    is_same_node = np.diff(segment.row_ends.searchsorted(rows, "right")) == 0
    columns = outcomes[:-1], observations[1:], outcomes[1:], timer_levels
    cases = Counter(zip(*(column[is_same_node].tolist() for column in columns), strict=True))
    for (*indexes, timer_level), count in cases.items():
        previous, observation, outcome = (segment.entries[index] for index in indexes)
        names = _iterate_features(previous, observation, outcome, timer_level)
        yield from ((name, count) for name in names)


def _get_timeout_us(outcome: RecordedOutcome) -> int:
    """A per-node timeout is stored elsewhere, and counts as the baseline's."""
    return 1000 * (outcome.timeout_ms if outcome.timeout_ms > 0 else outcome.baseline_timeout_ms)


def _iterate_features(
    previous: RecordedOutcome, observation: Observation, outcome: RecordedOutcome, timer_level: int
) -> Iterator[str]:
    yield from (f"limit {name}" for name in outcome.limits)
    yield from (f"rejected by {name}" for hint in outcome.hints for name in hint.rules)
    if outcome.mode != previous.mode:
        yield f"switch by {outcome.mode_reason}"
    elif outcome.mode == "baseline" and outcome.mode_reason != "start":
        yield "streak" if any(not hint.rules for hint in outcome.hints) else "miss"
    events = []
    if observation.trigger in ("timeout", "tc"):
        events.append(f"{observation.trigger} of view {min(observation.failed_view_count, 3)}")
    elif timer_level:
        events.append(f"timer level {timer_level}")
    if observation.is_block_full:
        events.append("full block")
    if events:
        causes = _list_uses(previous) + ["advised leader"] * observation.was_previous_leader_advised
        yield from (f"{event} under {cause}" for event in events for cause in causes)


def _iterate_balances(segment: Segment, spec: ExperimentSpec) -> Iterator[tuple[str, int]]:
    rows = segment.find_rows(Balance)
    fractions = segment.values[rows] / (1000 * spec.cluster.base_timeout_ms)
    levels = np.searchsorted(_BALANCE_FRACTIONS, fractions)
    cases = Counter(zip(segment.indexes[rows].tolist(), levels.tolist(), strict=True))
    for (index, level), count in cases.items():
        yield f"budget {segment.entries[index].use} level {level}", count
