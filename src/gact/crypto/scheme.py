"""The signature interface that the real scheme and the simulator's token scheme implement."""

from collections.abc import Iterable, Sequence
from typing import Literal, Protocol

MAX_SIGNATURE_BYTES = 256
MIN_PARALLEL_COUNT = 32
"""A live node checks this many signatures, or more, on several cores."""

ContentHash = Literal["blake3", "modelled"]


class SignatureScheme(Protocol):
    """The public keys of a cluster. No method raises on malformed signature bytes."""

    content_hash: ContentHash  # of requests, session heads and results

    def verify(self, address: int, message: bytes, signature: bytes, /) -> bool:
        """Check an individual signature of a node or a session."""

    def aggregate(self, shares: Iterable[bytes], /) -> bytes:
        """Combine unverified shares. If one is malformed, the result fails verification."""

    def verify_aggregate(self, groups: Sequence[tuple[bytes, bytes]], signature: bytes, /) -> bool:
        """Check that, for each (message, non-empty bitmap), the bitmap's nodes signed it."""
