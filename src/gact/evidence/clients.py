"""What the load generator records: only what the specification does not already determine."""

from contextlib import suppress
from itertools import pairwise
from operator import attrgetter
from pathlib import Path

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import replace

from gact.arrays import IntArray
from gact.crypto.scheme import ContentHash
from gact.errors import VersionError
from gact.evidence.frames import CompressedFrameWriter, DamagedTraceError, FrameReader
from gact.state import result_row
from gact.state.content_schemes import create_content_scheme
from gact.state.requests import RequestTable
from gact.state.results import ResultTable

FORMAT_VERSION = 4
"""Covers the generated workload too: change it when a specification yields other commands.

Earlier versions are read too. Version 1 lacks the fields of `_Frame` that have a default,
version 2 the last two of them, and version 3 the last.
"""

# Each table is a list of int64 rows whose first column is the session.
ACKNOWLEDGEMENT_COLUMNS = ("session", "sequence", "height", "time_us")
RESULT_COLUMNS = ("session", "first_sequence", "last_sequence", "digest", "time_us")
# The request with `sequence`, if one was signed, is the offered request `request_index`.
EXPIRY_COLUMNS = ("session", "sequence", "request_index")
STAMP_COLUMNS = ("session", "stamp")  # one row for each signed request

_FRAME_ROW_COUNT = 4_096
_get_model = attrgetter("content_hash", "has_value_pool", "has_session_phases", "has_long_chunks")

Table = dict[str, IntArray]


class _Frame(Struct, frozen=True):
    acknowledgements: bytes
    results: bytes
    expiries: bytes
    signed_counts: list[int] | None  # by session, in the last frame only
    stamps: bytes = b""
    content_hash: ContentHash = "blake3"  # of the requests in the log, and of the results here
    has_value_pool: bool = False  # see `load/upgrades.py`
    has_session_phases: bool = False
    has_long_chunks: bool = False


class SessionEvidence(Struct, frozen=True):
    acknowledgements: Table
    results: Table
    expiries: Table
    signed_count: int
    stamps: IntArray  # by sequence - 1; empty in version 1

    def compute_request_indexes(self, sequences: IntArray) -> IntArray:
        """Return the offered request that each sequence carries; expired requests have none."""
        first_sequences, request_indexes = self.expiries["sequence"], self.expiries["request_index"]
        offsets = np.concatenate(([-1], request_indexes - first_sequences))
        return sequences + offsets[first_sequences.searchsorted(sequences, side="right")]


class ClientEvidence(Struct, frozen=True):
    sessions: list[SessionEvidence]
    is_complete: bool  # False if the load generator was killed, or its file is damaged
    content_hash: ContentHash = "blake3"
    has_value_pool: bool = True
    has_session_phases: bool = True
    has_long_chunks: bool = True

    def find_acknowledged_height(self) -> int:
        return max(int(item.acknowledgements["height"].max(initial=0)) for item in self.sessions)


def get_evidence_path(run_directory: Path) -> Path:
    return run_directory / "clients" / "outcomes.trace"


class EvidenceWriter:
    """An `OutcomeListener` that appends to the evidence file of a run directory."""

    def __init__(self, run_directory: Path, content_hash: ContentHash) -> None:
        self.acknowledged_height = 0
        self._file = CompressedFrameWriter(get_evidence_path(run_directory))
        self._content_hash = content_hash
        self._content = create_content_scheme(content_hash)
        self._acknowledgements, self._results = _Rows(2), _Rows(3)
        self._expiries, self._stamps = _Rows(3), _Rows(2)
        self._result_digests: list[IntArray] = []
        # Of the frames so far: all expiries, and each session's last acknowledgement.
        self._written_expiries: list[IntArray] = []
        self._last_acknowledgements = np.empty((0, len(ACKNOWLEDGEMENT_COLUMNS)), np.int64)

    def handle_acknowledgements(self, now_us: int, outcomes: IntArray, height: int) -> None:
        self._acknowledgements.add_rows(outcomes, height, now_us)
        self.acknowledged_height = max(self.acknowledged_height, height)
        if self._acknowledgements.count >= _FRAME_ROW_COUNT:
            self._write_frame()

    def handle_results(self, now_us: int, entries: ResultTable) -> None:
        rows = entries.view_rows()
        sizes = rows[:, result_row.RESULT_COUNT : result_row.VALUE_BYTES + 1].copy()
        digests = self._content.hash_reads(sizes, entries.value_lengths, bytes(entries.values))
        self._result_digests.append(digests)
        self._results.add_rows(rows, now_us)

    def handle_lost_results(self, session: int, sequence: int) -> None:
        """Record nothing: a request without a result row counts as unanswered."""

    def record_stamps(self, requests: RequestTable) -> None:
        self._stamps.add_rows(requests.rows)

    def record_expiry(self, session: int, sequence: int, request_index: int) -> None:
        self._expiries.add_rows(np.array([[session, sequence, request_index]]))

    def flush_expiries(self) -> None:
        """Call this before sending: a request's commands cannot be rebuilt without the expiries."""
        if self._expiries.count:
            self._write_frame()

    def redirect_file(self, run_directory: Path) -> None:
        """Continue in a new file, which starts with what its reader needs of the earlier rows."""
        self._file = CompressedFrameWriter(get_evidence_path(run_directory))
        expiries = np.concatenate(
            [np.empty((0, len(EXPIRY_COLUMNS)), int), *self._written_expiries]
        )
        self._append_frame(_encode_table(self._last_acknowledgements), b"", _encode_table(expiries))

    def close(self, signed_counts: list[int]) -> None:
        self._write_frame(signed_counts)

    def _write_frame(self, signed_counts: list[int] | None = None) -> None:
        results = self._results.take_rows()
        if self._result_digests:
            results = np.insert(results, 3, np.concatenate(self._result_digests), axis=1)
        self._result_digests = []
        acknowledgements, expiries = self._acknowledgements.take_rows(), self._expiries.take_rows()
        if len(acknowledgements):
            rows = np.concatenate((self._last_acknowledgements, acknowledgements))[::-1]
            self._last_acknowledgements = rows[np.unique(rows[:, 0], return_index=True)[1]]
        if len(expiries):
            self._written_expiries.append(expiries)
        tables = acknowledgements, results, expiries, self._stamps.take_rows()
        self._append_frame(*map(_encode_table, tables), signed_counts=signed_counts)

    def _append_frame(
        self,
        acknowledgements: bytes,
        results: bytes,
        expiries: bytes,
        stamps: bytes = b"",
        *,
        signed_counts: list[int] | None = None,
    ) -> None:
        fields = acknowledgements, results, expiries, signed_counts, stamps, self._content_hash
        frame = _Frame(*fields, has_value_pool=True, has_session_phases=True, has_long_chunks=True)
        self._file.append_frame(_encode_frame(frame))


