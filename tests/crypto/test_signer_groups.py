"""The compiled loops over a quorum's signers agree with plain Python."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from gact.crypto.bitmaps import build_bitmap
from gact.crypto.signer_groups import find_members, list_distinct
from gact.crypto.tokens import TokenScheme

VALUES = st.lists(st.integers(-2, 3) | st.integers(-(2**63), 2**63 - 1), max_size=40)


@given(VALUES)
def test_distinct_values_are_in_the_order_of_their_first_occurrence(values):
    assert list_distinct(np.array(values, np.int64)) == list(dict.fromkeys(values))


@given(VALUES, st.integers(-2, 3))
def test_members_are_the_nodes_with_the_value(values, value):
    expected = [node for node, item in enumerate(values) if item == value]
    bitmap, nodes = find_members(np.array(values, np.int64), value)
    assert (bitmap, nodes.tolist()) == (build_bitmap(expected, len(values)), expected)


@given(st.sets(st.integers(0, 20), min_size=1))
def test_aggregate_of_a_statement_equals_that_of_its_shares(nodes):
    scheme = TokenScheme(1, 21)
    expected = scheme.aggregate(scheme.get_signer(node).sign_share(b"x") for node in nodes)
    assert scheme.aggregate_statement(b"x", np.array(sorted(nodes))) == expected
    short_bitmap = build_bitmap(nodes, 21).rstrip(b"\0")
    assert scheme.verify_aggregate([(b"x", short_bitmap)], expected)
