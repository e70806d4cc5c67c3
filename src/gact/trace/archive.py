"""The compact trace of all nodes: one file with a compressed frame per segment."""

from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

from gact.arrays import IntArray
from gact.crypto.hashing import hash_fields
from gact.evidence.columns import encode_segment
from gact.evidence.compiled import kernels
from gact.evidence.entries import Observation, decode_entry
from gact.evidence.frames import CHAIN_DIGEST_BYTES, CompressedFrameWriter
from gact.evidence.layout import get_archive_path
from gact.evidence.segment import Segment
from gact.evidence.summary import TraceSummary
from gact.trace.recorder import RECORD, Recorder

SEGMENT_DECISION_COUNT = 64_000
_MIN_SEGMENT_ROUND_COUNT = 32  # bounds the share of the work that is per node and segment
_MAX_SEGMENT_ROUND_COUNT = 512


def compute_segment_decision_count(node_count: int) -> int:
    count = min(SEGMENT_DECISION_COUNT, _MAX_SEGMENT_ROUND_COUNT * node_count)
    return max(count, _MIN_SEGMENT_ROUND_COUNT * node_count)


class ArchiveRecorder(Recorder):
    """`decisions_per_flush` bounds memory by default. 0 leaves flushes to the caller."""

    def __init__(
        self, run_directory: Path, node_count: int, decisions_per_flush: int | None = None
    ) -> None:
        if decisions_per_flush is None:
            decisions_per_flush = compute_segment_decision_count(node_count)
        super().__init__(decisions_per_flush)
        self._path = get_archive_path(run_directory)
        self._writer = CompressedFrameWriter(self._path)
        self._node_hashers = [blake3() for _ in range(node_count)]
        self._evaluation_counts = np.zeros(node_count, np.int64)
        self._record_count = 0
        self._parts: list[IntArray] = []  # they precede `_records`, whose growth would copy them
        self._encodings: dict[int, bytes] = {}  # by entry index, in the journal's format version

    def record_encoded(self, node: int, entries: list[bytes], records: bytes) -> None:
        """Append a journal frame's `records`. Only an entry that is new here is decoded."""
        for _, frame_index, value in RECORD.iter_unpack(records):
            key = (entries[frame_index],)
            index = self._indexes.get(key)
            if index is None:
                index = self._indexes[key] = self._intern_entry(decode_entry(key[0]))
                self._encodings[index] = key[0]
            self._records += RECORD.pack(node, index, value)

    def flush(self) -> None:
        if not self._records and not self._parts:
            return
        segment = self._build_segment()
        ends = segment.find_rows(Observation).searchsorted(segment.row_ends)
        self._evaluation_counts = self._evaluation_counts + np.diff(ends, prepend=0)
        self._reset_buffer()
        self._hash_records(segment)
        self._writer.append_frame(encode_segment(segment))
        self._record_count += len(segment.indexes)

    def close(self) -> TraceSummary:
        self.flush()
        node_digests = tuple(hasher.hexdigest(CHAIN_DIGEST_BYTES) for hasher in self._node_hashers)
        return TraceSummary(
            digest=hash_fields("trace", node_digests).hex(),
            node_digests=node_digests,
            record_count=self._record_count,
            file_digests={self._path.name: self._writer.digest.hex()},
        )

    def _append_records(self, rows: IntArray) -> None:
        if self._records:
            self._parts.append(np.frombuffer(self._records, np.int64).reshape(-1, 2).copy())
            self._records.clear()
        if len(rows):
            self._parts.append(rows.copy())

    def _build_segment(self) -> Segment:
        parts = [*self._parts, np.frombuffer(self._records, np.int64).reshape(-1, 2)]
        node_count, self._parts = len(self._node_hashers), []
        row_counts = np.zeros(node_count, np.int64)
        for part in parts:
            if (node := kernels.count_node_records(part, len(part), row_counts, node_count)) >= 0:
                raise ValueError(f"a record's node is {node}, expected one below {node_count}")
        indexes, values = np.empty((2, row_counts.sum()), np.int64)
        next_rows = row_counts.cumsum() - row_counts
        for part in parts:
            kernels.sort_records(part, len(part), next_rows, indexes, values)
        return Segment(self._entries, row_counts, indexes, values, self._evaluation_counts)

    def _hash_records(self, segment: Segment) -> None:
        """Hash each record as its entry's 16-byte digest and its little-endian value."""
        encodings, self._encodings = self._encodings, {}
        digests = bytearray().join(
            blake3(encodings.get(index) or msgspec.msgpack.encode(entry)).digest(16)
            for index, entry in enumerate(segment.entries)
        )
        digest_words = np.frombuffer(digests, np.int64)
        # The buffer for one node stays in the cache.
        buffer = np.empty((segment.row_counts.max(), 3), np.int64)
        data, start = buffer.view(np.uint8).ravel().data, 0
        for hasher, end in zip(self._node_hashers, segment.row_ends.tolist(), strict=True):
            size_bytes = kernels.expand_records(
                segment.indexes, segment.values, start, end, digest_words, buffer
            )
            hasher.update(data[:size_bytes])
            start = end
