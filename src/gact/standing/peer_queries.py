"""Asks the running nodes of other hosts, with the key of one of this host's stopped nodes."""

import asyncio
import time
from collections.abc import Collection
from contextlib import ExitStack, closing, suppress
from statistics import median_low
from typing import TypeVar

from gact.replication.messages.launcher import TimeZero
from gact.replication.messages.unions import Message
from gact.standing.health import read_probe_timeout_s
from gact.transport.membership import ClusterDirectory
from gact.transport.packets import Packet
from gact.transport.tcp import TcpTransport

_MIN_QUERY_TIMEOUT_S = 2.0
_QUERY_ROUND_TRIP_COUNT = 4  # TCP, authentication, the query, and one as a margin
_Answer = TypeVar("_Answer")


def query_time_zero_ns(cluster: ClusterDirectory, nodes: Collection[int], previous_ns: int) -> int:
    """Return the time zero of the nodes other than `nodes`, or 0 if none of them runs.

    A faulty node may be the only one that answers, and correct hosts' times may differ. So a time
    before `previous_ns`, this host's last time zero, counts only if more than f nodes report one
    that is at least as early. If no answer counts, `previous_ns` remains.
    """
    peers = set(range(cluster.config.node_count)).difference(nodes)
    query = query_peers(cluster, min(nodes), peers, TimeZero(), TimeZero, is_best_effort=True)
    times_ns = sorted(item.unix_ns for item in asyncio.run(query).values() if item.unix_ns > 0)
    if not times_ns:
        return 0
    earliest_ns = min([previous_ns, *times_ns[cluster.config.f :]])
    accepted_ns = [item for item in times_ns if item >= earliest_ns]
    return min(median_low(accepted_ns or [previous_ns]), time.time_ns())


async def query_peers(
    cluster: ClusterDirectory,
    sender: int,
    peers: set[int],
    query: Message,
    answer_type: type[_Answer],
    is_best_effort: bool = False,
) -> dict[int, _Answer]:
    """Return the answer of each of `peers` that answers in time.

    The timeout grows with the longest TCP handshake, and a pending one is awaited until a quorum
    has answered. With `is_best_effort`, one answer suffices, and a failed handshake is final.
    """
    config = cluster.config
    answers: dict[int, _Answer] = {}
    if not peers:
        return answers

    def receive_packet(peer: int, packet: Packet) -> None:
        if isinstance(packet.message, answer_type) and peer in peers:
            answers[peer] = packet.message

    sufficient_count = 1 if is_best_effort else config.quorum
    interval_s, probe_timeout_s = config.resend_interval_us / 1e6, read_probe_timeout_s(cluster)
    timeout_s = max(_MIN_QUERY_TIMEOUT_S, config.base_timeout_us / 1e6)
    deadline_s = time.monotonic() + timeout_s
    awaited_peers, connecting_peers = set(peers), set(peers)

    async def probe_peer(peer: int) -> None:
        nonlocal deadline_s
        round_trip_s = await _measure_round_trip_s(cluster, peer, probe_timeout_s)
        connecting_peers.remove(peer)
        if round_trip_s is not None:
            peer_timeout_s = timeout_s + _QUERY_ROUND_TRIP_COUNT * round_trip_s
            deadline_s = max(deadline_s, time.monotonic() + peer_timeout_s)
        elif is_best_effort:
            awaited_peers.remove(peer)

    with closing(TcpTransport(cluster, sender, receive_packet)) as transport, ExitStack() as stack:
        probes = [asyncio.create_task(probe_peer(peer)) for peer in peers]
        for probe in probes:
            stack.callback(probe.cancel)
        await asyncio.wait(probes, timeout=interval_s)
        while missing_peers := awaited_peers - answers.keys():
            should_wait = connecting_peers and len(answers) < sufficient_count
            if time.monotonic() >= deadline_s and not should_wait:
                break
            for peer in missing_peers - connecting_peers:
                transport.send(peer, query)
            await asyncio.sleep(interval_s)
    return answers


async def _measure_round_trip_s(
    cluster: ClusterDirectory, peer: int, timeout_s: float
) -> float | None:
    """Return the duration of a TCP handshake with `peer`, or None if it fails."""
    endpoint, start_s = cluster.membership.endpoints[peer], time.monotonic()
    with suppress(OSError):
        async with asyncio.timeout(timeout_s):
            _, writer = await asyncio.open_connection(endpoint.host, endpoint.port)
        writer.close()
        return time.monotonic() - start_s
    return None
