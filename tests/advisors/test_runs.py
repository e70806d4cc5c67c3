"""The advisor's calls in whole simulated runs."""

from pathlib import Path

import numpy as np

import gact
from gact.advisors.answers import read_answers
from gact.advisors.calls.report_kernels import ABSENT, BASELINE_TIMEOUT
from gact.advisors.calls.reports import LatestReports
from gact.runtime.sim.experiment import run_sim
from gact.runtime.sim.replay import replay_sim
from tests.advisors.builders import read_status
from tests.runtime.sim.runs import build_spec


def test_silent_nodes_do_not_move_the_baseline_timeout(tmp_path, monkeypatch):
    # The silent nodes' timeouts reach the maximum, 6000 ms, after about 130 s.
    overrides = {"cluster.node_count": 31, "duration_s": 180, "load.rate_per_s": 200}
    spec = gact.load_experiment(Path(__file__).with_name("silent-reporters.toml"), overrides)
    deviating_timeouts_ms = set()
    build_observation = LatestReports.build_observation

    def check_observation(*arguments):
        observation = build_observation(*arguments)
        timeouts_ms = observation.nodes.table[BASELINE_TIMEOUT]
        correct_timeouts_ms = set(np.delete(timeouts_ms, spec.list_byzantine_nodes())) - {ABSENT}
        assert observation.baseline_timeout_ms in correct_timeouts_ms
        deviating_timeouts_ms.update(set(timeouts_ms) - correct_timeouts_ms)
        return observation

    monkeypatch.setattr(LatestReports, "build_observation", check_observation)
    run_sim(spec, tmp_path)
    assert 6000 in deviating_timeouts_ms


def test_busy_advisor_starts_the_waiting_call_at_once(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "gact.advisors.hosting.latency.LatencyModel.draw_latency_us", lambda self: 500_000
    )
    run_sim(build_spec(cluster={"node_count": 4}, advisor={"kind": "neutral"}), tmp_path)
    *_, last_answer = read_answers(tmp_path)
    # Waiting for the next round instead would leave 800 ms between calls.
    assert read_status(tmp_path)["call_count"] >= last_answer.time_us / 500_000
    assert read_status(tmp_path)["skipped_call_count"] > 5
    assert replay_sim(tmp_path).difference is None
