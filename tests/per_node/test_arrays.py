"""Which node gets what from a hint with arrays, and what the host does with invalid ones."""

import json

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from gact.advisors.calls.call import Call
from gact.advisors.calls.report_layout import REPORT_WIDTH
from gact.advisors.calls.scheduler import CallScheduler
from gact.advisors.calls.templates import parse_integer_array
from gact.advisors.context import build_context
from gact.advisors.hosting.line_budget import LineBudget
from gact.advisors.status import StatusTracker
from gact.core.hint_words import MAX_PEER, MIN_PEER, Shape, append_shape, split_shape
from gact.evidence.entries import PER_NODE
from gact.guard.hints import (
    MAX_HINT_BYTES,
    MAX_RECORD_BYTES,
    BoundHint,
    bind_words,
    build_template,
    decode_hint,
    decode_hint_record,
    encode_hint_record,
)
from gact.spec.experiment import build_cluster_config
from tests.per_node.builders import build_spec


def route_lines(lines, node_count=4, tracker=None):
    """Return the hints that each live node decodes, and the lines for the log of answers."""
    spec = build_spec({"cluster.node_count": node_count})
    scheduler = CallScheduler(spec, build_cluster_config(spec), tracker)
    call = Call(node_count, 0, node_count, False, 10**6)
    reports = np.zeros((node_count, REPORT_WIDTH), np.int64)
    reports[:, 0] = range(node_count)
    call.add_reporters(reports, 0, 0)
    lines = [item if type(item) is bytes else encode_table(item) for item in lines]
    logged_lines = scheduler.add_lines(call, lines, 0)
    hints = [[] for _ in range(node_count)]
    for node, record in call.take_deliveries().encode_records():
        assert len(record) <= MAX_RECORD_BYTES
        hints[node].append(decode_hint_record(record))
    return hints, logged_lines


def encode_table(table):
    return json.dumps({"observed_round": 0, **table}).encode()


def list_values(hints, name):
    return [[getattr(item.hint, name) for item in items] for items in hints]


@pytest.mark.parametrize(
    ("table", "expected"),
    [
        ({"timeout_ms": [5, 6, 7, 8]}, [[5], [6], [7], [8]]),
        ({"timeout_ms": [5, None, 7, 8]}, [[5], [None], [7], [8]]),
        ({"timeout_ms": [5, 6, 7, 8], "nodes": "1-2"}, [[], [6], [7], []]),
        ({"timeout_ms": [5, 6, 7, 8], "nodes": [3, 0]}, [[5], [], [], [8]]),
        ({"timeout_ms": [5, 6, 7, 8], "nodes": 2}, [[], [], [7], []]),
        ({"timeout_ms": [5, 6], "nodes": [3, 0]}, [[6], [], [], [5]]),
        ({"timeout_ms": [5, 6, 7, 8], "nodes": [3, 2, 1, 0]}, [[8], [7], [6], [5]]),
        ({"timeout_ms": 9, "batch_limit": [1, 2, 3, 4]}, [[9]] * 4),
        (
            {"timeout_ms": [PER_NODE, -(2**63), 2**63 - 1, 0]},
            [[PER_NODE], [-(2**63)], [2**63 - 1], [0]],
        ),
    ],
)
def test_each_node_gets_its_own_entry(table, expected):
    hints, logged_lines = route_lines([table])
    assert list_values(hints, "timeout_ms") == expected
    assert route_lines(logged_lines) == (hints, logged_lines)


@pytest.mark.parametrize(
    "peers",
    [
        [[1], [2], [3], [0]],
        [None, [], [MIN_PEER, MAX_PEER, -1, MAX_PEER, 7], [*range(32)]],
        [[MIN_PEER - 1], [MAX_PEER + 1], [*range(33)], [2**63 - 1, 1]],
        [[], [], [], []],
        [None] * 4,
    ],
)
def test_each_node_gets_its_own_peers(peers):
    hints, _ = route_lines([{"peers": peers}])
    assert list_values(hints, "peers") == [
        [item and tuple(item)] if item != [] else [()] for item in peers
    ]


def test_a_record_has_no_value_of_another_node():
    hints, _ = route_lines([{"timeout_ms": [1111, 2222, 3333, 4444]}])
    assert encode_hint_record(hints[2][0]) == b'{"observed_round":0}\nper-node=1,0,0:[3333]'


@pytest.mark.parametrize(
    ("table", "reason"),
    [
        ({"timeout_ms": [1, 2, 3]}, "timeout_ms has 3 entries; expected one for each id"),
        ({"peers": [[1]] * 5}, "peers has 5 entries"),
        (
            {"batch_limit": [1, 2, 3.5, 4]},
            "batch_limit: Expected `int | null`, got `float` - at `$[2]`",
        ),
        ({"timeout_ms": [1, 2, 3, 2**63]}, "timeout_ms: Expected `int` <="),
        ({"peers": [[1], 2, [3], [0]]}, "peers: Expected `array | null`, got `int`"),
        ({"timeout_ms": [1, 2], "nodes": [1, 1]}, "nodes: expected distinct ids below 4"),
        ({"timeout_ms": [1, 2], "nodes": [1, 4]}, "nodes: expected distinct ids below 4"),
        ({"timeout_ms": [1, 2, 3, 4], "nodes": "nobody"}, "nobody"),
        ({"timeout_ms": [1, 2, 3, 4], "leader_order": [[1]] * 4}, "Expected"),
        ({"peers": [[1] * 2000] * 4}, f"Expected at most {MAX_HINT_BYTES + 4 * 512} bytes"),
    ],
)
def test_invalid_arrays_are_malformed_for_all_nodes(table, reason, tmp_path):
    tracker = StatusTracker("python", tmp_path)
    hints, logged_lines = route_lines([table], tracker=tracker)
    assert [[item.error for item in items] for items in hints] == [["malformed"]] * 4
    assert route_lines(logged_lines)[0] == hints
    tracker.write_status()
    assert reason in tracker.status.message


