"""The decoder of hints, which accepts any bytes."""

import re
from collections.abc import Sequence

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from gact.core.hint import Hint

MAX_HINT_BYTES = 16_384
"""Fits a list of 2,000 node ids in `nodes`, with both orderings at their default length."""
TRACED_PREFIX_BYTES = 256


class ReceivedHint(Struct, frozen=True, cache_hash=True, array_like=True):
    """One line from the advisor. Nodes may share it."""

    raw: bytes  # at most MAX_HINT_BYTES + 1
    hint: Hint | None
    error: str  # if `hint` is None: "size", "unknown-field" or "malformed"
    reason: str = ""  # the decoder's message
    omitted_count: int = 0  # if positive, this stands for so many lines that the host dropped

    def get_traced_bytes(self) -> bytes:
        return self.raw[:TRACED_PREFIX_BYTES] if self.hint is None else self.raw


_DECODER = msgspec.json.Decoder(Hint)
_OMISSION = re.compile(rb"\n[1-9][0-9]{0,8}")


def encode_omission(count: int) -> bytes:
    """An advisor's line contains no newline, so only the host can send this."""
    return b"\n%d" % count


def decode_hint(raw: bytes) -> ReceivedHint:
    """Never raise. A caller may truncate `raw` to MAX_HINT_BYTES + 1 with the same result."""
    if len(raw) > MAX_HINT_BYTES:
        return ReceivedHint(
            raw[: MAX_HINT_BYTES + 1], None, "size", f"Expected at most {MAX_HINT_BYTES} bytes"
        )
    if _OMISSION.fullmatch(raw):
        return ReceivedHint(raw, None, "", omitted_count=int(raw))
    try:
        return ReceivedHint(raw, _DECODER.decode(raw), "")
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
    return received if hint == received.hint else decode_hint(msgspec.json.encode(hint))


def separate_omissions(
    hints: Sequence[ReceivedHint], arrivals_us: Sequence[int], max_hint_count: int
) -> tuple[tuple[ReceivedHint, ...], tuple[int, ...], int]:
    """Return the lines that get a verdict, their arrival times, and the number of the others."""
    indexes = [index for index, hint in enumerate(hints) if not hint.omitted_count]
    del indexes[2 * max_hint_count :]
    return (
        tuple([hints[index] for index in indexes]),
        tuple([arrivals_us[index] for index in indexes]),
        sum([hint.omitted_count or 1 for hint in hints]) - len(indexes),
    )
