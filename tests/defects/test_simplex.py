"""Defects that weaken a rule of Simplex, and that cause no fork in these schedules."""

import pytest

from gact.runtime.protocol import describe_protocol
from gact.spec.loading import build_experiment
from tests.defects import injected, injected_simplex
from tests.defects.experiments import inject_fault

LATE_QCS = inject_fault("latency", "all", (5.1, 12), delay_ms=800)
CASES = {
    "commit-on-a-qc": (
        injected_simplex.commit_on_a_qc,
        LATE_QCS,
        "agreement",
        "finalize votes; the quorum is 3",
    ),
    # Each block of these two gets its quorum after the commit.
    "commit-on-a-punctual-qc": (
        injected_simplex.commit_on_a_qc,
        {},
        "agreement",
        "when it had at most 0 finalize votes",
    ),
    "commit-without-the-last-finalize-vote": (
        injected_simplex.commit_without_the_last_finalize_vote,
        inject_fault("slow_disk", "0-1", delay_ms=40),
        "agreement",
        "when it had at most 2 finalize votes",
    ),
    "finalize-after-a-timeout": (
        injected_simplex.finalize_after_a_timeout,
        LATE_QCS,
        "agreement",
        "sent both a timeout and a finalize vote",
    ),
    "finalize-without-a-qc": (
        injected_simplex.finalize_each_header,
        {"byzantine": [{"behavior": "equivocate", "nodes": "0"}]},
        "agreement",
        "finalized a block of round",
    ),
    "finalize-with-a-lost-disk": (
        injected_simplex.finalize_before_the_restart_query_ends,
        inject_fault("crash", "1", restart_disk="empty"),
        "agreement",
        "after it lost its disk and before it rejoined",
    ),
    "finalize-before-fsync": (
        injected.send_before_fsync("gact.consensus.simplex.finalize_votes"),
        {},
        "durability",
        "before it synced the end of that round",
    ),
    "vote-before-fsync": (injected.vote_before_fsync, {}, "durability", "sent its vote of round"),
    "timeout-before-fsync": (
        injected.send_before_fsync("gact.consensus.rounds"),
        inject_fault("crash", "0"),
        "durability",
        "sent its timeout of round",
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_defect_fails_its_promise(name, assert_detection):
    inject_defect, table, *expected = CASES[name]
    cluster = {"protocol": "simplex", "leader_schedule": "round-robin"}
    assert_detection(inject_defect, table | {"cluster": cluster}, *expected)


def test_skipped_lock_check_fails_agreement(assert_detection):
    """A block gets a QC but no commit, a view fails, and the next leader displaces that block."""
    cluster = {"node_count": 10, "protocol": "simplex", "leader_schedule": "round-robin"}
    get_leader = describe_protocol(build_experiment({"cluster": cluster})).get_baseline_leader
    byzantine = [
        {"behavior": behavior, "nodes": str(get_leader(view))}
        for view, behavior in enumerate(["stretch-timeout", "silent", "forge-command"], 5)
    ]
    table = {"cluster": cluster, "byzantine": byzantine, "advisor": {"kind": "none"}}
    assert_detection(injected.skip_lock_check, table, "agreement", "whose parent is below a QC")
