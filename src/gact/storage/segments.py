"""The format of log segments, and the distinction between a torn tail and damage."""

import re
from collections.abc import Iterable, Sequence
from functools import partial

from msgspec import Struct, msgpack

from gact.crypto.hashing import hash_fields
from gact.deferred import defer_bytes
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.encoding import WireStruct
from gact.replication.records import LogRecord
from gact.state.requests import RequestTable
from gact.storage.files import Extent
from gact.storage.frames import FrameReader, apply_checksum_key, encode_frame

_SEGMENT_NAME = re.compile(r"log-[0-9]{10}")


class SyncMarker(WireStruct, frozen=True, tag=33):
    """Follows each sync: every byte before it was on stable storage.

    The nonce is private to the disk, so that a client's value cannot imitate a marker.
    """

    nonce: bytes
    segment_index: int  # distinguishes the markers that remain from a reused file's earlier use


class StartMarker(SyncMarker, frozen=True, tag=35):
    """Starts a segment, and determines the key of the checksums of all later frames.

    A reused file's old bytes, which hold clients' values, follow the log. They lack that key.
    Up to version 3, a segment starts with a `SyncMarker`, and its checksums have no key.
    """

    def derive_checksum_key(self) -> bytes:
        return hash_fields("log segment", msgpack.encode(self))


class EndMarker(WireStruct, frozen=True, tag=34):
    """Ends a segment. It is synced after the next one's start marker, and before its records."""


class SegmentScan(Struct, frozen=True):
    records: list[LogRecord]
    max_height: int  # of the proposals
    synced_bytes: int  # up to the end of the last sync marker among the valid frames
    valid_bytes: int  # up to the end marker or the first invalid frame
    has_end_marker: bool
    remainder: bytes  # from the first invalid frame on; empty if there is an end marker
    checksum_key: bytes  # empty without a start marker
    frame_count: int  # up to `valid_bytes`


END_MARKER = encode_frame(EndMarker())

_Frame = LogRecord | StartMarker | SyncMarker | EndMarker
_DECODER: "msgpack.Decoder[_Frame]" = msgpack.Decoder(_Frame)


def format_segment_name(index: int) -> str:
    return f"log-{index:010d}"


def list_segment_indexes(sorted_names: Iterable[str]) -> list[int]:
    return [int(name[4:]) for name in sorted_names if _SEGMENT_NAME.fullmatch(name)]


def encode_marker(nonce: bytes, segment_index: int) -> Extent:
    return encode_frame(SyncMarker(nonce, segment_index))


def encode_record(record: LogRecord) -> tuple[Extent, int, int]:
    """Return the frame, its size, and the snapshot height from which it can be deleted."""
    if isinstance(record, Proposal):
        # Growing the buffer instead would copy the payload several times.
        frame = encode_frame(record, record.header.payload_bytes + 2048)
        if isinstance(record.requests, RequestTable):
            copy = Proposal(record.header, record.requests)  # `record` will refer to the frame
            data = defer_bytes(lambda: bytes(encode_frame(copy).data), len(frame.data))
            frame = Extent(data, decoded=copy)
        return frame, len(frame.data), record.header.height
    frame = encode_frame(record)
    return frame, len(frame.data), 0


def bind_frame(frame: Extent, checksum_key: bytes, is_shared: bool = False) -> Extent:
    """Return `frame` as the segment with `checksum_key` stores it. A shared one is not copied."""
    if not is_shared:
        return Extent(apply_checksum_key(frame, checksum_key))
    data = defer_bytes(partial(apply_checksum_key, frame, checksum_key), len(frame.data))
    return Extent(data, decoded=frame.decoded or FrameReader([frame]).read_frame(_DECODER))


def is_interrupted_switch(previous: SegmentScan, last: SegmentScan) -> bool:
    """Return whether the log ends in `previous`, and `last` has at most its start marker."""
    return not previous.has_end_marker and last.frame_count <= 1 and not last.records


def scan_segment(extents: Sequence[Extent], segment_index: int) -> SegmentScan:
    reader = FrameReader(extents)
    records: list[LogRecord] = []
    max_height = synced_bytes = valid_bytes = frame_count = 0
    key = b""
    while (value := reader.read_frame(_DECODER, key)) is not None:
        if isinstance(value, EndMarker):
            break
        if isinstance(value, SyncMarker):
            if value.segment_index != segment_index:
                break
            if isinstance(value, StartMarker):
                key = value.derive_checksum_key()
            synced_bytes = reader.offset
        else:
            records.append(value)
        if isinstance(value, Proposal):
            max_height = max(max_height, value.header.height)
        valid_bytes = reader.offset
        frame_count += 1
    has_end_marker = isinstance(value, EndMarker)
    remainder = b"" if has_end_marker else reader.peek_remainder()
    return SegmentScan(
        records, max_height, synced_bytes, valid_bytes, has_end_marker, remainder, key, frame_count
    )
