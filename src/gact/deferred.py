"""Bytes that are computed at each use instead of being stored. See journal/large-states.md."""

from collections.abc import Callable, Sequence
from typing import cast


class DeferredBytes:
    """It equals, hashes, slices and encodes as `bytes`, but has no buffer."""

    __slots__ = ("_compute_bytes", "_length")

    def __init__(self, compute_bytes: Callable[[], bytes], length: int) -> None:
        self._compute_bytes = compute_bytes
        self._length = length

    def __bytes__(self) -> bytes:
        return self._compute_bytes()

    def __getitem__(self, indexes: slice) -> bytes:
        return bytes(self)[indexes]

    def __len__(self) -> int:
        return self._length

    def __eq__(self, other: object) -> bool:
        return isinstance(other, bytes | DeferredBytes) and bytes(self) == bytes(other)

    def __hash__(self) -> int:
        return hash(bytes(self))

    def __copy__(self) -> "DeferredBytes":
        return self

    def __deepcopy__(self, memo: object) -> "DeferredBytes":
        return self

    def __reduce__(self) -> tuple[type[bytes], tuple[bytes]]:
        return bytes, (bytes(self),)


def defer_bytes(compute_bytes: Callable[[], bytes], length: int) -> bytes:
    """Return a value for a `bytes` field. A decoder needs that field's type to be exact."""
    return cast(bytes, DeferredBytes(compute_bytes, length))


def encode_deferred(value: object) -> object:
    """The `enc_hook` of every encoder that may meet a simulation's bytes or table of requests."""
    if isinstance(value, Sequence):
        return tuple(value)
    if isinstance(value, DeferredBytes):
        return bytes(value)
    raise TypeError(f"cannot encode an object of type {type(value).__name__}")
