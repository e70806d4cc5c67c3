"""Detects a run whose cluster did not commit the offered load."""

from itertools import pairwise

import numpy as np

from gact.checks.checked_run import STALL_TIMEOUT_FRACTION, CheckedRun
from gact.checks.metrics.disturbances import QuorumClock
from gact.checks.scanning.delays import get_end_us
from gact.checks.scanning.faults import Interval
from gact.units import convert_to_us

OVERLOAD = "could not carry the load"
HALT = "halted"
_MAX_UNACKNOWLEDGED_FRACTION = 0.05
# A command that is younger than this many base timeouts at the run's end may be in flight.
_IN_FLIGHT_TIMEOUT_COUNT = 5
_PART_COUNT = 4


def list_excused_halts(run: CheckedRun) -> list[Interval]:
    """Return the stalls after the last commit in each of `run.excess_fault_intervals`."""
    stall_us = STALL_TIMEOUT_FRACTION * 1000 * run.manifest.spec.cluster.base_timeout_ms
    edges_us = np.concatenate(([0], run.commit_times_us, [run.manifest.end_us]))
    halts = []
    for interval in run.excess_fault_intervals:
        index = int(run.commit_times_us.searchsorted(interval.end_us))
        gap_start_us, gap_end_us = edges_us[index : index + 2].tolist()
        if gap_end_us - gap_start_us > stall_us:
            halts.append(interval._replace(start_us=max(interval.start_us, gap_start_us)))
    return halts


def describe_overload(run: CheckedRun, outages: list[Interval]) -> str:
    """Return OVERLOAD or HALT with its evidence, or "". `outages` are no evidence."""
    spec, latencies = run.manifest.spec, run.latencies
    counts = latencies.outcomes.command_count
    timeout_us = 1000 * spec.cluster.base_timeout_ms
    starts_us, waits_us = latencies.scheduled_us, latencies.finished_us - latencies.scheduled_us
    in_flight_us = _IN_FLIGHT_TIMEOUT_COUNT * timeout_us
    is_counted = latencies.is_acknowledged | latencies.is_expired | (waits_us > in_flight_us)
    for outage in outages:
        is_counted &= (starts_us < outage.start_us - in_flight_us) | (starts_us > outage.end_us)
    offered_count = counts[is_counted].sum()
    acknowledged_count = counts[is_counted & latencies.is_acknowledged].sum()
    load = (
        f"load.rate_per_s = {spec.load.rate_per_s:g} with commands of "
        f"{spec.load.compute_mean_size_bytes():.0f} bytes "
        f"and load.session_count = {spec.load.session_count}"
    )
    if acknowledged_count < (1 - _MAX_UNACKNOWLEDGED_FRACTION) * offered_count:
        evidence = (
            f"it acknowledged {acknowledged_count / offered_count:.1%} of the commands offered "
            "while it had a quorum"
        )
        halt = _describe_longest_halt(run)
        return f"{HALT}: {halt}, and {evidence}" if halt else f"{OVERLOAD}: {evidence}, at {load}"
    parts = starts_us * _PART_COUNT // convert_to_us(spec.duration_s)
    waits_by_part_us = [waits_us[is_counted & (parts == part)] for part in range(_PART_COUNT)]
    if not all(map(len, waits_by_part_us)):
        return ""
    # With many sessions, a few are served at once while the others' backlog grows.
    for quantile, subject in ((0, "every command"), (0.5, "half of the requests")):
        bounds_us = [np.quantile(item, quantile, method="lower") for item in waits_by_part_us]
        if all(later > earlier + timeout_us for earlier, later in pairwise(bounds_us)):
            return (
                f"{OVERLOAD}: its backlog grew throughout the run, until {subject} waited at "
                f"least {bounds_us[-1] / 1e6:.1f} s, at {load}"
            )
    return ""


def _describe_longest_halt(run: CheckedRun) -> str:
    """Describe a halt that began during a fault. It is no evidence about the load."""
    manifest = run.manifest
    edges_us = np.concatenate(([0], run.commit_times_us, [manifest.end_us]))
    gaps_us = np.diff(QuorumClock(run.client_outages).convert_times(edges_us))
    start_us, end_us = edges_us[gaps_us.argmax() :][:2].tolist()
    in_flight_us = _IN_FLIGHT_TIMEOUT_COUNT * 1000 * manifest.spec.cluster.base_timeout_ms
    kinds = {
        fault.kind
        for fault in manifest.faults
        if fault.start_us < start_us + in_flight_us and start_us < get_end_us(manifest, fault)
    }
    if gaps_us.max() <= in_flight_us or not kinds:
        return ""
    return (
        f"no node committed for {(end_us - start_us) / 1e6:.1f} s from {start_us / 1e6:.1f} s on, "
        f"during faults of kind {', '.join(sorted(kinds))}"
    )
