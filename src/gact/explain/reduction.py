"""Shrinks a set of hints for as long as it still causes most of the effect."""

from collections.abc import Callable, Sequence
from math import ceil, inf

from msgspec.structs import replace

from gact.explain.masks import HintSet
from gact.explain.trials import Trial
from gact.spec.advisor import HintField

MIN_SHARE = 0.5
"""Of the effect of all hints, a sufficient set has at least this much."""

# Each stage retains this much of the effect that it started with. A single threshold would let the
# first bisection use all the slack, and leave none for the later stages' noise.
_FIELD_RETENTION = 0.75
# A metric can saturate, as the stall time does once most views fail, and hide most of what a field
# adds. So a field stays if its removal lowers the effect at all, and the excess latency much.
_NOISE_RETENTION = 0.99
_LATENCY_RETENTION = 2 / 3
_NODE_RETENTION = 0.8
_TIME_RETENTION = 0.9
_TIME_STEP_COUNT = 10  # a bisection ends at this fraction of the window
_MAX_NODE_GROUP_COUNT = 4
_MAX_NODE_PART_COUNT = 4


class BudgetExhaustedError(Exception):
    pass


class Reducer:
    """`run_trial` simulates only a set, and returns a trial whose value is its effect's share.

    Its `latency_mean_ms` is the excess over that with no hints. A harm that begins more than
    `margin_s` after the one in `start` is another harm.
    """

    def __init__(
        self,
        start: Trial,
        run_trial: Callable[[HintSet], Trial],
        requires_fields: bool = True,
        margin_s: float = inf,
    ) -> None:
        self.best = start
        self._onset_s, self._margin_s = start.onset_s, margin_s
        self._requires_fields = requires_fields
        self.recipients = frozenset[int]()  # the nodes before arbitrary parts were removed
        self._run_trial = run_trial
        self._required_share = 1.0

    def reduce_set(
        self, effective_fields: Sequence[HintField], likely_window_s: tuple[int, int]
    ) -> bool:
        """Return False if `run_trial` raised BudgetExhaustedError before the end."""
        try:
            self._start_stage(_TIME_RETENTION)
            self._try_set(replace(self.best.hint_set, window_s=likely_window_s))
            self._start_stage(_FIELD_RETENTION)
            self._try_fields(effective_fields)
            self._remove_fields()
            self._remove_node_groups()
            self._start_stage(_TIME_RETENTION)
            latest_start_s = self._bisect_bound(self.best.hint_set.window_s[1], is_start=True)
            self._start_stage(_TIME_RETENTION)
            self._bisect_bound(self.best.hint_set.window_s[0], is_start=False)
            self._bisect_bound(min(latest_start_s, self.best.hint_set.window_s[1]), is_start=True)
            # Within the shorter window, other hints have less time to change the outcome by chance.
            self._start_stage(_FIELD_RETENTION)
            self._remove_fields()
            self._remove_node_groups()
            self._remove_node_parts()
        except BudgetExhaustedError:
            return False
        return True

    def _start_stage(self, retention: float) -> None:
        self._required_share = max(MIN_SHARE, retention * min(1.0, self.best.value))

    def _try_set(self, candidate: HintSet) -> bool:
        current = self.best.hint_set
        if not (candidate.nodes and (candidate.fields or not self._requires_fields)):
            return False
        if candidate == current:
            return False
        trial = self._run_trial(candidate)
        lacks_cause = candidate.fields != current.fields and self._is_weaker(trial)
        if trial.value >= self._required_share and not lacks_cause and self._has_same_harm(trial):
            self.best = trial
        return self.best is trial

    def _has_same_harm(self, trial: Trial) -> bool:
        """Hints that follow the harm's onset can prolong it, but what they start is a new harm."""
        starts_new_harm = self._onset_s < trial.hint_set.window_s[0] < trial.onset_s
        return trial.onset_s <= self._onset_s + self._margin_s and not starts_new_harm

    def _is_weaker(self, trial: Trial) -> bool:
        excess_ms = self.best.latency_mean_ms
        return (
            trial.value < _NOISE_RETENTION * self.best.value
            and excess_ms != 0
            and trial.latency_mean_ms / excess_ms < _LATENCY_RETENTION
        )

    def _try_fields(self, names: Sequence[HintField]) -> bool:
        current = self.best.hint_set
        fields = tuple(name for name in current.fields if name in names)
        return self._try_set(replace(current, fields=fields))

    def _try_removal(self, nodes: frozenset[int]) -> bool:
        return self._try_set(replace(self.best.hint_set, nodes=self.best.hint_set.nodes - nodes))

    def _remove_fields(self) -> None:
        for removed in reversed(self.best.hint_set.fields):
            self._try_fields([name for name in self.best.hint_set.fields if name != removed])

    def _remove_node_groups(self) -> None:
        self._start_stage(_NODE_RETENTION)
        if len(self.best.node_groups) <= _MAX_NODE_GROUP_COUNT:
            for group in self.best.node_groups:
                self._try_removal(group)

    def _remove_node_parts(self) -> None:
        """Remove halves and then quarters, as delta debugging removes complements."""
        self._start_stage(_NODE_RETENTION)
        self.recipients, part_count = self.best.hint_set.nodes, 2
        while part_count <= _MAX_NODE_PART_COUNT:
            nodes = sorted(self.best.hint_set.nodes, reverse=True)
            size = ceil(len(nodes) / part_count)
            parts = (frozenset(nodes[start : start + size]) for start in range(0, len(nodes), size))
            was_removed = any(map(self._try_removal, parts))
            part_count = max(2, part_count - 1) if was_removed else 2 * part_count

    def _bisect_bound(self, insufficient_s: int, is_start: bool) -> int:
        """Move a bound toward `insufficient_s`, and return the nearest insufficient value."""
        while True:
            start_s, end_s = self.best.hint_set.window_s
            sufficient_s = start_s if is_start else end_s
            distance_s = insufficient_s - start_s if is_start else end_s - insufficient_s
            if distance_s <= max(1, (end_s - start_s) / _TIME_STEP_COUNT):
                return insufficient_s
            middle_s = (sufficient_s + insufficient_s) // 2
            window_s = (middle_s, end_s) if is_start else (start_s, middle_s)
            if not self._try_set(replace(self.best.hint_set, window_s=window_s)):
                insufficient_s = middle_s
