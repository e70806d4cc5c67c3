"""What a standing cluster adds to a cluster directory.

standing.json      the specification and time zero
creating           present until a creation has written `cluster.json`
advisors/          the copies of an external advisor's files
logs/              each process's output
trace/node-N/      the trace of node N
"""

from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import asdict, fields, replace

from gact.advisors.hosting.copies import (
    AdvisorCopier,
    rebase_copy,
    require_copied_scripts,
)
from gact.advisors.hosting.trial import try_advisor
from gact.crypto.bls import verify_possession
from gact.durable_files import sync_path
from gact.errors import GactError, InputError
from gact.evidence.advisor_status import ADVISOR_DIRECTORY, STATUS_FILE, AdvisorStatus
from gact.evidence.documents import Document, read_document, write_document
from gact.evidence.upgrades import upgrade_spec_table
from gact.runtime.launcher.limits import raise_descriptor_limit
from gact.runtime.launcher.ports import register_ports, reserve_ports
from gact.runtime.launcher.process_locks import OPERATOR_PROCESS, SETTINGS_LOCK, hold_process_lock
from gact.runtime.launcher.provisioning import (
    LOOPBACK_ADDRESS,
    get_configured_port,
    list_host_indexes,
    provision_cluster,
)
from gact.spec.experiment import ExperimentSpec, build_cluster_config, compute_max_admitted_bytes
from gact.spec.faults import SIGNAL_KINDS
from gact.spec.placement import split_nodes
from gact.trace.standing.files import preserve_earlier_level
from gact.transport.membership import (
    MEMBERSHIP_FILE_NAME,
    ClusterDirectory,
    Endpoint,
    write_membership,
)

_SETTINGS_FILE = "standing.json"
CREATION_MARKER = "creating"
PREVIOUS_MEMBERSHIP_FILE = "previous.json"  # in an epoch's directory


class StandingSettings(Document, kw_only=True):
    format_version: int = 4  # before version 3, intact data may lack a signing record
    spec: ExperimentSpec
    time_zero_ns: int = 0  # Unix time of the last start with no node of the cluster running

    @classmethod
    def upgrade_table(cls, table: dict[str, Any], version: int) -> None:
        upgrade_spec_table(table["spec"], is_cluster=True)


def read_settings(cluster: ClusterDirectory) -> StandingSettings:
    if not (cluster.path / _SETTINGS_FILE).exists():
        raise InputError(f"{cluster.path} is not a standing cluster: it has no {_SETTINGS_FILE}")
    settings = read_document(cluster.path / _SETTINGS_FILE, StandingSettings)
    # The directory may have been moved, or copied to another host.
    settings.spec = replace(settings.spec, advisor=rebase_copy(settings.spec.advisor, cluster.path))
    return settings


def read_settings_version(path: Path) -> int:
    """Return the stored format version, or the current one if `path` has no readable settings."""
    with suppress(OSError, msgspec.DecodeError):
        content = (path / _SETTINGS_FILE).read_bytes()
        return msgspec.json.decode(content, type=Document).format_version
    return int(fields(StandingSettings)[0].default)


def is_one_host(cluster: ClusterDirectory) -> bool:
    return len({endpoint.host for endpoint in cluster.membership.endpoints}) == 1


def lock_cluster(path: Path, locks: ExitStack) -> ClusterDirectory:
    """Exclude other commands and new foreground nodes, and return the directory as it is then."""
    ClusterDirectory(path)  # no lock file is created in any other directory
    locks.enter_context(hold_process_lock(path, OPERATOR_PROCESS))
    locks.enter_context(hold_process_lock(path, SETTINGS_LOCK, should_wait=True))
    return ClusterDirectory(path)


def write_settings(path: Path, settings: StandingSettings) -> None:
    with suppress(GactError):  # a new cluster has no settings yet
        level = read_document(path / _SETTINGS_FILE, StandingSettings).spec.guard.level
        if level != settings.spec.guard.level:
            preserve_earlier_level(path, level)
    write_document(path / _SETTINGS_FILE, settings)


def create_standing_cluster(
    path: Path, spec: ExperimentSpec, locks: ExitStack | None = None
) -> ClusterDirectory:
    """With `locks`, other commands stay excluded until it closes."""
    _check_protocol(spec)
    _check_faults(spec)
    _check_unused_directory(path)
    raise_descriptor_limit(spec)
    with ExitStack() as stack:
        endpoints = _choose_endpoints(spec, stack)
        try_advisor(spec)
        path.mkdir(parents=True, exist_ok=True)
        (locks or stack).enter_context(hold_process_lock(path, OPERATOR_PROCESS))
        _check_unused_directory(path)  # another command may have created it meanwhile
        register_ports(range(endpoints[0].port, endpoints[-1].port + 1), path)
        (path / CREATION_MARKER).touch()
        sync_path(path)
        write_settings(path, StandingSettings(spec=spec))
        write_settings(path, StandingSettings(spec=_copy_advisor(spec, path)))
        cluster = update_network_constants(provision_cluster(spec, path, endpoints), spec)
        (path / CREATION_MARKER).unlink()
        sync_path(path)
        return cluster


