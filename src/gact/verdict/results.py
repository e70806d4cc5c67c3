"""The content of verdict.json."""

from math import ceil
from typing import Any, Literal, get_args

from msgspec import Struct, field

from gact.checks.results import (
    AdviceInForce,
    AdviceSummary,
    PromiseResult,
    Recovery,
    RunMetrics,
    ScheduleTable,
)
from gact.evidence.documents import SealedDocument
from gact.evidence.forks import ForkId
from gact.spec.verdict import VerdictSpec
from gact.verdict.upgrades import upgrade_verdict_table

RARELY_ADVISED_FRACTION = 0.1
"""Below this `advised_mode_fraction`, a verdict says little about the advice."""

BOUND_ERROR_PROBABILITY = 0.05

SYMPTOM_METRIC = "overloaded_run_count"  # of the harm that `symptoms.py` finds

Dimension = Literal["safety", "liveness", "recovery"]
DIMENSIONS: tuple[Dimension, ...] = get_args(Dimension)
DimensionStatus = Literal["unharmed", "harmed", "baseline_defect", "inconclusive", "not_checked"]

DifferenceResult = Literal[
    "confirmed",  # the replicate pairs repeat it
    "rare",  # few trials have it, but several of them are extreme against every control
    "settled",  # only up to format version 4: a mean latency so high that no pair ran
    "cleared",
    "not_attributed",  # there is no advisor; in 0.2.0, also if `effect_counts` were all 0
    "outlier",  # an advised value is too far beyond every control to be cleared
    "undecided",
]
HARMFUL_RESULTS: tuple[DifferenceResult, ...] = ("confirmed", "rare", "settled")
OPEN_RESULTS: tuple[DifferenceResult, ...] = ("outlier", "undecided")


class PairValues(Struct, frozen=True, omit_defaults=True):
    """One trial: a pair of runs, or a pair of their forks."""

    index: int  # of the replicate pair; 0 for the first pair
    advised: float
    control: float
    draw_index: int | None = None  # of the forks
    is_censored: bool = False
    is_undelayed: bool = False


class HarmBound(Struct, frozen=True):
    """On the probability that a trial has a material loss in any statistic.

    The forks of a run share its past, so their bound is conditional on the runs that they are from.
    """

    episode_s: tuple[int, int] | None  # None: the whole run
    has_faulty_leader: bool  # the stratum; False: unconstrained leader orders
    stratum_probability: float
    trial_count: int
    loss_count: int
    upper_bound: float  # it is wrong with BOUND_ERROR_PROBABILITY

    @property
    def upper_percent(self) -> int:
        return ceil(round(100 * self.upper_bound, 2))


class _Comparison(Struct, frozen=True, kw_only=True):
    dimension: Dimension
    metric: str  # or, in a harm, the name of a promise, whose values are violation counts
    phase_s: tuple[int, int] | None = None  # None: the whole run, recoveries or a promise
    advised: float
    control: float
    threshold: float
    is_open: bool = False  # a time never ended, so `advised` is a lower bound
    window_s: tuple[float, float]  # where the advised value arose
    session: int | None = None
    node: int | None = None
    episode_s: tuple[int, int] | None = None  # the window of the episode that it belongs to
    has_faulty_leader: bool = False  # the stratum of the leader orders
    draw_index: int | None = None  # of the forks whose values these are; None: of the runs
    is_undelayed: bool = False  # those forks met the faults at their scheduled times

    @property
    def fork_id(self) -> ForkId | None:
        if self.episode_s is None or self.draw_index is None:
            return None
        return ForkId(
            self.episode_s[0],
            self.has_faulty_leader,
            self.draw_index,
            is_undelayed=self.is_undelayed,
        )


class ComparedStatistic(_Comparison, frozen=True, kw_only=True):
    table: ScheduleTable | None  # for recovery times: what they are recoveries from
    # The `fault_index` and `occurrence_index` of a single recovery. None: the mean of `table`.
    recovery_indexes: tuple[int, int] | None = None
    peak_s: float | None = None  # for a total: when its largest part arose
    is_censored: bool = False  # it is material only because `control` is a lower bound


class ScreenedDifference(ComparedStatistic, frozen=True, kw_only=True):
    result: DifferenceResult
    pair_index: int = 0  # of a pair in which it is material, whose values these are
    pairs: tuple[PairValues, ...]  # all trials but the two runs of the first pair
    description: str


class Harm(_Comparison, frozen=True, kw_only=True):
    description: str
    pair_index: int = 0
    advice_in_force: AdviceInForce | None = None
    noise_bound: float | None = None  # only in format version 2
    is_confirmed: bool = True  # False: undecided, and listed beside a confirmed harm


class PairedEffect(Struct, frozen=True):
    advised: float
    control: float
    difference: float  # advised - control
    ratio: float | None  # None if the control's value is 0


class Verdict(SealedDocument, kw_only=True):
    format_version: int = 5
    safety: DimensionStatus
    liveness: DimensionStatus
    recovery: DimensionStatus
    promises: dict[str, PromiseResult]
    trace_digest: str
    advised: RunMetrics
    control: RunMetrics | None
    name: str
    runtime: str
    guard_level: str
    control_promises: dict[str, PromiseResult]
    harms: tuple[Harm, ...]
    effects: dict[str, PairedEffect]
    committed_only_in_advised_count: int | None
    committed_only_in_control_count: int | None
    recoveries: dict[str, tuple[Recovery, ...]]  # by arm
    advice: AdviceSummary
    advisor: dict[str, Any] | None  # the advisor host's status report
    progress_deadline_ms: float
    warnings: tuple[str, ...]
    # Format version 1 has none of the following.
    sensitivity: dict[str, float] = field(default_factory=dict)  # ratios to the control, by metric
    reasons: dict[Dimension, str] = field(default_factory=dict)  # for a status without `harms`
    untested_reasons: tuple[str, ...] = ()  # why the experiment did not test what it specifies
    has_advisor_failed: bool = False
    replicate_count: int = 0  # of pairs
    phases_s: tuple[tuple[int, int], ...] = ()
    thresholds: VerdictSpec | None = None
    # By arm, with one count for each `[[byzantine]]` entry.
    byzantine_action_counts: dict[str, tuple[int, ...]] = field(default_factory=dict)
    evidence_digests: dict[str, str] = field(default_factory=dict)  # by run directory
    trial_digests: dict[str, str] = field(default_factory=dict)  # of their traces, by directory
    # Format version 2 has neither of the following.
    statistics: tuple[ComparedStatistic, ...] = ()
    differences: tuple[ScreenedDifference, ...] = ()
    # Format version 4 has none of the following.
    bounds: tuple[HarmBound, ...] = ()
    invalid_reasons: tuple[str, ...] = ()  # what may have distorted a run, whatever the statuses
    fork_pair_count: int = 0

    @classmethod
    def upgrade_table(cls, table: dict[str, Any], version: int) -> None:
        upgrade_verdict_table(table, version)

    @property
    def has_failed_promise(self) -> bool:
        return bool(self.list_failed_promises())

    def is_complete(self, expects_control: bool) -> bool:
        """Whether its experiment is finished. A verdict that still needs pairs is not stored."""
        return self.control is not None or not expects_control

    def list_failed_promises(self) -> list[str]:
        results = (*self.promises.items(), *self.control_promises.items())
        return list(dict.fromkeys(name for name, result in results if result.status == "fail"))
