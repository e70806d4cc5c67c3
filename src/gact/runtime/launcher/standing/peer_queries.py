"""Asks the running nodes of other hosts, with the key of one of this host's stopped nodes."""

import asyncio
import time
from collections import Counter
from collections.abc import Collection
from contextlib import closing, suppress
from statistics import median_low
from typing import TypeVar

from gact.consensus.messages import Message, TimeZero
from gact.runtime.launcher.standing.health import find_listening_nodes, get_connect_timeout_s
from gact.transport.membership import ClusterDirectory
from gact.transport.packets import Packet
from gact.transport.tcp import TcpTransport

_MIN_QUERY_TIMEOUT_S = 2.0
_QUERY_ROUND_TRIP_COUNT = 4  # TCP, authentication, the query, and one as a margin
_Answer = TypeVar("_Answer")


def query_time_zero_ns(cluster: ClusterDirectory, nodes: Collection[int], previous_ns: int) -> int:
    """Return the time zero of the nodes other than `nodes`, or 0 if none of them runs.

    A faulty node may be the only one that answers, so a time before `previous_ns`, this host's last
    time zero, counts only if more than f nodes report it.
    """
    peers = find_listening_nodes(cluster, set(range(cluster.config.node_count)).difference(nodes))
    answers = asyncio.run(query_peers(cluster, min(nodes), peers, TimeZero(), TimeZero))
    counts = Counter(answer.unix_ns for answer in answers.values() if answer.unix_ns > 0)
    times_ns = [
        item for item in counts.elements() if item >= previous_ns or counts[item] > cluster.config.f
    ]
    return min(median_low(times_ns or [0]), time.time_ns())


async def query_peers(
    cluster: ClusterDirectory,
    sender: int,
    peers: set[int],
    query: Message,
    answer_type: type[_Answer],
) -> dict[int, _Answer]:
    """Return the answer of each of `peers` that answers in time."""
    config = cluster.config
    answers: dict[int, _Answer] = {}

    def receive_packet(peer: int, packet: Packet) -> None:
        if isinstance(packet.message, answer_type) and peer in peers:
            answers[peer] = packet.message

    round_trips_s = await asyncio.gather(*(_measure_round_trip_s(cluster, peer) for peer in peers))
    timeout_s = max(_MIN_QUERY_TIMEOUT_S, config.base_timeout_us / 1e6)
    timeout_s += _QUERY_ROUND_TRIP_COUNT * max(round_trips_s, default=0)
    with closing(TcpTransport(cluster, sender, receive_packet)) as transport:
        deadline_s = time.monotonic() + timeout_s
        while (missing_peers := peers - answers.keys()) and time.monotonic() < deadline_s:
            for peer in missing_peers:
                transport.send(peer, query)
            await asyncio.sleep(config.resend_interval_us / 1e6)
    return answers


async def _measure_round_trip_s(cluster: ClusterDirectory, peer: int) -> float:
    """Return the duration of a TCP handshake with `peer`, or 0 if it fails."""
    endpoint, start_s = cluster.membership.endpoints[peer], time.monotonic()
    with suppress(OSError):
        async with asyncio.timeout(get_connect_timeout_s(cluster)):
            _, writer = await asyncio.open_connection(endpoint.host, endpoint.port)
        writer.close()
        return time.monotonic() - start_s
    return 0
