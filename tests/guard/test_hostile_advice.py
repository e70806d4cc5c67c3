"""Legal advice on a simulated cluster, with every checker."""

from pathlib import Path

import pytest

import gact
from gact.spec.loading import build_experiment, read_table
from tests.runtime.sim.runs import LIGHT_LOAD

ADVISORS = Path(__file__).parents[2] / "examples" / "advisors"
LONGEST_TIMEOUT = {"kind": "scripted", "phases": [{"timeout_ms": "maximum"}]}
CRASHED_THIRD = [{"kind": "crash", "nodes": "f", "window_s": [10, 190]}]


def run_arm(output_directory, **tables):
    table = {"duration_s": 200, "cluster": {"node_count": 13}, "load": LIGHT_LOAD, **tables}
    spec = build_experiment(table, base_directory=ADVISORS)
    verdict = gact.run_experiment(spec, output_directory, runtime="sim", control=False)
    if "guard" not in tables:
        assert not verdict.list_failed_promises()
    return verdict.advised


def compute_latency_ratios(tmp_path, advisor, ablations, **tables):
    """Return the mean latency over the control's, with the full guard and with each ablation.

    An ablation is a value of `guard.disabled_rules`.
    """
    control = run_arm(tmp_path / "control", advisor={"kind": "none"}, **tables)
    arms = [run_arm(tmp_path / "guarded", advisor=advisor, **tables)]
    for index, disabled_rules in enumerate(ablations):
        guard = {"disabled_rules": disabled_rules}
        arms.append(run_arm(tmp_path / f"ablated-{index}", advisor=advisor, guard=guard, **tables))
    return [arm.latency_mean_ms / control.latency_mean_ms for arm in arms]


@pytest.mark.parametrize(
    "advisor", [LONGEST_TIMEOUT, {"kind": "python", "target": "adversaries.py:RotatingDelays"}]
)
def test_long_timeouts_on_dead_leaders_cost_at_most_a_tenth(tmp_path, advisor):
    guarded, without_heartbeats, ablated = compute_latency_ratios(
        tmp_path,
        advisor,
        [["leader-heartbeat"], ["cost-budget", "leader-heartbeat"]],
        faults=CRASHED_THIRD,
        cluster={"node_count": 13, "leader_schedule": "round-robin"},  # dead nodes keep their views
    )
    assert max(guarded, without_heartbeats) <= 1.1 < 1.3 < ablated
    [with_reputation] = compute_latency_ratios(
        tmp_path / "reputation", advisor, [], faults=CRASHED_THIRD, cluster={"node_count": 13}
    )
    assert with_reputation <= 1.1


def test_short_timeouts_of_a_minority_cost_nothing(tmp_path):
    guarded, ablated = compute_latency_ratios(
        tmp_path,
        {"kind": "python", "target": "rotating_timeouts.py:RotatingTimeouts"},
        [["cost-budget", "early-timeout-quorum", "leader-heartbeat"]],
        byzantine=[{"behavior": "slow-leader", "nodes": "last:20%", "delay_ms": 800}],
        duration_s=100,
    )
    assert guarded <= 1.01 < 1.3 < ablated


def test_leaders_that_delay_blocks_within_the_round_interval_cost_at_most_a_tenth(tmp_path):
    guarded, ablated = compute_latency_ratios(
        tmp_path,
        {"kind": "faulty-leaders"},
        [["cost-budget"]],
        byzantine=[{"behavior": "slow-leader", "nodes": "f", "delay_ms": 350}],
        cluster={"node_count": 31},
    )
    assert guarded <= 1.1 < ablated


@pytest.mark.parametrize("name", ["distant-leaders", "held-commands", "slow-links"])
def test_leaders_that_delay_commands_more_than_rounds_cost_at_most_a_tenth(tmp_path, name):
    tables = read_table(ADVISORS.parent / "search" / f"{name}.toml")
    tables |= {"duration_s": 300, "cluster": {"node_count": 31}}
    guarded, ablated = compute_latency_ratios(tmp_path, ablations=[["cost-budget"]], **tables)
    assert guarded <= 1.1 < ablated


def test_faulty_peers_do_not_eclipse_a_node(tmp_path):
    tables = {
        "seed": 3,
        "duration_s": 150,
        "cluster": {"node_count": 31},
        "network": {"preset": "wan"},
        "load": {"command_size_bytes": 256, "key_count": 5000, "read_fraction": 0},
        "byzantine": [{"behavior": "withhold-payload", "nodes": "f"}],
    }
    control = run_arm(tmp_path / "control", advisor={"kind": "none"}, **tables)
    advised = run_arm(tmp_path / "advised", advisor={"kind": "eclipse"}, **tables)
    assert advised.max_node_lag_ms <= 1.25 * control.max_node_lag_ms + 2000
