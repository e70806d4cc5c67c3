"""The measurements of one run by second, from which the statistics of any phase follow."""

import numpy as np

from gact.arrays import IntArray
from gact.checks.checked_run import CheckedRun
from gact.checks.metrics.disturbances import QuorumClock
from gact.checks.scanning.faults import list_outages
from gact.verdict.phases import Phase

Series = dict[str, list[int]]


def tabulate_series(run: CheckedRun, phases: list[Phase]) -> Series:
    """A command belongs to the second of its send time, and a gap or lag to that of its start."""
    latencies, counts = run.latencies, run.advice.counts_by_second
    second_count, session_count = run.advice.second_count, run.manifest.spec.load.session_count
    scheduled_us, command_counts = latencies.scheduled_us, latencies.outcomes.command_count

    def find_seconds(times_us: IntArray) -> IntArray:
        return (times_us // 1_000_000).clip(0, second_count - 1)

    def compute_sums(times_us: IntArray, weights: IntArray | None = None) -> IntArray:
        return np.bincount(find_seconds(times_us), weights, second_count).astype(np.int64)

    def compute_maximums(times_us: IntArray, values: IntArray) -> IntArray:
        maximums = np.zeros(second_count, np.int64)
        np.maximum.at(maximums, find_seconds(times_us), values)
        return maximums

    quantiles_ms = latencies.compute_group_quantiles_ms(
        find_seconds(scheduled_us), second_count, (0.5, 0.99, 0.999)
    )
    p50_us, p99_us, p999_us = np.rint(1000 * np.nan_to_num(quantiles_ms)).astype(np.int64)
    # A gap counts in each phase with the part that lies in it and in which there was a quorum.
    boundaries_us = [1_000_000 * phase.start_s for phase in phases] + [run.manifest.end_us]
    gap_edges_us = np.sort(np.append(run.commit_times_us, boundaries_us))
    gaps_us = np.diff(QuorumClock(list_outages(run.manifest)).convert_times(gap_edges_us))
    lags_us = latencies.compute_session_lags_us(500 * run.manifest.spec.cluster.base_timeout_ms)
    session_keys = lags_us * session_count + latencies.outcomes.session
    lags_us, sessions = np.divmod(compute_maximums(scheduled_us, session_keys), session_count)
    waits_us = latencies.finished_us - scheduled_us
    view_changes_us = np.fromiter(run.advice.view_change_times_us.values(), np.int64)
    columns = {
        "offered_count": compute_sums(scheduled_us, command_counts),
        "unacknowledged_count": compute_sums(
            scheduled_us, command_counts * ~latencies.is_acknowledged
        ),
        "latency_sum_us": compute_sums(scheduled_us, command_counts * waits_us),
        "latency_p50_us": p50_us,
        "latency_p99_us": p99_us,
        "latency_p999_us": p999_us,
        "commit_gap_us": compute_maximums(gap_edges_us[:-1], gaps_us),
        "session_lag_us": lags_us,
        "lagging_session": sessions,
        "node_lag_us": run.node_lags.lags_us,
        "lagging_node": run.node_lags.nodes,
        # The rest describe the events of each second.
        "acknowledged_count": latencies.count_acknowledged(1_000_000, second_count),
        "block_count": compute_sums(run.commit_times_us),
        "view_change_count": compute_sums(view_changes_us),
        **{f"{name}_count": column for name, column in counts.items()},
        **{
            name: np.rint(sums / counts["evaluation"].clip(1)).astype(np.int64)
            for name, sums in run.advice.parameter_sums.items()
        },
    }
    return {name: column.tolist() for name, column in columns.items()}
