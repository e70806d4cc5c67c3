"""Phases that react to the observation."""

import json

import pytest

from gact.advisors.calls.reports import LatestReports, encode_report
from gact.advisors.context import build_context
from gact.advisors.scripted.advisor import ScriptedAdvisor
from gact.errors import InputError
from gact.spec.experiment import build_cluster_config
from gact.spec.loading import build_experiment
from tests.guard.builders import GuardDriver


def build_observation(time_s):
    """Node 1 leads, node 6 is unresponsive, and nodes 4 and 5 are advised after a slow round."""
    reports = LatestReports(7, 2)
    for node in range(6):
        driver = GuardDriver(node)
        for _ in range(20):
            (driver.advise_round if node >= 4 else driver.evaluate)()
        driver.evaluate(elapsed_ms=800 if node >= 4 else 400, voters=b"\x1f")
        report = encode_report(0, driver.decision)
        reports.store_reports(report, reports.summarize_decisions(report, [driver.decision]))
    return reports.build_observation(time_s * 1_000_000, 22, 20, is_timeout=False)


def list_hints(phase, times_s=(0,), byzantine_nodes="2", **tables):
    spec = build_experiment(
        {
            "cluster": {"node_count": 7},
            "network": {"preset": "wan"},
            "faults": [{"kind": "slow_disk", "nodes": "3", "window_s": [20, 30]}],
            "byzantine": [{"nodes": byzantine_nodes, "window_s": [20, 30]}],
            "advisor": {"kind": "scripted", "phases": [phase]},
        }
        | tables
    )
    advisor = ScriptedAdvisor(spec, build_context(spec, build_cluster_config(spec)))
    answers = [advisor.list_hints(build_observation(time_s)) for time_s in times_s]
    return [json.loads(lines[0]) if lines else None for lines in answers]


@pytest.mark.parametrize(
    ("selection", "expected"),
    [
        ({"pool": "correct"}, [0, 1, 3, 4, 5]),
        ({"pool": "byzantine"}, [2]),
        ({"pool": "unresponsive"}, [6]),
        ({"pool": "fault-targets"}, [3]),
        ({"pool": "advised"}, [4, 5]),
        ({"pool": "baseline"}, [0, 1, 2, 3]),
        ({"pool": "leader"}, [1]),
        ({"pool": "recent-leaders"}, [1]),
        ({"pool": "non-voters"}, [5]),
        ({"count": "blocking"}, [0, 1]),
        ({"count": "majority", "near_region": "asia"}, [3, 1, 6, 0]),
    ],
)
def test_selection_lists_its_nodes(selection, expected):
    assert list_hints({"peers": selection}, [16])[0]["peers"] == expected


@pytest.mark.parametrize(("pool", "expected"), [("slow", [0, 3]), ("fast", [4])])
def test_pool_of_unequal_nodes_follows_their_links_and_processors(pool, expected):
    links = [
        {"nodes": "0", "ingress_mbit_per_s": 100},
        {"nodes": "1,2,5", "bandwidth_mbit_per_s": 300},
    ]
    processors = [{"nodes": "3", "cpu_time_factor": 2}]
    tables = {"network": {"overrides": links}, "hardware": {"overrides": processors}}
    assert list_hints({"peers": {"pool": pool}}, [16], **tables)[0]["peers"] == expected


def test_targets_rotate_within_the_phase_nodes():
    phase = {"nodes": "1-5", "select": {"count": "f", "rotation_round_count": 2}}
    hints = list_hints(phase, range(6))
    assert [hint["nodes"] for hint in hints] == ["1-2", "1-2", "3-4", "3-4", "1,5", "1,5"]


@pytest.mark.parametrize(
    ("condition", "expected_s"),
    [
        ("before-fault", [15, 19]),
        ("during-fault", [20]),
        ("after-fault", [30]),
        ("between-faults", [14, 15, 19, 30, 35]),
    ],
)
def test_phase_follows_the_fault_schedule(condition, expected_s):
    times_s = [14, 15, 19, 20, 30, 35]
    hints = list_hints({"when": condition}, times_s)
    assert [time_s for time_s, hint in zip(times_s, hints, strict=True) if hint] == expected_s


def test_phase_follows_the_leader():
    assert list_hints({"when": "faulty-leader"}) == [None] != list_hints({"when": "correct-leader"})
    assert list_hints({"when": "faulty-leader"}, byzantine_nodes="1") != [None]


@pytest.mark.parametrize(
    ("nodes", "fraction", "expected_ms"),
    [("0-3", 0, 900), ("all", 0, 1600), ("all", 0.5, 3098), ("all", 1, 6000)],
)
def test_accepted_range_is_that_of_the_targets(nodes, fraction, expected_ms):
    (hint,) = list_hints({"nodes": nodes, "timeout_ms": {"accepted_fraction": fraction}})
    assert hint["timeout_ms"] == expected_ms


def test_unknown_region_is_refused():
    with pytest.raises(InputError, match=r"near_region.*unknown region 'asai'"):
        list_hints({"peers": {"near_region": "asai"}})
