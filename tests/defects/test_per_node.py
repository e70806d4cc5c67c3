"""The checkers find a defect that affects only some nodes' values of a shared template."""

import pytest
from msgspec.structs import replace

from gact.advisors.scripted.advisor import ScriptedAdvisor
from gact.core.local import flag_different
from gact.core.local_parameters import LocalPeers
from gact.guard import decision
from gact.guard.envelopes import Envelope
from gact.runtime.sim.environment import SimEnvironment
from tests.defects.experiments import inject_fault
from tests.defects.injected import change_parameters, enforce_other_policy
from tests.per_node.builders import encode_arrays

NODE_COUNT, NODE = 7, 5
USUAL = {"timeout_ms": 1500, "batch_limit": 30_000, "peers": [0, 1]}
FORBID = {"forbid": [{"name": "no-6", "when": ["6 in hint.peers", "hint.timeout_ms > 1600"]}]}
NOT_IN_FORCE = "that is neither the baseline nor an applied hint's"


def ignore_repeated_peers(patch):
    original = Envelope._flag_local_peers
    patch.setattr(
        Envelope,
        "_flag_local_peers",
        lambda envelope, peers: original(replace(envelope, max_length=None), peers),
    )


def misread_mailbox(patch):
    original = SimEnvironment._load_word
    patch.setattr(
        SimEnvironment,
        "_load_word",
        lambda self, index, row, slot: original(self, index, row, slot) + flag_node(self.node_id),
    )


def misread_held_timeout(patch):
    original = decision.bind_words
    patch.setattr(
        decision,
        "bind_words",
        lambda template, load: original(template, lambda slot: load(slot) + (slot == 0)),
    )


def flag_node(node):
    return 1 - flag_different(node, NODE)


def shift_parameter(name, offset, is_traced):
    def change(record):
        value, shift = getattr(record.parameters, name), offset * flag_node(record.observation.node)
        if record.outcome.mode == "baseline" or (name == "peers" and not value):
            return record.parameters
        value = LocalPeers([value[0] + shift, *value[1:]]) if name == "peers" else value + shift
        return replace(record.parameters, **{name: value})

    return change_parameters(change, is_traced)


def disable_rule(name):
    return enforce_other_policy(disabled_rules=(name,))


# Each has the defect, NODE's own values, further tables, the promise, and a part of its message.
DEFECTS = {
    "wide-timeout-envelope": (
        enforce_other_policy(timeout_envelope_ms=(500, 7000)),
        {"timeout_ms": 6001},
        {},
        "envelope",
        '"nodes":5,"timeout_ms":6001,"batch_limit":30005,"peers":[0,1]}\', but timeout_ms is',
    ),
    "narrow-batch-envelope": (
        enforce_other_policy(batch_limit_envelope=(1000, 60_000)),
        {"batch_limit": 60_001},
        {},
        "envelope",
        "but the rule 'batch-envelope' does not match",
    ),
    "repeated-peer": (ignore_repeated_peers, {"peers": [3, 3]}, {}, "envelope", "distinct members"),
    "timeout-near-round-time": (
        disable_rule("timeout-near-round-time"),
        {"timeout_ms": 560, "batch_limit": 1000},
        {},
        "envelope",
        "node 5 accepted or held timeout_ms = 560",
    ),
    "batch-below-load": (
        disable_rule("batch-below-load"),
        {"batch_limit": 1000},
        {"load": {"rate_per_s": 4000}},
        "envelope",
        '"batch_limit":1000,"peers":[0,1]}\', but the forbid rule \'batch-below-load\' matches',
    ),
    "operator-rule": (
        disable_rule("no-6"),
        {"timeout_ms": 1601, "peers": [2, 6]},
        {"guard": FORBID},
        "envelope",
        "\"peers\":[2,6]}', but the forbid rule 'no-6' matches",
    ),
    "early-timeout": (
        disable_rule("early-timeout-quorum"),
        {},
        {},
        "envelope",
        "abandons the view after 1500 ms",
    ),
    "timeout-hold": (
        enforce_other_policy(disabled_rules=("cost-budget", "timeout-hold")),
        {"timeout_ms": 2100},
        inject_fault("crash", "leader", (10.1, 14))
        | {"guard": {"disabled_rules": ["cost-budget"]}},
        "envelope",
        "node 5 has timeout_ms = 2100 in force, which the limit 'timeout-hold' must withhold",
    ),
    "other-value-than-delivered": (misread_mailbox, {}, {}, "trace", "had not been delivered"),
    "other-value-than-held": (misread_held_timeout, {}, {}, "trace", f"timeout_ms {NOT_IN_FORCE}"),
    **{
        f"traced-{name}": (
            shift_parameter(name, 3, is_traced=True),
            {},
            {},
            "trace",
            f"node 5 has a value for {name} {NOT_IN_FORCE}",
        )
        for name in USUAL
    },
    "untraced-timeout": (
        shift_parameter("timeout_ms", -1400, is_traced=False),
        {},
        inject_fault("crash", "leader", (10.1, 14)),
        "trace",
        "node 5 signalled after",
    ),
    "untraced-batch-limit": (
        shift_parameter("batch_limit", -30_000, is_traced=False),
        {},
        {},
        "trace",
        "30005",
    ),
}


@pytest.mark.parametrize("name", DEFECTS)
def test_defect_is_detected(name, assert_detection, monkeypatch):
    inject_defect, own_values, tables, promise, message = DEFECTS[name]
    columns = {
        field: [value if field == "peers" else value + node for node in range(NODE_COUNT)]
        for field, value in USUAL.items()
    }
    for field, value in own_values.items():
        columns[field][NODE] = value

    def list_hints(advisor, observation):
        is_skipped = observation.round % 20 == 19  # so that nodes hold a hint
        return [] if is_skipped else encode_arrays(observation, columns)

    monkeypatch.setattr(ScriptedAdvisor, "list_hints", list_hints)
    table = {"cluster": {"node_count": NODE_COUNT}, "advisor": {"kind": "silent"}, **tables}
    table["guard"] = {"success_streak_round_count": 3, **tables.get("guard", {})}
    assert_detection(inject_defect, table, promise, message)
