"""The per-node values in a segment. `gact.core.hint_words` describes templates and words."""

from collections.abc import Callable
from functools import cached_property, lru_cache
from operator import attrgetter
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from gact.arrays import IntArray
from gact.core.hint import Hint
from gact.core.hint_words import NUMBER_NAMES, SLOT_COUNT, Shape, split_shape
from gact.core.local_parameters import LocalPeers
from gact.evidence.compiled import kernels
from gact.evidence.entries import (
    PER_NODE,
    WORD_TYPES,
    AdvisedWord,
    Arrival,
    Delivery,
    RecordedOutcome,
)
from gact.evidence.frames import DamagedTraceError
from gact.evidence.segment import Segment

LoadWord = Callable[[int], Any]
"""Returns the word in a slot, or an array of such words."""


class SegmentWords:
    """Each list has a column per slot, which is 0 where the segment has no such word."""

    def __init__(self, segment: Segment) -> None:
        self._segment = segment
        is_used = any(len(segment.find_rows(item)) for item in WORD_TYPES)
        self.slot_count = int(segment.entry_slots.max()) + 1 if is_used else 0
        counts = [len(segment.find_rows(item)) for item in (Delivery, Arrival, RecordedOutcome)]
        table = np.zeros((len(counts), self.slot_count, max(counts)), np.int64)
        if is_used:
            row = kernels.tabulate_words(
                segment.indexes,
                segment.values,
                len(segment.indexes),
                segment.entry_tags,
                segment.entry_slots,
                segment.map_entries(AdvisedWord, attrgetter("hint_index")),
                table,
                *table.shape[1:],
            )
            if row >= 0:
                raise DamagedTraceError(f"a word of node {segment.nodes[row]} belongs to no record")
        unused_count = SLOT_COUNT - self.slot_count
        columns: list[list[IntArray]] = [
            [*words[:, :count], *[np.broadcast_to(0, count)] * unused_count]
            for words, count in zip(table, counts, strict=True)
        ]
        # By delivery, by hint of an evaluation, and by evaluation.
        self.delivered, self.advised, self.effective = columns

    @cached_property
    def _first_hint_indexes(self) -> IntArray:
        """By evaluation."""
        segment = self._segment
        counts = segment.map_entries(RecordedOutcome, lambda outcome: len(outcome.hints))
        counts = counts.take(segment.indexes.take(segment.find_rows(RecordedOutcome)))
        indexes: IntArray = counts.cumsum() - counts
        return indexes

    def bind_outcomes(self, outcome: RecordedOutcome, indexes: IntArray) -> RecordedOutcome:
        """Replace each per-node parameter by an array over the evaluations at `indexes`.

        That of the peers has such a row for each index of the list.
        """
        outcome = bind_outcome(outcome, lambda slot: self.effective[slot].take(indexes))
        if isinstance(outcome.peers, LocalPeers):
            return replace(outcome, peers=np.array(outcome.peers))
        return outcome

    def expand_outcome(self, outcome: RecordedOutcome, index: int, node: int) -> RecordedOutcome:
        """Return the outcome of the evaluation at `index`, as if `node` had got ordinary hints."""
        if not has_words(outcome):
            return outcome

        def expand_line(hint_index: int, raw: bytes) -> bytes:
            return expand_hint(raw, node, lambda slot: self.advised[slot].item(hint_index))

        hints = [
            replace(hint, raw=expand_line(hint_index, hint.raw))
            for hint_index, hint in enumerate(outcome.hints, self._first_hint_indexes.item(index))
        ]
        outcome = bind_outcome(outcome, lambda slot: self.effective[slot].item(index))
        return replace(outcome, hints=tuple(hints))


@lru_cache(4096)
def get_hint_shape(raw: bytes) -> Shape | None:
    return split_shape(raw)[1]


def get_outcome_shape(outcome: RecordedOutcome) -> Shape | None:
    """Return None if no parameter is PER_NODE."""
    names = tuple([name for name in NUMBER_NAMES if getattr(outcome, name) == PER_NODE])
    peer_count = len(outcome.peers) if outcome.peers[:1] == (PER_NODE,) else 0
    return Shape(names, peer_count) if names or peer_count else None


def has_words(outcome: RecordedOutcome) -> bool:
    shapes = (get_hint_shape(hint.raw) for hint in outcome.hints)
    return bool(any(shapes) or get_outcome_shape(outcome))


def load_fields(shape: Shape, load_word: LoadWord) -> dict[str, Any]:
    return shape.unpack_words(list(map(load_word, shape.list_slots())))


def bind_outcome(outcome: RecordedOutcome, load_word: LoadWord) -> RecordedOutcome:
    """Replace each parameter that is PER_NODE."""
    if (shape := get_outcome_shape(outcome)) is None:
        return outcome
    fields = load_fields(shape, load_word)
    if outcome.binding_timeout_ms == PER_NODE:
        fields["binding_timeout_ms"] = fields.get("timeout_ms", outcome.timeout_ms)
    return replace(outcome, **fields)


def expand_hint(raw: bytes, node: int, load_word: LoadWord) -> bytes:
    """Return the ordinary hint for `node` that a template stands for, or else `raw`."""
    if (shape := get_hint_shape(raw)) is None:
        return raw
    hint, suffix = _decode_template(raw)
    return msgspec.json.encode(replace(hint, nodes=node, **load_fields(shape, load_word))) + suffix


@lru_cache(4096)
def _decode_template(raw: bytes) -> tuple[Hint, bytes]:
    """The suffix describes the original of a shortened line."""
    line, separator, suffix = split_shape(raw)[0].partition(b"\n")
    try:
        return msgspec.json.decode(line, type=Hint), separator + suffix
    except ValueError as error:
        raise DamagedTraceError(f"the template {raw[:200]!r} is invalid: {error}") from error