def _check_unused_directory(path: Path) -> None:
    """A creation overwrites every key, so it resumes only what is marked as interrupted."""
    names = {item.name for item in path.iterdir()} - {"locks"} if path.is_dir() else set()
    if MEMBERSHIP_FILE_NAME not in names:
        if CREATION_MARKER in names or names - {"advisors"} == {_SETTINGS_FILE}:
            return
        if _SETTINGS_FILE in names:
            raise InputError(
                f"--directory {path} has a cluster's keys but no {MEMBERSHIP_FILE_NAME}; restore "
                "that file from another copy, or choose a new or empty directory"
            )
    if names or (path.exists() and not path.is_dir()):
        raise InputError(f"--directory {path}: expected a new or empty directory")


def prepare_advisor(cluster: ClusterDirectory, spec: ExperimentSpec) -> ExperimentSpec:
    """Try and copy an advisor other than the stored one, whose failure must not stop a restart."""
    stored = read_settings(cluster).spec.advisor
    if spec.advisor == stored:
        return spec
    # This precedes the trial, which would report a file outside the copy as missing.
    if AdvisorCopier().compute_digest(spec.advisor, cluster.path) == stored.digest:
        copied = _copy_advisor(spec, cluster.path)
        if copied.advisor == stored:  # `spec` names the originals of the stored copy
            return copied
    try:
        try_advisor(spec)
    except GactError as error:
        try:
            require_copied_scripts(spec.advisor)
        except InputError as cause:
            raise InputError(f"{error}\nA possible cause: {cause}") from error
        raise
    return _copy_advisor(spec, cluster.path)


def has_advisor_failed(cluster: ClusterDirectory) -> bool:
    with suppress(GactError):
        return read_document(
            cluster.path / ADVISOR_DIRECTORY / STATUS_FILE, AdvisorStatus
        ).has_failed
    return False


def list_advisor_warnings(cluster: ClusterDirectory, should_verify_copy: bool = False) -> list[str]:
    """The nodes run without advice if the advisor fails, so nothing else shows it."""
    path = cluster.path / ADVISOR_DIRECTORY / STATUS_FILE
    if not (path.exists() and (advisor := read_settings(cluster).spec.advisor).is_external):
        return []
    warnings = []
    try:
        warnings += read_document(path, AdvisorStatus).list_warnings()
        if should_verify_copy:
            AdvisorCopier().compute_digest(advisor)
    except GactError as error:
        warnings.append(str(error))
    return warnings


def check_compatibility(cluster: ClusterDirectory, spec: ExperimentSpec) -> None:
    """Refuse a specification that changes what was fixed when the cluster was created.

    Keys are compared, and not the constants that they gave, which depend on the version.
    """
    _check_faults(spec)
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
    """Store the constants that follow changeable settings. No signature depends on them."""
    membership = cluster.membership
    derived = build_cluster_config(spec, host_indexes=list_host_indexes(membership.endpoints))
    config = replace(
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
    if config == cluster.config:
        return cluster
    return write_membership(cluster.path, replace(membership, config=config))


def check_public_keys(cluster: ClusterDirectory) -> None:
    """Rule out a rogue BLS key in a `cluster.json` that this process did not generate."""
    for node, keys in enumerate(cluster.membership.public_keys[: cluster.config.node_count]):
        if not verify_possession(keys.share_key, keys.possession_proof):
            raise InputError(
                f"{cluster.path / MEMBERSHIP_FILE_NAME}: public_keys[{node}].possession_proof "
                "does not match its share_key"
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


def _copy_advisor(spec: ExperimentSpec, path: Path) -> ExperimentSpec:
    return replace(spec, advisor=AdvisorCopier().copy_files(spec.advisor, path))


def _check_protocol(spec: ExperimentSpec) -> None:
    """The recovery of a halted cluster rests on the commit rule and the views of Jolteon."""
    if spec.cluster.protocol != "jolteon":
        raise InputError(
            f'cluster.protocol = "{spec.cluster.protocol}" needs `gact run` or `gact campaign`; '
            'a standing cluster runs only "jolteon"'
        )


def _check_faults(spec: ExperimentSpec) -> None:
    for index, fault in enumerate(spec.faults):
        if fault.kind in SIGNAL_KINDS or fault.targets_leader:
            raise InputError(
                f"faults[{index}]: kind = {fault.kind!r} with nodes = {fault.nodes!r} needs "
                "`gact run`; a standing cluster allows network and disk faults on fixed nodes, "
                "and signals to the pids of `gact cluster status`"
            )


def _choose_endpoints(spec: ExperimentSpec, port_reservations: ExitStack) -> list[Endpoint]:
    hosts = spec.live.hosts or (LOOPBACK_ADDRESS,)
    node_count = spec.cluster.node_count
    base_port = get_configured_port(spec, 0)
    if len(hosts) == 1:
        base_port = reserve_ports(hosts[0], base_port, node_count, port_reservations).start
    elif base_port is None:
        raise InputError(f"live.hosts = {list(hosts)}: several hosts need live.base_port too")
    node_ranges = split_nodes(node_count, [1] * len(hosts))
    return [
        Endpoint(host, base_port + node)
        for host, nodes in zip(hosts, node_ranges, strict=True)
        for node in nodes
    ]


def has_run_in_directory(path: Path, node: int) -> bool:
    """A copy for a replacement host omits `status/`, in every epoch."""
    return (path / "status" / str(node)).exists()
