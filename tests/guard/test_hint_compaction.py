import json
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from gact.guard.envelopes import match_envelopes
from gact.guard.hint_compaction import compact_hint
from gact.guard.hints import MAX_HINT_BYTES, TRACED_PREFIX_BYTES, Hint, decode_hint
from gact.guard.policy import build_policy
from gact.spec.experiment import build_cluster_config
from gact.spec.loading import build_experiment

SPEC = build_experiment({"cluster": {"node_count": 10}, "guard": {"max_peer_count": 3}})
RANDOM = Random(1)
WHITESPACE = "".join(RANDOM.choices(" \t\r", k=15_000))
NODE_IDS = RANDOM.choices(range(1, 4), k=5000)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        (f'{WHITESPACE}"timeout_ms": 900', Hint(7, timeout_ms=900)),
        ('"timeout_ms": 1, ' * 800 + '"timeout_ms": 900', Hint(7, timeout_ms=900)),
        (f'"nodes": {NODE_IDS}', Hint(7, nodes=(1, 2, 3))),
        (f'"nodes": "{str(NODE_IDS)[1:-1]}"', Hint(7, nodes="1-3")),
        (f'"peers": {[5, 5, *NODE_IDS]}', Hint(7, peers=(5, 5))),
    ],
    ids=["whitespace", "repeated-keys", "repeated-ids", "repeated-terms", "illegal-list"],
)
def test_padding_is_removed(fields, expected):
    compact = compact_hint(SPEC, decode_hint(f'{{"observed_round": 7, {fields}}}'.encode()))
    assert (compact.hint, compact.raw) == (expected, msgspec.json.encode(expected))


@pytest.mark.parametrize(
    ("raw", "error"),
    [
        (b"?" * 9000, "malformed"),
        (b" " * 9000 + b'{"other": 1}', "unknown-field"),
        (b'{"observed_round": 7}'.ljust(MAX_HINT_BYTES + 1), "size"),
    ],
    ids=lambda value: value if isinstance(value, str) else "line",
)
def test_undecodable_hint_keeps_its_error_and_a_prefix(raw, error):
    compact = compact_hint(SPEC, decode_hint(raw))
    assert (compact.raw, compact.hint, compact.error) == (raw[:TRACED_PREFIX_BYTES], None, error)


def test_compaction_changes_neither_a_verdict_nor_a_legal_hint():
    policy, random = build_policy(SPEC.guard, build_cluster_config(SPEC)), Random(2)
    verdicts = set()
    for _ in range(2000):
        fields = {
            name: random.choices(range(-1, 11), k=random.randrange(6))
            for name in ("leader_order", "peers")
        }
        received = decode_hint(json.dumps({"observed_round": 1} | fields).ljust(300).encode())
        compact = compact_hint(SPEC, received)
        rules = match_envelopes(policy.envelopes, received.hint)
        assert match_envelopes(policy.envelopes, compact.hint) == rules
        assert rules or compact.hint == received.hint
        verdicts.add(tuple(rules))
    assert len(verdicts) == 4


@pytest.mark.parametrize(
    ("level", "fields", "expected"),
    [
        ("full", {"leader_order": (1, 2, 3, 4, 5)}, {"leader_order": (1, 2, 3)}),
        ("full", {"peers": (1, 2, 3, 4, 5)}, {"peers": (1, 2, 3, 4)}),
        ("full", {"peers": (10, 1)}, {"peers": (10,)}),
        ("off", {"peers": (10, 1)}, {"peers": (10, 1)}),
        ("full", {"nodes": 3}, {"nodes": 3}),
        ("full", {"nodes": "1,1,1,1,1,1,1, 1"}, {"nodes": "1,1,1,1,1,1,1, 1"}),
        ("full", {"nodes": "1,1,1,1,1,1,1,1,1"}, {"nodes": "1"}),
    ],
)
def test_field_is_shortened_only_beyond_its_limit(level, fields, expected):
    spec = replace(SPEC, guard=replace(SPEC.guard, level=level, max_leader_order_length=2))
    line = msgspec.json.encode(Hint(7, **fields)).ljust(TRACED_PREFIX_BYTES)
    assert compact_hint(spec, decode_hint(line)).raw == line
    assert compact_hint(spec, decode_hint(line + b" ")).hint == Hint(7, **expected)


def test_compact_form_of_an_empty_node_set_is_valid():
    network = {"regions": ["a", "b", "c", "d", "unused-region"], "round_trip_ms": [[2] * 5] * 5}
    spec = build_experiment({"cluster": {"node_count": 4}, "network": network})
    hint = {"observed_round": 1, "nodes": "region:unused-region", "peers": [0] * 500}
    compact = compact_hint(spec, decode_hint(json.dumps(hint).encode()))
    assert compact.hint.nodes == ()
