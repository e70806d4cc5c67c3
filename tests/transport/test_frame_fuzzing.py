"""The frame parser on arbitrary segmentations and mutations of a stream, without sockets."""

from itertools import accumulate, cycle
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gact.crypto.hashing import hash_bytes
from gact.replication.messages.clients import Refusal
from gact.transport.authentication import answer_challenge
from gact.transport.connection import SMALL_BODY_BYTES, Connection
from gact.transport.packets import Packet, decode_message, encode_packet
from gact.transport.penalties import Penalties
from tests.transport.support import build_message

PAIR_KEY = bytes(range(32))
SEEDED = settings(derandomize=True, deadline=None, max_examples=150)
message_sizes = st.lists(
    st.integers(0, 100) | st.integers(SMALL_BODY_BYTES - 20, 6 * SMALL_BODY_BYTES),
    min_size=1,
    max_size=6,
)
segment_sizes = st.lists(st.integers(1, 100) | st.integers(1, 100_000), max_size=5)


class InboundStream:
    def __init__(self, is_reserved=True):
        self.messages, self.jobs, self.is_rejected = [], [], False
        self.owner = owner = Mock(
            config=Mock(node_count=4),
            max_body_bytes=1 << 20,
            max_round_trip_s=6.0,
            penalties=Penalties(4),
            read_buffer=memoryview(bytearray(4 * SMALL_BODY_BYTES)),
            get_decoder=lambda peer: decode_message,
            get_pair_key=lambda peer: PAIR_KEY,
            reserve_body=lambda _, body_bytes, offset: (
                body_bytes if is_reserved else min(body_bytes, 2 * offset + 1)
            ),
            on_packet=lambda sender, packet: self.messages.append(packet.message),
            reject_connection=lambda connection: setattr(self, "is_rejected", True),
            scheduler=Mock(add_job=lambda peer, job, is_long: self.jobs.append(job)),
        )
        self.connection, stream = Connection(owner), Mock()
        self.connection.connection_made(stream)
        self.hello, self.channel = answer_challenge(stream.write.call_args[0][0], PAIR_KEY, 1)

    def build_units(self, packets):
        build_header = self.channel.outgoing.build_frame_header
        return [self.hello] + [build_header(packet) + packet.body for packet in packets]

    def feed_bytes(self, content, sizes=()):
        remaining, sizes = memoryview(content), cycle([*sizes, 3000])
        while remaining and not self.is_rejected:
            buffer = self.connection.get_buffer(-1)
            count = min(next(sizes), len(buffer), len(remaining))
            assert count > 0
            buffer[:count], remaining = remaining[:count], remaining[count:]
            self.connection.buffer_updated(count)
            self.owner.read_buffer[:64] = bytes(64)  # other connections read before the job runs
            while self.jobs:
                self.jobs.pop()()


@SEEDED
@pytest.mark.parametrize("is_reserved", [True, False])
@given(message_sizes, segment_sizes)
def test_any_segmentation_delivers_the_same_messages(is_reserved, sizes, segments):
    stream = InboundStream(is_reserved)
    messages = [build_message(index, size) for index, size in enumerate(sizes)]
    stream.feed_bytes(b"".join(stream.build_units(map(encode_packet, messages))), segments)
    assert (stream.messages, stream.is_rejected) == (messages, False)


@SEEDED
@given(message_sizes, segment_sizes, st.data())
def test_changed_byte_delivers_only_the_earlier_frames(sizes, segments, data):
    stream = InboundStream()
    messages = [build_message(index, size) for index, size in enumerate(sizes)]
    units = stream.build_units(map(encode_packet, messages))
    content = bytearray(b"".join(units))
    offset = data.draw(st.integers(0, len(content) - 1))
    content[offset] ^= data.draw(st.integers(1, 255))
    stream.feed_bytes(content, segments)
    intact_count = sum(end <= offset for end in list(accumulate(map(len, units)))[1:])
    assert (stream.messages, stream.is_rejected) == (messages[:intact_count], True)


@SEEDED
@given(st.integers(0, 15), st.integers(0, 15), st.binary(min_size=1, max_size=40))
def test_any_authenticated_body_is_delivered_or_rejected(start, length, replacement):
    body = bytearray(encode_packet(Refusal(1, 2, "overloaded")).body)
    body[start : start + length] = replacement
    stream = InboundStream()
    stream.feed_bytes(b"".join(stream.build_units([Packet(None, body, hash_bytes(body))])))
    assert len(stream.messages) + stream.is_rejected == 1
