"""What a runtime knows about a finished run, besides the trace."""

import platform
from functools import cache
from importlib import metadata
from pathlib import Path
from typing import Any, Literal

from blake3 import blake3
from msgspec import Struct, field
from msgspec.structs import replace

from gact.crypto.hashing import hash_fields
from gact.durable_files import sync_tree
from gact.errors import EvidenceError, InputError, VersionError
from gact.evidence.documents import SealedDocument, read_document, write_document
from gact.evidence.layout import EVIDENCE_PATTERNS, MANIFEST_FILE, REPLAY_RESULT_FILE
from gact.evidence.protocol import ProtocolConstants
from gact.evidence.summary import TraceSummary
from gact.evidence.upgrades import upgrade_spec_table
from gact.spec.experiment import ExperimentSpec

PACKAGE_DIRECTORY = Path(__file__).parent.parent
_DEPENDENCIES = (
    "blake3",
    "msgspec",
    "numpy",
    "py_arkworks_bls12381",
    "PyNaCl",
    "zstandard",
)


class FaultRecord(Struct, frozen=True, kw_only=True):
    """One injected fault as it happened, in microseconds since time zero of the experiment."""

    index: int  # in spec.faults; -1 for an unscheduled one, such as a node process that died
    kind: str
    nodes: tuple[int, ...]  # "leader" resolved; for a partition into groups, all listed nodes
    start_us: int
    end_us: int | None  # None: it lasted to the end of the run
    restart_disk: str = "intact"
    is_continuation: bool = False  # the fault of the entry's latest record moved to a new leader

    @property
    def is_unscheduled(self) -> bool:
        return self.index < 0


class ByzantineRecord(Struct, frozen=True):
    """What the seed drew for one entry of `spec.byzantine`."""

    nodes: tuple[int, ...]
    windows_s: tuple[tuple[float, float], ...]


class Versions(Struct, frozen=True):
    gact: str
    code_digest: str  # of every source file of the package
    python: str
    dependencies: dict[str, str]


@cache
def get_versions() -> Versions:
    sources = [
        (path.relative_to(PACKAGE_DIRECTORY).as_posix(), path.read_bytes())
        for path in sorted(PACKAGE_DIRECTORY.rglob("*.py"))
    ]
    return Versions(
        gact=metadata.version("gact"),
        code_digest=hash_fields("code", sources).hex(),
        python=platform.python_version(),
        dependencies={name: metadata.version(name) for name in _DEPENDENCIES},
    )


class Manifest(SealedDocument, kw_only=True):
    """Written last: a run directory without a manifest is an unfinished run."""

    format_version: int = 5  # raise it in each release that changes a rule of the checkers
    runtime: Literal["live", "sim"]
    spec: ExperimentSpec
    end_us: int  # when the drain ended
    trace: TraceSummary
    faults: tuple[FaultRecord, ...] = ()
    byzantine: tuple[ByzantineRecord, ...] = ()
    advisor_digest: str = ""  # of an external advisor's files; a built-in one is in `versions`
    wall_s: float = 0.0
    cpu_s: float = 0.0  # of every process of the run
    # An integer must stay one in a decoded copy, from which a damaged manifest is restored.
    resources: dict[str, int | float] = field(default_factory=dict)  # with units in their names
    saturation: tuple[str, ...] = ()  # one message per sign that a host was saturated
    runtime_details: dict[str, Any] = field(default_factory=dict)  # the verdict shows "warnings"
    versions: Versions = field(default_factory=get_versions)
    protocol: ProtocolConstants | None = None  # None if an earlier release recorded the run
    policy_digest: str = ""
    # By relative path; `write_manifest` sets them. None in format 1, which binds only the trace.
    file_digests: dict[str, str] | None = None

    def __post_init__(self) -> None:
        if self.spec.byzantine and not self.byzantine:
            entries = self.spec.draw_schedule().byzantine
            self.byzantine = tuple(ByzantineRecord(item.nodes, item.windows_s) for item in entries)
        self.advisor_digest = self.advisor_digest or self.spec.advisor.digest or ""
        self.policy_digest = self.policy_digest or hash_fields("policy", self.spec.guard).hex()

    def get_protocol(self) -> ProtocolConstants:
        if self.protocol is None:
            raise VersionError(f"gact {self.versions.gact} recorded the run, under other rules")
        return self.protocol

    @classmethod
    def upgrade_table(cls, table: dict[str, Any], version: int) -> None:
        """The checkers know only the current rules, so earlier constants are not decoded."""
        upgrade_spec_table(table["spec"])
        table["protocol"] = None


class ReplayResult(SealedDocument, kw_only=True):
    format_version: int = 2
    trace_digest: str  # manifest.trace.digest of the run that was replayed
    checked_count: int
    difference: str | None = None  # the first one, with its node and position


def write_manifest(run_directory: Path, manifest: Manifest, is_indented: bool = True) -> None:
    """The manifest marks a run as finished, so the evidence is synced before it."""
    sync_tree(run_directory)
    manifest = replace(manifest, file_digests=hash_evidence_files(run_directory))
    write_document(run_directory / MANIFEST_FILE, manifest, is_indented)


def hash_evidence_files(run_directory: Path) -> dict[str, str]:
    return {
        path.relative_to(run_directory).as_posix(): blake3().update_mmap(path).hexdigest(16)
        for pattern in EVIDENCE_PATTERNS
        for path in sorted(run_directory.glob(pattern))
    }


def read_manifest(run_directory: Path) -> Manifest:
    return read_document(run_directory / MANIFEST_FILE, Manifest)


def write_replay_result(run_directory: Path, result: ReplayResult) -> None:
    write_document(run_directory / REPLAY_RESULT_FILE, result)


def read_replay_result(run_directory: Path) -> ReplayResult | None:
    """Return None if the file is absent or damaged: another replay recomputes it."""
    try:
        return read_document(run_directory / REPLAY_RESULT_FILE, ReplayResult)
    except (EvidenceError, InputError):
        return None
