"""What must hold, and be on disk, before a node of a standing cluster starts.

epochs/E/previous.json     the `cluster.json` that epoch E replaced; a recovery writes it first
epochs/E/membership.json   the `cluster.json` of epoch E, written once the epoch may run
history-checked            the only host's data of an earlier version has passed `check_one_history`
"""

from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from gact.consensus.records import SafetyRecord
from gact.durable_files import sync_path
from gact.errors import GactError, InputError
from gact.runtime.launcher.ports import is_local_address, register_ports
from gact.runtime.launcher.process_locks import (
    SETTINGS_LOCK,
    find_process,
    get_node_name,
    hold_process_lock,
)
from gact.runtime.launcher.standing.directory import (
    CREATION_MARKER,
    PREVIOUS_MEMBERSHIP_FILE,
    is_one_host,
    read_settings,
    read_settings_version,
    update_network_constants,
    write_settings,
)
from gact.runtime.launcher.standing.fences import has_fence, remove_fences
from gact.runtime.launcher.standing.file_sync import sync_start_files
from gact.runtime.launcher.standing.first_start import compute_rounds, is_unused, read_initial_state
from gact.runtime.launcher.standing.health import (
    RESTORE_ADVICE,
    find_listening_nodes,
    list_unrecorded_nodes,
    name_nodes,
)
from gact.runtime.launcher.standing.vote_limits import VOTE_LIMITS_FILE, check_vote_limits
from gact.runtime.live.status import read_status
from gact.storage.inspection import has_store, read_data_version, read_disk
from gact.storage.signing import SignedRounds, SigningRecord
from gact.storage.signing_file import SigningFile
from gact.transport.membership import (
    MEMBERSHIP_FILE_NAME,
    ClusterDirectory,
    get_key_path,
    read_membership,
    write_membership_file,
)

EPOCH_MEMBERSHIP_FILE = "membership.json"
HISTORY_MARKER = "history-checked"
_LOCK_NAME = "start checks"
_FIRST_RECORDED_VERSION = 3  # of the settings
_FIRST_MARKED_VERSION = 4  # of data whose start has called `create_first_epoch_records`
_LAST_RESTORABLE_VERSION = 3  # of data whose release restored backups within an epoch


def prepare_start(
    cluster: ClusterDirectory, nodes: Sequence[int], should_unfence: bool = False
) -> None:
    """Raise InputError, with every disk unchanged, unless `nodes` may start on this machine."""
    _check_addresses(cluster, nodes)
    check_latest_epoch(cluster)
    if not cluster.epoch_path.is_dir():
        raise InputError(
            f"{cluster.epoch_path} is missing; copy it from the directory of `gact cluster recover`"
        )
    fenced_nodes = [node for node in nodes if has_fence(cluster.get_signing_path(node))]
    if fenced_nodes and not should_unfence:
        raise InputError(
            f"{cluster.path}: `gact cluster down --fence` has stopped {name_nodes(fenced_nodes)} "
            f"in epoch {cluster.membership.epoch}; finish the recovery, or, if this is the only "
            "host or a quorum of the others still runs, use `gact cluster up --unfence`"
        )
    if not is_one_host(cluster) and (earlier_nodes := _list_earlier_nodes(cluster, nodes)):
        raise InputError(
            f"{cluster.path}: version 0.2.0 or earlier wrote the data of "
            f"{name_nodes(earlier_nodes)}. A restore by that version can leave two histories, "
            "which no host can rule out alone, so the upgrade of several hosts needs a new epoch. "
            "Nothing was changed. Run `gact cluster down --fence` on every host, copy their "
            "directories to one host, and run `gact cluster recover` there, with --from for each "
            "copy."
        )
    _check_previous_epoch(cluster, nodes)
    sync_start_files(cluster, nodes)
    upgrade_directory(cluster)
    if fenced_nodes:
        remove_fences(cluster, fenced_nodes)
    with hold_process_lock(cluster.path, _LOCK_NAME, should_wait=True):
        _check_signing_records(cluster, nodes)
        (cluster.path / CREATION_MARKER).unlink(missing_ok=True)
        mark_epoch_usable(cluster, nodes)
    ports = [endpoint.port for endpoint in cluster.membership.endpoints]
    register_ports(range(min(ports), max(ports) + 1), cluster.path)  # it may have been moved


def _list_earlier_nodes(cluster: ClusterDirectory, nodes: Sequence[int]) -> list[int]:
    """Return those of `nodes` whose data may be of a history that a restore has abandoned."""
    return [
        node
        for node in nodes
        if not cluster.membership.has_single_history
        and 0 < read_data_version(cluster.get_data_directory(node)) <= _LAST_RESTORABLE_VERSION
        and not is_initial(cluster, node)
    ]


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


