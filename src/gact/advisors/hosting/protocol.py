"""The messages between gact and the supervisor of an advisor's processes."""

from typing import Literal

from msgspec import Struct

from gact.evidence.advisor_status import SandboxMechanism

UNSHARE_ARGV = ("unshare", "--map-root-user", "--pid", "--kill-child", "--mount-proc", "--ipc")
# This directory exists on every host, and a mount on it hides nothing that the advisor needs.
NEW_ROOT = "/proc/fs"
SCRATCH_DIRECTORY = "/gact-scratch"  # in namespaces
MAX_SCRATCH_FILE_COUNT = 65_536
MAX_MESSAGE_BYTES = 1 << 16


class SandboxPolicy(Struct, frozen=True, kw_only=True):
    mechanisms: tuple[SandboxMechanism, ...]
    scratch_directory: str
    mounts: dict[str, str]  # read-only; from the path in the sandbox to the path on the host
    system_paths: tuple[str, ...]  # the mounts that hold only the system's software
    links: dict[str, str]  # from the path of a symbolic link to its target
    allow_network: bool
    gpu_devices: tuple[str, ...]
    max_memory_bytes: int
    max_scratch_bytes: int

    @property
    def has_namespaces(self) -> bool:
        return "namespaces" in self.mechanisms


class Command(Struct, frozen=True, kw_only=True):
    argv: list[str]
    directory: str
    environment: dict[bytes, bytes]
    max_log_bytes: int
    policy: SandboxPolicy | None
    shared_core_count: int = 0  # the cores of the host, if live nodes run on them


BranchRequest = Literal["begin", "query", "end"]
"""The processes that start between "begin" and "end" are a branch; see `worker_branches`."""


class BranchReply(Struct, frozen=True, tag=True):
    request: BranchRequest
    cause: str  # if the supervisor ended the branch for a limit


class AdvisorExit(Struct, frozen=True, tag=True):
    """The supervisor's last message."""

    status: int = 0
    cause: str = ""  # if the supervisor ended the advisor, or could not start it
