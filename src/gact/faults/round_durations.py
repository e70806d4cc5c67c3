"""The duration of an undisturbed round, estimated from the specification. Both arms share it."""

from functools import lru_cache
from math import inf
from statistics import fmean

from gact.core.config import compute_quorum
from gact.spec.capacity import RoundModel
from gact.spec.cluster import ClusterSpec
from gact.spec.experiment import ExperimentSpec
from gact.spec.hardware import HardwareSpec
from gact.spec.leader_delays import compute_quorum_round_trips_us
from gact.spec.network import NetworkSpec

_SYNC_COUNT = 4  # the leader, and then each voter, syncs the block and then its signing record


def estimate_round_duration_ms(spec: ExperimentSpec) -> int:
    """Return `min_round_interval_ms`, or the mean time to certify an empty block if longer."""
    return _estimate_duration_ms(spec.cluster, spec.network, spec.hardware)


@lru_cache(16)
def _estimate_duration_ms(
    cluster: ClusterSpec, network: NetworkSpec, hardware: HardwareSpec
) -> int:
    settings, node_count = network.resolve_settings(), cluster.node_count
    regions = settings.list_node_regions(node_count)
    quorum = compute_quorum(node_count, cluster.get_f())
    round_trips_us = compute_quorum_round_trips_us(settings, regions, quorum)
    work_ms = RoundModel(
        node_count=node_count,
        bytes_per_s=inf,
        round_trip_ms=0,
        congestion_control="none",
        cpu=hardware.cpu,
    ).estimate_empty_round_ms()
    work_ms += _SYNC_COUNT * hardware.disk.fsync_p50_ms
    duration_ms = round(fmean(round_trips_us[region] for region in regions) / 1000 + work_ms)
    return max(cluster.min_round_interval_ms, min(duration_ms, cluster.base_timeout_ms))