class _Rows:
    """Collects the first columns of tables, each followed by values that its rows share."""

    def __init__(self, width: int) -> None:
        self.count = 0
        self._width = width
        self._parts: list[bytes] = []
        self._shared_values: list[tuple[int, ...]] = []

    def add_rows(self, rows: IntArray, *shared_values: int) -> None:
        self.count += len(rows)
        self._parts.append(rows[:, : self._width].tobytes())
        self._shared_values.append(shared_values)

    def take_rows(self) -> IntArray:
        rows = np.frombuffer(b"".join(self._parts), np.int64).reshape(-1, self._width)
        if self.count:
            counts = [len(part) // (8 * self._width) for part in self._parts]
            rows = np.hstack((rows, np.array(self._shared_values, np.int64).repeat(counts, 0)))
        self.count, self._parts, self._shared_values = 0, [], []
        return rows


def read_client_evidence(run_directory: Path, session_count: int) -> ClientEvidence:
    """Return the intact prefix of the evidence."""
    frames = _read_frames(get_evidence_path(run_directory))
    signed_counts = frames[-1].signed_counts if frames else None
    acknowledgements, results, expiries, stamp_tables = (
        _decode_table(parts, columns, session_count)
        for parts, columns in (
            ([frame.acknowledgements for frame in frames], ACKNOWLEDGEMENT_COLUMNS),
            ([frame.results for frame in frames], RESULT_COLUMNS),
            ([frame.expiries for frame in frames], EXPIRY_COLUMNS),
            ([frame.stamps for frame in frames], STAMP_COLUMNS),
        )
    )
    counts = signed_counts or [int(table["sequence"].max(initial=0)) for table in acknowledgements]
    stamps = [table["stamp"] for table in stamp_tables]
    sessions = list(map(SessionEvidence, acknowledgements, results, expiries, counts, stamps))
    model = _get_model(frames[0]) if frames else ()
    return ClientEvidence(sessions, signed_counts is not None, *model)


def merge_client_evidence(source_directories: list[Path], run_directory: Path) -> None:
    """Join the evidence of disjoint sessions. The result is complete if each source is."""
    file, signed_counts = CompressedFrameWriter(get_evidence_path(run_directory)), []
    for directory in source_directories:
        for frame in _read_frames(get_evidence_path(directory)):
            if frame.signed_counts is not None:
                signed_counts.append(frame.signed_counts)
                is_last = len(signed_counts) == len(source_directories)
                counts = np.max(signed_counts, axis=0).tolist() if is_last else None
                frame = replace(frame, signed_counts=counts)
            file.append_frame(_encode_frame(frame))


def _encode_frame(frame: _Frame) -> bytes:
    return bytes([FORMAT_VERSION]) + msgpack.encode(frame)


def _read_frames(path: Path) -> list[_Frame]:
    frames = []
    with suppress(DamagedTraceError):  # the last frame is then absent, which `is_complete` reports
        for payload in FrameReader(path).iterate_payloads():
            if not 1 <= payload[0] <= FORMAT_VERSION:
                raise VersionError(
                    f"{path}: the client evidence format version is {payload[0]}, "
                    f"expected 1 to {FORMAT_VERSION}"
                )
            frames.append(msgpack.decode(payload[1:], type=_Frame))
    return frames


def _encode_table(rows: IntArray) -> bytes:
    """Group rows by session, and store the differences between rows by byte plane."""
    rows = rows[rows[:, 0].argsort(kind="stable")]
    return np.diff(rows, axis=0, prepend=0).astype("<i8", order="C").view(np.uint8).T.tobytes()


def _decode_table(parts: list[bytes], columns: tuple[str, ...], session_count: int) -> list[Table]:
    """Return each session's rows, in the order of recording."""
    planes = [np.frombuffer(part, np.uint8).reshape(8 * len(columns), -1) for part in [b"", *parts]]
    rows = np.concatenate([plane.T.copy().view("<i8").cumsum(axis=0) for plane in planes])
    by_column = rows[rows[:, 0].argsort(kind="stable")].T.copy()
    bounds = by_column[0].searchsorted(np.arange(session_count + 1))
    return [
        dict(zip(columns, by_column[:, start:stop], strict=True))
        for start, stop in pairwise(bounds)
    ]