def create_first_epoch_records(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    """Create `keys/N.signed`, empty if it is missing, so that a start notices its deletion."""
    for node in nodes:
        _get_first_record_path(cluster, node).touch(0o600)
    sync_path(_get_first_record_path(cluster, 0).parent)


def predates_signing_record(cluster: ClusterDirectory, node: int) -> bool:
    """Return whether the version that last ran in the directory had given `node` no record yet.

    The data alone cannot show this, because a restored backup of that version looks the same. Nor
    can the settings, which a replacement host may have got from a copy that predates the upgrade.
    """
    version = read_settings_version(cluster.path)
    if version == 1 and cluster.membership.epoch == 0:
        data_version = read_data_version(cluster.get_data_directory(node))
        if data_version == 1 and has_run_in_directory(cluster.path, node):
            return not _is_behind_status(cluster, node)
    return (
        version < _FIRST_RECORDED_VERSION
        and bool(list_unrecorded_nodes(cluster, [node]))
        and is_initial(cluster, node)
    )


def has_run_in_directory(path: Path, node: int) -> bool:
    """A copy for a replacement host omits `status/`, in every epoch."""
    return (path / "status" / str(node)).exists()


def upgrade_directory(cluster: ClusterDirectory) -> None:
    """Give data that predates the signing record one, and make earlier versions refuse to start."""
    with hold_process_lock(cluster.path, _LOCK_NAME, should_wait=True):
        if read_settings_version(cluster.path) >= _FIRST_RECORDED_VERSION:
            return
        all_nodes = range(cluster.config.node_count)
        nodes = [node for node in all_nodes if predates_signing_record(cluster, node)]
        # A node of this version, which may be the caller, holds its lock but does not listen yet.
        running_nodes = [
            node
            for node in find_listening_nodes(cluster, nodes)
            if find_process(cluster.path, get_node_name(node))
        ]
        if running_nodes:
            raise InputError(
                f"{cluster.path}: an earlier version still runs {name_nodes(running_nodes)}. "
                "Nothing was changed. Run `gact cluster down` first."
            )
        for node in nodes:
            path, identity = cluster.get_signing_path(node), cluster.get_disk_identity(node)
            with closing(SigningFile(path, identity)) as register:
                if register.read_record() is None:
                    register.write_record(SigningRecord(_read_data_rounds(cluster, node)))
        (cluster.path / HISTORY_MARKER).unlink(missing_ok=True)  # if the upgrade was rolled back
        write_settings(cluster.path, read_settings(cluster))


def upgrade_network_constants(cluster: ClusterDirectory) -> ClusterDirectory:
    """Make the constants in `cluster.json` follow this host's stored settings.

    An earlier version lacks some, and an `up --set` that did not finish has changed them.
    """
    with hold_process_lock(cluster.path, SETTINGS_LOCK, should_wait=True):
        return update_network_constants(ClusterDirectory(cluster.path), read_settings(cluster).spec)


def _read_data_rounds(cluster: ClusterDirectory, node: int) -> SignedRounds:
    with suppress(GactError):
        path, identity = cluster.get_data_directory(node), cluster.get_disk_identity(node)
        if (state := read_disk(path, identity, SignedRounds())).status == "intact":
            rounds = compute_rounds(state)
            # Unused data has no record of having entered round 1.
            return rounds if rounds.entered_round > 1 else replace(rounds, entered_round=0)
    return SignedRounds()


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
    for node in nodes if cluster.membership.epoch else ():
        record_path = _get_first_record_path(cluster, node)
        signing_path = cluster.get_signing_path(node)
        if record_path.exists() or not has_store(cluster.get_data_directory(node)):
            continue
        if not signing_path.exists() or is_initial(cluster, node):
            continue
        prefix = (
            f"{record_path} was deleted, but the cluster is in epoch {cluster.membership.epoch}"
        )
        data_path = cluster.path / "nodes" / str(node)
        if has_store(data_path) and read_data_version(data_path) != 1:  # version 1 had no record
            raise InputError(
                f"{prefix}, which does not read {data_path}. Nothing was changed. "
                f"{RESTORE_ADVICE}; otherwise, remove {data_path.parent}."
            )
        if not has_run_in_directory(cluster.path, node):
            raise InputError(
                f"{prefix}, whose data was copied from another host. On a replacement host, "
                f"remove {cluster.get_data_directory(node).parent} and "
                f"{signing_path.with_name('*.signed')} too."
            )
        if read_data_version(cluster.get_data_directory(node)) >= _FIRST_MARKED_VERSION:
            raise InputError(
                f"{prefix}, which reads no earlier epoch's data. Nothing was changed. "
                f"{RESTORE_ADVICE}; otherwise, create each deleted record as an empty file."
            )


def _is_behind_status(cluster: ClusterDirectory, node: int) -> bool:
    """Return whether the data ends below the height that the node last reported as committed."""
    with suppress(GactError):
        if status := read_status(cluster.path, node):
            path, identity = cluster.get_data_directory(node), cluster.get_disk_identity(node)
            state = read_disk(path, identity, SignedRounds())
            blocks = (record for record in state.records if not isinstance(record, SafetyRecord))
            heights = [block.header.height for block in blocks]
            heights.append(state.checkpoint.snapshot.height if state.checkpoint else 0)
            return max(heights) < status.committed_height
    return False


def is_initial(cluster: ClusterDirectory, node: int) -> bool:
    with suppress(GactError):
        path, signed = cluster.get_data_directory(node), SignedRounds()
        state = read_disk(path, cluster.get_disk_identity(node), signed)
        return is_unused(state, signed, read_initial_state(cluster))
    return False


def _get_first_record_path(cluster: ClusterDirectory, node: int) -> Path:
    return get_key_path(cluster.path, node).with_suffix(".signed")
