"""Migrates the logs of answers before format version 5, whose records are JSON lines.

Version 1 has no digest, so it must end with its one frame.
"""

import io
from collections.abc import Iterable, Iterator
from functools import cache
from pathlib import Path

import msgspec
import zstandard

from gact.advisors.observation_log import read_observations
from gact.guard.hints import decode_hint

AnswerFields = tuple[int, int, int, list[bytes], bool, dict[int, int]]


class _JsonAnswer(msgspec.Struct, array_like=True):
    time_us: int
    round: int
    latency_us: int
    lines: list[bytes | tuple[bytes, int]]
    discarded_count: int = 0  # before version 4: further lines, beyond the limit per call
    is_partial: bool = False
    outside_indexes: list[int] = []  # in version 4: of the lines written between two answers


def is_json_log(header: bytes, has_digest: bool) -> bool:
    versions = (2, 3, 4) if has_digest else (1,)
    return header in [b'{"format_version":%d}\n' % version for version in versions]


def upgrade_answers(records: Iterable[bytes], run_directory: Path) -> Iterator[AnswerFields]:
    """Yield the fields of each `Answer`.

    Discarded lines were only counted, so they become copies of the last line. A line between two
    answers is a late hint of the first call in its `observed_round`.
    """

    @cache
    def map_first_calls() -> dict[int, tuple[int, int]]:
        """Return the id and the time of each round's first call."""
        calls: dict[int, tuple[int, int]] = {}
        for call_id, row in enumerate(read_observations(run_directory)):
            calls.setdefault(row["round"], (call_id, row["time_us"]))
        return calls

    for record in records:
        item = msgspec.json.decode(record, type=_JsonAnswer)
        lines: list[bytes] = []
        for run in item.lines:
            lines += [run] if isinstance(run, bytes) else [run[0]] * run[1]
        lines += (lines[-1:] or [b""]) * item.discarded_count
        late_call_ids = {}
        for index in item.outside_indexes:
            hint = decode_hint(lines[index]).hint
            call = hint and map_first_calls().get(hint.observed_round)
            if call and call[1] <= item.time_us:
                late_call_ids[index] = call[0]
        yield item.time_us, item.round, item.latency_us, lines, item.is_partial, late_call_ids


def is_one_frame(content: bytes) -> bool:
    decompressor = zstandard.ZstdDecompressor().decompressobj()
    stream = io.BytesIO(content)
    while not decompressor.eof and (chunk := stream.read(1024)):
        decompressor.decompress(chunk)
    return decompressor.eof and not decompressor.unused_data and not stream.read(1)
