"""Losses between two transitions, which forks of that span decide instead of replicate pairs."""

import pytest
from msgspec.structs import replace

from gact.evidence.forks import iterate_fork_ids
from gact.experiment.runner import run_experiment
from gact.faults.episodes import list_episodes
from gact.faults.fork_times import EpisodeIndex
from gact.faults.spans import list_spans
from gact.spec.loading import build_experiment
from gact.verdict.assessment import assess_arms
from gact.verdict.experiment import assess_directory
from gact.verdict.summary import load_summary
from tests.campaign.support import run_gact

STALL = {"timeout_ms": 100, "window_s": [55, 59]}
TABLES = {
    "duration_s": 140,
    "network": {"preset": "wan"},
    "load": {"rate_per_s": 50, "session_count": 2},
    "guard": {"level": "off"},
    "advisor": {"kind": "scripted", "phases": [{"timeout_ms": "baseline"}, STALL]},
    "faults": [{"kind": "latency", "nodes": "all", "delay_ms": 1, "window_s": [30, 80]}],
}


@pytest.fixture(scope="module")
def stalled(tmp_path_factory):
    directory = tmp_path_factory.mktemp("span") / "output"
    return directory, run_experiment(build_experiment(TABLES), directory, "sim")


def assess_with_equal_forks(advised, control, thresholds):
    """Give both arms one sample for each fork that is requested and that they lack."""
    episodes = EpisodeIndex(advised.manifest.spec)
    while forks := (result := assess_arms(advised, control, [], thresholds)).fork_request:
        samples = [
            replace(control.samples[0], window_s=episodes[x.start_s].window_s, fork_id=x)
            for x in iterate_fork_ids(forks[0])
        ]
        advised, control = (replace(x, samples=samples + x.samples) for x in (advised, control))
    return result


def test_span_covers_two_distant_episodes_of_a_longer_run():
    spec = build_experiment(TABLES)
    [first, last], [span] = list_episodes(spec), list_spans(spec)
    assert (span.fork_time_s, span.window_s[1]) == (first.fork_time_s, last.window_s[1])
    assert first.start_s < span.start_s < 30
    assert list_spans(replace(spec, duration_s=100)) == []


def test_stall_within_a_disturbance_is_confirmed_without_a_replicate_pair(stalled):
    directory, verdict = stalled
    assert (verdict.liveness, verdict.replicate_count) == ("harmed", 0)
    gaps = [x for x in verdict.differences if x.metric == "max_commit_gap_ms"]
    assert {x.result for x in gaps} == {"confirmed"}
    [span] = (x for x in gaps if x.episode_s)
    assert len(span.pairs) >= 4 and None not in {x.draw_index for x in span.pairs}
    assert span.episode_s not in {item.episode_s for item in verdict.statistics}
    run_gact("replay", directory)


def test_stall_that_no_fork_repeats_also_gets_a_pair_with_its_seed(stalled):
    first = assess_directory(stalled[0], load_summary)
    samples = [x for x in first.advised.samples if not x.fork_id]
    samples += (x for x in first.control.samples if x.fork_id)
    thresholds = replace(first.thresholds, max_replicate_count=4)
    later = assess_with_equal_forks(
        replace(first.advised, samples=samples), first.control, thresholds
    )
    assert 20 in later.fork_counts.values()  # of a local episode
    assert later.results["liveness"].status == "inconclusive"
    assert later.pair_request.advisor_seed == first.advised.manifest.spec.seed


def test_loss_that_the_forks_of_a_span_may_inherit_needs_pairs(stalled):
    first = assess_directory(stalled[0], load_summary)
    gaps_us = list(first.control.series["commit_gap_us"])
    gaps_us[list_spans(first.advised.manifest.spec)[0].fork_time_s - 1] = 4_000_000
    control = replace(first.control, series=first.control.series | {"commit_gap_us": gaps_us})
    thresholds = replace(first.thresholds, max_replicate_count=4)
    later = assess_with_equal_forks(first.advised, control, thresholds)
    assert later.results["liveness"].status == "inconclusive" and later.pair_request
