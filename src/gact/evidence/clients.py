"""What the load generator records: only what the specification does not already determine."""

from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import numpy as np
from blake3 import blake3
from msgspec import Struct, msgpack

from gact.arrays import IntArray
from gact.core.stamps import NO_STAMP
from gact.errors import VersionError
from gact.evidence.frames import CompressedFrameWriter, DamagedTraceError, FrameReader
from gact.state.results import ResultEntry

FORMAT_VERSION = 2
"""Covers the generated workload too: change it when a specification yields other commands.

Version 1, which is read too, has no stamps.
"""

# Each table is a list of int64 rows whose first column is the session.
ACKNOWLEDGEMENT_COLUMNS = ("session", "sequence", "height", "time_us")
RESULT_COLUMNS = ("session", "first_sequence", "last_sequence", "digest", "time_us")
# The request with `sequence`, if one was signed, is the offered request `request_index`.
EXPIRY_COLUMNS = ("session", "sequence", "request_index")
STAMP_COLUMNS = ("session", "stamp")  # one row for each signed request

_FRAME_ROW_COUNT = 4_096

Table = dict[str, IntArray]


class _Frame(Struct, frozen=True):
    acknowledgements: bytes
    results: bytes
    expiries: bytes
    signed_counts: list[int] | None  # by session, in the last frame only
    acknowledged_digests: list[bytes] | None = None  # likewise, and optional
    stamps: bytes = b""


class SessionEvidence(Struct, frozen=True):
    acknowledgements: Table
    results: Table
    expiries: Table
    signed_count: int
    # `Session.acknowledged_digest`: it covers the signed request of each row of `acknowledgements`.
    acknowledged_digest: bytes
    stamps: IntArray  # by sequence - 1

    def get_stamps(self, sequences: range) -> list[int]:
        stamps: list[int] = self.stamps[sequences.start - 1 : sequences.stop - 1].tolist()
        return stamps + [NO_STAMP] * (len(sequences) - len(stamps))

    def compute_request_indexes(self, sequences: IntArray) -> IntArray:
        """Return the offered request that each sequence carries; expired requests have none."""
        first_sequences, request_indexes = self.expiries["sequence"], self.expiries["request_index"]
        offsets = np.concatenate(([-1], request_indexes - first_sequences))
        return sequences + offsets[first_sequences.searchsorted(sequences, side="right")]


class ClientEvidence(Struct, frozen=True):
    sessions: list[SessionEvidence]
    is_complete: bool  # False if the load generator was killed, or its file is damaged

    def find_acknowledged_height(self) -> int:
        return max(int(item.acknowledgements["height"].max(initial=0)) for item in self.sessions)


def get_evidence_path(run_directory: Path) -> Path:
    return run_directory / "clients" / "outcomes.trace"


def hash_results(value_lengths: bytes, values: bytes) -> int:
    """Return a 48-bit digest of the columns of a `ResultEntry`."""
    return int.from_bytes(blake3(values + value_lengths).digest(6), "little")


class EvidenceWriter:
    """An `OutcomeListener` that appends to the evidence file of a run directory."""

    def __init__(self, run_directory: Path) -> None:
        self.acknowledged_height = 0
        self._file = CompressedFrameWriter(get_evidence_path(run_directory))
        self._acknowledgements: list[int] = []
        self._results: list[int] = []
        self._expiries: list[int] = []
        self._stamps: list[int] = []

    def handle_acknowledgement(
        self, now_us: int, session: int, sequences: range, height: int
    ) -> None:
        self._acknowledgements += session, sequences[-1], height, now_us
        self.acknowledged_height = max(self.acknowledged_height, height)
        if len(self._acknowledgements) >= _FRAME_ROW_COUNT * len(ACKNOWLEDGEMENT_COLUMNS):
            self._write_frame()

    def handle_results(self, now_us: int, session: int, entry: ResultEntry) -> None:
        digest = hash_results(entry.value_lengths, entry.values)
        self._results += session, entry.first_sequence, entry.last_sequence, digest, now_us

    def handle_lost_results(self, session: int, sequence: int) -> None:
        """Record nothing: a request without a result row counts as unanswered."""

    def record_stamp(self, session: int, stamp: int) -> None:
        self._stamps += session, stamp

    def record_expiry(self, session: int, sequence: int, request_index: int) -> None:
        self._expiries += session, sequence, request_index

    def flush_expiries(self) -> None:
        """Call this before sending: without the expiries, a request's commands cannot be
        rebuilt.
        """
        if self._expiries:
            self._write_frame()

    def close(
        self, signed_counts: list[int], acknowledged_digests: list[bytes] | None = None
    ) -> None:
        self._write_frame(signed_counts, acknowledged_digests)

    def _write_frame(
        self,
        signed_counts: list[int] | None = None,
        acknowledged_digests: list[bytes] | None = None,
    ) -> None:
        frame = _Frame(
            _encode_table(self._acknowledgements, ACKNOWLEDGEMENT_COLUMNS),
            _encode_table(self._results, RESULT_COLUMNS),
            _encode_table(self._expiries, EXPIRY_COLUMNS),
            signed_counts,
            acknowledged_digests,
            _encode_table(self._stamps, STAMP_COLUMNS),
        )
        self._acknowledgements, self._results, self._expiries, self._stamps = [], [], [], []
        self._file.append_frame(bytes([FORMAT_VERSION]) + msgpack.encode(frame))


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
    digests = (frames and frames[-1].acknowledged_digests) or [b""] * session_count
    stamps = [table["stamp"] for table in stamp_tables]
    columns = acknowledgements, results, expiries, counts, digests, stamps
    sessions = list(map(SessionEvidence, *columns))
    return ClientEvidence(sessions, is_complete=signed_counts is not None)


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


def _encode_table(cells: list[int], columns: tuple[str, ...]) -> bytes:
    """Group rows by session, and store the differences between rows by byte plane."""
    rows = np.array(cells, np.int64).reshape(-1, len(columns))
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
