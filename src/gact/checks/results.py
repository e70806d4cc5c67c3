"""The results of checking and measuring one run."""

from typing import Literal

from msgspec import Struct, field

PROMISE_NAMES = (
    "agreement",
    "validity",
    "durability",
    "envelope",
    "trace",
    "fallback",
    "progress",
    "replay",
    "budget",
)
SAFETY_PROMISES = PROMISE_NAMES[:3]

PromiseStatus = Literal["pass", "fail", "not_checked"]
ScheduleTable = Literal["faults", "byzantine", "load.bursts"]
RECOVERY_METRICS = ("first_commit_ms", "catch_up_ms", "drain_ms", "failover_ms")


class PromiseResult(Struct, frozen=True, omit_defaults=True):
    status: PromiseStatus
    checked_count: int
    violation_count: int = 0
    violations: tuple[str, ...] = ()  # the first few
    first_violation_us: int | None = None
    note: str = ""


class RunMetrics(Struct, frozen=True, kw_only=True):
    """Hint and mode figures cover the correct nodes."""

    offered_count: int
    acknowledged_count: int
    throughput_per_s: float
    latency_p50_ms: float
    latency_p99_ms: float
    latency_p999_ms: float
    max_commit_gap_ms: float
    block_count: int
    view_change_count: int
    applied_hint_count: int
    rejected_hint_count: int
    mode_switch_count: int
    advised_mode_fraction: float
    cpu_s: float
    wall_s: float
    committed_count: int
    view_change_time_s: float  # spent in rounds that ended in a TC, per node
    node_round_count: int  # blocks committed, summed over the nodes
    # None in a verdict of format version 1.
    latency_mean_ms: float | None = None
    max_node_lag_ms: float | None = None
    # Whether that longest time never ended, so that its value is a lower bound.
    is_commit_gap_open: bool = False
    is_node_lag_open: bool = False
    # None in a verdict of format version 1 or 2.
    stall_time_ms: float | None = None  # the sum of the commit gaps above 0.75 base timeouts
    max_session_mean_latency_ms: float | None = None


class AdviceSummary(Struct, frozen=True, kw_only=True):
    """How much advice took effect."""

    evaluation_count: int
    verdict_counts: dict[str, int]  # with "missing" and "excess"
    rejection_counts: dict[str, int]  # by rule, commonest first
    limit_counts: dict[str, int]
    fallback_counts: dict[str, int]  # switches to baseline mode, by reason
    effect_counts: dict[str, int]  # by hint field: evaluations with a value other than baseline
    advised_leader_view_count: int


class AdviceInForce(Struct, frozen=True, kw_only=True):
    """The commonest advice among the nodes in advised mode."""

    time_s: float
    advised_mode_fraction: float
    hint: str
    timeout_ms: int
    batch_limit: int


class Recovery(Struct, frozen=True, kw_only=True):
    """Times from the end of a fault, a Byzantine window or a burst. None: it never ended."""

    table: ScheduleTable = "faults"
    fault_index: int  # in `table`; the peaks of `load.rate_file` follow its last burst
    occurrence_index: int  # among the batches of a rolling fault, or the repeats of a burst
    kind: str
    start_s: float = 0  # of the disturbance; 0 in a verdict of format version 1 or 2
    end_s: float
    first_commit_ms: float | None
    catch_up_ms: float | None
    drain_ms: float | None = None  # also None in a verdict of format version 1
    # From its start to the next commit. Also None in a verdict of format version 1 or 2.
    failover_ms: float | None = None
    has_committed: bool
    has_caught_up: bool
    lower_bounds_ms: dict[str, float] = field(default_factory=dict)  # of times that never ended
    has_fault_ended: bool = True  # False: it lasted until the run ended at `end_s`

    def has_metric(self, name: str) -> bool:
        """Only a fault has a fail-over, and one that lasts to the run's end has nothing else."""
        return self.table == "faults" if name == "failover_ms" else self.has_fault_ended
