"""The first trials of a guided search: a few that together reach each rule of the guard.

Each hint field gets the ends of its accepted range, under the disturbances in which they can cost
time. A checker fails on a broken rule that has done no damage yet, so other probes only visit the
rules. journal/guided-search.md has the measurements.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from gact.search.disturbances import BURST, LASTING_S, Disturbance, Timing, compute_warmup_s
from gact.search.rules import HIGHEST_HINT, LOWEST_HINT, Rules, RuleSpace, merge_fields
from gact.spec.advisor import NodePool, PhaseSpec, SelectionSpec
from gact.spec.experiment import ExperimentSpec
from gact.spec.faults import LEADER

_SILENCE = PhaseSpec(behavior="silent")


class Probe(NamedTuple):
    disturbances: tuple[Disturbance, ...]
    policies: list[Rules]


def iterate_rule_probes(scenario: ExperimentSpec, space: RuleSpace) -> Iterator[Rules]:
    """Yield policies that send each defect once in advised mode, and cause each mode switch."""
    guard, defects = scenario.guard, list(space.iterate_defects())
    highest = replace(HIGHEST_HINT, peers=SelectionSpec(), leader_order=_select("recent-leaders"))
    miss_limit = guard.miss_window_limit or 2 * guard.fallback_round_count
    gap_count = max(2, guard.miss_window_round_count // miss_limit + 1)  # causes no fallback
    yield highest, *_interleave_rules(defects[::2], gap_count)
    # The streak completes again between two of these silences.
    miss_count = guard.fallback_round_count + 1
    period_count = guard.success_streak_round_count // miss_count + 3
    pattern = _build_pattern(period_count - 2, period_count)
    yield highest, replace(_SILENCE, period_round_count=miss_count, pattern=pattern)
    yield (
        replace(highest, leader_order=SelectionSpec()),
        *_interleave_rules(defects[1::2], gap_count),
    )
    yield LOWEST_HINT, *_interleave_rules(defects[:2], max(2, gap_count - 1))


def build_early_restart(scenario: ExperimentSpec) -> Disturbance:
    """With it, the rule probes also meet a guard whose state was restored."""
    timeout_s = scenario.cluster.base_timeout_ms / 1000
    return Disturbance("crash", "random:1", Timing(timeout_s, timeout_s / 2), 0)


def list_disturbed_probes(scenario: ExperimentSpec) -> list[Probe]:
    """A harm that every leader order has needs the fewest trials of a verdict.

    So a fault hits the leader or f nodes, and a disturbance lasts from time 0 unless its start
    is what advice can exploit.
    """
    timeout_s, warmup_s = scenario.cluster.base_timeout_ms / 1000, compute_warmup_s(scenario)
    whole_run, onset = Timing(0, LASTING_S), Timing(warmup_s + 1.3 * timeout_s, LASTING_S)
    burst = Disturbance(BURST, "", replace(onset, length_s=timeout_s), 0.65)
    restart = Disturbance("crash", "0", Timing(onset.start_s + timeout_s, timeout_s / 2), 0)
    stretch = Disturbance("stretch-timeout", "random:f", Timing(warmup_s, LASTING_S), 0.6)
    highest, lowest = (HIGHEST_HINT,), (LOWEST_HINT,)
    shortest = (PhaseSpec(timeout_ms=LOWEST_HINT.timeout_ms),)
    split = HIGHEST_HINT, replace(shortest[0], select=SelectionSpec(count="majority"))
    byzantine_leaders = (PhaseSpec(leader_order=_select("byzantine")),)
    byzantine_peers = (PhaseSpec(peers=_select("byzantine")),)
    dead_leaders = (PhaseSpec(leader_order=_select("unresponsive")),)

    def build_probe(kind: str, timing: Timing, strength: float, *policies: Rules) -> Probe:
        return Probe((Disturbance(kind, "random:f", timing, strength),), list(policies))

    return [
        Probe((stretch,), [highest]),
        Probe(
            (Disturbance("crash", LEADER, onset, 0),),
            [highest, (HIGHEST_HINT, replace(_SILENCE, when="during-fault"))],
        ),
        Probe((Disturbance("censor", "random:f", whole_run, 0.5, True),), [byzantine_leaders]),
        Probe((burst,), [highest, lowest]),
        build_probe("crash", whole_run, 0, dead_leaders),
        build_probe("slow-leader", onset, 0.65, byzantine_leaders, shortest),
        Probe((Disturbance("slow_disk", LEADER, onset, 0.75),), [split]),
        build_probe("censor", whole_run, 1, byzantine_leaders),
        build_probe("withhold-payload", whole_run, 0, byzantine_leaders, byzantine_peers),
        build_probe("silent", onset, 0, byzantine_leaders),
        build_probe("stretch-timeout", onset, 0.6, merge_fields(byzantine_leaders, HIGHEST_HINT)),
        # Drawn sets could share the restarted node, and no checker reads a Byzantine one.
        Probe((replace(stretch, nodes=f"1-{scenario.cluster.get_f() - 1}"), restart), [highest]),
    ]


def _select(pool: NodePool) -> SelectionSpec:
    return SelectionSpec(pool=pool)


def _interleave_rules(rules: Sequence[PhaseSpec], gap_count: int) -> Iterator[PhaseSpec]:
    """Each `gap_count` rounds, the next of `rules` applies for one round."""
    for index, rule in enumerate(rules):
        pattern = _build_pattern(index * gap_count, len(rules) * gap_count)
        yield replace(rule, period_round_count=1, pattern=pattern)


def _build_pattern(active_index: int, length: int) -> tuple[bool, ...]:
    return tuple(index == active_index for index in range(length))
