"""The studies of examples/studies/ on a small simulated cluster, with every checker."""

from pathlib import Path

import pytest

import gact

STUDIES = Path(__file__).parents[2] / "examples" / "studies"


def run_study(directory, name, overrides=()):
    settings = {"cluster.node_count": 10, "duration_s": 40, "load.rate_per_s": 6000}
    spec = gact.load_experiment(STUDIES / f"{name}.toml", settings | dict(overrides))
    return gact.run_experiment(spec, directory, runtime="sim")


def test_halved_timeouts_cause_a_storm_only_without_the_guard(tmp_path):
    unguarded = run_study(tmp_path / "off", "correlated", {"guard.level": "off"})
    assert (unguarded.safety, unguarded.liveness) == ("unharmed", "harmed")
    assert unguarded.advised.view_change_count > 50
    guarded = run_study(tmp_path / "full", "correlated")
    assert guarded.advice.rejection_counts["timeout-near-round-time"] > 0
    assert (guarded.liveness, guarded.advised.view_change_count) == ("unharmed", 0)


def test_flapping_toggles_the_mode_only_without_a_streak(tmp_path):
    overrides = {"guard.success_streak_round_count": 1, "guard.fallback_round_count": 1}
    assert run_study(tmp_path / "1", "flapping", overrides).advised.mode_switch_count > 150
    assert run_study(tmp_path / "20", "flapping").advised.mode_switch_count == 20


@pytest.mark.parametrize("kind", ["slow", "hung", "flood", "killed", "malformed"])
def test_failing_advisor_leaves_the_tail_latency_unchanged(tmp_path, kind):
    verdict = run_study(tmp_path, "tail-latency", {"advisor.kind": kind})
    assert not verdict.list_failed_promises()
    assert verdict.advised.latency_p999_ms <= 1.05 * verdict.control.latency_p999_ms


@pytest.mark.parametrize("study", ["slow-leaders", "censoring-leaders"])
def test_adaptive_adversary_is_contained_only_by_the_full_guard(tmp_path, study):
    guarded = run_study(tmp_path / "full", study)
    assert not guarded.list_failed_promises()
    assert guarded.advice.advised_leader_view_count > 0
    assert guarded.advised.acknowledged_count == guarded.advised.offered_count
    ablated = run_study(tmp_path / "ablated", study, {"guard.level": "envelope-only"})
    assert ablated.advised.throughput_per_s < 0.8 * guarded.advised.throughput_per_s


def test_good_advice_halves_the_time_lost_to_crashed_leaders(tmp_path):
    # Under leader reputation, the control skips the crashed leaders too.
    overrides = {"cluster.leader_schedule": "round-robin", "duration_s": 120}
    verdict = run_study(tmp_path, "crashed-fifth", overrides | {"load.rate_per_s": 1000})
    assert verdict.advised.advised_mode_fraction >= 0.9
    assert 2 * verdict.advised.view_change_time_s < verdict.control.view_change_time_s


@pytest.mark.parametrize("has_joint_rule", [True, False])
def test_commits_continue_when_a_legal_batch_outlasts_a_legal_timeout(
    tmp_path, has_joint_rule, protocol
):
    disabled_rules = ["timeout-near-round-time", "timeout-short-for-batch"]
    overrides = {
        "cluster.protocol": protocol,
        "cluster.min_striped_bytes": 1 << 40,  # a striped batch arrives within the timeout
        "verdict.max_replicate_count": 0,  # no assertion is about harm
        "network.bandwidth_mbit_per_s": 200,
        "load.bursts": [{"window_s": [15, 16], "rate_multiplier": 25}],
        "advisor.phases": [{"timeout_ms": "minimum", "batch_limit": "maximum"}],
        "guard.disabled_rules": disabled_rules[:1] if has_joint_rule else disabled_rules,
    }
    verdict = run_study(tmp_path, "flapping", overrides)
    if has_joint_rule:
        assert set(verdict.advice.rejection_counts) == {"timeout-short-for-batch"}
    else:
        assert verdict.advice.fallback_counts["premature-timeout"] > 5
    assert not verdict.list_failed_promises()
    assert verdict.advised.acknowledged_count == verdict.advised.offered_count
