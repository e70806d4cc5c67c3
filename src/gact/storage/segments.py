"""The format of log segments, and the distinction between a torn tail and damage."""

import re
from collections.abc import Iterable, Sequence

from msgspec import Struct, msgpack

from gact.consensus.messages import Proposal, WireStruct
from gact.consensus.records import LogRecord
from gact.deferred import defer_bytes
from gact.state.requests import RequestTable
from gact.storage.files import Extent
from gact.storage.frames import FrameReader, encode_frame

_SEGMENT_NAME = re.compile(r"log-[0-9]{10}")


class SyncMarker(WireStruct, frozen=True, tag=33):
    """Starts a segment and follows each sync: every byte before it was on stable storage.

    The nonce is private to the disk, so that a client's value cannot imitate a marker.
    """

    nonce: bytes
    segment_index: int  # distinguishes the markers that remain from a reused file's earlier use


class EndMarker(WireStruct, frozen=True, tag=34):
    """Ends a segment. It is synced before the next segment is created."""


class SegmentScan(Struct, frozen=True):
    records: list[LogRecord]
    max_height: int  # of the proposals
    synced_bytes: int  # up to the end of the last sync marker among the valid frames
    valid_bytes: int  # up to the end marker or the first invalid frame
    has_end_marker: bool
    remainder: bytes  # from the first invalid frame on; empty if there is an end marker


END_MARKER = encode_frame(EndMarker())

_Frame = LogRecord | SyncMarker | EndMarker
_DECODER: "msgpack.Decoder[_Frame]" = msgpack.Decoder(_Frame)


def format_segment_name(index: int) -> str:
    return f"log-{index:010d}"


def list_segment_indexes(sorted_names: Iterable[str]) -> list[int]:
    return [int(name[4:]) for name in sorted_names if _SEGMENT_NAME.fullmatch(name)]


def encode_marker(nonce: bytes, segment_index: int) -> Extent:
    return encode_frame(SyncMarker(nonce, segment_index))


def encode_record(record: LogRecord, known_frame: Extent | None = None) -> tuple[Extent, int, int]:
    """Return the frame, its size, and the snapshot height from which it can be deleted."""
    if isinstance(record, Proposal):
        # Growing the buffer instead would copy the payload several times.
        frame = known_frame or encode_frame(record, record.header.payload_bytes + 2048)
        if isinstance(record.requests, RequestTable):
            copy = Proposal(record.header, record.requests)  # `record` will refer to the frame
            data = defer_bytes(lambda: bytes(encode_frame(copy).data), len(frame.data))
            frame = Extent(data, decoded=copy)
        return frame, len(frame.data), record.header.height
    frame = encode_frame(record)
    return frame, len(frame.data), 0


def scan_segment(extents: Sequence[Extent], segment_index: int) -> SegmentScan:
    reader = FrameReader(extents)
    records: list[LogRecord] = []
    max_height = synced_bytes = valid_bytes = 0
    while (value := reader.read_frame(_DECODER)) is not None:
        if isinstance(value, EndMarker):
            return SegmentScan(records, max_height, synced_bytes, valid_bytes, True, b"")
        if isinstance(value, SyncMarker):
            if value.segment_index != segment_index:
                break
            synced_bytes = reader.offset
        else:
            records.append(value)
        if isinstance(value, Proposal):
            max_height = max(max_height, value.header.height)
        valid_bytes = reader.offset
    remainder = reader.peek_remainder()
    return SegmentScan(records, max_height, synced_bytes, valid_bytes, False, remainder)
