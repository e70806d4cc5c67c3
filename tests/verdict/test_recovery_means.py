"""Recoveries that the advice does not change must not dilute one that it does."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from gact.campaign.analysis.findings import Experiment, decide_experiments
from gact.checks.results import RECOVERY_METRICS
from gact.experiment.runner import run_experiment
from gact.explain.subjects import choose_subject
from gact.faults.episodes import list_episodes
from gact.spec.advisor import AdvisorSpec
from gact.spec.loading import build_experiment
from gact.spec.verdict import VerdictSpec
from gact.verdict.assessment import assess_arms
from gact.verdict.document import build_verdict
from gact.verdict.measurements import StatisticKey, measure_pair
from gact.verdict.summary import load_summary
from tests.trace.builders import simulate_experiment
from tests.verdict.test_intermittent_harms import WITHOUT_HEARTBEATS, build_spec


def test_harmless_fault_that_ends_hides_no_slower_failover(tmp_path):
    latency = {"kind": "latency", "nodes": "all", "delay_ms": 1, "window_s": [1, 22]}
    faults = [{"nodes": "leader", "window_s": [12, 19]}, latency]
    spec = build_spec(
        6000, guard=WITHOUT_HEARTBEATS, duration_s=25, cluster={"node_count": 4}, faults=faults
    )
    assert run_experiment(spec, tmp_path, "sim").recovery == "harmed"


def test_short_crashes_hide_no_slower_failover(tmp_path):
    faults = [{"nodes": "leader", "window_s": [12, 19]}]
    for index, start_s in enumerate(range(24, 55, 6)):
        faults.append({"nodes": str(index % 4), "window_s": [start_s, start_s + 1]})
    cluster = {"node_count": 7, "leader_schedule": "round-robin"}  # crashed nodes lead
    table = {"seed": 1, "duration_s": 60, "cluster": cluster, "faults": faults}
    table |= {"load": {"rate_per_s": 100}, "guard": WITHOUT_HEARTBEATS}
    table["advisor"] = {"kind": "scripted", "phases": [{"timeout_ms": 6000}]}
    verdict = run_experiment(build_experiment(table), tmp_path, "sim")
    assert verdict.recovery == "harmed"
    [harm] = (item for item in verdict.harms if item.dimension == "recovery" and item.is_confirmed)
    assert harm.description.startswith("failover_ms of faults[0] is 3,6")


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("recovery")
    return simulate_experiment(directory, False, duration_s=12, faults=[{"window_s": [4, 6]}])


@pytest.fixture(scope="module")
def summary(directory):
    return load_summary(directory / "advised")


def replace_recoveries(arm, recoveries):
    """All of them belong to the run's only episode."""
    items = [(name, x) for x in recoveries for name in RECOVERY_METRICS if x.has_metric(name)]
    return replace(arm, recoveries=recoveries, samples=[replace(arm.samples[0], recoveries=items)])


def build_pair(summary, metric, pairs_ms, index_field="fault_index", **advised_fields):
    """Return two arms whose recoveries have the (advised, control) `pairs_ms` as `metric`."""

    def build_arm(times_ms):
        changes = ({index_field: index, metric: time_ms} for index, time_ms in enumerate(times_ms))
        recoveries = tuple(replace(summary.recoveries[0], **fields) for fields in changes)
        return replace_recoveries(summary, recoveries)

    advised, control = map(build_arm, zip(*pairs_ms, strict=True))
    spec = replace(summary.manifest.spec, advisor=AdvisorSpec(kind="good"))
    return replace(
        advised, manifest=replace(advised.manifest, spec=spec), **advised_fields
    ), control


def compare_times(summary, metric, pairs_ms, index_field="fault_index"):
    arms = build_pair(summary, metric, pairs_ms, index_field)
    return measure_pair(*arms, summary.manifest.spec.verdict)[StatisticKey(metric, table="faults")]


