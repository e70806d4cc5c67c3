"""The advisor's state and counters in one run: `advisor/status.json`."""

import re
from pathlib import Path
from typing import Literal

from gact.evidence.documents import Document, read_document

ADVISOR_DIRECTORY = "advisor"
STATUS_FILE = "status.json"
PACKAGES_FILE = "packages.json"
HOST_NAME = "the advisor host"
State = Literal["ok", "crashed", "not_started", "unresponsive", "changed"]
SandboxMechanism = Literal["namespaces", "landlock", "seccomp"]
_KILL_MESSAGE = re.compile(r"[^:]* exited with signal (9|15)\b")  # SIGKILL or SIGTERM


class AdvisorPackages(Document, kw_only=True):
    """What an external advisor's Python interpreter had installed during one run."""

    site_directories: list[str]
    versions: dict[str, str]


class AdvisorStatus(Document, kw_only=True):
    format_version: int = 2  # version 1 has fewer keys
    kind: str
    state: State = "ok"
    message: str = ""
    is_bad_input: bool = False  # the cause of "not_started" is the user's input
    version: str | None = None  # what an external advisor reported at its start
    failure_time_us: int | None = None  # of the last observation that the advisor was sent
    is_sandboxed: bool | None = None  # None unless it is external
    sandbox_mechanisms: tuple[SandboxMechanism, ...] = ()
    call_count: int = 0
    skipped_call_count: int = 0  # replaced by a newer call while the advisor was busy
    hint_count: int = 0  # all lines other than empty ones
    malformed_count: int = 0
    undelivered_count: int = 0  # lines that were forwarded to no node's rules
    truncated_round: int | None = None  # of the answer that was throttled when the run ended
    latency_p50_ms: int = 0  # the response times that the nodes saw
    latency_p99_ms: int = 0
    latency_max_ms: int = 0
    response_p50_ms: float | None = None  # an external advisor's wall times
    response_p99_ms: float | None = None
    response_max_ms: float | None = None
    replica_cpu_s: float = 0  # this run's share of a BatchAdvisor's batches, with their padding
    is_repeatable: bool | None = None  # False: its answers depend on their batches
    ignores_seed: bool = False  # other seeds give a BatchAdvisor the same first state

    @property
    def has_failed(self) -> bool:
        """Whether advice ended for a cause that the experiment did not script."""
        is_unscripted = self.kind in ("python", "command") or self.message.startswith(HOST_NAME)
        return self.state != "ok" and is_unscripted

    @property
    def is_killed(self) -> bool:
        """Whether another process, such as the OOM killer, ended the advisor."""
        return self.has_failed and bool(_KILL_MESSAGE.match(self.message))

    def list_warnings(self) -> list[str]:
        warnings = [f"advisor ({self.state}): {self.message}"] if self.message else []
        if self.undelivered_count and self.is_sandboxed is not None:
            warnings.append(
                f"{self.undelivered_count} of the advisor's {self.hint_count} lines reached no "
                "node's rules: they name none, or exceed twice guard.max_hint_count in one call"
            )
        if self.is_repeatable is False:
            warnings.append(
                "the advisor is not repeatable: in a trial, equal calls had different answers or "
                "states. The trace replays, but another run may differ"
            )
        if self.is_sandboxed is False:
            warnings.append(
                "advisor.sandbox = false: the advisor ran unconfined, so it could read the node "
                "keys and alter the evidence"
            )
        return warnings


def find_advisor_status(run_directory: Path) -> AdvisorStatus | None:
    path = run_directory / ADVISOR_DIRECTORY / STATUS_FILE
    return read_document(path, AdvisorStatus) if path.exists() else None
