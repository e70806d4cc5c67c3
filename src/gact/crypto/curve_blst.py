"""The costly operations on BLS12-381, by blst. `curve_arkworks` has the same functions.

The binding reads only compressed points, so arkworks converts the encodings.
"""

from functools import reduce
from operator import mul

from py_arkworks_bls12381 import G1Point, G2Point, Scalar
from pyblst import BlstP1Element, BlstP2Element, final_verify, miller_loop

IDENTITY_KEY = BlstP2Element()
_GENERATOR = BlstP2Element().uncompress(G2Point().to_compressed_bytes())


def hash_to_point(message: bytes, domain: bytes) -> BlstP1Element:
    return BlstP1Element().hash_to_group(message, domain)


def sign_point(point: BlstP1Element, scalar: Scalar) -> bytes:
    compressed = point.scalar_mul(int(scalar)).compress()
    return G1Point.from_compressed_bytes_unchecked(compressed).to_xy_bytes_be()


def decode_public_key(public_key: bytes) -> BlstP2Element:
    """Raise ValueError unless the point is in the subgroup."""
    compressed = G2Point.from_xy_bytes_unchecked_be(public_key).to_compressed_bytes()
    return BlstP2Element().uncompress(compressed)


def check_pairings(
    messages: list[BlstP1Element], keys: list[BlstP2Element], signature: bytes
) -> bool:
    """Raise ValueError unless `signature` is in the subgroup."""
    compressed = G1Point.from_xy_bytes_unchecked_be(signature).to_compressed_bytes()
    point = BlstP1Element().uncompress(compressed)
    product = reduce(mul, map(miller_loop, messages, keys))
    return bool(final_verify(product, miller_loop(point, _GENERATOR)))
