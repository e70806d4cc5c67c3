"""The results of checking one run, and the metrics that follow from them."""

from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from gact.arrays import BoolArray, FloatArray, IntArray
from gact.checks.metrics.advice import AdviceStatistics
from gact.checks.metrics.latency import Latencies
from gact.checks.metrics.node_lag import NodeLags
from gact.checks.results import PromiseResult, Recovery, RunMetrics
from gact.checks.scanning.faults import Interval
from gact.evidence.manifest import Manifest
from gact.units import convert_to_us

STALL_TIMEOUT_FRACTION = 0.75  # a longer commit gap, in base timeouts, is a stall


def sum_stalls_ms(gaps_ms: FloatArray, base_timeout_ms: int) -> float:
    return round(float(gaps_ms[gaps_ms > STALL_TIMEOUT_FRACTION * base_timeout_ms].sum()), 3)


@dataclass(kw_only=True)
class CheckedRun:
    manifest: Manifest
    promises: dict[str, PromiseResult]
    advice: AdviceStatistics
    latencies: Latencies
    is_committed: BoolArray  # per offered request
    commit_times_us: IntArray  # each block's first commit
    commit_rounds: list[int]  # of the blocks that form a chain
    node_round_count: int
    recoveries: tuple[Recovery, ...]
    node_lags: NodeLags
    byzantine_action_counts: tuple[int, ...]  # per `[[byzantine]]` entry
    max_budget_deficit_us: int  # the most that one use of advice cost a node, less the refill
    progress_deadline_us: int
    max_untrusted_count: int  # nodes that were Byzantine or rolled back at the same time
    client_outages: list[Interval]
    excess_fault_intervals: list[Interval]
    lost_evidence: list[str]
    lost_tail_nodes: set[int]
    # For each block of the chain: its gets whose value reached no client.
    unanswered_get_counts: list[int] = field(default_factory=list)
    plugin_metrics: dict[str, float] = field(default_factory=dict)

    @cached_property
    def metrics(self) -> RunMetrics:
        spec, advice, latencies = self.manifest.spec, self.advice, self.latencies
        command_counts = latencies.outcomes.command_count
        acknowledged_count = int(command_counts[latencies.is_acknowledged].sum())
        # Acknowledgements come once a round, so the window has one round interval of slack.
        window_us = convert_to_us(spec.duration_s) + 1000 * spec.cluster.min_round_interval_ms
        p50_ms, p99_ms, p999_ms = latencies.compute_quantiles_ms((0.5, 0.99, 0.999))
        gaps_ms = np.diff(self.commit_times_us, prepend=0, append=self.manifest.end_us) / 1000
        correct_count = max(1, spec.cluster.node_count - len(spec.list_byzantine_nodes()))
        return RunMetrics(
            offered_count=int(command_counts.sum()),
            acknowledged_count=acknowledged_count,
            throughput_per_s=round(latencies.count_after_first(window_us) / spec.duration_s, 2),
            latency_p50_ms=p50_ms,
            latency_p99_ms=p99_ms,
            latency_p999_ms=p999_ms,
            max_commit_gap_ms=float(gaps_ms.max()),
            block_count=len(self.commit_times_us),
            view_change_count=len(advice.view_change_times_us),
            applied_hint_count=int(advice.counts_by_second["applied_hint"].sum()),
            rejected_hint_count=int(advice.counts_by_second["rejected_hint"].sum()),
            mode_switch_count=int(advice.counts_by_second["mode_switch"].sum()),
            advised_mode_fraction=round(advice.advised_us / max(advice.total_us, 1), 6),
            cpu_s=round(self.manifest.cpu_s, 3),
            wall_s=round(self.manifest.wall_s, 3),
            committed_count=int(command_counts[self.is_committed].sum()),
            view_change_time_s=round(advice.view_change_us / 1e6 / correct_count, 3),
            node_round_count=self.node_round_count,
            latency_mean_ms=latencies.compute_mean_ms(),
            max_node_lag_ms=self.node_lags.lags_us.max().item() / 1000,
            is_commit_gap_open=int(gaps_ms.argmax()) == len(self.commit_times_us),
            is_node_lag_open=self.node_lags.is_longest_open,
            stall_time_ms=sum_stalls_ms(gaps_ms, spec.cluster.base_timeout_ms),
            max_session_mean_latency_ms=latencies.find_slowest_session()[1],
        )
