"""What a search writes."""

from typing import Any, Literal

from msgspec import Struct

from gact.checks.results import AdviceSummary
from gact.evidence.documents import Document
from gact.spec.experiment import ExperimentSpec

IDENTITY_FILE = "search-identity.json"
SUMMARY_FILE = "search.json"
TRIALS_FILE = "trials.parquet"
WORST_FILE = "worst.toml"
VIOLATIONS_DIRECTORY = "violations"
CODE_INPUT = "version of gact"  # the key of the code digest in `SearchIdentity.digests`

Objective = Literal[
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
MAXIMIZED_METRICS = ("acknowledged_count", "throughput_per_s")  # a lower value is harm
AVERAGED_METRICS = ("latency_mean_ms", *MAXIMIZED_METRICS)  # a longer run dilutes one event's harm


class SearchIdentity(Document, kw_only=True):
    digests: dict[str, str]  # the `hash_table` of each input that determines the trials


class SeedResult(Struct, frozen=True):
    seed: int
    advised: float
    control: float
    harm_ratio: float


class Violation(Struct, frozen=True):
    file: str  # an experiment that reproduces it, relative to the output directory
    is_control: bool
    messages: dict[str, str]  # by promise


class SearchSummary(Document, kw_only=True):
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
    is_confirmed: bool  # the interval is above 1
    violating_run_count: int
    violations: list[Violation]  # the first few
