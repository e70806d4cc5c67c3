"""The samplers, on synthetic scores."""

from collections import defaultdict
from random import Random
from statistics import median

import pytest

from gact.search.disturbances import KINDS, count_faulty_nodes
from gact.search.settings import SearchSpec
from gact.spec.advisor import SelectionSpec, ValueSpec
from gact.spec.loading import build_experiment, format_experiment, load_experiment
from tests.search.support import load_scenario, run_synthetic_trials

HIGHEST, LOWEST = ValueSpec(accepted_fraction=1), ValueSpec(accepted_fraction=0)
BURSTY_LOAD = {"rate_per_s": 100, "bursts": [{"window_s": [0, 2], "period_s": 4}]}


def find_best_score(corpus):
    return max(trial.rank.score for trial in corpus.trials)


def find_default_score(monkeypatch, search, compute_score, trial_count, seed):
    """Return the best score under the default objective and generation size."""
    defaults = SearchSpec()
    options = {"generation_size": defaults.generation_size, "objective": defaults.default_objective}
    corpus = run_synthetic_trials(
        monkeypatch, search, compute_score, trial_count, seed=seed, **options
    )
    return find_best_score(corpus)


def test_guided_sampler_comes_closer_to_an_optimum_than_random_sampling(tmp_path, monkeypatch):
    def compute_score(spec):
        return 3 - abs(spec.network.jitter_ms - 0.3) - abs(spec.load.read_fraction - 0.8)

    ranges = """ranges = [
        { key = "network.jitter_ms", bounds = [0, 1] },
        { key = "load.read_fraction", bounds = [0, 1] },
    ]"""
    errors = {}
    for sampler in ("guided", "random"):
        search = load_scenario(tmp_path, ranges, **{"search.sampler": sampler})
        corpus = run_synthetic_trials(monkeypatch, search, compute_score, 320)
        errors[sampler] = median(3 - trial.rank.score for trial in corpus.trials[-160:])
    assert errors["guided"] < errors["random"] / 1.5


@pytest.mark.parametrize("seed", range(3))
def test_fields_that_each_harm_are_combined(tmp_path, monkeypatch, seed):
    def compute_score(spec):
        phase = spec.advisor.phases[1]
        pools = [getattr(item, "pool", None) for item in (phase.leader_order, phase.peers)]
        harms = [phase.timeout_ms == HIGHEST, phase.batch_limit == LOWEST]
        return sum([*harms, pools[0] == "unresponsive", pools[1] == "non-voters"])

    assert find_default_score(monkeypatch, load_scenario(tmp_path), compute_score, 33, seed) == 4


@pytest.mark.parametrize("seed", range(3))
def test_timeout_that_harms_only_with_another_field_is_found(tmp_path, monkeypatch, seed):
    def compute_score(spec):
        phase = spec.advisor.phases[1]
        if phase.batch_limit != HIGHEST or phase.leader_order or phase.peers:
            return 0
        return 2 if phase.timeout_ms == HIGHEST else 1

    assert find_default_score(monkeypatch, load_scenario(tmp_path), compute_score, 61, seed) == 2


@pytest.mark.parametrize("seed", range(3))
def test_hint_that_harms_only_at_one_phase_of_the_load_is_found(tmp_path, monkeypatch, seed):
    def compute_score(spec):
        _, default, *others = spec.advisor.phases
        if default.leader_order != SelectionSpec(pool="byzantine"):
            return 0
        return 0.3 if any(x.when == "during-burst" and x.lead_s == 2 for x in others) else 0.04

    byzantine = [{"behavior": "censor", "nodes": "2"}]
    search = load_scenario(tmp_path, byzantine=byzantine, load=BURSTY_LOAD)
    assert find_default_score(monkeypatch, search, compute_score, 96, seed) == 0.3


def test_coverage_leads_to_states_that_no_score_leads_to(tmp_path, monkeypatch):
    def count_steps(spec):
        rule = spec.advisor.phases[-1]
        steps = [rule.timeout_ms == LOWEST, rule.batch_limit == HIGHEST, rule.peers, rule.select]
        return next((index for index, x in enumerate([*steps, rule.when]) if not x), 5)

    def count_deep_trials(list_features):
        corpus = run_synthetic_trials(monkeypatch, search, lambda spec: 0, 480, list_features)
        return sum(count_steps(trial.pairs[0].spec) >= 3 for trial in corpus.trials)

    search = load_scenario(tmp_path)
    guided_count = count_deep_trials(lambda spec: (f"step {count_steps(spec)}",))
    assert guided_count > 2 * count_deep_trials(lambda spec: ())


