"""What catch-up fetches in byte ranges: a snapshot's chunks, and the payloads of certified blocks.

An item is checked against its certified digest when it is complete. One source sends its ranges,
so a mismatch names the liar. A source may continue the item of a failed one, until that causes one.
"""

from collections.abc import Collection, Mapping
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from gact.replication.messages.blocks import Header, QuorumCertificate
from gact.replication.messages.sync import BlockQuery, ChunkQuery
from gact.state.snapshots import CHUNK_BYTES

_ARRAY_HEADER_BYTES = 5
_Value = TypeVar("_Value")


def remove_keys(values: Mapping[bytes, _Value], keys: Collection[bytes]) -> Mapping[bytes, _Value]:
    return {key: value for key, value in values.items() if key not in keys}


class Chunk(Struct, frozen=True):
    digest: bytes
    height: int  # of the snapshot
    index: int

    @property
    def expected_bytes(self) -> int:
        return CHUNK_BYTES

    max_bytes = expected_bytes

    def is_pruned(self, snapshot_height: int) -> bool:
        return self.height < snapshot_height

    def build_query(self, offset: int, size_bytes: int, query_id: int) -> ChunkQuery:
        return ChunkQuery(self.height, self.index, offset, size_bytes, query_id)


class Payload(Struct, frozen=True):
    digest: bytes  # of the block
    header: Header
    qc: QuorumCertificate
    sent_us: int = 0  # about when its leader sent it
    is_queued: bool = False  # an earlier listed proposal has arrived after all

    @property
    def expected_bytes(self) -> int:
        return self.header.payload_bytes

    @property
    def max_bytes(self) -> int:
        """Even with the longest signature, a request encodes to under three times `size_bytes`."""
        return 3 * self.header.payload_bytes + _ARRAY_HEADER_BYTES

    def is_pruned(self, snapshot_height: int) -> bool:
        return self.header.height <= snapshot_height

    def build_query(self, offset: int, size_bytes: int, query_id: int) -> BlockQuery:
        return BlockQuery(self.header.height, self.digest, offset, size_bytes, query_id)


Item = Chunk | Payload


class Assembly(Struct, frozen=True):
    """The ranges of an item that one source has sent. A short one can overtake a long one."""

    total_bytes: int  # the source's claim, or the expected size before its first range
    parts: tuple[bytes, ...] = ()  # contiguous from offset 0
    received_bytes: int = 0  # in `parts`
    later_parts: Mapping[int, bytes] = {}  # by offset
    is_mixed: bool = False  # its first parts are from another source
    has_claim: bool = False  # `total_bytes` is from this source, which must not change it

    @property
    def missing_bytes(self) -> int:
        return self.total_bytes - self.received_bytes

    def add_range(self, offset: int, data: bytes, total_bytes: int) -> "Assembly":
        later_parts = {offset: data, **self.later_parts}
        parts, received_bytes = self.parts, self.received_bytes
        while part := later_parts.pop(received_bytes, None):
            parts, received_bytes = (*parts, part), received_bytes + len(part)
        later_parts = {start: part for start, part in later_parts.items() if start > received_bytes}
        return replace(
            self,
            total_bytes=total_bytes,
            has_claim=True,
            parts=parts,
            received_bytes=received_bytes,
            later_parts=later_parts,
        )

    def find_unrequested_offset(self, requested: Mapping[int, int]) -> int:
        """`requested` has the size of each pending range, by offset."""
        sizes_bytes = {**requested, **{key: len(part) for key, part in self.later_parts.items()}}
        offset = self.received_bytes
        while size_bytes := sizes_bytes.get(offset):
            offset += size_bytes
        return offset
