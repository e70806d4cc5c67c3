"""BLS signatures with proofs of possession: signatures in G1, public keys in G2.

Signers of one message share a pairing, which is sound only if no public key was derived from
other members' keys. `verify_possession` rules that out. Points are uncompressed, because a leader
decodes one share per voter. See journal/signature-scheme.md.

blst hashes, multiplies and pairs faster where it is installed. arkworks always adds the shares.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from importlib import import_module
from importlib.util import find_spec
from itertools import accumulate
from typing import Any

from blake3 import blake3
from py_arkworks_bls12381 import G1Point, G2Point, Scalar

curve = import_module(f"gact.crypto.curve_{'blst' if find_spec('pyblst') else 'arkworks'}")
_Point = Any  # of `curve`

_SIGNATURE_DOMAIN = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
_POSSESSION_DOMAIN = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
_WINDOW_BITS = 6
_WINDOW_MASK = (1 << _WINDOW_BITS) - 1


class ShareSigner:
    def __init__(self, secret: bytes) -> None:
        # 512 bits reduced modulo the 255-bit group order have negligible bias.
        self._scalar = Scalar.from_le_bytes_mod_order(blake3(secret).digest(64))

    def sign(self, message: bytes) -> bytes:
        return self._sign_message(message, _SIGNATURE_DOMAIN)

    def derive_public_key(self) -> bytes:
        return (G2Point() * self._scalar).to_xy_bytes_be()

    def prove_possession(self) -> bytes:
        return self._sign_message(self.derive_public_key(), _POSSESSION_DOMAIN)

    def _sign_message(self, message: bytes, domain: bytes) -> bytes:
        signature: bytes = curve.sign_point(_hash_message(message, domain), self._scalar)
        return signature


class AggregateVerifier:
    """Checks aggregate signatures. Each of `public_keys` must satisfy `verify_possession`."""

    def __init__(self, public_keys: Sequence[bytes]) -> None:
        self._node_count = len(public_keys)
        points = [curve.decode_public_key(key) for key in public_keys]
        self._subset_sums = [
            _sum_subsets(points[start : start + _WINDOW_BITS])
            for start in range(0, len(points), _WINDOW_BITS)
        ]
        window_sums = (sums[-1] for sums in self._subset_sums)
        self._prefix_sums = list(accumulate(window_sums, initial=curve.IDENTITY_KEY))

    def verify(self, groups: Sequence[tuple[bytes, bytes]], signature: bytes) -> bool:
        signer_sets = [int.from_bytes(bitmap, "little") for _, bitmap in groups]
        if not groups or not all(0 < signers < 1 << self._node_count for signers in signer_sets):
            return False
        return _check_pairings(
            [_hash_message(message, _SIGNATURE_DOMAIN) for message, _ in groups],
            [self._sum_public_keys(signers) for signers in signer_sets],
            signature,
        )

    def _sum_public_keys(self, signers: int) -> _Point:
        """Nodes of one relay group vote together, so most windows are full or empty."""
        total, was_full = curve.IDENTITY_KEY, False
        for sums, prefix_sum in zip(self._subset_sums, self._prefix_sums, strict=False):
            mask = signers & _WINDOW_MASK
            signers >>= _WINDOW_BITS
            if (mask == _WINDOW_MASK) != was_full:
                total += prefix_sum if was_full else -prefix_sum
                was_full = not was_full
            if mask and not was_full:
                total += sums[mask]
        return total + self._prefix_sums[-1] if was_full else total


def aggregate_shares(shares: Iterable[bytes]) -> bytes:
    """Add `shares` without subgroup checks, which verification makes on the sum."""
    try:
        points = map(G1Point.from_xy_bytes_unchecked_be, shares)
        return sum(points, G1Point.identity()).to_xy_bytes_be()
    except ValueError:
        return b""


def verify_possession(public_key: bytes, proof: bytes) -> bool:
    try:
        point = curve.decode_public_key(public_key)
    except ValueError:
        return False
    message_point = _hash_message(public_key, _POSSESSION_DOMAIN)
    return point != curve.IDENTITY_KEY and _check_pairings([message_point], [point], proof)


@lru_cache(maxsize=16)
def _hash_message(message: bytes, domain: bytes) -> _Point:
    """Cached: a node verifies the certificate of the statement that it has just signed."""
    return curve.hash_to_point(message, domain)


def _check_pairings(messages: list[_Point], keys: list[_Point], signature: bytes) -> bool:
    try:
        return bool(curve.check_pairings(messages, keys, signature))
    except ValueError:
        return False


def _sum_subsets(points: Sequence[_Point]) -> list[_Point]:
    """Return the sum of each subset of `points`, indexed by the subset's bit mask."""
    sums = [curve.IDENTITY_KEY]
    for point in points:
        sums += [total + point for total in sums]
    return sums
