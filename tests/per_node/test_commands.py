"""A Python advisor that returns NumPy arrays, through each part of gact that reads its run."""

import json
from pathlib import Path

import pytest

import gact
from gact.checks.guard.evaluation_groups import iterate_evaluation_groups
from gact.checks.run import check_run
from gact.evidence.manifest import read_manifest
from gact.experiment.calls import tabulate_calls
from gact.explain.masks import HintFilter, HintSet, Mask
from gact.explain.rejections import RecordedRejections
from gact.guard.hints import decode_hint
from gact.runtime.replay.experiment import replay_run
from gact.spec.loading import build_experiment
from tests.campaign.support import run_gact
from tests.explain.test_runner import assert_reproduces_run, run_and_explain
from tests.per_node.builders import NODE_COUNT, build_spec, encode_arrays, run_with_advice
from tests.support.trace_rows import iterate_decision_rows

ADVISOR = """
import numpy as np
import gact

class Advisor(gact.Advisor):
    def advise(self, observation):
        nodes = np.arange(4)
        is_harmful = (nodes == 2) & (20e6 < observation.time_us < 35e6)
        return {
            "timeout_ms": 1500 + 100 * nodes + observation.round % 2,
            "batch_limit": np.where(is_harmful, 0, np.where(nodes, 30_000, 40_000)),
            "peers": (nodes[:, None] + [1, 2]) % 4,
        }
"""
LAB = Path(__file__).parents[2] / "examples" / "plugins" / "lab.py"


def build_table(directory, **tables):
    (directory / "model.py").write_text(ADVISOR)
    target = f"{directory}/model.py:Advisor"
    return {
        "duration_s": 6,
        "cluster": {"node_count": 4},
        "load": {"rate_per_s": 100, "session_count": 2},
        "guard": {"success_streak_round_count": 3},
        "advisor": {"kind": "python", "target": target, "latency": {"p50_ms": 1}},
        **tables,
    }


def run_table(directory, table, runtime="sim"):
    verdict = gact.run_experiment(build_experiment(table), directory, runtime, control=False)
    assert verdict.list_failed_promises() == []
    return directory / "advised", read_manifest(directory / "advised")


def list_applied_rows(directory, manifest):
    return list(iterate_decision_rows(directory, manifest, verdict="applied"))


@pytest.mark.parametrize("runtime", ["sim", pytest.param("live", marks=pytest.mark.live)])
def test_each_node_applies_traces_and_replays_its_own_values(runtime, tmp_path):
    directory, manifest = run_table(tmp_path / "out", build_table(tmp_path), runtime)
    rows = list_applied_rows(directory, manifest)
    assert {row.node for row in rows} == {0, 1, 2, 3}
    for row in rows:
        observed_round = row.hint["observed_round"]
        expected = {
            "timeout_ms": 1500 + 100 * row.node + observed_round % 2,
            "batch_limit": 30_000 if row.node else 40_000,
            "peers": [(row.node + 1) % 4, (row.node + 2) % 4],
        }
        assert row.hint.items() >= {"nodes": row.node, **expected}.items()
        assert [row.timeout_ms, row.batch_limit, list(row.peers)] == [*expected.values()]
    assert replay_run(directory).difference is None

    printed = run_gact(
        "trace", tmp_path / "out", "--node", "3", "--verdict", "applied", "--format", "jsonl"
    ).stdout
    assert json.loads(printed.splitlines()[0])["peers"] == [0, 1]
    groups = iterate_evaluation_groups(directory, manifest, has_exact_times=True)
    applied = [item for item in groups if "applied" in [x.verdict for x in item.outcome.hints]]
    actual = [(node, item.outcome.timeout_ms) for item in applied for node in item.nodes.tolist()]
    assert sorted(actual) == sorted((row.node, row.timeout_ms) for row in rows)

    calls = tabulate_calls(directory, manifest).filter(applied_count=4)
    assert len(calls) > 5
    assert set(calls["applied_batch_limit"]) == {30_000}
    assert json.loads(calls["hints"][0][0])["batch_limit"] == [40_000, 30_000, 30_000, 30_000]


def test_recorded_advisor_masks_the_arrays(tmp_path):
    run_table(tmp_path / "first", table := build_table(tmp_path))
    advisor = {"source": str(tmp_path / "first"), "fields": ["timeout_ms"], "nodes": "1-2"}
    run = run_table(tmp_path / "second", table | {"advisor": {"kind": "recorded", **advisor}})
    actual = {(x.node, x.timeout_ms // 10, x.batch_limit, x.peers) for x in list_applied_rows(*run)}
    assert actual == {(1, 160, 50_000, ()), (2, 170, 50_000, ())}


def test_rule_of_a_plugin_keeps_each_nodes_own_timeout(tmp_path):
    def build_lines(observation):
        timeouts_ms = [1500 + node for node in range(NODE_COUNT)]
        timeouts_ms[7] = 2900 if observation.round == 10 else timeouts_ms[7]
        return encode_arrays(observation, {"timeout_ms": timeouts_ms})

    spec = build_spec({"duration_s": 6, "plugins.rules": [f"{LAB}:SlewRule"]})
    manifest, _ = run_with_advice(spec, tmp_path, build_lines)
    (row,) = iterate_decision_rows(tmp_path, manifest, verdict="rejected")
    assert (row.node, row.rules, row.timeout_ms) == (7, ("SlewRule",), 1507)
    assert check_run(tmp_path).promises["envelope"].status == "pass"


def test_explanation_names_the_harmful_entry(tmp_path):
    table = build_table(tmp_path, duration_s=45, guard={"level": "off"})
    result = run_and_explain(tmp_path / "out", table)
    assert (result.fields, result.nodes) == (("batch_limit",), "2")
    assert_reproduces_run(tmp_path / "out", result)


def test_mask_keeps_a_forbidden_entry_rejected(tmp_path):
    def build_lines(observation):
        timeouts_ms = [510 if node == 7 else 1500 + node for node in range(NODE_COUNT)]
        return encode_arrays(observation, {"timeout_ms": timeouts_ms})

    spec = build_spec({"duration_s": 6})
    _, observations = run_with_advice(spec, tmp_path, build_lines)
    mask = Mask(HintSet(("timeout_ms",), frozenset({6, 7}), (0, 6)), keeps_set=False)
    hint_filter = HintFilter(spec, mask, rejections=RecordedRejections(tmp_path, 0, 6))
    lines = hint_filter.filter_lines(observations[9].time_us, build_lines(observations[9]))
    assert [decode_hint(line).hint.timeout_ms for line in lines[5:9]] == [1505, None, -1, 1508]