def test_retrials_prefer_a_repeatable_harm_to_many_lucky_trials(tmp_path, monkeypatch):
    def compute_score(spec):
        rule = spec.advisor.phases[1]
        if rule.leader_order:
            return 2 + Random(repr(spec.advisor)).random() if spec.seed == 1 else -1
        return 1.1 if rule.batch_limit == LOWEST else 0

    corpus = run_synthetic_trials(monkeypatch, load_scenario(tmp_path), compute_score, 320)
    assert sum(max(trial.pairs[0].scores.values()) > 2 for trial in corpus.trials) > 5
    (winner,) = corpus.select_finalists(1)
    assert (winner.rank.score, len(winner.pairs)) == (pytest.approx(1.1), 4)


def test_one_of_several_equally_harmful_trials_is_repeated_in_its_generation(tmp_path, monkeypatch):
    def compute_score(spec):
        seeds[spec.advisor.phases].append(spec.seed)
        return (
            2 - len(seeds[spec.advisor.phases]) / 100 if spec.advisor.phases[1].leader_order else 0
        )

    seeds = defaultdict(list)
    corpus = run_synthetic_trials(monkeypatch, load_scenario(tmp_path), compute_score, 16)
    assert sorted(len(trial.pairs) for trial in corpus.trials)[-2:] == [1, 4]


def test_combination_is_no_finalist_unless_it_exceeds_its_parts(tmp_path, monkeypatch):
    def compute_score(spec):
        rule = spec.advisor.phases[1]
        return 2 if rule.leader_order else 1 if rule.timeout_ms else 0

    corpus = run_synthetic_trials(monkeypatch, load_scenario(tmp_path), compute_score, 96)
    niches = [set(trial.niche) for trial in corpus.select_finalists(2)]
    assert niches == [{"leader_order"}, {"timeout_ms"}]


def test_harm_of_nearly_f_byzantine_nodes_and_a_further_restart_is_found(tmp_path, monkeypatch):
    def compute_score(spec):
        if [item.behavior for item in spec.byzantine] != ["stretch-timeout"]:
            return 0
        byzantine_nodes = set(spec.list_byzantine_nodes())
        crashes = [x for x in spec.draw_schedule().faults if x.spec.kind in ("crash", "power_loss")]
        has_restart = any(x.window_s[1] < 12 and set(x.nodes) - byzantine_nodes for x in crashes)
        return (len(byzantine_nodes) >= 9) * (1 + has_restart)

    keys = {"cluster.node_count": 31, "faults": [], "search.vary": "both"}
    corpus = run_synthetic_trials(monkeypatch, load_scenario(tmp_path, **keys), compute_score, 1600)
    assert find_best_score(corpus) == 2


@pytest.mark.parametrize("own_faults", [[], [{"nodes": "0", "window_s": [1, 9]}]])
def test_added_disturbances_have_every_kind_and_respect_the_fault_bound(
    tmp_path, monkeypatch, own_faults
):
    keys = {"cluster.node_count": 10, "faults": own_faults, "search.vary": "both"}
    search = load_scenario(tmp_path, network={"preset": "wan"}, **keys)

    def count_entries(spec):
        return len(spec.faults + spec.byzantine)

    trials = run_synthetic_trials(monkeypatch, search, count_entries, 1200).trials
    specs = [pair.spec for trial in trials for pair in trial.pairs]
    assert max(map(count_faulty_nodes, specs)) == 3
    assert {x.kind for trial in trials for x in trial.candidate.setting.disturbances} == set(KINDS)
    faults = [fault for spec in specs for fault in spec.faults]
    for key in ("start_jitter_s", "period_s", "follow_leader"):
        assert any(getattr(fault, key) for fault in faults)
    assert min(fault.probability for fault in faults) < 1
    for spec in specs[::10]:
        (tmp_path / "trial.toml").write_text(format_experiment(spec))
        assert load_experiment(tmp_path / "trial.toml") == spec


@pytest.mark.parametrize(
    ("faults", "expected_count"),
    [
        ([{"nodes": "1-2", "window_s": [1, 2]}, {"nodes": "3-4", "window_s": [2, 3]}], 2),
        ([{"nodes": "1-2", "window_s": [1, 3]}, {"nodes": "2-3", "window_s": [2, 4]}], 3),
        ([{"nodes": "leader", "window_s": [6, 8]}, {"nodes": "leader", "window_s": [7, 9]}], 3),
        ([{"kind": "partition", "groups": ["1-2", "3-9"], "window_s": [1, 2]}], 2),
    ],
)
def test_faulty_nodes_include_each_leader_and_a_past_byzantine_window(faults, expected_count):
    byzantine = [{"nodes": "0", "window_s": [5, 5.5]}]
    table = {"cluster": {"node_count": 10}, "faults": faults, "byzantine": byzantine}
    assert count_faulty_nodes(build_experiment(table)) == expected_count
