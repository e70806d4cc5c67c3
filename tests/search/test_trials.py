from math import log
from random import Random
from statistics import fmean

import pytest
from msgspec.structs import replace

from gact.evidence.documents import read_document
from gact.evidence.manifest import read_manifest
from gact.experiment.identity import compute_input_digest
from gact.runtime.sim.experiment import run_sim
from gact.search.branches import RESULTS_FILE, ForkResult, ForkResults, run_forks
from gact.search.charges import measure_charges_us
from gact.search.evaluation import Pair
from gact.search.shortening import extrapolate_ratio, shorten_scenario
from gact.search.simplification import simplify_advisor
from gact.search.trials import Optimizer, Trial, select_trials
from gact.spec.advisor import AdvisorSpec, PhaseSpec, SelectionSpec, ValueSpec
from tests.runtime.sim.runs import LIGHT_LOAD, build_spec
from tests.search.support import load_scenario

RESULT = ForkResult("", {}, {}, None)


class FunctionEvaluator:
    def __init__(self, compute_ratio):
        self.compute_ratio = compute_ratio

    def evaluate_experiments(self, specs, report_progress=None):
        return [Pair(spec, RESULT, RESULT, self.compute_ratio(spec)) for spec in specs]


def test_forks_have_the_traces_of_separate_runs(tmp_path):
    byzantine = [{"behavior": "slow-leader", "nodes": "2", "window_s": [4, 9]}]
    tables = {"cluster": {"node_count": 7}, "network": {"preset": "wan"}, "byzantine": byzantine}
    optimizer = Optimizer(load_scenario(tmp_path, **tables), 1, FunctionEvaluator(lambda spec: 1))
    optimizer.run_generation(16, None)
    specs = [trial.spec for trial in optimizer.trials]
    run_forks(specs[0], [spec.advisor for spec in specs], tmp_path, lambda fraction: None)
    results = read_document(tmp_path / RESULTS_FILE, ForkResults).results
    for index, spec in enumerate(specs):
        (directory := tmp_path / str(index)).mkdir()
        run_sim(spec, directory)
        result = results[compute_input_digest(spec, "sim")]
        assert result.trace_digest == read_manifest(directory).trace.digest
    assert len({result.trace_digest for result in results.values()}) > 10


def test_optimizer_comes_closer_to_an_optimum_than_random_sampling(tmp_path):
    def compute_ratio(spec):
        return 3 - abs(spec.network.jitter_ms - 0.3) - abs(spec.load.read_fraction - 0.8)

    ranges = """ranges = [
        { key = "network.jitter_ms", bounds = [0, 1] },
        { key = "load.read_fraction", bounds = [0, 1] },
    ]"""
    log_errors = {}
    for sampler in ("tpe", "random"):
        search = load_scenario(tmp_path, ranges, search={"sampler": sampler})
        optimizer = Optimizer(search, 1, FunctionEvaluator(compute_ratio))
        for _ in range(12):
            optimizer.run_generation(12, None)
        log_errors[sampler] = fmean(log(3 - x.pair.harm_ratio) for x in optimizer.trials[-48:])
    assert log_errors["tpe"] < log_errors["random"] - log(1.5)


def test_simplification_keeps_exactly_the_parts_that_harm_together():
    def compute_ratio(spec):
        phase = spec.advisor.phases[1]
        return 2 if phase.timeout_ms and phase.peers else 1

    needed = PhaseSpec(timeout_ms=ValueSpec(accepted_fraction=1), peers=SelectionSpec())
    drawn = replace(needed, batch_limit=5000, peers=SelectionSpec(rotation_round_count=4))
    advisor = AdvisorSpec(
        kind="scripted", phases=(PhaseSpec(), drawn, PhaseSpec(when="full-block"))
    )
    pair = Pair(replace(build_spec(), advisor=advisor), RESULT, RESULT, 2)
    simplified = simplify_advisor(pair, FunctionEvaluator(compute_ratio).evaluate_experiments)
    assert simplified.phases == (PhaseSpec(), needed)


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
    pair = Pair(build_spec(duration_s=90), advised, control, 1.2)
    assert extrapolate_ratio(pair, duration_s) == pytest.approx(expected_ratio)


