"""Members and raw peers on loopback sockets that the test has bound."""

import asyncio
import functools

import uvloop

from gact.replication.messages.sync import ChunkResponse
from gact.transport.authentication import CHALLENGE_BYTES, answer_challenge
from gact.transport.packets import encode_packet
from gact.transport.tcp import TcpTransport


def run_in_event_loop(test):
    """Run an async test on uvloop; an exception in a callback fails it."""

    @functools.wraps(test)
    def run_test(*args, **kwargs):
        errors = []

        async def run_coroutine():
            asyncio.get_running_loop().set_exception_handler(lambda _, error: errors.append(error))
            await asyncio.wait_for(test(*args, **kwargs), 60)

        uvloop.run(run_coroutine())
        assert errors == []

    return run_test


async def wait_until(condition):
    while not condition():
        await asyncio.sleep(0.005)


def build_message(index, size_bytes=0):
    return ChunkResponse(1, index, bytes([index % 256]) * size_bytes)


class Member(TcpTransport):
    def __init__(self, directory, address, shaper=None):
        self.received = asyncio.Queue()
        super().__init__(directory, address, self._queue_packet, shaper)

    def _queue_packet(self, sender, packet):
        self.received.put_nowait((sender, packet.message))


async def start_node(directory, listeners, node):
    member = Member(directory, node)
    await member.accept_connections(listeners[node].dup())
    return member


class RawPeer:
    """A connection to node 0 whose bytes the test controls."""

    @classmethod
    async def connect(cls, directory, address=None):
        peer, endpoint = cls(), directory.membership.endpoints[0]
        peer.reader, peer.writer = await asyncio.open_connection(endpoint.host, endpoint.port)
        peer.challenge = await peer.reader.readexactly(CHALLENGE_BYTES)
        if address is not None:
            pair_key = Member(directory, address).get_pair_key(0)
            peer.hello, peer.channel = answer_challenge(peer.challenge, pair_key, address)
            peer.writer.write(peer.hello)
        return peer

    def build_frame(self, message):
        packet = encode_packet(message)
        return self.channel.outgoing.build_frame_header(packet) + packet.body

    async def wait_closed(self):
        try:
            assert await self.reader.read() == b""
        except ConnectionResetError:
            pass
        finally:
            self.writer.close()
