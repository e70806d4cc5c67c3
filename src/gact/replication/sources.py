"""The order in which a node asks its peers for payloads, blocks and snapshot chunks.

Advised peers get every other query at most; the rest rotate through all nodes. An advised peer
that left a query unanswered loses that preference until it delivers. With `prefers_host`, three
in four of the rest go to the node's own host.
"""

from bisect import bisect
from collections.abc import Callable

from gact.core.config import NO_NODE
from gact.core.effects import SourceSelection
from gact.core.environment import Register, Table
from gact.core.local import (
    flag_different,
    flag_less,
    flag_member,
    get_maximum,
    get_minimum,
    look_up,
    read_exact,
    select_item,
    select_value,
)
from gact.core.local_parameters import LocalPeers, load_peers
from gact.core.parameters import NO_DELAY, PEER_DELAY_COUNT, encode_peer_delay
from gact.crypto.bitmaps import has_node
from gact.replication.replica import Replica

_UNFILTERED_PERIOD = 4
_HOST_PERIOD = 8  # leaves one turn for an advised peer, and one for an unfiltered one
_QUERY_COUNT = Register("source_query_count")
_IS_UNRESPONSIVE = Table("is_unresponsive")
_PEER_DELAYS = [Register(f"peer_delay_{index}", NO_DELAY) for index in range(PEER_DELAY_COUNT)]


def select_source(
    replica: Replica,
    attempt: int,
    prefers_host: bool = False,
    flag_overdue: Callable[[int], int] = lambda peer: 0,
) -> int:
    """Return the next peer to ask. `attempt` counts the queries for one item, from 0.

    `flag_overdue` is 1 for a peer whose `record_timeouts` will follow. Reading a table after those
    writes would cost the simulator several instructions for each.
    """
    peer = _select_next_source(replica, attempt, prefers_host, flag_overdue)
    voters = replica.entry.high_qc.voters
    replica.effects.append(
        SourceSelection(peer, voters, "host-first" if prefers_host else "cluster")
    )
    return peer


def _select_next_source(
    replica: Replica, attempt: int, prefers_host: bool, flag_overdue: Callable[[int], int]
) -> int:
    environment, node_id = replica.environment, replica.environment.node_id
    count = environment[_QUERY_COUNT] = environment[_QUERY_COUNT] + 1
    is_host_turn = prefers_host and count % _HOST_PERIOD > 1
    if is_host_turn and (peer := _find_host_source(replica)) != NO_NODE:
        return peer
    peer = _select_baseline_source(replica, count)
    if members := _list_advised_members(replica):
        select_member = select_item if isinstance(members, LocalPeers) else look_up
        advised = select_member(members, (node_id + attempt // 2) % len(members))
        is_unresponsive = environment.load_value(_IS_UNRESPONSIVE, advised)
        is_responsive = 1 - get_maximum(is_unresponsive, flag_overdue(advised))
        is_advised = count % 2 * is_responsive * flag_different(advised, node_id)
        return select_value(is_advised, advised, peer)
    return peer


def _select_baseline_source(replica: Replica, count: int) -> int:
    """Signers of the highest QC were running recently, and hold its whole chain."""
    voters = replica.shared.list_signers(replica.entry.high_qc.voters)
    rotated = _rotate_peers(replica, count)
    if not voters:
        return rotated
    voter = look_up(voters, rotated * len(voters) // replica.config.node_count)
    voter = select_value(flag_different(voter, replica.environment.node_id), voter, rotated)
    unfiltered = _rotate_peers(replica, -(count // _UNFILTERED_PERIOD))
    return select_value(get_minimum(count % _UNFILTERED_PERIOD, 1), voter, unfiltered)


def read_exact_peers(replica: Replica) -> tuple[int, ...]:
    """Return the advised peers as plain integers. That makes the step specific to the node."""
    return tuple(map(read_exact, load_peers(replica.environment)))


def _list_advised_members(replica: Replica) -> tuple[int, ...]:
    peers = load_peers(replica.environment)
    if not isinstance(peers, LocalPeers):
        return replica.shared.select_members(peers)
    return LocalPeers([peer for peer in peers if 0 <= peer < replica.config.node_count])


def select_host_source(replica: Replica) -> int:
    """Return a recent voter on this node's host, likely of another relay group, or NO_NODE."""
    if (peer := _find_host_source(replica)) != NO_NODE:
        replica.effects.append(SourceSelection(peer, replica.entry.high_qc.voters, "host"))
    return peer


def _find_host_source(replica: Replica) -> int:
    node_id, voters = read_exact(replica.environment.node_id), replica.entry.high_qc.voters
    nodes = replica.shared.relay_tree.list_host_nodes(node_id)
    peers = [node for node in nodes if node != node_id and has_node(voters, node)]
    if not peers:
        return NO_NODE
    third = len(peers) // 3
    offset = third + read_exact(replica.environment[_QUERY_COUNT]) % (third + 1)
    return peers[(bisect(peers, node_id) + offset) % len(peers)]


def _rotate_peers(replica: Replica, count: int) -> int:
    """Visit every other node in n - 1 consecutive counts."""
    config = replica.config
    offset = count * config.source_stride % (config.node_count - 1)
    return (replica.environment.node_id + offset + 1) % config.node_count


def record_timeout(replica: Replica, peer: int) -> None:
    """If `peer` is an advised one, it loses that preference."""
    if members := _list_advised_members(replica):
        if isinstance(members, LocalPeers):
            is_advised = flag_member(peer, members)
        else:
            is_advised = look_up(replica.shared.mark_nodes(members), peer)
        _mark_unresponsive(replica, peer, is_advised)


def record_timeouts(replica: Replica, flag_overdue: Callable[[int], int]) -> None:
    """Each advised peer for which `flag_overdue` is 1 loses that preference."""
    for peer in _list_advised_members(replica):
        _mark_unresponsive(replica, peer, flag_overdue(peer))


def _mark_unresponsive(replica: Replica, peer: int, flag: int) -> None:
    environment = replica.environment
    flag = get_maximum(flag, environment.load_value(_IS_UNRESPONSIVE, peer))
    environment.store_value(_IS_UNRESPONSIVE, peer, flag)


def record_delay(replica: Replica, peer: int, delay_us: int) -> None:
    environment = replica.environment
    environment.store_value(_IS_UNRESPONSIVE, peer, 0)
    delays = (*list_peer_delays(replica)[1:], encode_peer_delay(peer, delay_us))
    for register, delay in zip(_PEER_DELAYS, delays, strict=True):
        environment[register] = delay


def list_peer_delays(replica: Replica) -> tuple[int, ...]:
    """Return the encoded response times of the last few fetches, oldest first."""
    environment = replica.environment
    return tuple([environment[register] for register in _PEER_DELAYS])


def estimate_delay_us(replica: Replica) -> int:
    """Return the shortest of the last few response times, or 0 if there is none."""
    *earlier, shortest = list_peer_delays(replica)
    for delay in earlier:
        shortest = get_minimum(shortest, select_value(flag_less(delay, 0), shortest, delay))
    return get_maximum(shortest, 0) // encode_peer_delay(0, 1)
