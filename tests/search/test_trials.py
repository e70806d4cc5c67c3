from random import Random

import pytest
from msgspec.structs import replace

from gact.evidence.documents import read_document
from gact.evidence.manifest import read_manifest
from gact.experiment.identity import compute_input_digest
from gact.runtime.sim.experiment import run_sim
from gact.search.branches import RESULTS_FILE, RunResult, RunResults, run_forks
from gact.search.candidates import Candidate, Setting
from gact.search.charges import measure_charges_us
from gact.search.comparison import Pair, Rank, extrapolate_ratio
from gact.search.coverage import measure_coverage
from gact.search.disturbances import Disturbance, Timing
from gact.search.rules import RuleSpace, build_advisor
from gact.search.shortening import shorten_scenario
from gact.search.simplification import iterate_simpler_candidates, simplify_item
from gact.spec.advisor import PhaseSpec, SelectionSpec, ValueSpec
from tests.runtime.sim.runs import LIGHT_LOAD, build_spec
from tests.search.support import load_scenario

RESULT = RunResult("", {})


def test_forks_have_the_traces_of_separate_runs(tmp_path):
    byzantine = [{"behavior": "slow-leader", "nodes": "2", "window_s": [4, 9]}]
    tables = {"cluster": {"node_count": 7}, "network": {"preset": "wan"}, "byzantine": byzantine}
    scenario = load_scenario(tmp_path, **tables).scenario
    space = RuleSpace(scenario, Random(1))
    advisors = [build_advisor(scenario, space.draw_rules()) for _ in range(16)]
    specs = [replace(scenario, advisor=advisor) for advisor in advisors]
    run_forks(specs[0], [spec.advisor for spec in specs], tmp_path, lambda fraction: None)
    results = read_document(tmp_path / RESULTS_FILE, RunResults).results
    for index, spec in enumerate(specs):
        (directory := tmp_path / str(index)).mkdir()
        run_sim(spec, directory)
        result = results[compute_input_digest(spec, "sim")]
        assert result.trace_digest == read_manifest(directory).trace.digest
    assert len({result.trace_digest for result in results.values()}) > 10


def test_simplification_keeps_exactly_the_parts_that_harm_together():
    def rank_candidate(candidate):
        rule, kinds = candidate.rules[0], [item.kind for item in candidate.setting.disturbances]
        return Rank(False, 1 if rule.timeout_ms and rule.peers and "pause" in kinds else 0)

    needed = PhaseSpec(timeout_ms=ValueSpec(accepted_fraction=1), peers=SelectionSpec())
    drawn = replace(needed, batch_limit=5000, peers=SelectionSpec(rotation_round_count=4))
    pause = Disturbance("pause", "leader", Timing(10, 2), 0)
    disturbances = replace(pause, timing=Timing(10, 2, 5, 1, 0.5)), replace(pause, kind="crash")
    candidate = Candidate(Setting(disturbances=disturbances), (drawn, PhaseSpec(when="full-block")))
    simplified = simplify_item(candidate, iterate_simpler_candidates, rank_candidate, 0.02)
    assert simplified == Candidate(Setting(disturbances=(pause,)), (needed,))


def test_coverage_has_the_limits_alarms_budgets_and_timers_that_a_run_reached(
    tmp_path, monkeypatch
):
    monkeypatch.setattr("gact.guard.limits._LEADER_ROUND_FACTOR", 10)  # no signal ends a slow round

    def measure_run(name, phase):
        byzantine = [{"behavior": "slow-leader", "nodes": "2", "delay_ms": 1200}]
        advisor = {"kind": "scripted", "phases": [phase]}
        spec = build_spec(cluster={"node_count": 7}, byzantine=byzantine, advisor=advisor)
        run_sim(spec, tmp_path / name)
        coverage = measure_coverage(tmp_path / name, spec)
        return {feature.partition(" *")[0] for feature in coverage.features}, coverage.uses

    neutral_features, neutral_uses = measure_run("neutral", {})
    features, uses = measure_run("advised", {"leader_order": [2], "timeout_ms": 3000})
    assert (neutral_uses, uses) == ((), ("leader", "longer timeout"))
    assert features - neutral_features >= {
        "switch by advised-leader-slow",
        "limit advised-leader-timeout",
        "timer level 1 under advised leader",
        "budget leader level 4",
        "streak",
    }


def test_shortened_scenario_keeps_short_intervals_and_every_disturbance():
    spec = build_spec(
        duration_s=1800,
        load=LIGHT_LOAD | {"bursts": [{"window_s": [20, 24], "period_s": 1000}]},
        faults=[{"nodes": "0-1", "window_s": [300, 305], "rolling_interval_s": 505}],
        byzantine=[{"nodes": "3", "window_s": [1024, 1e9]}],
    )
    short = shorten_scenario(spec, 90)
    assert [burst.window_s for burst in short.load.bursts] == [(12, 16), (76.8, 80.8)]
    faults = [(fault.nodes, fault.window_s) for fault in short.faults]
    assert faults == [("0", (29.8, 34.8)), ("1", (59.8, 64.8))]
    assert short.byzantine[0].window_s[0] == 80.8
    assert short.byzantine[0].window_s[1] > short.duration_s == 119.6
    assert shorten_scenario(spec, 1800) is spec


def test_frequent_bursts_keep_their_period_and_do_not_lengthen_a_trial():
    bursts = [{"window_s": [0, 3.5], "period_s": 7}, {"window_s": [0, 30], "period_s": 60}]
    short = shorten_scenario(build_spec(duration_s=600, load=LIGHT_LOAD | {"bursts": bursts}), 90)
    assert short.duration_s == 90
    periods = [(burst.window_s, burst.period_s) for burst in short.load.bursts]
    assert periods == [((0, 3.5), 7), ((0, 15), 30)]


def test_charges_omit_the_refill_and_the_credit_that_a_restart_forfeits(tmp_path):
    faults = [{"nodes": "leader", "window_s": [12, 15]}]
    advisor = {"kind": "scripted", "phases": [{"timeout_ms": 2500}]}
    guard = {"disabled_rules": ["leader-heartbeat"]}
    spec = build_spec(cluster={"node_count": 7}, faults=faults, advisor=advisor, guard=guard)
    run_sim(spec, tmp_path)
    charges_us = measure_charges_us(tmp_path, spec)
    # The six surviving nodes pay for the extension, and share the charge for the failed round.
    expected_us = {"longer-timeout": 500_000 * 6 / 7, "shorter-timeout": 2_500_000 * 6 / 7}
    assert charges_us == pytest.approx(expected_us, rel=0.05)


@pytest.mark.parametrize(
    ("charge_us", "control_charge_us", "duration_s", "expected_ratio"),
    [
        (0, 0, 1800, 1.2),
        (4e6, 0, 1800, 1.05),
        (4e6, 4e6, 1800, 1.2),
        (9e7, 0, 1800, 1.01),
        (4e6, 0, 90, 1.2),
    ],
)
def test_harm_repeats_as_often_as_the_budget_of_the_full_run_covers_it(
    charge_us, control_charge_us, duration_s, expected_ratio
):
    advised = replace(RESULT, charges_us={"leader": charge_us, "peers": charge_us / 2})
    control = replace(RESULT, charges_us=dict.fromkeys(("leader", "peers"), control_charge_us))
    pair = Pair(build_spec(duration_s=90), advised, control, {}, "latency_mean_ms", 120, 100)
    assert extrapolate_ratio(pair, duration_s) == pytest.approx(expected_ratio)
