"""Ed25519 verification with precomputed multiples of each member's key.

libsodium spends most of a verification on the key, which is the same each time. The tables only
accept: libsodium decides every other signature. journal/live-speed.md has the measurements.
"""

import struct
from collections.abc import Sequence
from hashlib import sha512
from typing import TYPE_CHECKING

import numpy as np
from nacl.bindings import crypto_core_ed25519_is_valid_point

from gact.arrays import IntArray
from gact.crypto.keys import PublicKeys, PublicKeyScheme
from gact.native.loader import KernelModule

if TYPE_CHECKING:
    from gact.crypto import edwards_kernels as kernels
else:
    kernels = KernelModule("gact.crypto.edwards_kernels")

MAX_TABLE_COUNT = 256
"""Each takes 128 KiB, which the nodes of one fork server share."""

# The constants of RFC 8032, section 5.1.
PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, PRIME) % PRIME
_ROOT_OF_MINUS_ONE = pow(2, (PRIME - 1) // 4, PRIME)
_BASE_POINT = 4 * pow(5, -1, PRIME) % PRIME  # its encoding
_NEUTRAL_POINT = 1
_SIGN_BIT = 1 << 255
_BASE_DIGIT_BITS, _KEY_DIGIT_BITS = 8, 4
_POINT = struct.Struct("32s32s64x")  # a normalized row


class TabulatedScheme(PublicKeyScheme):
    """Gives the same results as its base class. Sessions sign most, so they get tables first."""

    def __init__(self, public_keys: Sequence[PublicKeys], node_count: int) -> None:
        super().__init__(public_keys, node_count)
        self._base_table = _build_table(_BASE_POINT, _BASE_DIGIT_BITS)
        self._tables: dict[int, tuple[bytes, IntArray]] = {}
        for address in [*range(node_count, len(public_keys)), *range(node_count)][:MAX_TABLE_COUNT]:
            key = public_keys[address].signing_key
            # Such a key is canonical and generates the prime-order subgroup.
            if crypto_core_ed25519_is_valid_point(key):
                negated = int.from_bytes(key, "little") ^ _SIGN_BIT
                self._tables[address] = key, _build_table(negated, _KEY_DIGIT_BITS)

    def verify(self, address: int, message: bytes, signature: bytes, /) -> bool:
        item = address, message, signature
        return not self.list_undecided([item]) or super().verify(*item)

    def list_undecided(self, items: Sequence[tuple[int, bytes, bytes]]) -> list[int]:
        """Accept if the key A has a table, S is canonical, and S B - k A encodes as R.

        In the prime-order subgroup, only the neutral R has the small order that libsodium refuses.
        """
        points, base = np.empty((len(items), 16), np.int64), (self._base_table, _BASE_DIGIT_BITS)
        undecided, expected = [], list[tuple[int, int]]()
        for index, (address, message, signature) in enumerate(items):
            response, commitment = divmod(int.from_bytes(signature, "little"), 1 << 256)
            is_canonical = len(signature) == 64 and response < GROUP_ORDER
            if address not in self._tables or not is_canonical or commitment == _NEUTRAL_POINT:
                undecided.append(index)
                continue
            key, table = self._tables[address]
            challenge = int.from_bytes(sha512(signature[:32] + key + message).digest(), "little")
            scalars = signature[32:] + (challenge % GROUP_ORDER).to_bytes(32, "little")
            kernels.add_multiples(*base, table, _KEY_DIGIT_BITS, scalars, points, len(expected))
            expected.append((index, commitment))
        if expected:
            kernels.normalize_points(points, len(expected))
        for (index, commitment), (x, y) in zip(
            expected, _POINT.iter_unpack(points.data), strict=False
        ):
            is_odd = int.from_bytes(x, "little") % PRIME & 1
            if int.from_bytes(y, "little") % PRIME | is_odd << 255 != commitment:
                undecided.append(index)
        return sorted(undecided)


def _build_table(encoded_point: int, digit_bits: int) -> IntArray:
    """`encoded_point` is on the curve. It is decoded as in RFC 8032, section 5.1.3."""
    is_odd, y = divmod(encoded_point, _SIGN_BIT)
    square = (y * y - 1) * pow(_D * y * y + 1, -1, PRIME) % PRIME
    x = pow(square, (PRIME + 3) // 8, PRIME)
    x = x if x * x % PRIME == square else x * _ROOT_OF_MINUS_ONE % PRIME
    x = x if x & 1 == is_odd else PRIME - x
    table = np.empty(16 * (256 // digit_bits << digit_bits), np.int64)
    elements = b"".join([item.to_bytes(32, "little") for item in (x, y, 2 * _D % PRIME)])
    kernels.fill_table(table, digit_bits, elements)
    return table
