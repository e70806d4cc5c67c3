"""Each voting rule at its boundary."""

import pytest

from gact.consensus import safety_rules as rules
from gact.consensus.safety_rules import SigningRefusedError
from gact.replication.messages.blocks import Certificates
from gact.replication.records import SafetyRecord
from gact.replication.safety_state import SafetyState
from tests.replication.builders import (
    CLUSTER_ID,
    NETWORK,
    build_block,
    build_entry,
    build_qc,
    build_tc,
)

QC, TC = build_qc(3), build_tc(4, (1, range(3)), (2, range(3, 8)), (3, [8]))
BLOCK, ENTRY = build_block(QC, TC), build_entry(QC, TC)  # of round 5


def apply_rule(rule, state, value):
    is_endorsing = (True,) if rule is rules.sign_vote else ()
    return rule(state, NETWORK.scheme.get_signer(0), CLUSTER_ID, value, *is_endorsing)


@pytest.mark.parametrize(
    ("rule", "state", "value", "expected"),
    [
        (rules.sign_vote, SafetyState(voted_round=5), BLOCK, ("voted_round", 5, 5)),
        (rules.sign_vote, SafetyState(voted_round=6), BLOCK, ("voted_round", 5, 6)),
        (rules.sign_vote, rules.suspend_voting(SafetyState()), BLOCK, ("voted_round", 5, 0)),
        (rules.sign_vote, SafetyState(), build_block(build_qc(2), TC), ("locked_round", 2, 3)),
        (rules.sign_header, SafetyState(proposed_round=5), BLOCK.header, ("proposed_round", 5, 5)),
        (rules.sign_header, SafetyState(proposed_round=6), BLOCK.header, ("proposed_round", 5, 6)),
        (rules.sign_header, SafetyState(is_suspended=True), BLOCK.header, ("proposed_round", 5, 0)),
        (rules.sign_timeout, SafetyState(locked_round=4), ENTRY, ("locked_round", 3, 4)),
    ],
)
def test_rule_refuses_to_sign(rule, state, value, expected):
    message = "{}: round {} against round {}".format(*expected)
    with pytest.raises(SigningRefusedError, match=message) as raised:
        apply_rule(rule, state, value)
    assert (raised.value.rule, raised.value.round, raised.value.bound_round) == expected


@pytest.mark.parametrize(
    ("rule", "state", "value", "expected"),
    [
        (rules.sign_vote, SafetyState(4, 1, 2), BLOCK, SafetyState(5, 1, 3)),
        (rules.sign_vote, SafetyState(4, 1, 4), BLOCK, SafetyState(5, 1, 4)),
        (rules.sign_header, SafetyState(1, 4, 2), BLOCK.header, SafetyState(1, 5, 2)),
        (rules.sign_timeout, SafetyState(5, 1, 3), ENTRY, SafetyState(8, 1, 3)),
        (rules.sign_timeout, SafetyState(12, 1, 3, True), ENTRY, SafetyState(12, 1, 3, True)),
    ],
)
def test_rule_advances_the_state_and_returns_its_record(rule, state, value, expected):
    state, _, record = apply_rule(rule, state, value)
    assert state == expected
    assert record == SafetyRecord(state.voted_round, state.proposed_round, Certificates(QC, TC))


def test_restored_record_raises_each_round_and_lowers_none():
    record = SafetyRecord(5, 4, ENTRY.certificates)
    assert rules.restore_record(SafetyState(), record) == SafetyState(5, 4, 3)
    assert rules.restore_record(SafetyState(8, 7, 6), record) == SafetyState(8, 7, 6)


def test_resumption_raises_each_round_and_lowers_none():
    state = rules.suspend_voting(SafetyState(8, 7, 6))
    assert state == SafetyState(8, 7, 6, is_suspended=True)
    assert rules.resume_after(state, 4) == SafetyState(8, 7, 6)
    assert rules.resume_after(state, 12) == SafetyState(12, 12, 6)
