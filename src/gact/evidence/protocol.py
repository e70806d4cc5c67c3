"""The protocol's constants and rules at the time of a run. The checkers judge the run by these."""

from typing import Literal

from msgspec import Struct

from gact.crypto.hashing import hash_fields
from gact.spec.experiment import ExperimentSpec

Feature = Literal[
    "cost-budgets",
    "distinct-streak",  # only a hint for a new round extends the success streak
    "durable-debts",  # budget debts are lost only with the signing record
    "entry-dated-hints",  # a hint's age counts from the entry into its round, and from its call
    "guard-inputs",  # the trace has every input of the guard, and its balances
    "late-timer-records",  # a node reports each event that runs after its deadline
    "limited-hint-rules",  # the forbid rules also judge the values that the limits leave
    "signing-record",  # a node detects an old data directory
    "strict-misses",  # each evaluation without an accepted hint is a miss
    "timed-omissions",  # an evaluation accounts for exactly the lines that have arrived
    "timeout-signals",  # a shortened timeout needs a quorum
]


class WaitConstants(Struct, frozen=True):
    """Of the charge for the wait that advised leaders add to commands."""

    scale: int  # of fixed-point rounds
    margin: int  # per command, in fixed-point rounds
    carried_round_count: int
    baseline_view_count: int
    load_view_count: int
    max_load_factor: int
    min_carried_wait_count: int
    min_latency: int  # in fixed-point rounds
    min_timed_round_count: int
    # With this default, no wait before a round without a block counts, and no lag is carried.
    max_round_count: int = 3


class ProtocolConstants(Struct, frozen=True, kw_only=True):
    view_round_count: int
    reserved_view_period: int
    open_leaders: tuple[int, ...]  # of successive views that are not reserved, repeating
    reserved_leaders: tuple[int, ...]
    near_collector_count: int
    collectors_per_base_timeout: int  # distant collectors that a resent timeout reaches
    request_overhead_bytes: int
    command_overhead_bytes: int
    baseline_timeouts_ms: tuple[int, ...]
    baseline_batch_limits: tuple[int, ...]
    slow_round_us: int
    round_time_step_ms: int  # the guard rounds a round's duration up to a multiple of this
    hint_history_length: int  # a hint whose observation is more evaluations ago may count as late
    traced_prefix_bytes: int  # of a malformed hint
    features: tuple[Feature, ...]
    round_time_epoch_round_count: int = 8
    hint_grace_us: int | None = None  # None: a hint covers only one round interval
    # The full blocks over which a leader serves the least recently served session first.
    turn_history_block_count: int | None = None  # None: any full block may be another's turn
    relay_groups: tuple[tuple[int, ...], ...] = ()  # empty if the trace has no `SentPayload`
    source_stride: int = 0  # of the rotation through peers; 0 if the trace has no `SentQuery`
    host_groups: tuple[tuple[int, ...], ...] = ()  # empty unless nodes prefer their host's peers
    # A run without the feature "guard-inputs" lacks the rest.
    busy_command_count: int = 0
    voter_round_count: int = 0
    nominee_backoff_us: int = 0
    max_request_command_count: int = 0
    waits: WaitConstants | None = None

    def get_view(self, round_number: int) -> int:
        return (round_number + self.view_round_count - 1) // self.view_round_count

    def get_baseline_leader(self, view: int) -> int:
        reserved_count, remainder = divmod(view, self.reserved_view_period)
        if remainder == 0:
            return self.reserved_leaders[(reserved_count - 1) % len(self.reserved_leaders)]
        return self.open_leaders[(view - reserved_count - 1) % len(self.open_leaders)]


def build_version_1_constants(spec: ExperimentSpec) -> ProtocolConstants:
    """A manifest of version 1 stores no constants. These values must never change."""

    def draw_leaders(name: str) -> tuple[int, ...]:
        nodes = range(spec.cluster.node_count)
        order = sorted(nodes, key=lambda node: hash_fields("order", name, spec.seed, node))
        return (*order[1:], order[0])

    guard = spec.guard
    timeouts_ms = [spec.cluster.base_timeout_ms]
    cap_ms = guard.baseline_max_timeout_ms or guard.timeout_envelope_ms[1]
    while timeouts_ms[-1] < cap_ms:
        growth_ms = max(1, timeouts_ms[-1] * guard.baseline_timeout_growth_percent // 100)
        timeouts_ms.append(min(timeouts_ms[-1] + growth_ms, cap_ms))
    minimum, maximum = guard.batch_limit_envelope
    limit = guard.baseline_batch_limit or min(max(50_000, minimum), maximum)
    batch_limits = {max(limit >> shift, minimum) for shift in range(limit.bit_length() + 1)}
    interval_ms = spec.cluster.min_round_interval_ms
    return ProtocolConstants(
        view_round_count=4,
        reserved_view_period=4,
        open_leaders=draw_leaders("open"),
        reserved_leaders=draw_leaders("reserved"),
        near_collector_count=12,
        collectors_per_base_timeout=16,
        request_overhead_bytes=128,
        command_overhead_bytes=6,
        baseline_timeouts_ms=tuple(timeouts_ms),
        baseline_batch_limits=tuple(sorted(batch_limits)),
        slow_round_us=1000 * (guard.slow_round_ms or 0)
        or max(500 * spec.cluster.base_timeout_ms, 2500 * interval_ms),
        round_time_step_ms=50,
        hint_history_length=min(guard.advice_deadline_ms // interval_ms + 4, 1024),
        traced_prefix_bytes=256,
        features=(),
    )