def test_arrays_of_a_large_cluster_exceed_the_size_of_an_ordinary_hint():
    nodes = range(2000)
    peers = [[(node + offset) % 2000 for offset in range(1, 65)] for node in nodes]
    table = {"nodes": [*nodes], "timeout_ms": [6000] * 2000, "batch_limit": [65536] * 2000}
    hints, _ = route_lines([table | {"peers": peers}], node_count=2000)
    assert list_values(hints, "peers") == [[tuple(item)] for item in peers]


def test_padding_reaches_neither_the_nodes_nor_the_log():
    table = {"timeout_ms": [5, 6, 7, 8], "leader_order": [1] * 5000}
    hints, _ = route_lines([table, table])
    assert max(len(items[1].raw) for items in hints) < 200
    assert list_values(hints, "timeout_ms") == [[5, 5], [6, 6], [7, 7], [8, 8]]
    lines = [encode_table({"nodes": node, "timeout_ms": node}) + b" " * 9000 for node in range(19)]
    hints, logged_lines = route_lines(lines, node_count=19)
    assert max(map(len, logged_lines)) < 100
    assert route_lines(logged_lines, node_count=19) == (hints, logged_lines)


def test_lines_for_single_nodes_keep_their_order_among_other_hints():
    def list_lines(node):
        return [
            {"nodes": node, "timeout_ms": 100 + node},
            {"nodes": node, "timeout_ms": 200 + node},
        ]

    singles = [line for node in range(19) for line in list_lines(node)]
    hints, _ = route_lines([{"timeout_ms": 1}, *singles, {"timeout_ms": 2}, *singles], 19)
    assert list_values(hints, "timeout_ms") == [
        [1, 100 + node, 200 + node, 2, 100 + node, 200 + node] for node in range(19)
    ]
    assert [type(item) is BoundHint for item in hints[0]] == [False, True, True] * 2


@pytest.mark.parametrize("suffix", [b"\nper-node=1,0,0", b"\nper-node=1,0,0:[700]"])
def test_no_line_passes_for_a_template(suffix):
    hints, _ = route_lines([encode_table({}) + suffix])
    for (received,) in hints:
        assert received.error == "malformed"
        assert split_shape(received.get_traced_bytes())[1] is None


@given(
    st.sets(st.sampled_from(["timeout_ms", "batch_limit"])),
    st.integers(-(2**63), 2**63 - 1),
    st.lists(st.integers(MIN_PEER, MAX_PEER), max_size=32),
)
def test_words_and_records_hold_any_values(names, number, peers):
    shape = Shape(tuple(sorted(names, reverse=True)), len(peers))
    fields = dict.fromkeys(names, number) | ({"peers": tuple(peers)} if peers else {})
    words = shape.pack_fields(fields)
    assert shape.unpack_words(np.array(words, np.int64).tolist()) == fields
    assert split_shape(append_shape(b"{}", shape)) == (b"{}", shape)
    template = build_template(decode_hint(encode_table({})), shape)
    bound = bind_words(template, dict(zip(shape.list_slots(), words, strict=True)).get)
    assert decode_hint_record(encode_hint_record(bound)) == bound


@pytest.mark.parametrize("words", [b"", b"[]", b"[1,2]", b"[1.5]", b"[9223372036854775808]"])
def test_record_with_invalid_words_is_malformed(words):
    assert decode_hint_record(b'{"observed_round":0}\nper-node=1,0,0:' + words).error == "malformed"


def test_hint_with_arrays_takes_the_budget_of_a_line_for_each_node():
    spec = build_spec({"cluster.node_count": 100})
    budget, count = LineBudget(build_context(spec, build_cluster_config(spec))), 0
    while not budget.is_exhausted:
        budget.charge_line(encode_table({"timeout_ms": [1] * 100}))
        count += 1
    assert count == 2 * spec.guard.max_hint_count


INTEGERS = st.integers(-20, 20) | st.integers(-(2**64), 2**64)
ENTRIES = st.recursive(INTEGERS | st.sampled_from([None, 0.5, 1e30, "1", True, {}]), st.lists)
MATRICES = st.integers(1, 5).flatmap(
    lambda width: st.lists(st.lists(st.integers(-999, 999), min_size=width, max_size=width))
)


@given(st.lists(ENTRIES) | st.lists(INTEGERS) | MATRICES, st.sampled_from([None, 1]))
def test_compiled_parser_accepts_exactly_the_matrices_of_integers(entries, indent):
    text = json.dumps(entries, indent=indent).encode()
    for depth in (1, 2):
        rows = [entries] if depth == 1 else entries
        is_matrix = all(type(row) is list for row in rows) and len(set(map(len, rows))) == 1
        values = [value for row in rows for value in row] if is_matrix else []
        array = parse_integer_array(text, depth)
        if values and all(type(value) is int and abs(value) < 10**18 for value in values):
            assert array.values.tolist() == entries
            assert array.text == json.dumps(entries, separators=(",", ":")).encode()
        else:
            assert array is None
