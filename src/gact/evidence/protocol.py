"""The protocol's constants at the time of a run. The checkers judge the run by these."""

from msgspec import Struct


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
    max_round_count: int


class ProtocolConstants(Struct, frozen=True, kw_only=True):
    view_round_count: int
    span_round_count: int = 4  # over which the guard smooths its measurements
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
    round_time_epoch_round_count: int
    hint_grace_us: int
    # The full blocks over which a leader serves the least recently served session first.
    turn_history_block_count: int
    relay_groups: tuple[tuple[int, ...], ...]
    # The groups of each zone. Member i of a group relays stripe i.
    stripe_zones: tuple[tuple[tuple[int, ...], ...], ...]
    source_stride: int  # of the rotation through peers
    host_groups: tuple[tuple[int, ...], ...]  # empty unless nodes prefer their host's peers
    busy_command_count: int
    voter_round_count: int
    nominee_backoff_us: int
    max_request_command_count: int
    waits: WaitConstants

    def get_view(self, round_number: int) -> int:
        return (round_number + self.view_round_count - 1) // self.view_round_count

    def get_baseline_leader(self, view: int) -> int:
        reserved_count, remainder = divmod(view, self.reserved_view_period)
        if remainder == 0:
            return self.reserved_leaders[(reserved_count - 1) % len(self.reserved_leaders)]
        return self.open_leaders[(view - reserved_count - 1) % len(self.open_leaders)]
