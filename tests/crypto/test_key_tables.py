"""Verification by tables against libsodium."""

import random
from hashlib import sha512

import pytest
from msgspec.structs import replace
from nacl import bindings

from gact.crypto import key_tables
from gact.crypto.key_tables import GROUP_ORDER, PRIME, TabulatedScheme
from gact.crypto.keys import PrivateKeys, PublicKeyScheme
from gact.crypto.signature_batches import find_invalid_signature

SIGNERS = [PrivateKeys(bytes([index]) * 32) for index in range(6)]
PUBLIC_KEYS = [signer.derive_public_keys() for signer in SIGNERS]
NODE_COUNT = 3


def encode_integer(value):
    return value.to_bytes(32, "little")


def create_schemes(signing_key):
    """Return both schemes, in which address 0 has `signing_key`."""
    keys = [replace(PUBLIC_KEYS[0], signing_key=signing_key)]
    return TabulatedScheme(keys, 1), PublicKeyScheme(keys, 1)


def matches_table(scheme, *item):
    return not scheme.list_undecided([item])


def compute_challenge(commitment, key, message):
    return int.from_bytes(sha512(commitment + key + message).digest(), "little") % GROUP_ORDER


def test_tables_accept_each_valid_signature_and_no_altered_one():
    scheme, rng = TabulatedScheme(PUBLIC_KEYS, NODE_COUNT), random.Random(1)
    for index in range(3000):
        address, message = index % len(SIGNERS), rng.randbytes(index % 150)
        signature = SIGNERS[address].sign(message)
        assert matches_table(scheme, address, message, signature)
        altered = (int.from_bytes(signature) ^ 1 << index % 512).to_bytes(64)
        assert not scheme.verify(address, message, altered)
        assert not scheme.verify(address, message + b"x", signature)
        assert not scheme.verify((address + 1) % len(SIGNERS), message, signature)


def test_first_vector_of_rfc_8032_is_accepted():
    key = bytes.fromhex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a")
    signature = bytes.fromhex(
        "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
        "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b"
    )
    assert matches_table(create_schemes(key)[0], 0, b"", signature)


def test_signatures_that_satisfy_only_the_equation_are_refused():
    secret = 12345
    key = bindings.crypto_scalarmult_ed25519_base_noclamp(encode_integer(secret))
    scheme, reference = create_schemes(key)

    def sign_message(commitment, nonce, added_response=0):
        response = (nonce + compute_challenge(commitment, key, b"m") * secret) % GROUP_ORDER
        return commitment + encode_integer(response + added_response)

    commitment = bindings.crypto_scalarmult_ed25519_base_noclamp(encode_integer(7))
    assert matches_table(scheme, 0, b"m", sign_message(commitment, 7))
    for signature in (
        sign_message(commitment, 7, GROUP_ORDER),
        sign_message(encode_integer(1), 0),  # the neutral point
        sign_message(encode_integer(1 + PRIME), 0),
        sign_message(commitment, 7) + b"\0",
        b"",
    ):
        assert not matches_table(scheme, 0, b"m", signature)
        assert scheme.verify(0, b"m", signature) == reference.verify(0, b"m", signature)


@pytest.mark.parametrize("encoded_key", [0, 1, 2, PRIME - 1, PRIME + 1])
def test_key_outside_the_prime_order_subgroup_gets_no_table(encoded_key):
    commitment = bindings.crypto_scalarmult_ed25519_base_noclamp(encode_integer(7))
    scheme, _ = create_schemes(encode_integer(encoded_key))
    for message in map(encode_integer, range(16)):  # some challenges are multiples of its order
        assert not scheme.verify(0, message, commitment + encode_integer(7))


def test_member_beyond_the_tables_is_verified(monkeypatch):
    monkeypatch.setattr(key_tables, "MAX_TABLE_COUNT", 4)
    scheme = TabulatedScheme(PUBLIC_KEYS, NODE_COUNT)
    items = [(address, b"m", signer.sign(b"m")) for address, signer in enumerate(SIGNERS)]
    assert [matches_table(scheme, *item) for item in items] == [
        True,
        False,
        False,
        True,
        True,
        True,
    ]
    assert all(scheme.verify(*item) for item in items)


@pytest.mark.parametrize("table_count", [0, 4, 6])
def test_batch_reports_its_first_invalid_signature(monkeypatch, table_count):
    monkeypatch.setattr(key_tables, "MAX_TABLE_COUNT", table_count)
    scheme, messages = (
        TabulatedScheme(PUBLIC_KEYS, NODE_COUNT),
        list(map(encode_integer, range(120))),
    )
    items = [
        (index % 6, item, SIGNERS[index % 6].sign(item)) for index, item in enumerate(messages)
    ]
    assert len(scheme.list_undecided(items)) == 20 * (6 - table_count)
    assert find_invalid_signature(scheme, []) == find_invalid_signature(scheme, items) == -1
    for index in range(119, 0, -7):
        items[index] = (*items[index][:2], items[0][2] if index % 2 else b"")
        assert find_invalid_signature(scheme, items) == index
