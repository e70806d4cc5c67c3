"""Leader reputation: finds silent baseline leaders before their views, and selects substitutes.

A QC clears its voters, but absence from one proves nothing, because its leader selects the votes.
An upcoming leader that is absent is therefore probed, and *suspected* only after a wait without an
answer. Other nodes can cause probes but no suspicion, and no parameter of the guard enters it.
journal/leader-reputation.md has the proofs and figures.
"""

from collections.abc import Iterable

from gact.consensus.restart.query_limit import admit_query
from gact.consensus.safety_rules import sign_signal
from gact.core.config import NO_NODE, ClusterConfig
from gact.core.effects import Multicast, Send, TraceEvent
from gact.core.environment import LONG_AGO, NEVER, Register, Table, Timer
from gact.core.local import flag_different, get_maximum, get_minimum, read_exact, select_value
from gact.core.views import (
    RESERVED_VIEW_PERIOD,
    get_probe_interval_us,
    is_reserved_view,
)
from gact.crypto.bitmaps import has_node
from gact.replication.chain import COMMIT_TIME
from gact.replication.messages.rounds import LeaderProbe, LeaderProbeAnswer
from gact.replication.quorum.certificates import RoundEntry
from gact.replication.replica import Replica
from gact.replication.schedule import FIRST_COLLECTOR_COUNT

MAX_SKIPPED_LEADER_COUNT = 8
_MAX_PROBE_GAP_INTERVAL_COUNT = 2  # a longer gap between two probes restarts the wait

PROBE_TIMER = Timer("leader_probe")
_SOLE_PROBED_NODE = Register("sole_probed_node", NO_NODE)  # its answer stops PROBE_TIMER
# The times in these tables count from LONG_AGO, so that 0 means none.
LAST_PROBE_TIMES = Table("last_probe_us")
SILENCE_STARTS = Table("first_unanswered_probe_us")
IS_SILENT = Table("is_silent_leader")  # PROBE_TIMER has found the probe unanswered


def watch_leaders(replica: Replica, previous: RoundEntry) -> None:
    """At a view's entry, probe the leaders that are new in range; after a start or a TC, all."""
    environment, config, entry = replica.environment, replica.config, replica.entry
    if not config.has_leader_reputation:
        return
    _signal_suspected_leader(replica)
    views = _list_watched_views(config, entry.view)
    if entry.view == previous.view + 1 and entry.certificates.entry_tc is None:
        views = sorted(set(views).difference(_list_watched_views(config, previous.view)))
    if nodes := _start_probes(replica, views, config.base_timeout_us):
        is_running = flag_different(environment[PROBE_TIMER], NEVER)
        sole_node = nodes[0] if len(nodes) == 1 else NO_NODE
        environment[_SOLE_PROBED_NODE] = select_value(is_running, NO_NODE, sole_node)
        due_us = environment.now_us + get_probe_interval_us(config.base_timeout_us)
        environment[PROBE_TIMER] = get_minimum(environment[PROBE_TIMER], due_us)
        replica.effects.append(Multicast(tuple(nodes), LeaderProbe()))


def repeat_probes(replica: Replica) -> None:
    """While any probe is unanswered, repeat it, and probe the possible substitutes too."""
    environment, config = replica.environment, replica.config
    views = _list_watched_views(config, replica.entry.view, MAX_SKIPPED_LEADER_COUNT)
    nodes = [node for node in _select_absent_leaders(replica, views) if _is_open(replica, node)]
    environment[PROBE_TIMER], environment[_SOLE_PROBED_NODE] = NEVER, NO_NODE
    if not nodes:
        return
    time_us, interval_us = (
        _get_table_time_us(replica),
        get_probe_interval_us(config.base_timeout_us),
    )
    for node in nodes:
        environment.store_value(LAST_PROBE_TIMES, node, time_us)
        if not environment.load_value(IS_SILENT, node):
            # A late timer shortens the silence, so that the trace bounds its start.
            start_us = environment.load_value(SILENCE_STARTS, node)
            start_us = get_maximum(start_us, time_us - interval_us)
            environment.store_value(SILENCE_STARTS, node, start_us)
            environment.store_value(IS_SILENT, node, 1)
            replica.effects.append(TraceEvent("leader_silent", node))
    nodes += _start_probes(replica, views, config.max_timeout_us)
    environment[PROBE_TIMER] = environment.now_us + interval_us
    replica.effects.append(Multicast(tuple(nodes), LeaderProbe()))


def answer_probe(replica: Replica, _: LeaderProbe) -> None:
    """A restarted node cannot lead before it has caught up, so it stays suspected until then."""
    if replica.restart.is_caught_up and admit_query(replica):
        replica.effects.append(Send(replica.environment.sender, LeaderProbeAnswer()))


def record_answer(replica: Replica, _: LeaderProbeAnswer) -> None:
    environment = replica.environment
    _close_probe(replica, environment.sender)
    has_others = flag_different(environment[_SOLE_PROBED_NODE], environment.sender)
    environment[PROBE_TIMER] = select_value(has_others, environment[PROBE_TIMER], NEVER)


