"""The functions of `curve_blst`, with equal results, for platforms on which pyblst has no wheel."""

from py_arkworks_bls12381 import GT, G1Point, G2Point, Scalar

IDENTITY_KEY = G2Point.identity()
_NEGATED_GENERATOR = -G2Point()

hash_to_point = G1Point.hash_to_curve
decode_public_key = G2Point.from_xy_bytes_be


def sign_point(point: G1Point, scalar: Scalar) -> bytes:
    return (point * scalar).to_xy_bytes_be()


def check_pairings(messages: list[G1Point], keys: list[G2Point], signature: bytes) -> bool:
    point = G1Point.from_xy_bytes_be(signature)
    return GT.pairing_check([*messages, point], [*keys, _NEGATED_GENERATOR])
