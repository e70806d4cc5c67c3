"""Detects a run whose cluster did not commit the offered load."""

from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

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
    """Return OVERLOAD or HALT with its evidence, or "". `outages` are no evidence.

    A halt during a fault says nothing about the load, so an overload has to show outside them.
    """
    if not (evidence := _describe_shortfall(run, outages, [])):
        return ""
    halts = _list_halts(run)
    if halts and not _describe_shortfall(run, outages, halts):
        start_us, end_us = max(halts, key=lambda halt: halt[1] - halt[0])
        return (
            f"{HALT}: during a fault, no node committed for {(end_us - start_us) / 1e6:.1f} s "
            f"from {start_us / 1e6:.1f} s on, and {evidence}"
        )
    load = run.manifest.spec.load
    return (
        f"{OVERLOAD}: {evidence}, at load.rate_per_s = {load.rate_per_s:g} with commands of "
        f"{load.compute_mean_size_bytes():.0f} bytes and load.session_count = {load.session_count}"
    )


def _describe_shortfall(
    run: CheckedRun, outages: list[Interval], halts_us: list[tuple[int, int]]
) -> str:
    spec, latencies = run.manifest.spec, run.latencies
    counts = latencies.outcomes.command_count
    timeout_us = 1000 * spec.cluster.base_timeout_ms
    starts_us, waits_us = latencies.scheduled_us, latencies.finished_us - latencies.scheduled_us
    in_flight_us = _IN_FLIGHT_TIMEOUT_COUNT * timeout_us
    is_counted = latencies.is_acknowledged | latencies.is_expired | (waits_us > in_flight_us)
    for outage in outages:
        is_counted &= (starts_us < outage.start_us - in_flight_us) | (starts_us > outage.end_us)
    for start_us, end_us in halts_us:
        is_counted &= (starts_us < start_us - timeout_us) | (starts_us > end_us)
    offered_count = counts[is_counted].sum()
    acknowledged_count = counts[is_counted & latencies.is_acknowledged].sum()
    if acknowledged_count < (1 - _MAX_UNACKNOWLEDGED_FRACTION) * offered_count:
        return (
            f"it acknowledged {acknowledged_count / offered_count:.1%} of the commands offered "
            "while it had a quorum"
        )
    parts = starts_us * _PART_COUNT // convert_to_us(spec.duration_s)
    if evidence := _describe_unanswered_gets(run, np.bincount(parts, counts, _PART_COUNT)):
        return evidence
    waits_by_part_us = [waits_us[is_counted & (parts == part)] for part in range(_PART_COUNT)]
    if not all(map(len, waits_by_part_us)):
        return ""
    # With many sessions, a few are served at once while the others' backlog grows.
    for quantile, subject in ((0, "every command"), (0.5, "half of the requests")):
        bounds_us = [np.quantile(item, quantile, method="lower") for item in waits_by_part_us]
        if all(later > earlier + timeout_us for earlier, later in pairwise(bounds_us)):
            return (
                f"its backlog grew throughout the run, until {subject} waited at least "
                f"{bounds_us[-1] / 1e6:.1f} s"
            )
    return ""


def _describe_unanswered_gets(run: CheckedRun, offered_counts: NDArray[Any]) -> str:
    """The backlog of one fault loses results too, so each part of the run has to."""
    get_counts = run.unanswered_get_counts
    duration_us = convert_to_us(run.manifest.spec.duration_s)
    parts = run.commit_times_us[: len(get_counts)] * _PART_COUNT // duration_us
    counts = np.bincount(parts.clip(0, _PART_COUNT - 1), get_counts, _PART_COUNT)
    if not (counts > _MAX_UNACKNOWLEDGED_FRACTION * offered_counts[:_PART_COUNT]).all():
        return ""
    fraction = counts.sum() / offered_counts.sum()
    return f"{fraction:.1%} of the offered commands are gets whose value reached no client"


def _list_halts(run: CheckedRun) -> list[tuple[int, int]]:
    """Return the long commit gaps with a quorum that began around the time of a fault."""
    manifest = run.manifest
    in_flight_us = _IN_FLIGHT_TIMEOUT_COUNT * 1000 * manifest.spec.cluster.base_timeout_ms
    edges_us = np.concatenate(([0], run.commit_times_us, [manifest.end_us]))
    is_long = np.diff(QuorumClock(run.client_outages).convert_times(edges_us)) > in_flight_us
    return [
        (start_us, end_us)
        for start_us, end_us in np.column_stack((edges_us[:-1], edges_us[1:]))[is_long].tolist()
        if any(
            fault.start_us - in_flight_us < start_us < get_end_us(manifest, fault)
            for fault in manifest.faults
        )
    ]
