"""Defects that weaken a safety rule, and that cause no fork in these schedules."""

import pytest

from tests.defects import injected
from tests.defects.experiments import inject_fault

CASES = {
    "commit-below-the-quorum": (
        injected.use_quorum_of_one_less,
        {"cluster": {"node_count": 6}},
        "agreement",
        "with 3 votes; the quorum is 4",
    ),
    "one-chain-commit": (
        injected.commit_on_one_chain,
        {},
        "agreement",
        "its child of the next round",
    ),
    "proposal-before-fsync": (
        injected.send_before_fsync("gact.consensus.leader"),
        {},
        "durability",
        "sent its proposal of round",
    ),
    "timeout-before-fsync": (
        injected.send_before_fsync("gact.consensus.rounds"),
        inject_fault("crash", "leader"),
        "durability",
        "sent its timeout of round",
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_defect_fails_its_promise(name, assert_detection):
    assert_detection(*CASES[name])
