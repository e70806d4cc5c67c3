"""Estimates the temporary files of a simulation, by following `gact.runtime.sim.spilling`."""

from typing import NamedTuple

from gact.campaign.estimates.costs import CostTerms
from gact.faults.windows import iterate_single_faults
from gact.spec.experiment import ExperimentSpec
from gact.spec.faults import SIGNAL_KINDS

_FILE_BYTES = 16 << 20  # a file is deleted only with its last value
_MAX_RESIDENT_BYTES = 128 << 20
_READ_COMMAND_BYTES = 20


class SpillEstimate(NamedTuple):
    file_bytes: float
    resident_bytes: float  # of the snapshots that only stopped nodes use


def estimate_spill(spec: ExperimentSpec, quantities: CostTerms) -> SpillEstimate:
    """Files hold the snapshots of stopped nodes."""
    cluster, load, duration_s = spec.cluster, spec.load, spec.duration_s
    state_bytes, round_s = quantities.state_bytes, duration_s / quantities.rounds
    write_bytes = quantities.command_bytes * (1 - load.read_fraction)
    payload_bytes = write_bytes + quantities.commands * _READ_COMMAND_BYTES
    log_bytes = max(cluster.snapshot_interval_bytes, 2 * state_bytes)
    block_count = cluster.snapshot_interval_block_count * (
        1 + state_bytes // cluster.snapshot_interval_bytes
    )
    interval_s = min(duration_s * log_bytes / max(payload_bytes, log_bytes), block_count * round_s)

    total_count, concurrent_count = _count_old_snapshots(spec, interval_s)
    resident_count = max(
        0, _MAX_RESIDENT_BYTES // (state_bytes + cluster.snapshot_interval_bytes) - 2
    )
    if concurrent_count <= resident_count:
        total_count = resident_count = concurrent_count
    written_bytes = state_bytes * (total_count - resident_count)
    live_bytes = state_bytes * (concurrent_count - resident_count)
    return SpillEstimate(min(written_bytes, live_bytes + _FILE_BYTES), state_bytes * resident_count)


def _count_old_snapshots(spec: ExperimentSpec, interval_s: float) -> tuple[int, int]:
    """Return how many snapshots stopped nodes outdate in all, and how many at most at once."""
    ends: dict[int, float] = {}  # by the snapshot's index; in intervals
    for fault in iterate_single_faults(spec):
        start, end = (min(time_s, spec.duration_s) / interval_s for time_s in fault.window_s)
        if fault.kind in (*SIGNAL_KINDS, "partition") and end > start + 1:
            ends[int(start)] = max(end, ends.get(int(start), 0))
    counts = (sum(other <= index < end for other, end in ends.items()) for index in ends)
    return len(ends), max(counts, default=0)
