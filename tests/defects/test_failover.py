"""Defects that replace a leader too soon, or wait for one too long."""

import pytest

from gact.consensus import pacemaker, suspicion, voting
from gact.core.config import NO_NODE
from gact.replication.schedule import LeaderSchedule
from tests.defects.experiments import inject_fault, script_advice

DEAD_NODES = {"duration_s": 60, "cluster": {"node_count": 16}} | inject_fault(
    "crash", "0-4", (5.1, 60)
)
LONG_TIMEOUT = (
    {"guard": {"success_streak_round_count": 2}}
    | script_advice({"timeout_ms": 4000})
    | inject_fault("crash", "leader")
)


def suspect_reserved_leaders_early(patch):
    patch.setattr(suspicion, "_get_wait_us", lambda config, view: config.base_timeout_us)


def suspect_responsive_leaders(patch):
    patch.setattr(suspicion, "is_suspected", lambda replica, view, _: view % 7 == 0)


def skip_one_more_leader(patch):
    original = suspicion.select_substitute

    def select_substitute(replica):
        if original(replica) == NO_NODE:
            return NO_NODE
        schedule = replica.shared.schedule
        return schedule.encode_substitute(schedule.get_baseline_leader(replica.entry.view + 6))

    patch.setattr(suspicion, "select_substitute", select_substitute)


def elect_substitute_without_votes(patch):
    original = LeaderSchedule.get_elected_nominee

    def get_elected_nominee(schedule, certificates):
        if certificates.high_qc.round == 8 and certificates.entry_tc is None:
            return schedule.encode_substitute(schedule.get_baseline_leader(5))
        return original(schedule, certificates)

    patch.setattr(LeaderSchedule, "get_elected_nominee", get_elected_nominee)


def endorse_any_substitute(patch):
    patch.setattr(voting, "_endorse_nominee", lambda replica, nominee: True)


def wait_without_heartbeats(patch):
    patch.setattr(pacemaker, "record_heartbeat", pacemaker.record_proposal)


CASES = {
    suspect_reserved_leaders_early: (
        DEAD_NODES | {"guard": {"timeout_envelope_ms": [500, 60_000]}},
        "trace",
        "expected 60000 ms",
    ),
    suspect_responsive_leaders: (DEAD_NODES, "trace", "after a silence of at most 0 ms"),
    skip_one_more_leader: (DEAD_NODES, "trace", "baseline leaders were silent"),
    endorse_any_substitute: (DEAD_NODES, "trace", "only the next 0 baseline leaders"),
    elect_substitute_without_votes: (DEAD_NODES, "envelope", "is the substitute of view 3"),
    wait_without_heartbeats: (LONG_TIMEOUT, "trace", "fired after 4000 ms"),
}


@pytest.mark.parametrize("inject_defect", CASES)
def test_defect_fails_its_promise(inject_defect, assert_detection):
    assert_detection(inject_defect, *CASES[inject_defect])
