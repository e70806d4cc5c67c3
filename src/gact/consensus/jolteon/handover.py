"""When a leader publishes a QC. Within a view, its next header usually carries it."""

from msgspec.structs import replace

from gact.consensus.leader import LEADER_TIMER, PROPOSAL_TIME
from gact.consensus.pacemaker import ROUND_START
from gact.core.effects import Broadcast, Send
from gact.replication.replica import Replica


def hand_over(replica: Replica) -> None:
    """Pass on the view's last QC: to the next leader now, to all at the round's start.

    The next leader has time to collect the clients' requests, and every other node sees rounds of
    equal length.
    """
    entry = replica.entry
    replica.effects.append(Send(entry.leader, entry.certificates))
    replica.leader = replace(replica.leader, handover=entry.certificates)
    replica.environment[LEADER_TIMER] = replica.environment[ROUND_START]


def announce_slow_qc(replica: Replica) -> None:
    """Broadcast the QC of a slow round at once, because the next header waits for a sync.

    A view's first round would otherwise last one sync longer for the followers than for the leader.
    """
    environment = replica.environment
    if 2 * (environment.now_us - environment[PROPOSAL_TIME]) > replica.config.base_timeout_us:
        replica.effects.append(Broadcast(replica.entry.certificates))
