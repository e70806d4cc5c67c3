from msgspec.structs import replace

from gact.checks.findings import Findings
from gact.checks.guard.absences import AbsenceChecker
from gact.checks.scanning.decisions import Decisions, DecisionState
from gact.evidence.entries import Observation
from gact.evidence.reader import iterate_segments
from gact.evidence.segment import Segment
from tests.runtime.sim.runs import run_and_check


def test_anchor_of_another_nodes_snapshot_shows_no_absent_session(tmp_path):
    """A rejoining node observes its snapshot's block without counts. Here every other one is."""
    run = run_and_check(
        tmp_path,
        cluster={"node_count": 7},
        guard={"success_streak_round_count": 2},
        advisor={"kind": "scripted", "phases": [{"leader_order": [0, 1, 2, 3, 4, 5]}]},
    )
    [segment] = iterate_segments(tmp_path, run.manifest.trace)
    anchors = [
        replace(observation, block_session_counts=bytes(2))
        for observation in segment.list_entries(Observation)
        if observation.committed_height % 2
    ]
    columns = segment.row_counts, segment.indexes, segment.values, segment.first_evaluation_indexes
    decisions = Decisions(Segment([*segment.entries, *anchors], *columns), DecisionState(7))
    findings = Findings()
    AbsenceChecker(run.manifest, findings).check_decisions(decisions)
    assert findings.build_result().violations == ()
