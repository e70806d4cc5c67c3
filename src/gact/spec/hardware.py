"""The `[hardware]` table: the costs for which the simulator charges virtual time.

The live runtime has real hardware and ignores this table.
"""

from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import asdict

from gact.spec.cluster import MAX_NODE_COUNT
from gact.spec.node_table import CpuTimeFactor

MAX_DRIFT_PPM = 500_000
_Drift = Annotated[int, Meta(ge=0, le=MAX_DRIFT_PPM)]
_Duration = Annotated[float, Meta(ge=0, le=1e7)]
_Rate = Annotated[float, Meta(ge=0.001, le=1e9)]


class DiskSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One disk per node. An fsync takes a drawn latency plus the transfer of the unsynced bytes."""

    fsync_p50_ms: _Duration = 1.5
    fsync_p99_ms: _Duration = 4.0
    fsync_p999_ms: _Duration = 15.0
    bandwidth_mb_per_s: _Rate = 1_000.0

    def check_values(self) -> None:
        if not self.fsync_p50_ms <= self.fsync_p99_ms <= self.fsync_p999_ms:
            raise ValueError(
                f"fsync_p50_ms = {self.fsync_p50_ms}, fsync_p99_ms = {self.fsync_p99_ms}, "
                f"fsync_p999_ms = {self.fsync_p999_ms}: expected non-decreasing percentiles"
            )


class CpuSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A node uses one core, except for the signatures of many requests."""

    receive_us: _Duration = 60.0  # per message
    send_us: _Duration = 30.0  # per message and destination
    sign_us: _Duration = 31.0  # Ed25519
    verify_us: _Duration = 85.0  # Ed25519
    # Of four threads that check 32 or more requests. Use 1 for a node without spare cores.
    parallel_verify_speedup: Annotated[float, Meta(ge=1, le=1024)] = 3.0
    sign_share_us: _Duration = 650.0  # BLS
    aggregate_share_us: _Duration = 2.0  # decode one BLS share and add it
    verify_aggregate_us: _Duration = 2_200.0  # one certificate, or one share by itself
    payload_mb_per_s: _Rate = 1_000.0  # authenticate, decode and hash
    execute_command_us: _Duration = 0.3
    restart_ms: _Duration = 150.0  # start the process, read the disk and connect


class HostSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What the nodes of one host share. Each node's own limits apply as well."""

    core_count: Annotated[int, Meta(ge=1, le=1024)] = 8
    # Multiplies all CPU times: processes that alternate on a core start with cold caches.
    cpu_time_factor: Annotated[float, Meta(ge=1, le=1000)] = 1.6
    bandwidth_mbit_per_s: _Rate = 10_000.0  # to and from other hosts, each way
    disk_bandwidth_mb_per_s: _Rate = 1_000.0
    concurrent_fsync_count: Annotated[int, Meta(ge=1, le=1024)] = 32
    connect_us: _Duration = 150.0  # CPU time at each end of a new connection


class OverrideSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Other hardware for a node set. For each key, a node gets the last entry that has it."""

    nodes: str
    clock_drift_ppm: _Drift | None = None
    # Added to the drawn drift: a positive value makes these clocks fast.
    clock_bias_ppm: Annotated[int, Meta(ge=-MAX_DRIFT_PPM, le=MAX_DRIFT_PPM)] | None = None
    fsync_p50_ms: _Duration | None = None
    fsync_p99_ms: _Duration | None = None
    fsync_p999_ms: _Duration | None = None
    disk_bandwidth_mb_per_s: _Rate | None = None
    cpu_time_factor: CpuTimeFactor | None = None  # multiplies all times of `CpuSpec`


class NodeHardware(Struct, frozen=True):
    disk: DiskSpec
    clock_drift_ppm: int
    clock_bias_ppm: int = 0
    cpu_time_factor: float = 1.0

    def apply_override(self, override: OverrideSpec) -> "NodeHardware":
        """An absent fsync percentile keeps its ratio to the next lower one."""
        values = {name: value for name, value in asdict(override).items() if value is not None}
        percentiles_ms, factor, lower_ms = {}, 1.0, 0.0
        for name in ("fsync_p50_ms", "fsync_p99_ms", "fsync_p999_ms"):
            old_ms = getattr(self.disk, name)
            percentiles_ms[name] = lower_ms = values.get(name, max(factor * old_ms, lower_ms))
            factor = lower_ms / old_ms if old_ms else 1.0
        rate = override.disk_bandwidth_mb_per_s or self.disk.bandwidth_mb_per_s
        drift_ppm = values.get("clock_drift_ppm", self.clock_drift_ppm)
        bias_ppm = values.get("clock_bias_ppm", self.clock_bias_ppm)
        if drift_ppm + abs(bias_ppm) > MAX_DRIFT_PPM:
            raise ValueError(
                f"clock_bias_ppm = {bias_ppm} with clock_drift_ppm = {drift_ppm}: "
                f"expected a rate within {MAX_DRIFT_PPM} ppm"
            )
        disk = DiskSpec(bandwidth_mb_per_s=rate, **percentiles_ms)
        disk.check_values()
        cpu_time_factor = override.cpu_time_factor or self.cpu_time_factor
        return NodeHardware(disk, drift_ppm, bias_ppm, cpu_time_factor)


class HardwareSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    disk: DiskSpec = DiskSpec()
    cpu: CpuSpec = CpuSpec()
    # Each node's clock rate differs from the true rate by a uniform draw of at most this much.
    clock_drift_ppm: _Drift = 0
    overrides: Annotated[tuple[OverrideSpec, ...], Meta(max_length=MAX_NODE_COUNT)] = ()
    host_count: Annotated[int, Meta(ge=1, le=MAX_NODE_COUNT)] | None = None  # None: one per node
    host: HostSpec = HostSpec()

    def check_values(self) -> None:
        if self.host_count is None and self.host != HostSpec():
            raise ValueError("the keys of hardware.host have no effect without host_count")
