"""Upgrades the directory of an earlier release, and refuses data that cannot be upgraded.

history-checked   the only host's data of such an epoch has passed `check_one_history`
"""

from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from gact.durable_files import sync_path
from gact.errors import GactError, InputError
from gact.replication.records import SafetyRecord
from gact.runtime.launcher.process_locks import (
    find_process,
    get_node_name,
    hold_process_lock,
)
from gact.runtime.live.status import read_status
from gact.standing.directory import (
    has_run_in_directory,
    is_one_host,
    read_settings,
    read_settings_version,
    write_settings,
)
from gact.standing.first_start import (
    compute_rounds,
    is_initial,
)
from gact.standing.health import (
    RESTORE_ADVICE,
    find_listening_nodes,
    list_unrecorded_nodes,
    name_nodes,
)
from gact.storage.inspection import has_store, read_data_version, read_disk
from gact.storage.signing import SignedRounds, SigningRecord
from gact.storage.signing_file import SigningFile
from gact.transport.membership import (
    ClusterDirectory,
    get_key_path,
)

HISTORY_MARKER = "history-checked"
START_LOCK = "start checks"
_FIRST_RECORDED_VERSION = 3  # of the settings
_FIRST_MARKED_VERSION = 4  # of data whose start has called `create_first_epoch_records`
_LAST_RESTORABLE_VERSION = 3  # of data whose release restored backups within an epoch


def upgrade_directory(cluster: ClusterDirectory) -> None:
    """Give data that predates the signing record one, and make earlier versions refuse to start."""
    with hold_process_lock(cluster.path, START_LOCK, should_wait=True):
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


def check_upgrade_of_hosts(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    if not is_one_host(cluster) and (earlier_nodes := list_earlier_nodes(cluster, nodes)):
        raise InputError(
            f"{cluster.path}: version 0.2.0 or earlier wrote the data of "
            f"{name_nodes(earlier_nodes)}. A restore by that version can leave two histories, "
            "which no host can rule out alone, so the upgrade of several hosts needs a new epoch. "
            "Nothing was changed. Run `gact cluster down --fence` on every host, copy their "
            "directories to one host, and run `gact cluster recover` there, with --from for each "
            "copy."
        )


def list_earlier_nodes(cluster: ClusterDirectory, nodes: Sequence[int]) -> list[int]:
    """Return those of `nodes` whose data may be of a history that a restore has abandoned."""
    return [
        node
        for node in nodes
        if not cluster.membership.has_single_history
        and 0 < read_data_version(cluster.get_data_directory(node)) <= _LAST_RESTORABLE_VERSION
        and not is_initial(cluster, node)
    ]


def create_first_epoch_records(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    """Create `keys/N.signed`, empty if it is missing, so that a start notices its deletion."""
    for node in nodes:
        _get_first_record_path(cluster, node).touch(0o600)
    sync_path(_get_first_record_path(cluster, 0).parent)


def check_first_epoch_records(cluster: ClusterDirectory, nodes: Sequence[int]) -> None:
    """Refuse the restore procedure of the earlier releases, which deleted `keys/*.signed`."""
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


def _read_data_rounds(cluster: ClusterDirectory, node: int) -> SignedRounds:
    with suppress(GactError):
        path, identity = cluster.get_data_directory(node), cluster.get_disk_identity(node)
        if (state := read_disk(path, identity, SignedRounds())).status == "intact":
            rounds = compute_rounds(state)
            # Unused data has no record of having entered round 1.
            return rounds if rounds.entered_round > 1 else replace(rounds, entered_round=0)
    return SignedRounds()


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


def _get_first_record_path(cluster: ClusterDirectory, node: int) -> Path:
    return get_key_path(cluster.path, node).with_suffix(".signed")
