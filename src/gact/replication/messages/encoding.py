"""The encoding of messages and stored records."""

from msgspec import Struct


class WireStruct(Struct, frozen=True, array_like=True):
    """Base class that sets the encoding."""
