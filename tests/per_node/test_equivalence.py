"""Templates change only the cost: each node decides as it does on an ordinary hint of its own."""

from functools import partial

import pytest
from msgspec.structs import replace

from gact.checks.run import check_run
from gact.evidence.entries import WORD_TYPES
from gact.evidence.reader import iterate_segments
from gact.guard.history import advance_history
from gact.runtime.sim.replay import replay_sim
from tests.per_node.builders import (
    NODE_COUNT,
    build_spec,
    draw_columns,
    encode_arrays,
    encode_lines,
    run_with_advice,
)
from tests.support.trace_rows import iterate_commits, iterate_decision_rows

HOSTILE = {"invalid_fraction": 0.03, "absent_fraction": 0.1, "peer_counts": (0, 1, 4, 5, 13)}
FAULTS = {
    "faults": [
        {"kind": "crash", "nodes": "3-4", "window_s": [6, 13]},
        {"kind": "pause", "nodes": "7", "window_s": [8, 12]},
    ],
    "byzantine": [
        {"behavior": "withhold-payload", "nodes": "1"},
        {"behavior": "equivocate", "nodes": "2", "window_s": [3.1, 20]},
    ],
}
FORBID_RULES = [
    {
        "name": "leader-as-peer",
        "when": ["observation.leader in hint.peers", "hint.timeout_ms > 5000"],
    },
    {"name": "short", "when": ["70 * hint.timeout_ms < 200 * observation.previous_round_ms"]},
]
# Each has the overrides of the experiment, the arguments of `draw_columns`, and hints per node.
CASES = {
    "valid": ({}, {}, 1),
    "faults": (FAULTS | {"load.command_size_bytes": 4096}, HOSTILE, 1),
    "guard-off": ({"guard.level": "off"}, {"invalid_fraction": 0.1}, 1),
    "operator-rules": ({"guard.forbid": FORBID_RULES}, HOSTILE, 2),
    "long-miss-window": (
        {"duration_s": 45, "guard.miss_window_round_count": 70, "guard.miss_window_limit": 7},
        {"invalid_fraction": 0.035},
        1,
    ),
    "flood": ({"duration_s": 4, "guard.max_hint_count": 1}, HOSTILE, 3),
}


def build_answer(encode, arguments, hint_count, observation):
    shared = {"leader_order": [5, 9, 11]} if observation.round % 3 else {}
    return [
        line
        for seed in range(hint_count * (observation.round % 11 != 0))
        for line in encode(observation, draw_columns(observation, seed, **arguments), **shared)
    ]


def count_words(directory):
    segments = iterate_segments(directory)
    return sum(len(segment.find_rows(item)) for segment in segments for item in WORD_TYPES)


def describe_run(directory, manifest, observations):
    run = check_run(directory)
    assert [item for result in run.promises.values() for item in result.violations] == []
    return {
        "decisions": sorted(iterate_decision_rows(directory, manifest), key=lambda row: row.node),
        "commits": sorted(iterate_commits(directory, manifest), key=lambda row: row[0]),
        "observed": [(item.timeout_ms, item.batch_limit, item.mode) for item in observations],
        "promises": run.promises,
        "metrics": replace(run.metrics, cpu_s=0, wall_s=0),
        "advice": run.advice.build_summary(),
        "sums": {name: sums.tolist() for name, sums in run.advice.parameter_sums.items()},
    }


@pytest.mark.parametrize("name", CASES)
def test_arrays_and_merged_lines_equal_ordinary_hints(name, tmp_path, monkeypatch):
    overrides, arguments, hint_count = CASES[name]

    def run_form(form, encode):
        build_lines = partial(build_answer, encode, arguments, hint_count)
        result = run_with_advice(build_spec(overrides), tmp_path / form, build_lines)
        return describe_run(tmp_path / form, *result)

    actual = {"arrays": run_form("arrays", encode_arrays), "lines": run_form("lines", encode_lines)}
    assert replay_sim(tmp_path / "arrays").difference is None
    assert replay_sim(tmp_path / "lines").difference is None
    monkeypatch.setattr("gact.advisors.calls.templates.MIN_MERGED_COUNT", 10**6)
    expected = run_form("ordinary", encode_lines)
    assert count_words(tmp_path / "ordinary") == 0
    for form, description in actual.items():
        assert count_words(tmp_path / form) > 10 * NODE_COUNT
        for key, value in expected.items():
            assert description[key] == value, (form, key)
    if name == "long-miss-window":
        assert expected["advice"].fallback_counts["miss-window"] > 0


@pytest.mark.parametrize("latency_us", [1000, 450_000], ids=["punctual", "overdue"])
def test_digest_is_the_same_without_memoization(latency_us, tmp_path):
    build_lines = partial(build_answer, encode_arrays, HOSTILE, 2)

    def compute_digest(memoize):
        spec = build_spec(FAULTS | {"simulator.memoize": memoize, "duration_s": 21})
        manifest, _ = run_with_advice(spec, tmp_path / str(memoize), build_lines, latency_us)
        return manifest.trace.digest

    assert compute_digest(True) == compute_digest(False)


def test_hint_for_each_node_takes_no_step_for_each_node(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.per_node.builders.NODE_COUNT", 300)
    evaluations = []
    monkeypatch.setattr("gact.guard.decision.advance_history", record_calls(evaluations))
    spec = build_spec({"cluster.node_count": 300, "duration_s": 8})
    _, observations = run_with_advice(
        spec, tmp_path, lambda item: encode_arrays(item, draw_columns(item))
    )
    assert check_run(tmp_path).advice.build_summary().effect_counts["peers"] > 300 * 10
    assert len(evaluations) < 20 * len(observations)


def record_calls(calls):
    return lambda *arguments: calls.append(None) or advance_history(*arguments)
