from collections import defaultdict
from contextlib import closing
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from gact.advisors.answers import read_answers
from gact.advisors.calls.report_layout import REPORT_DECISION
from gact.advisors.calls.reports import encode_report
from tests.advisors.builders import NODES, GuardGroup, observe_and_answer, read_status
from tests.guard.builders import GuardDriver


def test_nodes_that_enter_rounds_at_different_times_never_miss(tmp_path):
    group, random = GuardGroup(tmp_path, kind="neutral"), Random(1)
    group.run_round()
    for group.round in range(2, 60):
        for offset_us, node in sorted((random.randrange(150_000), node) for node in NODES):
            assert group.evaluate_node(node, group.round * 500_000 + offset_us).is_success
    group.advisor.close()
    assert read_status(tmp_path)["call_count"] == 59


def test_dead_leader_causes_no_miss_even_on_a_node_whose_timer_did_not_fire(tmp_path):
    group = GuardGroup(tmp_path, kind="neutral")
    group.run_round()
    for node in range(6):
        assert group.evaluate_node(node, 2_400_000 + node * 5000, trigger="timeout").is_success
    group.round = 5
    assert all(group.evaluate_node(node, 2_430_000, trigger="tc").is_success for node in NODES)


@pytest.mark.parametrize(("faulty_count", "expected_mode"), [(2, "advised"), (3, "baseline")])
def test_false_timeouts_of_f_nodes_do_not_occupy_the_advisor(
    tmp_path, monkeypatch, faulty_count, expected_mode
):
    monkeypatch.setattr(
        "gact.advisors.hosting.latency.LatencyModel.draw_latency_us", lambda self: 250_000
    )
    group = GuardGroup(tmp_path, kind="neutral")
    outcomes = []
    for _ in range(60):
        outcomes += group.run_round()[3:]
        for node in range(faulty_count):
            group.evaluate_node(node, group.round * 400_000 + 390_000, trigger="timeout")
    group.advisor.close()
    is_applied = [
        [hint.verdict for hint in item.hint_decisions] == ["applied"] for item in outcomes
    ]
    assert all(is_applied[len(outcomes) // 2 :]) == (faulty_count == 2)
    assert {outcome.mode for outcome in outcomes[len(outcomes) // 2 :]} == {expected_mode}
    assert (read_status(tmp_path)["call_count"] == 60) == (faulty_count == 2)


def test_one_node_cannot_cause_calls_or_growth_with_future_rounds(tmp_path):
    group = GuardGroup(tmp_path, kind="neutral")
    for group.round in range(1000, 3000):
        group.evaluate_node(6, 0)
    assert len(group.advisor._scheduler._calls) == 64
    group.round = 0
    assert [group.run_round(range(6)) for _ in range(21)][-1][0].mode == "advised"


@pytest.mark.parametrize(
    ("latency_ms", "expected_rounds"), [(390, [1, 2, 3, 4, 5, 6, 7, 8]), (900, [1, 3, 5, 7])]
)
def test_busy_advisor_gets_only_the_newest_observation(
    tmp_path, monkeypatch, latency_ms, expected_rounds
):
    monkeypatch.setattr(
        "gact.advisors.hosting.latency.LatencyModel.draw_latency_us", lambda self: latency_ms * 1000
    )
    GuardGroup(tmp_path, kind="neutral").run_and_close(8)
    assert [answer.round for answer in read_answers(tmp_path)] == expected_rounds
    assert read_status(tmp_path)["skipped_call_count"] == expected_rounds[-1] - len(expected_rounds)


def test_each_node_traces_the_count_of_its_own_lines(tmp_path):
    phases = [{"hint_count": 40}, {"hint_count": 20, "nodes": "1,6"}]
    outcomes = GuardGroup(tmp_path, kind="scripted", phases=phases).run_and_close(3)[-1]
    counts = [len(item.hint_decisions) + item.excess_count for item in outcomes]
    assert counts == [40, 20, 40, 40, 40, 40, 20]


@pytest.mark.parametrize("kind", ["split", "flood"])
def test_batches_of_reports_cause_the_same_deliveries_as_single_reports(tmp_path, kind):
    random, template, decisions = Random(1), GuardDriver().decision, []
    for index in range(2000):  # with repeated, late and early reports
        report = replace(
            template.observation,
            node=random.choice(NODES),
            round=index // 25 + random.choice([1, 2, 2, 2, 2, 3]),
            trigger=random.choice(["qc", "qc", "qc", "timeout"]),
        )
        decisions.append(replace(template, observation=report))
    reports = np.concatenate(
        [encode_report(index * 50_000, item) for index, item in enumerate(decisions)]
    )
    reports[:, REPORT_DECISION] = range(len(reports))

    def list_deliveries(batch_count):
        hints_by_node = defaultdict(list)
        with closing(GuardGroup(tmp_path, kind=kind).advisor) as advisor:
            for batch in np.array_split(reports, batch_count):
                for deliveries in observe_and_answer(advisor, batch, decisions):
                    for node, arrival_us, index in deliveries.rows.tolist():
                        hints_by_node[node].append((arrival_us, deliveries.hints[index].raw))
        return hints_by_node

    expected = list_deliveries(len(reports))
    assert all(len(expected[node]) > 150 for node in NODES)
    assert list_deliveries(1) == list_deliveries(170) == expected
