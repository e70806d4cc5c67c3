"""Recomputes the progress monitor's alarms from the observations."""

from functools import partial

import numpy as np

from gact.arrays import BoolArray
from gact.checks.guard.kernels import MASK_SESSION_COUNT, NONEMPTY_BIT, OMISSION_STATE_WIDTH
from gact.checks.guard.rules import is_rule_enabled
from gact.checks.scanning.compiled import guard_kernels
from gact.checks.scanning.decisions import Decisions, NodeValues
from gact.evidence.entries import Observation
from gact.evidence.manifest import Manifest


class AlarmModel:
    def __init__(self, manifest: Manifest) -> None:
        spec, node_count = manifest.spec, manifest.spec.cluster.node_count
        self._guard = spec.guard
        self._protocol = protocol = manifest.get_protocol()
        self._max_age_us = 1000 * (
            spec.guard.max_pending_age_ms or 2 * spec.cluster.base_timeout_ms
        )
        self._last_values = NodeValues(node_count)
        # By the first of MASK_SESSION_COUNT sessions.
        self._omission_states = {
            session: np.zeros(node_count * OMISSION_STATE_WIDTH, np.int64)
            for session in range(0, spec.load.session_count, MASK_SESSION_COUNT)
        }
        self._digit_tables = [
            bytes(b"01"[count >= minimum] for count in range(256))
            for minimum in (1, protocol.busy_command_count)
        ]

    def match_alarms(self, decisions: Decisions) -> dict[str, BoolArray]:
        """Return, for each enabled alarm, the evaluations at which its condition holds."""
        values, is_certified = self._last_values, decisions.is_certified
        has_failed = ~is_certified & ~decisions.is_start
        was_advised = decisions.match_observations(lambda item: item.was_previous_leader_advised)
        was_seen = decisions.match_observations(lambda item: item.was_previous_leader_seen)
        is_slow = is_certified & (decisions.previous_rounds_us > self._protocol.slow_round_us)
        is_short = decisions.timeouts_ms < decisions.baseline_timeouts_ms
        was_short = decisions.shift_column(is_short, values["shortened"])
        is_regular = is_certified & decisions.match_observations(lambda item: item.is_caught_up)
        since_us = decisions.fill_forward(decisions.times_us, ~is_regular, values["certified"])
        ages_us = decisions.varying_fields["oldest_pending_age_us"]
        alarms = {
            "advised-leader-failed": has_failed & was_advised,
            "advised-leader-slow": is_slow & was_advised,
            "premature-timeout": has_failed & was_short & was_seen,
            "pending-too-old": np.minimum(ages_us, decisions.times_us - since_us)
            > self._max_age_us,
            "session-omitted": self._find_omissions(decisions, was_advised),
        }
        return {name: rows for name, rows in alarms.items() if is_rule_enabled(self._guard, name)}

    def _find_omissions(self, decisions: Decisions, was_advised: BoolArray) -> BoolArray:
        is_judged = was_advised & ((decisions.rounds - 1) % self._protocol.view_round_count == 0)
        is_omitted = np.zeros(len(decisions.rows), np.bool_)
        for session, state in self._omission_states.items():
            present_masks, busy_masks = (
                decisions.map_observations(partial(_build_mask, table, session))
                for table in self._digit_tables
            )
            present_masks |= decisions.map_observations(
                lambda item: NONEMPTY_BIT * any(item.block_session_counts)
            )
            guard_kernels.find_omissions(
                decisions.bounds,
                len(decisions.bounds) - 1,
                decisions.is_start.view(np.uint8),
                decisions.has_committed.view(np.uint8),
                is_judged.view(np.uint8),
                present_masks,
                busy_masks,
                state,
                is_omitted.view(np.uint8),
            )
        return is_omitted


def _build_mask(digit_table: bytes, first_session: int, observation: Observation) -> int:
    """`digit_table` maps a session's command count to its binary digit."""
    counts = observation.block_session_counts[first_session : first_session + MASK_SESSION_COUNT]
    return int(b"0" + counts[::-1].translate(digit_table), 2)
