"""A node that has found a conflict, or has learned of one from f + 1 peers, stops for good.

It signs, answers and installs nothing, so its disk keeps its log. It only tells its peers, because
the others can be a quorum if n > 3f + 2.
"""

from gact.core.effects import Broadcast, Effect, ExitProcess, SaveConflict, TraceEvent
from gact.core.environment import NEVER, Environment, Register, Timer
from gact.node.inputs import Input, TimerExpiry
from gact.replication.conflicts import STOPPED_COUNT, add_stopped_node, check_fault_count
from gact.replication.messages.restart import ConflictNotice
from gact.replication.replica import Replica
from gact.replication.shared import SharedWork

NOTICE_TIMER = Timer("conflict_notice")
_MIN_NOTICE_TIMEOUT_COUNT = 2  # base timeouts from the first notice to the exit
_EXIT_TIME = Register("conflict_exit_us")


def handle_notice(replica: Replica) -> None:
    add_stopped_node(replica.environment, replica.environment.sender)
    check_fault_count(replica)


def report_stop(replica: Replica, finding: str) -> list[Effect]:
    return [TraceEvent("stopped", replica.tree.committed.height), SaveConflict(finding)]


def stop_node(shared: SharedWork, environment: Environment) -> Effect:
    """Return the first notice."""
    for timer in shared.protocol.timers:
        environment[timer] = NEVER
    add_stopped_node(environment, environment.node_id)
    delay_us = _MIN_NOTICE_TIMEOUT_COUNT * shared.config.base_timeout_us
    environment[_EXIT_TIME] = environment.now_us + delay_us
    return _send_notice(shared, environment)


def handle_stopped_event(
    shared: SharedWork, event: Input, environment: Environment
) -> list[Effect]:
    """The process stays while it knows of f + 1 stopped nodes, and the others are a quorum."""
    config = shared.config
    if isinstance(event, ConflictNotice):
        add_stopped_node(environment, environment.sender)
    if not isinstance(event, TimerExpiry) or environment.now_us < environment[NOTICE_TIMER]:
        return []
    is_needed = config.f < environment[STOPPED_COUNT] < config.blocking_count
    if is_needed or environment.now_us < environment[_EXIT_TIME]:
        return [_send_notice(shared, environment)]
    environment[NOTICE_TIMER] = NEVER
    return [ExitProcess()]


def _send_notice(shared: SharedWork, environment: Environment) -> Effect:
    environment[NOTICE_TIMER] = environment.now_us + shared.config.resend_interval_us
    return Broadcast(ConflictNotice())
