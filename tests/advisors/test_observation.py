import pytest
from msgspec.structs import asdict, replace

from gact.advisors.calls.reports import encode_report
from gact.advisors.calls.scheduler import CallScheduler
from gact.core.parameters import LeaderOutcome
from gact.spec.experiment import build_cluster_config
from tests.advisors.builders import NODES, create_spec
from tests.guard.builders import GuardDriver

REPORT_FIELDS = (
    *("leader", "previous_round_us"),
    *("committed_height", "committed_command_count", "block_command_count", "block_bytes"),
)


def falsify_decision(decision, value):
    report = replace(
        decision.observation,
        **dict.fromkeys(REPORT_FIELDS, value),
        trigger="tc",
        recent_leaders=(value,),
        voters=b"\x01",
        is_block_full=True,
        block_session_counts=b"\xff",
        leader_outcome=LeaderOutcome(1, value, True, True, value),
    )
    parameters = replace(decision.parameters, timeout_ms=value, batch_limit=value)
    outcome = replace(
        decision.outcome,
        mode="advised",
        parameters=parameters,
        baseline=parameters,
        min_batch_limit=value,
    )
    return replace(decision, observation=report, outcome=outcome, min_timeout_ms=value)


def list_cluster_fields(directory, faulty_nodes, value):
    """Return the observations of the second round and of a timeout in it, without `nodes`."""
    spec = create_spec(directory)
    scheduler = CallScheduler(spec, build_cluster_config(spec), None)
    template, observations = GuardDriver().decision, []
    events = [(round_number, node, False) for round_number in (1, 2) for node in NODES]
    for round_number, node, is_timeout in (*events, *[(2, node, True) for node in (3, 4, 5)]):
        report = replace(
            template.observation,
            node=node,
            backlog_count=900 * (node == 4),
            round=round_number,
            trigger="qc",
            leader_outcome=LeaderOutcome(1, 4, False, False, 1_600_000),
        )
        decision = replace(template, observation=report)
        if node in faulty_nodes:
            decision = falsify_decision(decision, value)
        if is_timeout:
            decision = replace(
                decision, observation=replace(decision.observation, trigger="timeout")
            )
        ((_, observation),) = scheduler.add_reports(encode_report(0, decision), [decision])
        observations.append(observation)
    return [asdict(item) | {"nodes": None} for item in filter(None, observations)][1:]


@pytest.mark.parametrize("value", [-1, 0, 10**12, 2**64 - 1])
@pytest.mark.parametrize("faulty_nodes", [(0, 1), (2, 3), (3, 6)])
def test_f_nodes_move_no_cluster_wide_field(tmp_path, faulty_nodes, value):
    expected = list_cluster_fields(tmp_path, (), value)
    assert [item["trigger"] for item in expected] == ["qc", "timeout"]
    assert expected[1]["backlog_count"] == 900
    assert expected[1]["baseline_timeout_ms"] == 2000
    assert expected[1]["leader_outcomes"][0].duration_us == 1_600_000
    assert list_cluster_fields(tmp_path, faulty_nodes, value) == expected


def test_majority_moves_the_fields(tmp_path):
    fields = list_cluster_fields(tmp_path, (0, 1, 2, 3), 9_999_999)[0]
    for name in (*REPORT_FIELDS, "timeout_ms", "baseline_batch_limit", "min_timeout_ms"):
        assert fields[name] == 9_999_999
