"""Creates a kernel with the specification's hardware and random streams."""

import numpy as np
from blake3 import blake3

from gact.crypto.hashing import hash_fields
from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.machine import Kernel
from gact.spec.experiment import ExperimentSpec
from gact.spec.hardware import DiskSpec, HostSpec
from gact.storage.store import compute_checkpoint_delay_s


def create_kernel(spec: ExperimentSpec) -> Kernel:
    node_count, nodes = spec.cluster.node_count, spec.list_node_hardware()
    kernel = Kernel(node_count, node_count + spec.load.session_count, spec.guard.max_hint_count)
    kernel.run["memoize"] = spec.simulator.memoize
    kernel.run["send_us"] = round(spec.hardware.cpu.send_us)
    streams, processes = kernel.arrays.streams, kernel.arrays.processes[:node_count]

    processes["cpu_time_factor"] = [node.cpu_time_factor for node in nodes]
    disks: dict[DiskSpec, int] = {}
    processes["disk_class"] = [disks.setdefault(node.disk, len(disks)) for node in nodes]
    processes["disk_bytes_per_us"] = [node.disk.bandwidth_mb_per_s for node in nodes]
    kernel.replace_array("fsync_quantiles", np.array([*map(_list_fsync_quantiles, disks)], float))

    hasher = blake3(hash_fields("sim-stream", spec.compute_timing_seed()))
    draws = np.frombuffer(hasher.digest(8 * (len(streams) + node_count)), "<u8")
    streams[:] = draws[: len(streams)]
    bounds_ppm = [node.clock_drift_ppm for node in nodes]
    processes["drift_ppm"] = (draws[len(streams) :] / 2**63 - 1) * bounds_ppm
    processes["drift_ppm"] += [node.clock_bias_ppm for node in nodes]
    processes["checkpoint_delay_us"] = [
        round(1e6 * compute_checkpoint_delay_s(node, node_count)) for node in range(node_count)
    ]
    if host_indexes := spec.list_simulated_hosts():
        _share_hosts(kernel, spec.hardware.host, host_indexes)
    return kernel


def _list_fsync_quantiles(disk: DiskSpec) -> list[tuple[float, float]]:
    latencies_ms = {
        0: disk.fsync_p50_ms / 2,
        0.5: disk.fsync_p50_ms,
        0.9: (3 * disk.fsync_p50_ms + disk.fsync_p99_ms) / 4,
        0.99: disk.fsync_p99_ms,
        0.999: disk.fsync_p999_ms,
        1: 2 * disk.fsync_p999_ms - disk.fsync_p99_ms,
    }
    return [(probability, 1000 * time_ms) for probability, time_ms in latencies_ms.items()]


def _share_hosts(kernel: Kernel, host: HostSpec, host_indexes: tuple[int, ...]) -> None:
    run, node_count, node_counts = kernel.run, kernel.node_count, np.bincount(host_indexes)
    kernel.arrays.processes["host_index"][:node_count] = host_indexes
    run["host_count"], run["connect_us"] = len(node_counts), round(host.connect_us)
    kernel.arrays.processes["cpu_time_factor"] *= host.cpu_time_factor
    run["host_disk_bytes_per_us"] = host.disk_bandwidth_mb_per_s
    server_counts = np.ones(layout.RESOURCE_COUNT, np.int64)
    server_counts[[layout.CORES, layout.FSYNCS]] = host.core_count, host.concurrent_fsync_count
    bounds = np.append(0, np.minimum.outer(node_counts, server_counts).cumsum())
    kernel.replace_array("pool_bounds", bounds)
    kernel.replace_array("servers", np.zeros(bounds[-1], layout.SERVER))
    kernel.replace_array("closed_connections", np.zeros((node_count, node_count), np.uint8))


def release_servers(kernel: Kernel, now_us: int) -> None:
    """Cancel the work that crashed nodes have booked beyond that of their hosts' running nodes."""
    arrays, host_count = kernel.arrays, int(kernel.run["host_count"])
    if host_count:
        running = arrays.processes[arrays.processes["state"] != layout.NONE]
        ends_us = np.full(host_count, now_us)
        np.maximum.at(ends_us, running["host_index"], running["clock_us"])
        server_counts = np.diff(arrays.pool_bounds[:: layout.RESOURCE_COUNT])
        free_us = arrays.servers["free_us"]
        free_us[:] = np.minimum(free_us, ends_us.repeat(server_counts))
