"""The decoder of hints, which accepts any bytes.

An advisor's line contains no newline, so only its host can send these forms:

    \\nCOUNT                        lines that a node rejects without decoding them
    \\nCOUNT\\nPACKED                the same, with their packed text for the trace
    LINE\\nERROR,LENGTH,DIGEST      a shortened line, and what describes the original
"""

import re
from collections.abc import Sequence

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from gact.core.hint import ExcessHints, Hint

MAX_HINT_BYTES = 16_384
"""Fits a list of 2,000 node ids in `nodes`, with both orderings at their default length."""
MAX_RECORD_BYTES = MAX_HINT_BYTES + 64
"""Fits an omission record with one line of the maximum size."""
TRACED_PREFIX_BYTES = 256


class ReceivedHint(Struct, frozen=True, cache_hash=True, array_like=True):
    """One line from the advisor. Nodes may share it."""

    raw: bytes  # at most MAX_HINT_BYTES + 1
    hint: Hint | None
    error: str  # if `hint` is None: "size", "unknown-field" or "malformed"
    reason: str = ""  # the decoder's message
    omitted_count: int = 0  # if positive, this stands for so many excess lines

    def get_traced_bytes(self) -> bytes:
        is_bounded = self.hint or self.omitted_count or split_original(self.raw)[1]
        return self.raw if is_bounded else self.raw[:TRACED_PREFIX_BYTES]


class OriginalLine(Struct, frozen=True):
    error: str  # a prefix does not determine it
    size_bytes: int
    digest: str


_DECODER = msgspec.json.Decoder(Hint)
_OMISSION = re.compile(rb"\n([1-9][0-9]{0,8})(?:\n(.+))?", re.DOTALL)
_ORIGINAL = re.compile(rb"(|malformed|unknown-field|size),([0-9]{1,12}),([0-9a-f]{32})")


def encode_omission(count: int, packed_lines: bytes = b"") -> bytes:
    return b"\n%d" % count + (packed_lines and b"\n" + packed_lines)


def append_original(line: bytes, original: OriginalLine | None) -> bytes:
    if original is None:
        return line
    return line + f"\n{original.error},{original.size_bytes},{original.digest}".encode()


def split_original(raw: bytes) -> tuple[bytes, OriginalLine | None]:
    """The inverse of `append_original`."""
    line, separator, suffix = raw.rpartition(b"\n")
    if separator and (match := _ORIGINAL.fullmatch(suffix)):
        return line, OriginalLine(match[1].decode(), int(match[2]), match[3].decode())
    return raw, None


def decode_hint(raw: bytes) -> ReceivedHint:
    """Never raise. A caller may truncate a line to MAX_HINT_BYTES + 1 with the same result."""
    if len(raw) <= MAX_RECORD_BYTES and (omission := _OMISSION.fullmatch(raw)):
        return ReceivedHint(raw, None, "", omitted_count=int(omission[1]))
    if len(raw) > MAX_HINT_BYTES:
        return ReceivedHint(
            raw[: MAX_HINT_BYTES + 1], None, "size", f"Expected at most {MAX_HINT_BYTES} bytes"
        )
    line, original = split_original(raw)
    if original is not None and original.error:
        return ReceivedHint(raw, None, original.error, original.error)
    try:
        return ReceivedHint(raw, _DECODER.decode(line), "")
    except (ValueError, RecursionError) as error:
        is_unknown = str(error).startswith("Object contains unknown field")
        return ReceivedHint(
            raw, None, "unknown-field" if is_unknown else "malformed", str(error)[:200]
        )


def set_call_delay(
    received: ReceivedHint, call_delay_ms: int, call_age_ms: int = 0
) -> ReceivedHint:
    """Overwrite the host's keys, so that an advisor cannot extend its own deadline."""
    if received.hint is None:
        return received
    hint = replace(received.hint, call_delay_ms=call_delay_ms, call_age_ms=call_age_ms)
    if hint == received.hint:
        return received
    return decode_hint(append_original(msgspec.json.encode(hint), split_original(received.raw)[1]))


def separate_omissions(
    hints: Sequence[ReceivedHint], arrivals_us: Sequence[int]
) -> tuple[tuple[ReceivedHint, ...], tuple[int, ...], ExcessHints]:
    """Return the lines that the rules decide on, their arrival times, and the others."""
    indexes = [index for index, hint in enumerate(hints) if not hint.omitted_count]
    packs = [hint.raw[1:].partition(b"\n")[2] for hint in hints if hint.omitted_count]
    return (
        tuple([hints[index] for index in indexes]),
        tuple([arrivals_us[index] for index in indexes]),
        ExcessHints(sum([hint.omitted_count for hint in hints]), tuple(filter(None, packs))),
    )
