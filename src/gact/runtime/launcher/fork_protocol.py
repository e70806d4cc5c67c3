"""The messages between a fork server and its owner. Each request gets a list of events."""

from msgspec import Struct


class Spawn(Struct, frozen=True, tag=True):
    name: str  # unique among the running children
    job: bytes
    log_path: str  # receives the child's standard output and standard error
    dies_with_server: bool
    # They follow this request, and replace the child's standard input, then its standard output.
    descriptor_count: int = 0


class SendSignal(Struct, frozen=True, tag=True):
    """Signal the named children that are running. SIGKILL and SIGSTOP are synchronous."""

    names: tuple[str, ...]
    signal_number: int


class Release(Struct, frozen=True, tag=True):
    """Make `wait_for_start` return this value in all present and future children."""

    time_zero_ns: int


class Poll(Struct, frozen=True, tag=True):
    """Only collect events."""


class RegisterDirectory(Struct, frozen=True, tag=True):
    """Delete this directory when the connection to the owner closes."""

    path: bytes


class Detach(Struct, frozen=True, tag=True):
    """Let the children outlive the owner. The server exits after its last child."""


class Spawned(Struct, frozen=True, tag=True):
    name: str
    pid: int


class Ready(Struct, frozen=True, tag=True):
    """The child has called `wait_for_start`."""

    name: str


class Exit(Struct, frozen=True, tag=True):
    name: str
    status: int  # negative: the signal that ended the process
    cpu_s: float  # with the descendants that it waited for
    peak_resident_bytes: int
    last_log_line: str  # empty unless `status` is positive

    def describe_failure(self) -> str:
        if self.status < 0:
            return f"{self.name} was killed by signal {-self.status}"
        return f"{self.name} exited with status {self.status}: {self.last_log_line}"


ForkServerRequest = Spawn | SendSignal | Release | Poll | RegisterDirectory | Detach
Event = Spawned | Ready | Exit
