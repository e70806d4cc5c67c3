"""What must hold, and be on disk, before a node of a standing cluster starts.

epochs/E/previous.json     the `cluster.json` that epoch E replaced; a recovery writes it first
epochs/E/membership.json   the `cluster.json` of epoch E, written once the epoch may run
"""

from collections.abc import Sequence

from gact.crypto.keys import SECRET_BYTES, PrivateKeys
from gact.errors import GactError, InputError
from gact.faults.byzantine.build import LogicFactory
from gact.node.node import Node
from gact.replication.records import RecoveredState
from gact.replication.shared import SharedWork
from gact.runtime.launcher.ports import is_local_address, register_ports
from gact.runtime.launcher.process_locks import (
    hold_process_lock,
)
from gact.spec.experiment import ExperimentSpec
from gact.standing.directory import (
    CREATION_MARKER,
    PREVIOUS_MEMBERSHIP_FILE,
)
from gact.standing.fences import has_fence, remove_fences
from gact.standing.file_sync import sync_shared_files
from gact.standing.health import (
    RESTORE_ADVICE,
    list_unrecorded_nodes,
    name_nodes,
)
from gact.standing.reconfiguration import derive_network_constants
from gact.standing.upgrades import (
    START_LOCK,
    check_first_epoch_records,
    check_upgrade_of_hosts,
    create_first_epoch_records,
    upgrade_directory,
)
from gact.standing.vote_limits import VOTE_LIMITS_FILE, check_vote_limits
from gact.storage.inspection import has_store
from gact.transport.membership import (
    MEMBERSHIP_FILE_NAME,
    ClusterDirectory,
    read_membership,
    write_membership_file,
)

EPOCH_MEMBERSHIP_FILE = "membership.json"


def prepare_start(
    cluster: ClusterDirectory,
    nodes: Sequence[int],
    should_unfence: bool = False,
    failed_nodes: Sequence[int] = (),
) -> None:
    """Raise InputError, with every disk unchanged, unless `nodes` may start on this machine.

    The caller has synced their own files. `failed_nodes` do not start, but their fences and their
    votes in the previous epoch still count.
    """
    all_nodes = [*nodes, *failed_nodes]
    _check_addresses(cluster, nodes)
    check_latest_epoch(cluster)
    if not cluster.epoch_path.is_dir():
        raise InputError(
            f"{cluster.epoch_path} is missing; copy it from the directory of `gact cluster recover`"
        )
    fenced_nodes = [node for node in all_nodes if has_fence(cluster.get_signing_path(node))]
    if fenced_nodes and not should_unfence:
        raise InputError(
            f"{cluster.path}: `gact cluster down --fence` has stopped {name_nodes(fenced_nodes)} "
            f"in epoch {cluster.membership.epoch}; finish the recovery, or, if this is the only "
            "host or a quorum of the others still runs, use `gact cluster up --unfence`"
        )
    check_upgrade_of_hosts(cluster, nodes)
    _check_previous_epoch(cluster, all_nodes)
    sync_shared_files(cluster)
    upgrade_directory(cluster)
    if fenced_nodes:
        remove_fences(cluster, fenced_nodes)
    with hold_process_lock(cluster.path, START_LOCK, should_wait=True):
        _check_signing_records(cluster, nodes)
        (cluster.path / CREATION_MARKER).unlink(missing_ok=True)
        mark_epoch_usable(cluster, nodes)
    ports = [endpoint.port for endpoint in cluster.membership.endpoints]
    register_ports(range(min(ports), max(ports) + 1), cluster.path)  # it may have been moved


def check_node_logic(cluster: ClusterDirectory, spec: ExperimentSpec) -> None:
    """Raise InputError unless a node can take its first step with the policy and its plug-ins.

    A start converts the files of an earlier release, which then refuses them. So this comes first.
    """
    shared = SharedWork(derive_network_constants(cluster, spec), cluster.membership.create_scheme())
    try:
        logic = LogicFactory(spec, shared).get_logic(0)
        if spec.plugins.rules or spec.plugins.baseline:
            Node(0, logic, PrivateKeys(bytes(SECRET_BYTES)), 0).start(0, RecoveredState(), None)
    except GactError as error:
        raise InputError(f"{cluster.path}: {error}. Nothing was changed.") from error


def check_latest_epoch(cluster: ClusterDirectory) -> None:
    for epoch in reversed(cluster.list_epochs()):
        path = cluster.get_epoch_path(epoch) / EPOCH_MEMBERSHIP_FILE
        if epoch > cluster.membership.epoch and path.exists():
            raise InputError(
                f"{cluster.path / MEMBERSHIP_FILE_NAME} is of epoch {cluster.membership.epoch}, "
                f"which epoch {epoch} has replaced; copy {path} over it"
            )


def mark_epoch_usable(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    """Keep a recovery from reusing the epoch's directory, and earlier epochs from starting."""
    if cluster.membership.epoch == 0:
        return
    if not (path := cluster.epoch_path / EPOCH_MEMBERSHIP_FILE).exists():
        write_membership_file(path, cluster.membership)
    create_first_epoch_records(cluster, nodes)


def _check_addresses(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    for host in {cluster.membership.endpoints[node].host for node in nodes}:
        if not is_local_address(host):
            raise InputError(
                f"{cluster.path}: cannot listen on {host}, which is not an address of this machine"
            )


def _check_previous_epoch(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    """A node that has data of the current epoch has passed this check."""
    new_nodes = [node for node in nodes if not has_store(cluster.get_data_directory(node))]
    if new_nodes and (cluster.epoch_path / VOTE_LIMITS_FILE).exists():
        membership = read_membership(cluster.epoch_path / PREVIOUS_MEMBERSHIP_FILE)
        check_vote_limits(cluster, ClusterDirectory(cluster.path, membership), new_nodes)


def _check_signing_records(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    unrecorded_nodes = list_unrecorded_nodes(cluster, nodes)
    if len(unrecorded_nodes) > cluster.config.node_count - cluster.config.quorum:
        raise InputError(
            f"{cluster.path}: no signing record shows that the data of "
            f"{name_nodes(unrecorded_nodes)} is current, which leaves less than a quorum. "
            f"Nothing was changed. {RESTORE_ADVICE}; to keep this data, `gact cluster recover`."
        )
    check_first_epoch_records(cluster, nodes)
