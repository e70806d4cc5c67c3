import random
from itertools import combinations

import pytest

from gact.replication.payloads.reed_solomon import MAX_PIECE_COUNT, decode_pieces, encode_pieces


@pytest.mark.parametrize("size_bytes", [0, 1, 11, 12, 1000, 3 * 32768 - 4, 200_001])
def test_every_subset_restores_the_message(size_bytes):
    message = random.Random(size_bytes).randbytes(size_bytes)
    pieces = encode_pieces(message, 3, range(7))
    for indexes in combinations(range(7), 3):
        assert decode_pieces({index: pieces[index] for index in indexes}) == message


@pytest.mark.parametrize("data_count", range(1, MAX_PIECE_COUNT))
def test_pieces_that_were_encoded_separately_decode_together(data_count):
    generator = random.Random(data_count)
    message = generator.randbytes(generator.randrange(5000))
    pieces = [encode_pieces(message, data_count, [index])[0] for index in range(MAX_PIECE_COUNT)]
    assert pieces == encode_pieces(message, data_count, range(MAX_PIECE_COUNT))
    for _ in range(10):
        indexes = generator.sample(range(MAX_PIECE_COUNT), data_count)
        assert decode_pieces({index: pieces[index] for index in indexes}) == message


def test_arbitrary_pieces_decode_to_at_most_their_size():
    generator = random.Random(1)
    for _ in range(200):
        count, size_bytes = generator.randint(1, 31), generator.choice([1, 2, 80, 81, 333])
        indexes = generator.sample(range(MAX_PIECE_COUNT), count)
        pieces = {index: generator.randbytes(size_bytes) for index in indexes}
        assert len(decode_pieces(pieces)) <= count * size_bytes


def test_parity_is_that_of_earlier_releases_of_the_library():
    """Nodes with different installations decode each other's pieces."""
    assert [piece.hex() for piece in encode_pieces(b"payload!", 3, [3, 31])] == [
        "a4dfd617",
        "038093df",
    ]