@pytest.mark.parametrize("metric", RECOVERY_METRICS)
@pytest.mark.parametrize("index_field", ["fault_index", "occurrence_index"])
@pytest.mark.parametrize("harmless_ms", [(300, 400), (2010, 2010), (30_000, 31_000)])
def test_harmless_recoveries_dilute_no_slower_one(summary, metric, index_field, harmless_ms):
    statistic = compare_times(summary, metric, [(4010, 2010)] + [harmless_ms] * 20, index_field)
    assert (statistic.advised, statistic.control) == (4010, 2010)


def test_faster_recovery_counts_as_much_as_a_slower_one(summary):
    statistic = compare_times(summary, "failover_ms", [(4010, 10), (10, 4010), (10, 10)])
    assert statistic.advised == statistic.control


SLOWER_MS, FASTER_MS, EQUAL_MS = (4010, 2010), (10, 4010), (2010, 2010)


def assess_pairs(pairs, screened_count=2, **thresholds):
    """The pairs have no forks, and the first `screened_count` of them screen."""
    pairs = [(replace(advised, can_fork=False), control) for advised, control in pairs]
    with patch.dict("gact.verdict.screening._WHOLE_PAIR_TRIAL_COUNTS", sim=screened_count):
        return assess_arms(*pairs[0], pairs[1:], VerdictSpec(**thresholds))


@pytest.mark.parametrize("metric", RECOVERY_METRICS)
@pytest.mark.parametrize("index_field", ["fault_index", "occurrence_index"])
def test_faster_recovery_offsets_no_slower_one(summary, metric, index_field):
    pair = build_pair(summary, metric, [FASTER_MS, SLOWER_MS], index_field)
    assessment = assess_pairs([pair] * 9)
    assert assessment.results["recovery"].status == "harmed"
    [harm] = assessment.harms["recovery"]
    subject = "faults[1]" if index_field == "fault_index" else "faults[0], occurrence 1,"
    assert harm.description.startswith(f"{metric} of {subject} is 4,010 against")


@pytest.mark.parametrize(("episode_count", "pair_count"), [(4, 5), (16, 6), (64, 7)])
def test_more_episodes_need_more_pairs(summary, monkeypatch, episode_count, pair_count):
    [episode] = list_episodes(summary.manifest.spec)
    episodes = [episode, *(episode._replace(window_s=(-x, 0)) for x in range(1, episode_count))]
    monkeypatch.setattr("gact.verdict.differences.list_episodes", lambda _: episodes)
    pairs = [build_pair(summary, "drain_ms", [SLOWER_MS, FASTER_MS])] * 9
    assessment = assess_pairs(pairs)
    assert (assessment.results["recovery"].status, assessment.pair_count) == ("harmed", pair_count)
    limited = assess_pairs(pairs, max_replicate_count=pair_count - 1)
    assert limited.results["recovery"].status == "inconclusive"


@pytest.mark.parametrize(("time_ms", "expected"), [(4010, "unharmed"), (60_000, "inconclusive")])
def test_one_slow_recovery_in_one_pair_is_no_harm(summary, time_ms, expected):
    first = build_pair(summary, "drain_ms", [(time_ms, 2010), (10, time_ms)])
    assessment = assess_pairs([first] + [build_pair(summary, "drain_ms", [EQUAL_MS] * 2)] * 8)
    assert assessment.pair_count >= 2
    assert assessment.results["recovery"].status == expected


def test_mean_of_some_recoveries_says_so(summary):
    pair = build_pair(summary, "drain_ms", [SLOWER_MS] + [EQUAL_MS] * 8)
    [harm] = assess_pairs([pair] * 9).harms["recovery"]
    assert "over only the recoveries that differ materially, is 4,010" in harm.description


def test_harmed_mean_is_listed_without_its_single_recoveries(summary):
    assessment = assess_pairs([build_pair(summary, "drain_ms", [SLOWER_MS] * 3)] * 9)
    [harm] = assessment.harms["recovery"]
    assert harm.description.startswith("the mean drain_ms of [[faults]]")
    assert assessment.pair_count == 4


