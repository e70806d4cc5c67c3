"""Sums what the guards charged to their cost budgets, from the traced balances."""

from collections import defaultdict
from pathlib import Path

from gact.evidence.entries import Balance, Observation
from gact.evidence.reader import iterate_segments
from gact.spec.experiment import ExperimentSpec


def measure_charges_us(run_directory: Path, spec: ExperimentSpec) -> dict[str, float]:
    """Return a node's mean total, by use. The credit that a restart forfeits is no charge."""
    capacity_us, refill_fraction = (
        1000 * spec.cluster.base_timeout_ms,
        spec.guard.budget_percent / 100,
    )
    totals_us: dict[str, float] = defaultdict(float)
    latest: dict[tuple[int, str], tuple[int, int]] = {}  # a balance and its time, by node and use
    for segment in iterate_segments(run_directory):
        rows, observation_rows = segment.find_rows(Balance), segment.find_rows(Observation)
        observation_rows = observation_rows[observation_rows.searchsorted(rows)]
        for (node, entry, balance_us), (_, observation, time_us) in zip(
            segment.iterate_records(rows), segment.iterate_records(observation_rows), strict=True
        ):
            if observation.trigger != "start":
                previous_us, since_us = latest[node, entry.use]
                refilled_us = min(previous_us + (time_us - since_us) * refill_fraction, capacity_us)
                totals_us[entry.use] += max(refilled_us - balance_us, 0)
            latest[node, entry.use] = balance_us, time_us
    return {use: total_us / spec.cluster.node_count for use, total_us in totals_us.items()}
