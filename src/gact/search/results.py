"""What a search writes."""

from typing import Any, Final, Literal

from msgspec import Struct, field

from gact.checks.results import AdviceSummary
from gact.evidence.documents import Document
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec

IDENTITY_FILE = "search-identity.json"
SUMMARY_FILE = "search.json"
TRIALS_FILE = "trials.parquet"
WORST_FILE = "worst.toml"
VIOLATIONS_DIRECTORY = "violations"
FINDINGS_DIRECTORY = "findings"
SHRUNK_FILE = "shrunk.toml"  # in the directory of a finding
CODE_INPUT = "version of gact"  # the key of the code digest in `SearchIdentity.digests`

Objective = Literal[
    "any",
    "latency_mean_ms",
    "latency_p50_ms",
    "latency_p99_ms",
    "latency_p999_ms",
    "max_commit_gap_ms",
    "max_node_lag_ms",
    "view_change_count",
    "first_commit_ms",
    "catch_up_ms",
    "drain_ms",
    "acknowledged_count",
    "throughput_per_s",
]
ANY_HARM: Final = "any"  # every statistic that a verdict compares, relative to its threshold
MAXIMIZED_METRICS = ("acknowledged_count", "throughput_per_s")  # a lower value is harm
AVERAGED_METRICS = ("latency_mean_ms", *MAXIMIZED_METRICS)  # a longer run dilutes one event's harm


class SearchIdentity(Document, kw_only=True):
    format_version: int = 2
    digests: dict[str, str]  # the `hash_table` of each input that determines the trials
    advisor: AdvisorSpec | None = None  # a kept one, with what its trial calls measured


class SeedResult(Struct, frozen=True):
    seed: int
    advised: float
    control: float
    harm_ratio: float


class Violation(Struct, frozen=True):
    file: str  # an experiment that reproduces it, relative to the output directory
    is_control: bool
    messages: dict[str, str]  # by promise


class SeedVerdict(Struct, frozen=True):
    seed: int
    directory: str  # of the experiment's results, relative to the output directory
    status: str  # the worst of the verdict's three; "harmed" if a promise fails under advice only
    failed_promises: list[str]
    harm: str = ""
    explanation: list[str] = []


class Finding(Struct, frozen=True, kw_only=True):
    file: str  # the shrunk experiment, relative to the output directory
    trial_index: int
    description: list[str]
    verdicts: list[SeedVerdict]

    def list_harmed(self) -> list[SeedVerdict]:
        return [item for item in self.verdicts if item.status == "harmed"]


class SearchSummary(Document, kw_only=True):
    format_version: int = 2
    objective: Objective
    sampler: str
    seed: int
    trial_count: int
    invalid_trial_count: int
    run_count: int
    best_trial_ratio: float
    winner_index: int
    worst: ExperimentSpec
    scenario_values: dict[str, Any]  # of the declared ranges, by key
    description: list[str]
    advice: AdviceSummary  # in the first confirmation run
    confirmations: list[SeedResult]
    harm_ratio: float  # their geometric mean
    interval: tuple[float, float]
    is_confirmed: bool  # the interval is above 1; under ANY_HARM, a finding is harmed
    violating_run_count: int
    violations: list[Violation]  # the first few
    # Format version 1 has none of the following.
    vary: str = "advice"
    findings: list[Finding] = field(default_factory=list)
    feature_count: int = 0

    @property
    def has_failed_promise(self) -> bool:
        verdicts = (item for finding in self.findings for item in finding.verdicts)
        return self.violating_run_count > 0 or any(item.failed_promises for item in verdicts)

    @property
    def metric(self) -> Objective:
        """That of `confirmations`."""
        return get_confirmed_metric(self.objective)


def get_confirmed_metric(objective: Objective) -> Objective:
    return "latency_mean_ms" if objective == ANY_HARM else objective
