"""Which settings of a standing cluster may change, and the constants that follow them."""

from msgspec.structs import asdict, replace

from gact.core.config import ClusterConfig
from gact.errors import InputError
from gact.runtime.launcher.provisioning import (
    list_host_indexes,
)
from gact.spec.experiment import ExperimentSpec, build_cluster_config, compute_max_admitted_bytes
from gact.spec.faults import SIGNAL_KINDS
from gact.standing.directory import read_settings
from gact.transport.membership import (
    ClusterDirectory,
    write_membership,
)


def check_compatibility(cluster: ClusterDirectory, spec: ExperimentSpec) -> None:
    """Refuse a specification that changes what was fixed when the cluster was created.

    Keys are compared, and not the constants that they gave, which depend on the version.
    """
    check_faults(spec)
    stored_values = _get_fixed_values(read_settings(cluster).spec)
    for key, value in _get_fixed_values(spec).items():
        if value != stored_values[key]:
            raise InputError(
                f"{cluster.path}: the cluster was created with {key} = {stored_values[key]}, "
                f"which cannot change to {value}"
            )
    if spec.guard.batch_limit_envelope[0] < cluster.config.max_run_command_count:
        raise InputError(
            f"{cluster.path}: guard.batch_limit_envelope = {list(spec.guard.batch_limit_envelope)}"
            f": expected a minimum of at least {cluster.config.max_run_command_count}, "
            "the command count of this cluster's largest request"
        )


def update_network_constants(cluster: ClusterDirectory, spec: ExperimentSpec) -> ClusterDirectory:
    if (config := derive_network_constants(cluster, spec)) == cluster.config:
        return cluster
    return write_membership(cluster.path, replace(cluster.membership, config=config))


def derive_network_constants(cluster: ClusterDirectory, spec: ExperimentSpec) -> ClusterConfig:
    """Replace the constants that follow changeable settings. No signature depends on them."""
    host_indexes = list_host_indexes(cluster.membership.endpoints)
    derived = build_cluster_config(spec, host_indexes=host_indexes)
    return replace(
        cluster.config,
        locations=derived.locations,
        leader_delays_us=derived.leader_delays_us,
        egress_bytes_per_s=derived.egress_bytes_per_s,
        max_timeout_us=derived.max_timeout_us,
        broadcast_bytes_per_s=derived.broadcast_bytes_per_s,
        node_bytes_per_s=derived.node_bytes_per_s,
        max_round_trip_us=derived.max_round_trip_us,
        congestion_control=derived.congestion_control,
        max_initial_window_bytes=derived.max_initial_window_bytes,
        max_admitted_bytes=compute_max_admitted_bytes(spec),
        max_value_bytes=None,
        has_leader_reputation=derived.has_leader_reputation,
    )


def _get_fixed_values(spec: ExperimentSpec) -> dict[str, object]:
    return asdict(spec.cluster) | {
        "f": spec.cluster.get_f(),
        "leader_schedule": None,  # it may change: nodes accept the blocks of both schedules
        "seed": spec.seed,
        "replicate": spec.replicate,
        "session_count": spec.load.session_count,
        "preload": spec.load.build_preload(),
        "hosts": spec.live.hosts,
        "base_port": spec.live.base_port,
        "data_directory": spec.live.data_directory,
    }


def check_faults(spec: ExperimentSpec) -> None:
    for index, fault in enumerate(spec.faults):
        if fault.kind in SIGNAL_KINDS or fault.targets_leader:
            raise InputError(
                f"faults[{index}]: kind = {fault.kind!r} with nodes = {fault.nodes!r} needs "
                "`gact run`; a standing cluster allows network and disk faults on fixed nodes, "
                "and signals to the pids of `gact cluster status`"
            )
