"""Describes this version of the protocol for a run's manifest."""

from gact.core.parameters import VOTER_ROUND_COUNT
from gact.core.views import RESERVED_VIEW_PERIOD, SPAN_ROUND_COUNT
from gact.core.waits import MAX_WAIT_ROUND_COUNT
from gact.evidence.protocol import ProtocolConstants, WaitConstants
from gact.guard import waits
from gact.guard.hints import TRACED_PREFIX_BYTES
from gact.guard.intervals import ROUND_TIME_EPOCH_ROUND_COUNT
from gact.guard.measurements import ROUND_TIME_STEP_MS
from gact.guard.nominees import BACKOFF_TIMEOUT_COUNT
from gact.guard.omissions import BUSY_COMMAND_COUNT
from gact.guard.policy import build_policy
from gact.replication.mempool.requests import MAX_FULL_BLOCK_COUNT
from gact.replication.payloads.relay_tree import RelayTree
from gact.replication.schedule import NEAR_COLLECTOR_COUNT, LeaderSchedule
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.state.commands import COMMAND_OVERHEAD_BYTES, REQUEST_OVERHEAD_BYTES


def describe_protocol(
    spec: ExperimentSpec, host_indexes: tuple[int, ...] = ()
) -> ProtocolConstants:
    """`host_indexes` is by node, as the nodes' configuration has it."""
    config = build_cluster_config(spec, host_indexes=host_indexes)
    policy = build_policy(spec.guard, config)
    get_leader, period = LeaderSchedule(config).get_baseline_leader, RESERVED_VIEW_PERIOD
    views = range(1, period * config.node_count + 1)
    open_views = [view for view in views if view % period][: config.node_count]
    relay_tree = RelayTree(config)
    groups = map(relay_tree.get_group, range(config.node_count))
    host_groups = filter(None, map(relay_tree.list_host_nodes, range(config.node_count)))
    return ProtocolConstants(
        view_round_count=config.views.round_count,
        span_round_count=SPAN_ROUND_COUNT,
        reserved_view_period=period,
        open_leaders=tuple(map(get_leader, open_views)),
        reserved_leaders=tuple(map(get_leader, views[period - 1 :: period])),
        near_collector_count=NEAR_COLLECTOR_COUNT,
        collectors_per_base_timeout=16,
        request_overhead_bytes=REQUEST_OVERHEAD_BYTES,
        command_overhead_bytes=COMMAND_OVERHEAD_BYTES,
        baseline_timeouts_ms=policy.baseline_timeouts_ms,
        baseline_batch_limits=(policy.baseline_batch_limit,),
        slow_round_us=policy.slow_round_us,
        round_time_step_ms=ROUND_TIME_STEP_MS,
        hint_history_length=policy.history_length,
        traced_prefix_bytes=TRACED_PREFIX_BYTES,
        round_time_epoch_round_count=ROUND_TIME_EPOCH_ROUND_COUNT,
        hint_grace_us=policy.hint_grace_us,
        turn_history_block_count=MAX_FULL_BLOCK_COUNT,
        relay_groups=tuple(dict.fromkeys(nodes[start:stop] for nodes, start, stop in groups)),
        stripe_zones=relay_tree.stripe_layout.zones,
        source_stride=config.source_stride,
        host_groups=tuple(dict.fromkeys(host_groups)),
        busy_command_count=BUSY_COMMAND_COUNT,
        voter_round_count=VOTER_ROUND_COUNT,
        nominee_backoff_us=BACKOFF_TIMEOUT_COUNT * config.base_timeout_us,
        max_request_command_count=config.max_run_command_count,
        waits=WaitConstants(
            scale=waits.SCALE,
            margin=waits.MARGIN,
            carried_round_count=waits.CARRIED_ROUND_COUNT,
            baseline_view_count=waits.BASELINE_VIEW_COUNT,
            load_view_count=waits.LOAD_VIEW_COUNT,
            max_load_factor=waits.MAX_LOAD_FACTOR,
            min_carried_wait_count=waits.MIN_CARRIED_WAIT_COUNT,
            min_latency=waits.MIN_LATENCY,
            min_timed_round_count=waits.MIN_TIMED_ROUND_COUNT,
            max_round_count=MAX_WAIT_ROUND_COUNT,
        ),
    )
