import importlib
from contextlib import suppress

import pytest
from blake3 import blake3
from py_arkworks_bls12381 import GT, G1Point, G2Point

from gact.crypto import bls
from gact.crypto.bls import AggregateVerifier, ShareSigner, aggregate_shares, verify_possession

FIRST, SECOND = ShareSigner(b"first"), ShareSigner(b"second")


@pytest.fixture(autouse=True, params=["blst", "arkworks"])
def select_curve(request, monkeypatch):
    if request.param == "blst":
        pytest.importorskip("pyblst")
    monkeypatch.setattr(bls, "curve", importlib.import_module(f"gact.crypto.curve_{request.param}"))
    bls._hash_message.cache_clear()
    yield
    bls._hash_message.cache_clear()


def test_signature_has_the_bytes_that_stored_certificates_have():
    assert (
        blake3(FIRST.sign(b"a") + FIRST.prove_possession()).hexdigest(16)
        == "3df64787892a673107f804fb7ae5a9e9"
    )


def test_public_key_outside_the_subgroup_is_refused():
    candidates = (b"\x80" + bytes(94) + bytes([x]) for x in range(1, 20))
    outside = []
    for compressed in candidates:
        with suppress(ValueError):  # about half of the x values are not on the curve
            outside.append(G2Point.from_compressed_bytes_unchecked(compressed))
    assert not outside[0].is_in_subgroup()
    with pytest.raises(ValueError):
        AggregateVerifier([outside[0].to_xy_bytes_be()])


def test_key_derived_from_another_key_has_no_proof_of_possession():
    first, second = (G2Point.from_xy_bytes_be(key.derive_public_key()) for key in (FIRST, SECOND))
    rogue_key = (second - first).to_xy_bytes_be()
    unchecked = AggregateVerifier([FIRST.derive_public_key(), rogue_key])
    assert unchecked.verify([(b"a", b"\3")], SECOND.sign(b"a"))
    assert verify_possession(SECOND.derive_public_key(), SECOND.prove_possession())
    assert not verify_possession(rogue_key, SECOND.prove_possession())


def test_signature_is_not_a_proof_of_possession():
    assert not verify_possession(FIRST.derive_public_key(), FIRST.sign(FIRST.derive_public_key()))


def test_identity_key_is_refused():
    assert not verify_possession(G2Point.identity().to_xy_bytes_be(), aggregate_shares([]))


def test_share_outside_the_subgroup_invalidates_the_aggregate():
    order_three_point = bytes(95) + b"\2"  # (0, 2) is on y^2 = x^3 + 4
    assert not G1Point.from_xy_bytes_unchecked_be(order_three_point).is_in_subgroup()
    signature = aggregate_shares([FIRST.sign(b"a"), order_three_point])
    assert not AggregateVerifier([FIRST.derive_public_key()]).verify([(b"a", b"\1")], signature)


def test_share_verifies_in_an_independent_implementation():
    message = G1Point.hash_to_curve(b"a", b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_")
    share = G1Point.from_xy_bytes_be(FIRST.sign(b"a"))
    key = G2Point.from_xy_bytes_be(FIRST.derive_public_key())
    assert GT.pairing_check([message, share], [key, -G2Point()])


def test_no_changed_bit_survives_the_conversion_to_a_compressed_point():
    verifier, signature = AggregateVerifier([FIRST.derive_public_key()]), FIRST.sign(b"a")
    for bit in range(8 * len(signature)):
        changed = (int.from_bytes(signature) ^ 1 << bit).to_bytes(len(signature))
        assert not verifier.verify([(b"a", b"\1")], changed)


def test_identity_points_are_neutral_in_a_pairing():
    negated_key = (-G2Point.from_xy_bytes_be(FIRST.derive_public_key())).to_xy_bytes_be()
    keys = [FIRST.derive_public_key(), negated_key, SECOND.derive_public_key()]
    verifier, identity = AggregateVerifier(keys), aggregate_shares([])
    groups = [(b"a", b"\3"), (b"b", b"\4")]
    assert verifier.verify(groups, SECOND.sign(b"b"))
    assert not verifier.verify(groups, identity)
    assert not verifier.verify(groups[1:], identity)
    assert not verifier.verify(groups[:1], SECOND.sign(b"b"))


def test_runs_of_signers_verify_for_exactly_their_bitmap():
    signers = [ShareSigner(bytes([index])) for index in range(24)]
    verifier = AggregateVerifier([signer.derive_public_key() for signer in signers])
    shares = [signer.sign(b"message") for signer in signers]
    masks = [0xFFFFFF, 0x000FFF, 0xFFF000, 0x03FFC0, 0xFC003F, 0xFFFFFE, 0x7FF7FF]
    for mask in masks:
        signature = aggregate_shares(shares[index] for index in range(24) if mask >> index & 1)
        for claimed in masks:
            groups = [(b"message", claimed.to_bytes(3, "little"))]
            assert verifier.verify(groups, signature) == (claimed == mask)
