"""The log of an advisor's answers, from which sim replay and the "recorded" kind read.

It is Zstandard frames, and then a skippable frame with the BLAKE3 digest of the compressed bytes.
The frames hold a header line, and MessagePack records, each after its length. A record has equal
consecutive lines once, with their count, and a long line in the compact form that the nodes got.
The numbers of a long line are stored apart, as differences from those of an earlier one.
An answer beyond the limits of `LineBudget` is stored as consecutive parts.
"""

import io
import struct
from collections.abc import Iterable, Iterator
from itertools import groupby, starmap
from pathlib import Path

import msgspec
import zstandard
from blake3 import blake3

from gact.advisors.number_deltas import DeltaCoder
from gact.advisors.upgrades import is_json_log, is_one_frame, upgrade_answers
from gact.errors import InputError, VersionError
from gact.evidence.advisor_status import ADVISOR_DIRECTORY
from gact.evidence.layout import ADVISED_DIRECTORY

ANSWERS_FILE = "answers.jsonl.zst"
_HEADER = b'{"format_version":5}\n'
_TRAILER_PREFIX = struct.pack("<II", 0x184D2A50, blake3.digest_size)
_TRAILER_BYTES = len(_TRAILER_PREFIX) + blake3.digest_size
_BATCH_LINE_COUNT = 128
_LENGTH_BYTES = 4
_MIN_CODED_LINE_BYTES = 1024
_FRAME_BYTES = 1 << 20


class Answer(msgspec.Struct, array_like=True):
    time_us: int  # of the observation
    round: int
    latency_us: int
    lines: list[bytes]
    is_partial: bool = False  # the next `Answer` continues it
    late_call_ids: dict[int, int] = {}  # by index in `lines`, the earlier call that it answers


class _StoredAnswer(msgspec.Struct, array_like=True):
    time_us: int
    round: int
    latency_us: int
    lines: list[bytes | tuple[bytes, int]]
    is_partial: bool = False
    late_call_ids: dict[int, int] = {}
    deltas: dict[int, bytes] = {}  # by index in `lines`, which then has the line's template


def count_repeats(lines: Iterable[bytes]) -> list[tuple[bytes, int]]:
    """Return the run-length encoding of `lines`."""
    return [(line, len(list(copies))) for line, copies in groupby(lines)]


def _encode_answer(answer: Answer, coder: DeltaCoder) -> bytes:
    lines = [run if run[1] > 1 else run[0] for run in count_repeats(answer.lines)]
    deltas = {}
    for index, line in enumerate(lines):
        if isinstance(line, bytes) and len(line) >= _MIN_CODED_LINE_BYTES:
            lines[index], deltas[index] = coder.encode_line(line)
    record = msgspec.msgpack.encode(
        _StoredAnswer(
            answer.time_us,
            answer.round,
            answer.latency_us,
            lines,
            answer.is_partial,
            answer.late_call_ids,
            deltas,
        )
    )
    return len(record).to_bytes(_LENGTH_BYTES, "little") + record


def _read_records(stream: io.BufferedReader) -> Iterator[_StoredAnswer]:
    while length := stream.read(_LENGTH_BYTES):
        record = stream.read(int.from_bytes(length, "little"))
        yield msgspec.msgpack.decode(record, type=_StoredAnswer)


def _expand_answer(stored: _StoredAnswer, coder: DeltaCoder) -> Answer:
    lines: list[bytes] = []
    for index, run in enumerate(stored.lines):
        if isinstance(run, bytes) and index in stored.deltas:
            lines.append(coder.decode_line(run, stored.deltas[index]))
            continue
        lines += [run] if isinstance(run, bytes) else [run[0]] * run[1]
    return Answer(
        stored.time_us,
        stored.round,
        stored.latency_us,
        lines,
        stored.is_partial,
        stored.late_call_ids,
    )


class AnswerWriter:
    """It holds no descriptor or compressor between calls, so a simulation's fork can copy it."""

    def __init__(self, run_directory: Path) -> None:
        self._path = run_directory / ADVISOR_DIRECTORY / ANSWERS_FILE
        self._path.write_bytes(b"")
        self._hasher = blake3()
        self._coder = DeltaCoder()
        self._pending: list[Answer] = []
        self._pending_line_count = 0
        self._encoded = bytearray(_HEADER)

    def append_answer(self, answer: Answer) -> None:
        """The caller must not modify `answer` afterwards."""
        self._pending.append(answer)
        self._pending_line_count += 1 + len(answer.lines)
        if self._pending_line_count >= _BATCH_LINE_COUNT:
            self._encode_pending()
            if len(self._encoded) >= _FRAME_BYTES:
                self._write_frame()

    def close(self) -> None:
        self._encode_pending()
        self._write_frame()
        self._append_bytes(_TRAILER_PREFIX + self._hasher.digest())

    def _encode_pending(self) -> None:
        self._encoded += b"".join(_encode_answer(item, self._coder) for item in self._pending)
        self._pending, self._pending_line_count = [], 0

    def _write_frame(self) -> None:
        self._append_bytes(zstandard.compress(self._encoded))
        self._encoded.clear()

    def _append_bytes(self, data: bytes) -> None:
        self._hasher.update(data)
        with self._path.open("ab") as file:
            file.write(data)


def find_recorded_run(source: Path) -> Path:
    """`source` is the directory of a run, or that of an experiment for its first advised run."""
    is_run = (source / ADVISOR_DIRECTORY / ANSWERS_FILE).is_file()
    return source if is_run else source / ADVISED_DIRECTORY


def read_answers(run_directory: Path) -> Iterator[Answer]:
    """Raise InputError before the first answer if the file is damaged."""
    path = run_directory / ADVISOR_DIRECTORY / ANSWERS_FILE
    try:
        content = path.read_bytes()
        frame, trailer = content[:-_TRAILER_BYTES], content[-_TRAILER_BYTES:]
        has_digest = trailer == _TRAILER_PREFIX + blake3(frame).digest()
        if not has_digest and (trailer.startswith(_TRAILER_PREFIX) or not is_one_frame(content)):
            raise ValueError("the file is truncated or does not match its checksum")
        with io.BufferedReader(zstandard.open(io.BytesIO(content), "rb")) as stream:
            header = stream.readline()
            if has_digest and header == _HEADER:
                coder = DeltaCoder()
                yield from (_expand_answer(item, coder) for item in _read_records(stream))
            elif is_json_log(header, has_digest):
                yield from starmap(Answer, upgrade_answers(stream, run_directory))
            elif has_digest:
                raise VersionError(f"{path}: the header is {header[:40]!r}; expected {_HEADER!r}")
            else:
                raise ValueError("the checksum is missing")
    except (OSError, ValueError, zstandard.ZstdError) as error:
        raise InputError(f"{path}: cannot read the recorded hints: {error}") from error


def merge_parts(parts: Iterable[Answer]) -> list[Answer]:
    """Return one answer per call."""
    answers: list[Answer] = []
    for part in parts:
        if answers and answers[-1].is_partial:
            offset = len(answers[-1].lines)
            for index, call_id in part.late_call_ids.items():
                answers[-1].late_call_ids[offset + index] = call_id
            answers[-1].lines += part.lines
            answers[-1].is_partial = part.is_partial
        else:
            answers.append(part)
    return answers
