"""Sending, relaying and fetching the payload of the current round."""

from gact.core.config import NO_NODE
from gact.core.effects import Broadcast, Multicast, Relay, TraceEvent
from gact.core.environment import NEVER, Register, Table, Timer
from gact.core.local import flag_different, flag_less, get_maximum, get_minimum, select_value
from gact.core.local_parameters import get_binding_timeout_us
from gact.replication import sources
from gact.replication.messages.blocks import Header, Proposal
from gact.replication.messages.payloads import PayloadQuery
from gact.replication.payloads import lateness, piece_repair
from gact.replication.payloads.piece_sender import count_uncommitted_views, send_pieces
from gact.replication.replica import Replica
from gact.replication.sync import catch_up as sync

FETCH_TIMER = Timer("fetch")
_RETRY_SOURCE_COUNT = 3
_MAX_RETRY_EXPONENT = 5

_FORWARDED_ROUND = Register("forwarded_round")
_HEADER_ROUND = Register("awaited_round")  # of the last header that came without its payload
_HEADER_TIME = Register("awaited_since_us")
_RELAY_DELAY = Register("relay_delay_us")  # decaying maximum of the relayed payloads' delays
_MISSED_VIEW = Register("missed_view")  # the view whose relay has failed this node
_LAST_SOURCE = Register("last_source", NO_NODE)  # answered the last fetch first
_QUERY_COUNT = Register("payload_query_count")
_QUERY_TIMES = Table("payload_query_us")  # those before `_HEADER_TIME` are of other rounds


def send_proposal(replica: Replica, proposal: Proposal) -> None:
    header, relay_tree = proposal.header, replica.shared.relay_tree
    if relay_tree.is_direct(header):
        replica.effects.append(Broadcast(proposal))
    elif relay_tree.is_striped(header) and not (len(proposal.requests) == 1 and _is_stuck(replica)):
        send_pieces(replica, proposal)
        replica.effects.append(Broadcast(header))  # last, because each piece has it too
    else:
        peers = sources.read_exact_peers(replica)
        relays = relay_tree.select_relays(header, peers)
        replica.effects += [TraceEvent("advised_peer", relay) for relay in relays if relay in peers]
        replica.effects += (Broadcast(header), Multicast(relays, proposal))


def _is_stuck(replica: Replica) -> bool:
    """Whether two whole views have passed without a commit.

    A block of one request then goes in whole copies, for which the capacity condition promises
    progress. Pieces can take more round trips when roots are faulty.
    """
    return count_uncommitted_views(replica) >= 2


def relay_proposal(replica: Replica, proposal: Proposal) -> None:
    """Forward a proposal that came straight from its leader, once per round."""
    environment, header, entry = replica.environment, proposal.header, replica.entry
    relay_tree = replica.shared.relay_tree
    if entry.high_qc.round < header.round < entry.round:
        return  # its view has failed, and the copies would delay the next one
    if not relay_tree.is_direct(header):
        forwarded_round = environment[_FORWARDED_ROUND]
        is_relay = flag_less(forwarded_round, header.round)
        is_relay *= 1 - flag_different(environment.sender, header.proposer)
        environment[_FORWARDED_ROUND] = select_value(is_relay, header.round, forwarded_round)
        members, start, stop = relay_tree.get_group(environment.node_id)
        stop = select_value(is_relay, stop, start)
        replica.effects.append(Relay(members, start, stop, header.proposer, proposal))


