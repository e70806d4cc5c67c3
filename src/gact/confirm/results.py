"""The content of confirmation.json."""

from pathlib import Path
from typing import Any, Literal

from msgspec import Struct

from gact.checks.results import PROMISE_NAMES
from gact.errors import GactError
from gact.evidence.documents import SealedDocument, read_document
from gact.verdict.results import Harm, Verdict

CONFIRMATION_DIRECTORY = "confirmation"  # in the experiment directory, by default
CONFIRMATION_FILE = "confirmation.json"

ConfirmationStatus = Literal["confirmed", "rejected", "inconclusive", "no_harm"]


class MeasuredPair(Struct, frozen=True, kw_only=True):
    advised: float
    control: float
    is_loss: bool  # a material one, by the verdict's threshold
    is_gain: bool


class ComparedPair(Struct, frozen=True, kw_only=True):
    """One draw of the leader order and of the faults' times, in both runtimes."""

    directory: str  # of the live runs, relative to confirmation.json
    window_s: tuple[int, int]
    simulated: MeasuredPair
    live: MeasuredPair


class CaseSummary(Struct, frozen=True, kw_only=True):
    """A stand-alone excerpt of the experiment, in which the simulator shows the harm."""

    node_count: int
    rate_per_s: float
    excerpt_s: tuple[int, int]  # in the experiment's time
    simulated_count: int  # of pairs
    loss_count: int
    gain_count: int


class Confirmation(SealedDocument, kw_only=True):
    FIRST_SEALED_VERSION = 1

    format_version: int = 2
    status: ConfirmationStatus
    summary: str
    trace_digest: str
    harm: Harm | None = None
    case: CaseSummary | None = None
    pairs: tuple[ComparedPair, ...] = ()
    failed_promises: tuple[str, ...] = ()  # in a live run, valid or not
    notes: tuple[str, ...] = ()

    @classmethod
    def upgrade_table(cls, table: dict[str, Any], version: int) -> None:
        """In version 1, `failed_promises` omits the promise that is the harm itself."""
        name = (table.get("harm") or {}).get("metric")
        if name in PROMISE_NAMES and any(x["live"]["advised"] for x in table.get("pairs", ())):
            table["failed_promises"] = [*dict.fromkeys((*table.get("failed_promises", ()), name))]


def read_confirmation(directory: Path, verdict: Verdict) -> Confirmation | None:
    """Return None if the experiment in `directory` has none, or that of another run."""
    try:
        path = directory / CONFIRMATION_DIRECTORY / CONFIRMATION_FILE
        confirmation = read_document(path, Confirmation)
    except GactError:
        return None
    return confirmation if confirmation.trace_digest == verdict.trace_digest else None
