"""The content of explanation.json. docs/reference/outputs.md describes each key."""

from math import isclose
from pathlib import Path
from typing import Literal

from msgspec import Struct

from gact.errors import GactError
from gact.evidence.documents import SealedDocument, read_document
from gact.evidence.layout import EXPLANATION_FILE
from gact.spec.advisor import HintField
from gact.verdict.results import Harm, Verdict

_NEGLIGIBLE_FRACTION, _NEGLIGIBLE_DURATION_MS = 0.01, 1


class CounterfactualValues(Struct, frozen=True, kw_only=True):
    """The values of `metric` within `window_s`, in simulations that differ only in their hints."""

    metric: str
    window_s: tuple[int, int]
    all_hints: float
    no_hints: float
    only_set: float | None = None
    without_set: float | None = None
    without_fields: float | None = None  # on any node, at any time; only if `without_set` is harmed
    open_keys: tuple[str, ...] = ()  # of the values that are lower bounds; none in format version 1

    def label_values(self) -> dict[str, tuple[float, bool]]:
        """Return each value, and whether it is a lower bound."""
        keys = {
            "all hints": "all_hints",
            "only the set": "only_set",
            "all but the set": "without_set",
            "only other fields": "without_fields",
            "no hints": "no_hints",
        }
        return {
            label: (value, key in self.open_keys)
            for label, key in keys.items()
            if (value := getattr(self, key)) is not None
        }

    @property
    def is_negligible(self) -> bool:
        """Any hint that takes effect shifts a run by this much, so a share of it would be noise."""
        return isclose(
            self.all_hints,
            self.no_hints,
            rel_tol=_NEGLIGIBLE_FRACTION,
            abs_tol=_NEGLIGIBLE_DURATION_MS if self.metric.endswith("_ms") else 0,
        )

    def compute_share(self, value: float) -> float:
        """Return 0 for the value with no hints, and 1 for that with all."""
        return (value - self.no_hints) / (self.all_hints - self.no_hints)


class View(Struct, kw_only=True):
    view: int
    leader: int
    was_advised: bool
    is_leader_faulty: bool
    start_s: float
    duration_ms: int = 0
    has_failed: bool = False
    is_slow: bool = False


class Mechanism(Struct, frozen=True, kw_only=True):
    """What the recorded runs show while the set was in force."""

    views: tuple[View, ...]  # the longest of those that failed or were slow, in order
    rules: dict[str, str]  # what each rule that covers the set's fields did
    description: tuple[str, ...]


class Explanation(SealedDocument, kw_only=True):
    FIRST_SEALED_VERSION = 1

    format_version: int = 3
    status: Literal["explained", "not_reproduced", "no_harm"]
    summary: str
    fields: tuple[HintField, ...] = ()
    nodes: str | None = None  # a node set
    node_ids: tuple[int, ...] = ()
    window_s: tuple[int, int] | None = None
    effect: CounterfactualValues | None = None
    mechanism: Mechanism | None = None
    notes: tuple[str, ...] = ()
    harm: Harm | None = None
    runtime: str
    trace_digest: str
    fork_s: int | None = None
    trial_count: int = 0
    cost_arm_count: float = 0  # the simulated time, over that of the advised run
    is_complete: bool = True  # False if the cost limit ended the search


def read_explanation(directory: Path, verdict: Verdict) -> Explanation | None:
    """Return None if it is absent, damaged or of another run: it can be computed again."""
    try:
        explanation = read_document(directory / EXPLANATION_FILE, Explanation)
    except GactError:
        return None
    return explanation if explanation.trace_digest == verdict.trace_digest else None
