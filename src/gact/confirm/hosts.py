"""How many live runs of an experiment the hosts can carry at once."""

from pathlib import Path
from typing import NamedTuple

from gact.campaign.estimates.resources import estimate_run, measure_local_capacity
from gact.runtime.ray_connection import connect_to_ray
from gact.runtime.ray_head import call_head
from gact.spec.experiment import ExperimentSpec
from gact.system import measure_free_bytes

# Every node syncs every command. A common SSD sustains this with hundreds of writers.
_HOST_WRITE_BYTES_PER_S = 250e6


class LiveCapacity(NamedTuple):
    core_count: float
    memory_bytes: float
    disk_bytes: float
    write_bytes_per_s: float

    def count_runs(self, spec: ExperimentSpec) -> int:
        estimate, load = estimate_run(spec, "live"), spec.load
        written_bytes = (1 - load.read_fraction) * load.compute_mean_size_bytes()
        demand = LiveCapacity(
            estimate.core_count,
            estimate.memory_bytes,
            estimate.temporary_bytes,
            max(1, spec.cluster.node_count * load.rate_per_s * written_bytes),
        )
        return int(min(limit / amount for limit, amount in zip(self, demand, strict=True)))


def measure_live_capacity(directory: Path, ray_address: str | None) -> LiveCapacity:
    """Ray does not report disks, so each of its hosts counts with the free space of `directory`."""
    free_bytes = measure_free_bytes(directory)
    if ray_address is None:
        local = measure_local_capacity()
        hosts = [{"CPU": local.core_count, "memory": local.memory_bytes}]
    else:
        connect_to_ray(ray_address)
        import ray

        resources = (host["Resources"] for host in call_head(ray.nodes) if host["Alive"])
        hosts = [host for host in resources if host.get("CPU")]
    return LiveCapacity(
        sum(host["CPU"] for host in hosts),
        sum(host["memory"] for host in hosts),
        len(hosts) * free_bytes,
        len(hosts) * _HOST_WRITE_BYTES_PER_S,
    )
