"""The modelled content scheme exposes every alteration that the exact one does."""

import copy
import pickle
import random
from functools import partial

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import astuple, replace

from gact.crypto.tokens import TokenScheme
from gact.deferred import encode_deferred
from gact.state import request_row
from gact.state.commands import Commands, Request, SessionHead, build_request_statement
from gact.state.content import get_root, list_paths
from gact.state.heads import iterate_spans, pack_heads, summarize_payload, view_heads
from gact.state.requests import describe_requests
from tests.support.tables import CLUSTER_ID, EXACT, MODELLED, build_request

SCHEME = TokenScheme(1, 0)
HEADS = pack_heads([SessionHead()] * 3)
COMMANDS = [(b"first key", b"a value of 19 bytes"), (b"k", None), (b"", b"xy")]

each_scheme = pytest.mark.parametrize("content", [EXACT, MODELLED], ids=["exact", "modelled"])


def sign_requests(content, sessions):
    unsigned = describe_requests([build_request(session, 0, COMMANDS) for session in sessions])
    unsigned.owners[:], owners = None, list(unsigned.owners)  # as the load generator's rows
    table = content.sign_requests(unsigned, view_heads(HEADS).copy(), SCHEME.get_signer)
    requests = tuple(table)
    del owners
    return requests


def find_forged_request(content, requests):
    def is_signed(request):
        statement = build_request_statement(CLUSTER_ID, request.digest)
        return SCHEME.verify(request.session, statement, request.signature)

    def check_requests(items):
        return next((index for index, item in enumerate(items) if not is_signed(item)), -1)

    table = content.tabulate_requests(requests)
    return content.find_forged_request(table, np.arange(len(requests)), check_requests)


def iterate_bit_flips(data):
    for bit in range(8 * len(data)):
        yield (int.from_bytes(data, "little") ^ 1 << bit).to_bytes(len(data), "little")


def iterate_alterations(request):
    for name in ("session", "sequence", "owner_nonce", "stamp"):
        yield replace(request, **{name: getattr(request, name) + 1})
    for name in ("previous_digest", "signature"):
        for data in iterate_bit_flips(getattr(request, name)):
            yield replace(request, **{name: data})
    for name in Commands.__struct_fields__:
        for data in iterate_bit_flips(getattr(request.commands, name)):
            yield replace(request, commands=replace(request.commands, **{name: data}))
    key_lengths = np.array([8, 2, 0], "<u2").tobytes()  # the same bytes as other keys
    yield replace(request, commands=replace(request.commands, key_lengths=key_lengths))


@each_scheme
def test_any_alteration_breaks_the_signature_and_the_payload_digest(content):
    first, second = sign_requests(content, [1, 1])
    digest = content.hash_payload(content.tabulate_requests((first, second)))
    assert find_forged_request(content, (first, second)) == -1
    for altered in iterate_alterations(second):
        assert find_forged_request(content, (first, altered)) == 1
        assert content.hash_payload(content.tabulate_requests((first, altered))) != digest
    assert content.hash_payload(content.tabulate_requests((second, first))) != digest


def test_modelled_digests_of_two_flipped_bits_are_distinct():
    """A sum of words that are mixed too little lets such flips cancel out."""
    request = build_request(0, 1, [(b"k", bytes(32))])
    values = {twice for once in iterate_bit_flips(bytes(32)) for twice in iterate_bit_flips(once)}
    requests = [replace(request, commands=replace(request.commands, values=v)) for v in values]
    digests = MODELLED.tabulate_requests(requests).rows[:, request_row.DIGEST]
    assert len(set(digests.tolist())) == len(values) == 1 + 256 * 255 // 2


def test_modelled_digest_is_the_same_on_every_platform():
    """Stored results are checked against it."""
    table = MODELLED.tabulate_requests(sign_requests(MODELLED, [0, 2, 2]))
    assert MODELLED.hash_payload(table).hex()[:16] == "75b3b921b7b26966"


@each_scheme
@pytest.mark.parametrize("leaf_count", [1, 2, 3, 16, 21])
def test_paths_fit_no_other_leaf_index_or_sibling(content, leaf_count):
    generator = random.Random(leaf_count)
    leaves = np.frombuffer(generator.randbytes(32 * leaf_count), np.uint8).reshape(-1, 32)
    tree = content.build_tree(leaves.tobytes())
    for count in range(1, leaf_count + 1):
        indexes = np.array(sorted(generator.sample(range(leaf_count), count)))
        proven, paths = leaves[indexes].tobytes(), list_paths(tree, leaf_count, indexes)
        verify_paths = partial(content.verify_paths, leaf_count, root=get_root(tree))
        assert verify_paths(indexes, proven, paths)
        for offset in range(0, len(proven), 32):
            assert not verify_paths(indexes, flip_byte(proven, offset), paths)
        altered = [flip_byte(paths, offset) for offset in range(0, len(paths), 32)]
        altered += [paths + b"x", paths + bytes(32), *([paths[:-32], paths[:-1]] if paths else [])]
        assert not any(verify_paths(indexes, proven, item) for item in altered)
        for index in indexes[0], 64:  # a further leaf at a repeated index, or at none of the tree
            assert not verify_paths(np.append(index, indexes), bytes(32) + proven, paths)
        assert not verify_paths(indexes + 64, proven, paths)
        if indexes[0]:
            assert not verify_paths(indexes - 1, proven, paths)


def test_paths_of_many_leaves_omit_the_nodes_that_those_determine():
    tree = MODELLED.build_tree(bytes(32 * 4096))
    assert len(list_paths(tree, 4096, np.arange(1024))) == 2 * 32


def flip_byte(data, offset):
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


@each_scheme
def test_only_requests_that_form_a_hash_chain_share_a_span(content):
    first, second, other = sign_requests(content, [1, 1, 2])

    def summarize_requests(*requests):
        summary = summarize_payload(content.tabulate_requests(requests), HEADS, 1)
        return summary.is_chained, [span[:4] for span in iterate_spans(summary.spans)]

    assert summarize_requests(first, second, other) == (True, [(1, 1, 2, 6), (2, 1, 1, 3)])
    altered = replace(first, owner_nonce=1)
    for requests in ([altered, second], [first, first], [second, first], [other, first]):
        is_chained, spans = summarize_requests(*requests)
        assert (is_chained, len(spans)) == (False, 2)


@pytest.mark.parametrize(
    "fields",
    [{"session": 2**64 - 1}, {"sequence": -1}, {"sequence": 2**63}, {"owner_nonce": 2**63}],
)
def test_integer_beyond_a_column_makes_a_request_malformed(fields):
    request = replace(build_request(0, 1, COMMANDS), **fields)
    assert not describe_requests([request]).rows.any()


def test_table_equals_copies_pickles_and_encodes_as_its_requests():
    requests = sign_requests(MODELLED, [0, 0, 1])
    table = MODELLED.tabulate_requests(requests)
    assert table == requests and table == MODELLED.tabulate_requests(requests)
    assert table != table.select_rows(np.array([0, 2, 1])) and table != requests[:2]
    assert copy.deepcopy(table) is table and pickle.loads(pickle.dumps(table)) == requests
    encoded = msgpack.encode(table, enc_hook=encode_deferred)
    assert list(map(astuple, msgpack.decode(encoded, type=tuple[Request, ...]))) == list(
        map(astuple, requests)
    )
