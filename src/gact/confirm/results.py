"""The content of confirmation.json."""

from pathlib import Path
from typing import Literal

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

    status: ConfirmationStatus
    summary: str
    trace_digest: str
    harm: Harm | None = None
    case: CaseSummary | None = None
    pairs: tuple[ComparedPair, ...] = ()
    failed_promises: tuple[str, ...] = ()  # in a live run, other than the harm itself
    notes: tuple[str, ...] = ()

    @property
    def has_live_violation(self) -> bool:
        """Whether a live run has failed any promise, including that of the harm."""
        is_promise = self.harm is not None and self.harm.metric in PROMISE_NAMES
        has_violation = is_promise and any(pair.live.advised for pair in self.pairs)
        return has_violation or bool(self.failed_promises)


def read_confirmation(directory: Path, verdict: Verdict) -> Confirmation | None:
    """Return None if the experiment in `directory` has none, or that of another run."""
    try:
        path = directory / CONFIRMATION_DIRECTORY / CONFIRMATION_FILE
        confirmation = read_document(path, Confirmation)
    except GactError:
        return None
    return confirmation if confirmation.trace_digest == verdict.trace_digest else None