def select_substitute(replica: Replica) -> int:
    """Return the nominee that replaces the next view's suspected leader, or else NO_NODE.

    It names the first baseline leader of the following views that is not suspected.
    """
    config, schedule, view = replica.config, replica.shared.schedule, replica.entry.view + 1
    if config.has_leader_reputation and is_suspected(replica, view, _get_wait_us(config, view)):
        for later_view in range(view + 1, view + 1 + MAX_SKIPPED_LEADER_COUNT):
            if not is_suspected(replica, later_view, config.base_timeout_us):
                return schedule.encode_substitute(schedule.get_baseline_leader(later_view))
    return NO_NODE


def is_suspected(replica: Replica, view: int, wait_us: int) -> bool:
    """Return whether the baseline leader of `view` has answered no probe for `wait_us`."""
    environment, node = replica.environment, replica.shared.schedule.get_baseline_leader(view)
    return bool(
        environment.load_value(IS_SILENT, node)
        and _is_open(replica, node)
        and _get_table_time_us(replica) - environment.load_value(SILENCE_STARTS, node) >= wait_us
    )


def _signal_suspected_leader(replica: Replica) -> None:
    """Signal at once if the new view has a suspected baseline leader. The node keeps its vote.

    A slow leader can outlast the base timeout, so in a long stall only the longest wait counts.
    """
    environment, config, entry = replica.environment, replica.config, replica.entry
    if (
        entry.nominee == NO_NODE
        and config.views.starts_view(entry.round)
        and replica.restart.may_sign
        and is_suspected(replica, entry.view, _get_wait_us(config, entry.view))
        and (
            environment.now_us - environment[COMMIT_TIME] < config.max_timeout_us
            or is_suspected(replica, entry.view, config.max_timeout_us)
        )
    ):
        near_collectors = dict.fromkeys(replica.shared.schedule.list_near_collectors(entry.view))
        collectors = [
            node for node in near_collectors if not environment.load_value(IS_SILENT, node)
        ]
        signal = sign_signal(environment.share_signer, config.cluster_id, entry)
        replica.effects += (
            TraceEvent("leader_suspected", entry.view),
            Multicast(tuple(collectors[:FIRST_COLLECTOR_COUNT]), signal),
        )


def _start_probes(replica: Replica, views: Iterable[int], answer_lifetime_us: int) -> list[int]:
    """Return the absent leaders of `views` that had neither an open probe nor a recent answer."""
    environment, time_us, nodes = replica.environment, _get_table_time_us(replica), []
    for node in _select_absent_leaders(replica, views):
        if environment.load_value(SILENCE_STARTS, node):
            is_due = not _is_open(replica, node)
        else:
            is_due = time_us - environment.load_value(LAST_PROBE_TIMES, node) >= answer_lifetime_us
        if is_due:
            _close_probe(replica, node)
            environment.store_value(SILENCE_STARTS, node, time_us)
            environment.store_value(LAST_PROBE_TIMES, node, time_us)
            nodes.append(node)
    return nodes


def _select_absent_leaders(replica: Replica, views: Iterable[int]) -> list[int]:
    """Return the baseline leaders of `views`, but clear those that signed the round's entry QC."""
    entry, nodes = replica.entry, []
    voters = entry.high_qc.voters if entry.certificates.entry_tc is None else b""
    for node in dict.fromkeys(map(replica.shared.schedule.get_baseline_leader, views)):
        if voters and has_node(voters, node):
            _close_probe(replica, node)
        else:
            nodes.append(node)
    return nodes


def _close_probe(replica: Replica, node: int) -> None:
    environment = replica.environment
    environment.store_value(SILENCE_STARTS, node, 0)
    if environment.load_value(IS_SILENT, node):
        environment.store_value(IS_SILENT, node, 0)
        replica.effects.append(TraceEvent("silence_ended", read_exact(node)))


def _is_open(replica: Replica, node: int) -> bool:
    """Return whether `node` has an unanswered probe that is still being repeated."""
    environment = replica.environment
    max_age_us = _MAX_PROBE_GAP_INTERVAL_COUNT * get_probe_interval_us(
        replica.config.base_timeout_us
    )
    return bool(
        environment.load_value(SILENCE_STARTS, node)
        and _get_table_time_us(replica) - environment.load_value(LAST_PROBE_TIMES, node)
        <= max_age_us
    )


def _list_watched_views(config: ClusterConfig, view: int, extra_count: int = 0) -> list[int]:
    """Return the views from `view` on whose leaders' waits must have begun."""
    times_us = config.base_timeout_us, config.round_interval_us
    open_count = config.views.count_lookahead_views(config.base_timeout_us, *times_us) + extra_count
    reserved_count = config.views.count_lookahead_views(config.max_timeout_us, *times_us)
    later_view = view + open_count + 1
    reserved_view = later_view + -later_view % RESERVED_VIEW_PERIOD
    return [
        *range(view, later_view),
        *range(reserved_view, view + reserved_count + 1, RESERVED_VIEW_PERIOD),
    ]


def _get_wait_us(config: ClusterConfig, view: int) -> int:
    """The bound on censorship needs each reserved leader that can complete a round at all."""
    return max(config.base_timeout_us, config.max_timeout_us * is_reserved_view(view))


def _get_table_time_us(replica: Replica) -> int:
    return replica.environment.now_us - LONG_AGO