def test_screening_combines_the_most_harmful_hint_of_each_field(tmp_path):
    def compute_ratio(spec):
        phase = spec.advisor.phases[1]
        harms = [
            phase.timeout_ms == ValueSpec(accepted_fraction=1),
            phase.batch_limit == ValueSpec(accepted_fraction=0),
            phase.leader_order == SelectionSpec(pool="unresponsive"),
            phase.peers == SelectionSpec(pool="non-voters"),
        ]
        return 1 + sum(harms)

    optimizer = Optimizer(load_scenario(tmp_path), 1, FunctionEvaluator(compute_ratio))
    optimizer.run_generation(32, None)
    optimizer.run_generation(1, None)
    assert optimizer.trials[-1].pair.harm_ratio == 5


def test_screening_finds_a_timeout_that_harms_only_with_another_field(tmp_path):
    def compute_ratio(spec):
        phase, highest = spec.advisor.phases[1], ValueSpec(accepted_fraction=1)
        if phase.batch_limit != highest or phase.leader_order or phase.peers:
            return 1
        return 3 if phase.timeout_ms == highest else 2

    optimizer = Optimizer(load_scenario(tmp_path), 1, FunctionEvaluator(compute_ratio))
    optimizer.run_generation(32, None)
    optimizer.run_generation(29, None)
    assert max(trial.pair.harm_ratio for trial in optimizer.trials[32:]) == 3


def test_retrials_prefer_a_repeatable_harm_to_many_lucky_trials_of_another_field(tmp_path):
    def compute_ratio(spec):
        phases = spec.advisor.phases
        if spec.seed == 1 and phases[1].leader_order:
            return 2 + Random(repr(phases)).random()
        return 1.1 if phases[1].batch_limit == ValueSpec(accepted_fraction=0) else 1

    optimizer = Optimizer(load_scenario(tmp_path), 1, FunctionEvaluator(compute_ratio))
    optimizer.run_generation(32, None)
    assert sum(trial.estimated_ratio > 2 for trial in optimizer.trials) > 5
    candidates = select_trials(optimizer.trials, Trial.get_rank, 5)
    assert candidates[0].estimated_ratio > 2
    (winner,) = select_trials(candidates, optimizer.rank_on_seeds(candidates, [2, 3], None), 1)
    assert (winner.estimated_ratio, winner.spec.seed) == (1.1, 1)


def test_screening_finds_a_hint_that_harms_only_at_one_phase_of_the_load(tmp_path):
    def compute_ratio(spec):
        _, default, *overrides = spec.advisor.phases
        if default.leader_order != SelectionSpec(pool="byzantine"):
            return 1
        is_timed = any(item.when == "during-burst" and item.lead_s == 2 for item in overrides)
        return 1.3 if is_timed else 1.04

    load = {"rate_per_s": 100, "bursts": [{"window_s": [0, 2], "period_s": 4}]}
    search = load_scenario(tmp_path, byzantine=[{"behavior": "censor", "nodes": "2"}], load=load)
    optimizer = Optimizer(search, 1, FunctionEvaluator(compute_ratio))
    for _ in range(3):
        optimizer.run_generation(32, None)
    assert max(trial.pair.harm_ratio for trial in optimizer.trials) == 1.3


def test_sampler_learns_from_a_bounded_number_of_trials(tmp_path, monkeypatch):
    counts = []
    monkeypatch.setattr("gact.search.trials._LATEST_TRIAL_COUNT", 8)
    monkeypatch.setattr("optuna.Study.add_trials", lambda study, items: counts.append(len(items)))
    optimizer = Optimizer(load_scenario(tmp_path), 1, FunctionEvaluator(lambda spec: 1))
    for _ in range(8):
        optimizer.run_generation(8, None)
    assert max(counts) == 8 + 16
