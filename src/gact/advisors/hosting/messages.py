"""The lines that a command advisor writes. docs/guide/advisors.md describes the protocol."""

from typing import Any, NamedTuple

import msgspec
from msgspec import Raw, Struct

MAX_LINE_BYTES = 16 << 20
RESPONSE_TIMEOUT_S = 30.0
LIVE_RESPONSE_TIMEOUT_S = 3.0
PROTOCOL_EDIT = (
    'A command advisor must write the line {"ready": true} after its setup, and then answer each '
    'observation with one line, {"call_id": <its call_id>, "hints": [<hint>, ...]}, instead of a '
    "line per hint and an empty line. It must flush each line"
)
_STRAY_PREFIX = b"not an answer: "  # so that a hint outside an answer is malformed


class Ready(Struct, frozen=True):
    ready: bool
    version: Any = None
    can_branch: bool = False  # only the Python worker's counts
    is_batched: bool = False  # likewise


class AnswerLine(Struct, frozen=True):
    call_id: int
    hints: list[Raw] | None  # Go encodes an empty slice as null


class Output(NamedTuple):
    """What an advisor wrote next, as lines for the nodes."""

    lines: list[bytes]
    ends_call: bool = False
    late_call_id: int | None = None  # of the earlier call that `lines` answer


_READY_DECODER = msgspec.json.Decoder(Ready)
_ANSWER_DECODER = msgspec.json.Decoder(AnswerLine)


def decode_ready(line: bytes) -> Ready | None:
    try:
        message = _READY_DECODER.decode(line)
    except (ValueError, RecursionError):
        return None
    return message if message.ready else None


def decode_answer(line: bytes) -> AnswerLine | None:
    try:
        return _ANSWER_DECODER.decode(line)
    except (ValueError, RecursionError):
        return None


def describe_timeout(timeout_s: float) -> str:
    return f"the advisor did not answer in advisor.response_timeout_s = {timeout_s:g} of wall time"


def mark_stray_line(line: bytes) -> bytes:
    return _STRAY_PREFIX + line


def list_hint_lines(answer: AnswerLine, round_number: int) -> list[bytes]:
    """`round_number` is the default of `observed_round`."""
    default = b'{"observed_round":%d' % round_number
    return [
        line if line[:1] != b"{" or b'"observed_round"' in line else _join_members(default, line)
        for line in map(bytes, answer.hints or ())
    ]


def mark_late_lines(lines: list[bytes], age_us: int, deadline_ms: int) -> list[bytes]:
    """The last value of a repeated key counts. An object in `lines` must have a member."""
    suffix = b',"call_age_ms":%d}' % max(age_us // 1000, deadline_ms + 1)
    return [line[:-1] + suffix if line[:1] == b"{" else line for line in lines]


def _join_members(start: bytes, line: bytes) -> bytes:
    rest = line[1:].lstrip()
    return start + (b"" if rest == b"}" else b",") + rest