def expect_payload(replica: Replica, header: Header) -> None:
    environment = replica.environment
    parent, replica.awaited_header = replica.awaited_header, header
    relay_tree = replica.shared.relay_tree
    if parent and parent.digest == header.parent_qc.block_digest and relay_tree.is_striped(parent):
        piece_repair.resume_repair(replica, parent.round)
    environment[_HEADER_ROUND], environment[_HEADER_TIME] = header.round, environment.now_us
    environment[_QUERY_COUNT] = 0
    timeout_us = get_maximum(replica.config.base_timeout_us, get_binding_timeout_us(environment))
    delay_us = relay_tree.estimate_delay_us(header)
    if relay_tree.is_striped(header) and not _is_stuck(replica):
        # Fetches of pieces and the leader's further parity go first: a whole copy costs far more.
        environment[FETCH_TIMER] = environment.now_us + get_maximum(delay_us, timeout_us // 2)
        return
    # On a slow network or a busy host, early fetches would only add to the load.
    delay_us = get_maximum(delay_us, environment[_RELAY_DELAY] * 2)
    delay_us = get_minimum(delay_us, timeout_us // 2)
    has_relay = flag_different(environment[_MISSED_VIEW], replica.entry.view)
    environment[FETCH_TIMER] = environment.now_us + has_relay * delay_us


def find_held_payload(replica: Replica, header: Header) -> Proposal | None:
    """Return the proposal of `header` if a block of a failed view has the same requests.

    A request that needs longer than any timeout to arrive can thus be certified in a later view.
    """
    for block in replica.tree.blocks if header.payload_bytes else ():
        if block.header.payload_digest == header.payload_digest:
            return Proposal(header, block.proposal.requests)
    return None


def record_undecodable(replica: Replica, header: Header) -> None:
    """The leader has signed pieces that are not of its payload, so fetch a whole copy at once."""
    if replica.awaited_header == header:
        replica.environment[FETCH_TIMER] = replica.environment.now_us


def record_relayed(replica: Replica, header: Header) -> None:
    environment = replica.environment
    if environment[_HEADER_ROUND] == header.round:
        delay_us = environment.now_us - environment[_HEADER_TIME]
        environment[_RELAY_DELAY] = get_maximum(delay_us, environment[_RELAY_DELAY] * 3 // 4)
    elif environment[_HEADER_ROUND] > header.round:
        return
    environment[_MISSED_VIEW] = 0
    _stop_fetching(replica)


def record_fetched(replica: Replica, header: Header) -> None:
    environment, awaited = replica.environment, replica.awaited_header
    if awaited is None or header.digest != awaited.digest:
        return
    _stop_fetching(replica)
    query_us = environment.load_value(_QUERY_TIMES, environment.sender)
    if query_us >= environment[_HEADER_TIME]:
        environment[_MISSED_VIEW], environment[_LAST_SOURCE] = (
            replica.entry.view,
            environment.sender,
        )
        sources.record_delay(replica, environment.sender, environment.now_us - query_us)


def request_payload(replica: Replica) -> None:
    """Ask the source that answered last time, then several new ones at growing intervals.

    Nodes that share a link first ask each other, and then take turns to ask one remote source.
    The first copy that crosses the link thus reaches them all.
    """
    environment, header = replica.environment, replica.awaited_header
    if header is None or header.round < replica.entry.round:
        _stop_fetching(replica)  # sync fetches the block if it was certified
        return
    relay_tree = replica.shared.relay_tree
    # The payload is useless without its ancestors, and would compete with them for the link.
    max_missing_count = 0 if relay_tree.has_shared_links else 1
    if sync.is_lagging(replica) and header.height - 1 - replica.tree.tip.height > max_missing_count:
        environment[FETCH_TIMER] = environment.now_us + max(1_000, replica.config.fetch_delay_us)
        return
    query_count = int(environment[_QUERY_COUNT])
    # On a slow link, each earlier copy may still be in transit.
    due_us = environment[_HEADER_TIME] + (query_count + 1) * lateness.estimate_transit_us(
        replica, header
    )
    if environment.now_us < due_us:
        environment[FETCH_TIMER] = due_us
        return
    query, peers = PayloadQuery(header.round, header.digest), _select_peers(replica, query_count)
    for index, peer in enumerate(peers):
        is_new = 1
        for other in peers[:index]:
            is_new *= flag_different(peer, other)
        replica.effects.append(relay_tree.build_optional_send(is_new, peer, query))
    # Only the first query to a peer counts for its response time.
    times_us = [environment.load_value(_QUERY_TIMES, peer) for peer in peers]
    for peer, time_us in zip(peers, times_us, strict=True):
        is_first = flag_less(time_us, environment[_HEADER_TIME])
        time_us = select_value(is_first, environment.now_us, time_us)
        environment.store_value(_QUERY_TIMES, peer, time_us)
    query_count += _RETRY_SOURCE_COUNT if query_count else 1
    exponent = min(max(query_count // _RETRY_SOURCE_COUNT - 1, 0), _MAX_RETRY_EXPONENT)
    delay_us = max(1_000, replica.config.fetch_delay_us) << exponent
    sent_bytes = _RETRY_SOURCE_COUNT * header.payload_bytes
    delay_us += relay_tree.estimate_transfer_us(sent_bytes)
    if query_count == 1:
        delay_us += relay_tree.compute_stagger_us(environment.node_id, header)
    environment[_QUERY_COUNT] = query_count
    environment[FETCH_TIMER] = environment.now_us + delay_us


def _select_peers(replica: Replica, query_count: int) -> list[int]:
    environment, has_shared_links = replica.environment, replica.shared.relay_tree.has_shared_links
    if query_count:

        def flag_asked(peer: int) -> int:
            query_us = environment.load_value(_QUERY_TIMES, peer)
            return 1 - flag_less(query_us, environment[_HEADER_TIME])

        is_single = (has_shared_links and query_count == 1) or lateness.flag_slow_link(replica)
        source_count = 1 if is_single else _RETRY_SOURCE_COUNT
        attempts = range(query_count, query_count + source_count)
        peers = [sources.select_source(replica, item, flag_overdue=flag_asked) for item in attempts]
        sources.record_timeouts(replica, flag_asked)
        return peers
    if has_shared_links:
        return [*{sources.select_host_source(replica)} - {NO_NODE}]
    if environment[_LAST_SOURCE] != NO_NODE:
        return [environment[_LAST_SOURCE]]
    return [sources.select_source(replica, 0)]


def _stop_fetching(replica: Replica) -> None:
    replica.awaited_header = None
    replica.environment[FETCH_TIMER] = NEVER
