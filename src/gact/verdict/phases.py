"""Cuts a run into phases at the transitions of its schedules, which all arms share."""

from itertools import pairwise
from math import ceil, floor

from msgspec import Struct

from gact.faults.windows import iterate_disturbed_windows_s
from gact.spec.experiment import ExperimentSpec

# In base timeouts. A disturbance also delays the commands that are in flight when it starts, and
# those that arrive while the cluster recovers.
_LEAD_TIMEOUT_COUNT = 1
_SETTLING_TIMEOUT_COUNT = 5
_MIN_LENGTH_TIMEOUT_COUNT = 15
_MAX_PHASE_COUNT = 60


class Phase(Struct, frozen=True):
    start_s: int
    end_s: int
    is_quiet: bool  # no fault, Byzantine window or burst overlaps it


def compute_min_phase_length_s(spec: ExperimentSpec) -> int:
    min_length_s = _MIN_LENGTH_TIMEOUT_COUNT * spec.cluster.base_timeout_ms / 1000
    return ceil(max(min_length_s, ceil(spec.duration_s) / _MAX_PHASE_COUNT))


def list_phases(spec: ExperimentSpec) -> list[Phase]:
    timeout_s, duration_s = spec.cluster.base_timeout_ms / 1000, ceil(spec.duration_s)
    lead_s, settling_s = _LEAD_TIMEOUT_COUNT * timeout_s, _SETTLING_TIMEOUT_COUNT * timeout_s
    windows_s = [
        (floor(start_s - lead_s), ceil(end_s + settling_s))
        for start_s, end_s in iterate_disturbed_windows_s(spec)
        if start_s < spec.duration_s + spec.drain_timeout_s
    ]
    transitions = {(window_s[is_end], is_end) for window_s in windows_s for is_end in (False, True)}
    boundaries_s, min_length_s = [0], compute_min_phase_length_s(spec)
    for time_s, is_end in sorted(transitions):
        earliest_s = boundaries_s[-1] + min_length_s
        if is_end and time_s > boundaries_s[-1]:
            # Extending a short disturbed phase leaves the rest of the next phase quiet.
            time_s = max(time_s, earliest_s)
        if earliest_s <= time_s <= duration_s - min_length_s:
            boundaries_s.append(time_s)
    return [
        Phase(
            start_s,
            min(end_s, duration_s),
            not any(first_s < end_s and last_s > start_s for first_s, last_s in windows_s),
        )
        for start_s, end_s in pairwise([*boundaries_s, duration_s + ceil(spec.drain_timeout_s)])
    ]
