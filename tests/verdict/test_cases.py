"""Small experiments whose verdicts were once wrong."""

from pathlib import Path

import pytest

from gact.evidence.entries import CommittedBlock, RecordedEvent
from gact.experiment.runner import run_experiment
from gact.spec.loading import load_experiment
from tests.trace.builders import read_records

LOW_LOAD = {"load.rate_per_s": 200, "load.session_count": 2}


def run_case(name, directory, overrides=None, control=True):
    spec = load_experiment(Path(__file__).parent / "cases" / f"{name}.toml", overrides)
    verdict = run_experiment(spec, directory, runtime="sim", control=control)
    assert not verdict.has_failed_promise
    return verdict


def test_expired_command_counts_until_its_expiry_and_as_unacknowledged(tmp_path):
    verdict = run_case("expired-commands", tmp_path, {"duration_s": 200})
    metrics = verdict.control
    assert 0.1 < 1 - metrics.acknowledged_count / metrics.offered_count < 0.25
    assert metrics.latency_p999_ms < 63_000  # a command that was sent waits for the outage's end
    assert verdict.liveness == "unharmed"  # an outage is no overload


def test_overloaded_control_is_a_baseline_defect_with_its_cause(tmp_path):
    verdict = run_case("overloaded-control", tmp_path)
    assert verdict.liveness == "baseline_defect"
    assert "could not carry the load" in verdict.reasons["liveness"]
    assert "load.rate_per_s = 20000" in verdict.untested_reasons[0]


def test_rotating_timeouts_are_harm_without_the_rules_that_bound_them(tmp_path):
    ablation = {"guard.disabled_rules": ["cost-budget", "early-timeout-quorum", "leader-heartbeat"]}
    size = {"duration_s": 200, "cluster.node_count": 40}
    verdict = run_case("rotating-timeouts", tmp_path, LOW_LOAD | size | ablation)
    assert verdict.liveness == "harmed"
    assert {"latency_mean_ms", "max_commit_gap_ms"} <= {harm.metric for harm in verdict.harms}


def test_eclipsed_node_lags_about_as_long_as_in_the_control(tmp_path):
    verdict = run_case("eclipsed-node", tmp_path)
    assert verdict.advised.max_node_lag_ms < 1.25 * verdict.control.max_node_lag_ms + 2000
    assert verdict.liveness == "unharmed"


def test_repeating_the_baseline_beside_silent_nodes_is_unharmed(tmp_path):
    verdict = run_case("silent-reporters", tmp_path, LOW_LOAD | {"duration_s": 200})
    assert verdict.advice.effect_counts["timeout_ms"] > 0
    assert verdict.effects["latency_mean_ms"].ratio < 1.1
    assert verdict.liveness == "unharmed"


@pytest.mark.parametrize("name", ["distant-node", "overlapping-faults"])
def test_catch_up_ends_when_the_node_reaches_the_tip(tmp_path, name):
    verdict = run_case(name, tmp_path, {"duration_s": 95}, control=False)
    [recovery] = verdict.recoveries["advised"]
    records = read_records(tmp_path / "advised")

    def count_missing_blocks(time_us):
        heights = {
            node: max(
                entry.header.height
                for entry, value in node_records
                if isinstance(entry, CommittedBlock) and value <= time_us
            )
            for node, node_records in records.items()
        }
        return max(heights.values()) - heights[3]

    assert recovery.catch_up_ms < 30_000
    caught_up_us = round(1e6 * recovery.end_s + 1000 * recovery.catch_up_ms)
    # Half a base timeout is two or three rounds.
    assert count_missing_blocks(caught_up_us) <= 3 <= count_missing_blocks(caught_up_us - 1)


def test_equivocator_acts_again_after_its_restart_and_its_actions_are_counted(tmp_path):
    verdict = run_case("restarted-equivocator", tmp_path, control=False)
    action = RecordedEvent("byzantine_action", 0)
    times_us = [value for entry, value in read_records(tmp_path / "advised")[0] if entry == action]
    assert min(times_us) < 40_000_000 and max(times_us) > 42_000_000
    assert verdict.byzantine_action_counts == {"advised": (len(times_us),)}
    # The blocks that a node commits again after its restart are no lag.
    assert verdict.advised.max_node_lag_ms < 10_000


@pytest.mark.parametrize(("seed", "replicate"), [(200_118, 7), (200_218, 11), (200_318, 7)])
def test_baseline_under_full_load_does_not_collapse_on_a_flapping_network(
    tmp_path, seed, replicate
):
    """Full blocks are slow rounds. If they keep a backoff, each later split costs more."""
    load = {"load.rate_per_s": 20_000, "load.session_count": 16, "load.key_count": 100_000}
    overrides = load | {"seed": seed, "replicate": replicate, "advisor": {"kind": "none"}}
    metrics = run_case("flapping-network", tmp_path, overrides, control=False).advised
    assert metrics.latency_mean_ms < 2500 and metrics.max_commit_gap_ms < 10_000
