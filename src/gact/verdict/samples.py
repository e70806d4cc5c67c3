"""The measurements of each episode, in a run itself and in each of its forks."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gact.arrays import IntArray
from gact.checks.checked_run import STALL_TIMEOUT_FRACTION, CheckedRun
from gact.checks.forks import CheckedFork
from gact.checks.metrics.disturbances import QuorumClock
from gact.checks.results import RECOVERY_METRICS, Recovery
from gact.checks.scanning.faults import list_outages
from gact.evidence.forks import ForkId, get_fork_record
from gact.faults.episodes import Episode, describe_entry, list_episodes
from gact.faults.fork_times import EpisodeIndex
from gact.faults.spans import list_spans
from gact.spec.experiment import ExperimentSpec

_MAX_LIVE_LEAD_TIMEOUT_FRACTION = 0.1  # by which a live transition may precede its scheduled time
_MIN_MERGED_COUNT = 3


class Peak(Struct, frozen=True, array_like=True):
    value_ms: float
    start_s: int
    node: int | None = None


class EpisodeSample(Struct, frozen=True, kw_only=True):
    """Only a span has a mean. That of a short window depends on where in it a stall falls."""

    window_s: tuple[int, int]
    fork_id: ForkId | None  # None: the run itself
    peaks: dict[str, Peak]  # by metric
    recoveries: list[tuple[str, Recovery]]  # each metric whose period starts in the episode
    delay_s: int = 0  # of a fork's times, against those of the schedule
    # Of a fork with a guard, by second of the schedule: whether most nodes were in advised mode.
    modes: dict[int, bool] = {}


def measure_episodes(source: CheckedRun | CheckedFork) -> list[EpisodeSample]:
    """Return a sample of each episode and span of a run, or of the one episode of a fork."""
    fork_id = source.id if isinstance(source, CheckedFork) else None
    spec = source.manifest.spec
    episodes = [episode for episode in list_episodes(spec) if not episode.is_interior]
    if fork_id and (episode := EpisodeIndex(spec)[fork_id.start_s]).is_interior:
        episodes.append(episode)
    spans = list_spans(spec)
    return list(_iterate_samples(source, fork_id, episodes, spans)) if episodes else []


def _iterate_samples(
    source: CheckedRun | CheckedFork,
    fork_id: ForkId | None,
    episodes: list[Episode],
    spans: list[Episode],
) -> Iterator[EpisodeSample]:
    manifest, latencies, lags = source.manifest, source.latencies, source.node_lags
    record = get_fork_record(manifest)
    delay_s, exact_delay_s = (record.delay_s, record.delay_us / 1e6) if record else (0, 0)
    second_count = delay_s + max(len(lags.lags_us), *(x.get_end_s(True) for x in episodes))

    def compute_maximums(times_us: IntArray, values: IntArray) -> IntArray:
        maximums = np.zeros(second_count, np.int64)
        np.maximum.at(maximums, (times_us // 1_000_000).clip(0, second_count - 1), values)
        return maximums

    edges_us = np.concatenate(([0], source.commit_times_us, [manifest.end_us]))
    gaps_us = np.diff(QuorumClock(list_outages(manifest)).convert_times(edges_us))
    sent_us = latencies.scheduled_us
    columns = {
        "max_commit_gap_ms": compute_maximums(edges_us[:-1], gaps_us),
        "latency_p999_ms": compute_maximums(sent_us, latencies.finished_us - sent_us),
    }
    is_stall = gaps_us > STALL_TIMEOUT_FRACTION * 1000 * manifest.spec.cluster.base_timeout_ms
    stall_seconds, stalls_us = edges_us[:-1][is_stall] // 1_000_000, gaps_us[is_stall]
    recoveries = _assign_recoveries(source, episodes, exact_delay_s)
    for index, episode in enumerate(episodes + spans):
        if fork_id is not None and fork_id.start_s != episode.start_s:
            continue
        start_s = episode.start_s + delay_s
        end_s = episode.get_end_s(bool(fork_id and fork_id.has_faulty_leader)) + delay_s
        peaks = {}
        for metric, column in columns.items():
            second = start_s + int(column[start_s:end_s].argmax())
            peaks[metric] = Peak(column.item(second) / 1000, second)
        stall_us = stalls_us[(start_s <= stall_seconds) & (stall_seconds < end_s)].sum()
        peaks["stall_time_ms"] = Peak(stall_us.item() / 1000, peaks["max_commit_gap_ms"].start_s)
        if index >= len(episodes):
            is_inside = (1_000_000 * start_s <= sent_us) & (sent_us < 1_000_000 * end_s)
            counts = latencies.outcomes.command_count * is_inside
            mean_us = (latencies.finished_us - sent_us) @ counts / max(counts.sum(), 1)
            peaks["latency_mean_ms"] = Peak(float(mean_us) / 1000, peaks["latency_p999_ms"].start_s)
        # Forks end at different times, so a lag counts only up to the end of the window.
        lags_us = lags.lags_us[start_s:end_s]
        lags_us = np.minimum(lags_us, 1_000_000 * (end_s - start_s - 1 - np.arange(len(lags_us))))
        if len(lags_us):
            second = start_s + int(lags_us.argmax())
            peaks["max_node_lag_ms"] = Peak(
                lags_us.max().item() / 1000, second, lags.nodes.item(second)
            )
        yield EpisodeSample(
            window_s=episode.window_s,
            fork_id=fork_id,
            peaks=peaks,
            recoveries=_merge_repetitions(manifest.spec, recoveries[index]),
            delay_s=delay_s,
            modes=source.modes if isinstance(source, CheckedFork) else {},
        )


def _assign_recoveries(
    source: CheckedRun | CheckedFork, episodes: list[Episode], delay_s: float
) -> dict[int, list[tuple[str, Recovery]]]:
    """Return the recovery times by the index of the last episode that began before them."""
    lead_s = _MAX_LIVE_LEAD_TIMEOUT_FRACTION * source.manifest.spec.cluster.base_timeout_ms / 1000
    indexes = [index for index, episode in enumerate(episodes) if not episode.is_interior]
    times_s = [episodes[index].transitions[0].time_s + delay_s - lead_s for index in indexes]
    recoveries = defaultdict(list)
    for recovery in source.recoveries:
        for metric in filter(recovery.has_metric, RECOVERY_METRICS):
            time_s = recovery.start_s if metric == "failover_ms" else recovery.end_s
            index = indexes[max(0, bisect_right(times_s, time_s) - 1)]
            recoveries[index].append((metric, recovery))
    return recoveries


def _merge_repetitions(
    spec: ExperimentSpec, recoveries: list[tuple[str, Recovery]]
) -> list[tuple[str, Recovery]]:
    """Of many equal faults in an episode, keep the longest time, under the first one's indexes.

    One stall spans several of them, and which ones it meets is chance.
    """
    groups = defaultdict[tuple[str, str, object], list[Recovery]](list)
    for metric, item in recoveries:
        is_fault = item.table == "faults"
        settings = describe_entry(spec.faults[item.fault_index]) if is_fault else item.fault_index
        groups[metric, item.table, settings].append(item)
    merged = []
    for (metric, *_), items in groups.items():
        if len(items) >= _MIN_MERGED_COUNT:
            longest = max(
                items, key=lambda x: x.lower_bounds_ms.get(metric) or getattr(x, metric) or 0
            )
            first = items[0]
            items = [
                replace(
                    longest, fault_index=first.fault_index, occurrence_index=first.occurrence_index
                )
            ]
        merged += [(metric, item) for item in items]
    return merged
