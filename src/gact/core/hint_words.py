"""The per-node values of a hint, as 64-bit *words* in fixed *slots*.

Nodes that get different values share a *template*: the hint without those values, and a `Shape`
that names them. Each number has a slot, and each further slot holds four peers. The functions work
alike on plain integers, on local ones and on arrays.
"""

import re
from collections.abc import Mapping, Sequence
from functools import cache
from typing import Any

from msgspec import Struct

from gact.core.hint_fields import NUMBER_FIELDS, PEERS
from gact.core.local_parameters import MAX_LOCAL_PEER_COUNT, LocalPeers

NUMBER_NAMES = tuple(field.name for field in NUMBER_FIELDS if field.is_per_node)
PER_NODE_NAMES = (*NUMBER_NAMES, PEERS.name)
MIN_PEER, MAX_PEER = -(1 << 12), (1 << 15) - (1 << 12) - 1
"""The ids that a word holds. The range is wider than any cluster, since advice can be wrong."""

_PEER_RADIX = 1 << 16
_PEER_WEIGHTS = tuple(_PEER_RADIX**index for index in range(4))
SLOT_COUNT = len(NUMBER_NAMES) + MAX_LOCAL_PEER_COUNT // len(_PEER_WEIGHTS)

SHAPE_PREFIX = b"\nper-node="
_SHAPE = re.compile(rb"(?:[01],){%d}[0-9]{1,2}" % len(NUMBER_NAMES))


class Shape(Struct, frozen=True, array_like=True, gc=False):
    number_names: tuple[str, ...] = ()
    peer_count: int = 0

    def list_slots(self) -> tuple[int, ...]:
        return _list_slots(self)

    def pack_fields(self, fields: Mapping[str, Any]) -> list[Any]:
        """Return a word for each of `list_slots`. No peer is outside MIN_PEER and MAX_PEER."""
        words = [fields[name] for name in self.number_names]
        for start in range(0, self.peer_count, len(_PEER_WEIGHTS)):
            pairs = list(zip(fields[PEERS.name][start:], _PEER_WEIGHTS, strict=False))
            offset = -MIN_PEER * sum([weight for _, weight in pairs])
            words.append(sum([peer * weight for peer, weight in pairs], offset))
        return words

    def unpack_words(self, words: Sequence[Any]) -> dict[str, Any]:
        """The inverse of `pack_fields`."""
        fields = dict(zip(self.number_names, words, strict=False))
        if self.peer_count:
            terms = [(word, weight) for word in words[len(fields) :] for weight in _PEER_WEIGHTS]
            del terms[self.peer_count :]
            peers = [word // weight % _PEER_RADIX + MIN_PEER for word, weight in terms]
            fields[PEERS.name] = LocalPeers(peers)
        return fields


@cache
def _list_slots(shape: Shape) -> tuple[int, ...]:
    word_count = -(-shape.peer_count // len(_PEER_WEIGHTS))
    peer_slots = range(len(NUMBER_NAMES), len(NUMBER_NAMES) + word_count)
    return (*map(NUMBER_NAMES.index, shape.number_names), *peer_slots)


def append_shape(line: bytes, shape: Shape | None) -> bytes:
    """Return the traced form of a template. An advisor cannot send its newline."""
    if shape is None:
        return line
    counts = [*(name in shape.number_names for name in NUMBER_NAMES), shape.peer_count]
    return line + SHAPE_PREFIX + b",".join([b"%d" % count for count in counts])


def split_shape(raw: bytes) -> tuple[bytes, Shape | None]:
    """The inverse of `append_shape`."""
    line, _, suffix = raw.rpartition(SHAPE_PREFIX)
    if line.startswith(b"{") and _SHAPE.fullmatch(suffix):
        *flags, peer_count = map(int, suffix.split(b","))
        if peer_count <= MAX_LOCAL_PEER_COUNT:
            names = [name for name, flag in zip(NUMBER_NAMES, flags, strict=True) if flag]
            return line, Shape(tuple(names), peer_count)
    return raw, None
