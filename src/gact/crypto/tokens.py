"""The simulator's signatures: keyed hashes that stand in for Ed25519 and BLS.

A token depends on the message, the address and a key that only the scheme holds, so code that
uses one `Signer` cannot produce another address's token or move a token to another message. The
key derives from the experiment seed: tokens are deterministic and are no use outside one process.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache
from hashlib import blake2s

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from gact.crypto.hashing import hash_fields
from gact.crypto.scheme import ContentHash
from gact.crypto.signer_groups import kernels

SHARE_BYTES = 8
CACHED_STATEMENT_COUNT = 64
_SHARE_TYPE = np.dtype("<u8")
_MODULUS = 1 << 8 * SHARE_BYTES


class TokenSigner:
    """The `Signer` of one address."""

    __slots__ = ("_address", "_key", "_list_shares")

    def __init__(
        self, address: int, key: bytes, list_shares: Callable[[bytes], list[bytes]]
    ) -> None:
        self._address = address
        self._key = key
        self._list_shares = list_shares

    def sign(self, message: bytes, /) -> bytes:
        return blake2s(self._key + message).digest()

    def sign_share(self, message: bytes, /) -> bytes:
        return self._list_shares(message)[self._address]


class TokenScheme:
    """A `SignatureScheme` whose aggregate is the sum of the shares modulo 2**64.

    All nodes sign the same statement in a round, so one extendable-output hash yields the shares
    of all of them.
    """

    def __init__(self, seed: int, node_count: int, content_hash: ContentHash = "blake3") -> None:
        self.content_hash = content_hash
        self._key = hash_fields("token-key", seed)
        self._node_count = node_count
        self._signers: dict[int, TokenSigner] = {}
        self._get_shares = lru_cache(CACHED_STATEMENT_COUNT)(self._compute_shares)
        self._list_shares = lru_cache(CACHED_STATEMENT_COUNT)(self._split_shares)

    def get_signer(self, address: int) -> TokenSigner:
        """Return the private keys of a node or a session."""
        signer = self._signers.get(address)
        if signer is None:
            key = hash_fields("token-signer", self._key, address)[:16]
            signer = self._signers[address] = TokenSigner(address, key, self._list_shares)
        return signer

    def verify(self, address: int, message: bytes, signature: bytes, /) -> bool:
        return address >= 0 and self.get_signer(address).sign(message) == signature

    def aggregate(self, shares: Iterable[bytes], /) -> bytes:
        share_list = list(shares)
        if set(map(len, share_list)) != {SHARE_BYTES}:
            return b""
        return _encode_sum(int(np.frombuffer(b"".join(share_list), _SHARE_TYPE).sum()))

    def aggregate_statement(self, message: bytes, nodes: NDArray[np.int64]) -> bytes:
        """Return the aggregate of the shares that `nodes` would sign for `message`."""
        shares = self._get_shares(message)
        return _encode_sum(kernels.sum_indexed(shares, self._node_count, nodes, len(nodes)))

    def verify_aggregate(self, groups: Sequence[tuple[bytes, bytes]], signature: bytes, /) -> bool:
        total = 0
        for message, bitmap in groups:
            if not 0 < int.from_bytes(bitmap, "little") < 1 << self._node_count:
                return False
            count = min(self._node_count, 8 * len(bitmap))
            total += kernels.sum_marked(self._get_shares(message), count, bitmap)
        return bool(groups) and _encode_sum(total) == signature

    def _compute_shares(self, message: bytes) -> bytes:
        return blake3(message, key=self._key).digest(SHARE_BYTES * self._node_count)

    def _split_shares(self, message: bytes) -> list[bytes]:
        shares: list[bytes] = np.frombuffer(self._get_shares(message), f"V{SHARE_BYTES}").tolist()
        return shares


def _encode_sum(total: int) -> bytes:
    return (total % _MODULUS).to_bytes(SHARE_BYTES, "little")
