"""The decoder of hints, which accepts any bytes.

An advisor's line contains no newline, so only its host can send these forms:

    \\nCOUNT                        lines that a node rejects without decoding them
    \\nCOUNT\\nPACKED                the same, with their packed text for the trace
    LINE\\nERROR,LENGTH,DIGEST      a shortened line, and what describes the original
    HINT\\nper-node=SHAPE:WORDS     a template, and one node's values; see `gact.core.hint_words`
"""

import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from gact.core.hint import ExcessHints, Hint
from gact.core.hint_words import SHAPE_PREFIX, Shape, append_shape, split_shape

MAX_HINT_BYTES = 16_384
"""Fits a list of 2,000 node ids in `nodes`, with both orderings at their default length."""
MAX_RECORD_BYTES = MAX_HINT_BYTES + 256
"""Fits an omission record with one line of the maximum size, or a template with its words."""
TRACED_PREFIX_BYTES = 256


class ReceivedHint(Struct, frozen=True, cache_hash=True, array_like=True):
    """One line from the advisor. Nodes may share it."""

    raw: bytes  # at most MAX_HINT_BYTES + 1, before a template's shape
    hint: Hint | None
    error: str  # if `hint` is None: "size", "unknown-field" or "malformed"
    reason: str = ""  # the decoder's message
    omitted_count: int = 0  # if positive, this stands for so many excess lines
    shape: Shape | None = None  # if this is a template, the values that `hint` lacks

    def get_words(self) -> tuple[tuple[int, int], ...]:
        """Return a `BoundHint`'s pairs of a slot and its word."""
        return ()

    def get_traced_bytes(self) -> bytes:
        is_bounded = self.hint or self.omitted_count or split_original(self.raw)[1]
        return self.raw if is_bounded else self.raw[:TRACED_PREFIX_BYTES]


class BoundHint(ReceivedHint, frozen=True, kw_only=True):
    """A template with one node's values. They are local integers, so it must not enter a state."""

    template: ReceivedHint
    words: tuple[tuple[int, int], ...]

    def get_words(self) -> tuple[tuple[int, int], ...]:
        return self.words


def build_template(received: ReceivedHint, shape: Shape | None) -> ReceivedHint:
    if shape is None or received.hint is None:
        return received
    return ReceivedHint(append_shape(received.raw, shape), received.hint, "", shape=shape)


def bind_words(template: ReceivedHint, load_word: Callable[[int], int]) -> ReceivedHint:
    """`load_word` takes a slot. Any hint other than a template is returned as it is."""
    if template.shape is None or template.hint is None:
        return template
    slots = template.shape.list_slots()
    words = list(map(load_word, slots))
    hint = replace(template.hint, **template.shape.unpack_words(words))
    pairs = tuple(zip(slots, words, strict=True))
    return BoundHint(template.raw, hint, "", shape=template.shape, template=template, words=pairs)


def encode_hint_record(received: ReceivedHint) -> bytes:
    """Return the form in which a live node gets a hint, and in which its inputs store it."""
    if not isinstance(received, BoundHint):
        return received.raw
    return received.raw + b":" + msgspec.json.encode([word for _, word in received.words])


def decode_hint_record(record: bytes) -> ReceivedHint:
    """The inverse of `encode_hint_record`. Like `decode_hint`, it accepts any bytes."""
    raw, _, text = record.rpartition(b":")
    line, shape = split_shape(raw)
    if shape is not None:
        with suppress(ValueError):
            words = dict(zip(shape.list_slots(), _WORDS_DECODER.decode(text), strict=True))
            return bind_words(build_template(decode_hint(line), shape), words.__getitem__)
    return decode_hint(record)


class OriginalLine(Struct, frozen=True):
    error: str  # a prefix does not determine it
    size_bytes: int
    digest: str


_DECODER = msgspec.json.Decoder(Hint)
_WORDS_DECODER = msgspec.json.Decoder(list[Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)]])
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
    raw = raw.replace(SHAPE_PREFIX, b" " + SHAPE_PREFIX[1:])  # no line may pass for a template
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
    original = split_original(split_shape(received.raw)[0])[1]
    dated = decode_hint(append_original(msgspec.json.encode(hint), original))
    return build_template(dated, received.shape)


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
