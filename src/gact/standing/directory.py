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
from msgspec.structs import fields, replace

from gact.advisors.hosting.copies import (
    rebase_copy,
)
from gact.crypto.bls import verify_possession
from gact.errors import GactError, InputError
from gact.evidence.documents import Document, read_document, write_document
from gact.evidence.upgrades import upgrade_spec_table
from gact.runtime.launcher.process_locks import OPERATOR_PROCESS, SETTINGS_LOCK, hold_process_lock
from gact.spec.experiment import ExperimentSpec
from gact.trace.standing.files import preserve_earlier_level
from gact.transport.membership import (
    MEMBERSHIP_FILE_NAME,
    ClusterDirectory,
)

SETTINGS_FILE = "standing.json"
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
    if not (cluster.path / SETTINGS_FILE).exists():
        raise InputError(f"{cluster.path} is not a standing cluster: it has no {SETTINGS_FILE}")
    settings = read_document(cluster.path / SETTINGS_FILE, StandingSettings)
    # The directory may have been moved, or copied to another host.
    settings.spec = replace(settings.spec, advisor=rebase_copy(settings.spec.advisor, cluster.path))
    return settings


def read_settings_version(path: Path) -> int:
    """Return the stored format version, or the current one if `path` has no readable settings."""
    with suppress(OSError, msgspec.DecodeError):
        content = (path / SETTINGS_FILE).read_bytes()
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
        level = read_document(path / SETTINGS_FILE, StandingSettings).spec.guard.level
        if level != settings.spec.guard.level:
            preserve_earlier_level(path, level)
    write_document(path / SETTINGS_FILE, settings)


def check_public_keys(cluster: ClusterDirectory) -> None:
    """Rule out a rogue BLS key in a `cluster.json` that this process did not generate."""
    for node, keys in enumerate(cluster.membership.public_keys[: cluster.config.node_count]):
        if not verify_possession(keys.share_key, keys.possession_proof):
            raise InputError(
                f"{cluster.path / MEMBERSHIP_FILE_NAME}: public_keys[{node}].possession_proof "
                "does not match its share_key"
            )


def has_run_in_directory(path: Path, node: int) -> bool:
    """A copy for a replacement host omits `status/`, in every epoch."""
    return (path / "status" / str(node)).exists()