def build_open_pairs(summary):
    """The first pair cannot compare the slower recovery, because its control's time is open."""
    advised, control = build_pair(summary, "drain_ms", [FASTER_MS, SLOWER_MS])
    open_recovery = replace(control.recoveries[1], drain_ms=None, lower_bounds_ms={"drain_ms": 10})
    first = advised, replace_recoveries(control, (control.recoveries[0], open_recovery))
    return [first] + [(advised, control)] * 8


def test_later_pair_screens_a_recovery_that_the_first_pair_cannot_compare(summary):
    [difference] = assess_pairs(build_open_pairs(summary)).differences
    assert (difference.result, difference.pair_index) == ("confirmed", 1)
    assert difference.pairs[0].index == 1


@pytest.mark.parametrize(
    ("replicate_ms", "expected"),
    [(SLOWER_MS, "inconclusive"), (EQUAL_MS, "inconclusive"), (SLOWER_MS[::-1], "unharmed")],
)
def test_pooling_keeps_single_recoveries_apart(summary, replicate_ms, expected):
    pairs = [build_pair(summary, "drain_ms", [x, FASTER_MS]) for x in (SLOWER_MS, replicate_ms)]
    verdict = build_verdict(assess_pairs(pairs, max_replicate_count=1))
    assert verdict.recovery == "inconclusive"
    specs = (replace(summary.manifest.spec, seed=seed) for seed in range(3))
    decision, _ = decide_experiments([Experiment(spec, verdict) for spec in specs])
    assert decision.statuses["recovery"] == expected


@pytest.mark.parametrize("other_seed_count", [0, 3])
def test_pooling_includes_a_recovery_that_only_replicates_compare(summary, other_seed_count):
    verdict = build_verdict(assess_pairs(build_open_pairs(summary), max_replicate_count=4))
    pair = build_pair(summary, "drain_ms", [FASTER_MS, (3000, 2010)])
    other = build_verdict(assess_pairs([pair], max_replicate_count=0))
    assert (verdict.recovery, other.recovery) == ("inconclusive", "unharmed")
    verdicts = [verdict] * 6 + [other] * other_seed_count
    spec = summary.manifest.spec
    decision, _ = decide_experiments(
        [Experiment(replace(spec, seed=seed), item) for seed, item in enumerate(verdicts)]
    )
    assert decision.statuses["recovery"] == "inconclusive"


def test_explanation_of_a_gain_names_the_mean(summary, directory):
    """Its trials measure the largest absolute gain, which need not have the largest ratio."""
    pair = build_pair(summary, "drain_ms", [FASTER_MS, (20_000, 30_000)])
    verdict = build_verdict(assess_pairs([pair]))
    subject = choose_subject(directory, summary.manifest.spec, verdict, [], "drain_ms")
    assert subject.description.startswith("the mean drain_ms of [[faults]]")


@pytest.mark.parametrize("has_failover", [True, False])
@pytest.mark.parametrize(("pair_count", "expected"), [(8, "harmed"), (1, "inconclusive")])
def test_later_pair_screens_a_mean_that_the_first_pair_lacks(
    summary, directory, has_failover, pair_count, expected
):
    pair = build_pair(summary, "drain_ms", [SLOWER_MS] * 2)
    recoveries = (replace(summary.recoveries[0], has_fault_ended=False),) * has_failover
    first = tuple(replace_recoveries(arm, recoveries) for arm in pair)
    verdict = build_verdict(assess_pairs([first] + [pair] * 8, max_replicate_count=pair_count))
    assert verdict.recovery == expected
    spec = summary.manifest.spec
    assert choose_subject(directory, spec, verdict, [], "drain_ms").pair_index == 1
    decision, _ = decide_experiments([Experiment(replace(spec, seed=x), verdict) for x in range(3)])
    assert decision.statuses["recovery"] != "unharmed"
