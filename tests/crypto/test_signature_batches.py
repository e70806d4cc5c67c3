import pytest

from gact.crypto.keys import PrivateKeys, PublicKeyScheme
from gact.crypto.signature_batches import find_invalid_signature

KEYS = [PrivateKeys(bytes([index]) * 32) for index in range(3)]
SCHEME = PublicKeyScheme([keys.derive_public_keys() for keys in KEYS], 1)
ITEMS = [(size % 3, bytes(size), KEYS[size % 3].sign(bytes(size))) for size in range(100)]
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493


def list_forgeries(address, message, signature):
    scalar = int.from_bytes(signature[32:], "little") + GROUP_ORDER
    return [
        ((address + 1) % 3, message, signature),
        (address - 3, message, signature),
        (3, message, signature),
        (address, message + b"x", signature),
        (address, message[1:], signature + b"\0"),  # the same bytes, split elsewhere
        (address, message, b""),
        (address, message, signature[:32] + scalar.to_bytes(32, "little")),
    ]


@pytest.mark.parametrize("count", [0, 5, 32, 100])
def test_valid_signatures_pass(count):
    assert find_invalid_signature(SCHEME, ITEMS[:count]) == -1


@pytest.mark.parametrize("index", [1, 15, 16, 50, 99])
def test_first_invalid_signature_is_the_one_that_a_single_check_rejects(index):
    later = [list_forgeries(*item)[0] for item in ITEMS[index + 1 :]]
    for forgery in list_forgeries(*ITEMS[index]):
        assert not SCHEME.verify(*forgery)
        for rest in (ITEMS[index + 1 :], later):
            assert find_invalid_signature(SCHEME, [*ITEMS[:index], forgery, *rest]) == index
