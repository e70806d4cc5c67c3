"""Harms at times at which no scheduled fork repeats their conditions."""

import pytest
from msgspec.structs import replace

from gact.experiment.runner import run_experiment
from gact.faults.episodes import list_episodes
from gact.faults.fork_times import EpisodeIndex
from gact.spec.loading import build_experiment
from gact.verdict import screening
from gact.verdict.local_episodes import plan_advice_forks
from gact.verdict.metrics import build_metrics
from gact.verdict.summary import compute_summary
from tests.campaign.support import run_gact
from tests.trace.builders import simulate_experiment

LOAD = {"rate_per_s": 50, "session_count": 2, "key_count": 1000}
CRASH = {"kind": "crash", "nodes": "7", "window_s": [0, 30]}


def build_script(window_s, **advice):
    phases = [{"timeout_ms": "baseline"}, advice | {"window_s": window_s}]
    return {"kind": "scripted", "phases": phases}


def build_spec(seed, window_s):
    """The stratum of the crash's end lets the node lead after 22 s."""
    tables = {"seed": seed, "duration_s": 44, "load": LOAD, "faults": [CRASH]}
    tables["cluster"] = {"node_count": 16, "leader_schedule": "round-robin"}
    tables["advisor"] = build_script(window_s, timeout_ms=3900)
    tables["guard"] = {"disabled_rules": ["leader-heartbeat"]}
    return build_experiment(tables)


def test_harm_of_unusual_advice_is_found_although_no_scheduled_trial_has_it(tmp_path):
    spec = build_spec(1, [16, 20])
    verdict = run_experiment(spec, tmp_path, "sim")
    assert verdict.advised.max_commit_gap_ms < 2500 and verdict.liveness == "harmed"
    assert {item.fork_id.start_s for item in verdict.differences} == {12}
    assert EpisodeIndex(spec).is_local(12)
    run_gact("replay", tmp_path)


def test_loss_just_after_the_fork_of_an_end_is_repeated_with_a_faulty_leader(tmp_path, monkeypatch):
    """Without the screening of unusual advice, which does not cover every field of a hint."""
    monkeypatch.setattr(screening, "plan_advice_forks", lambda *_: {})
    verdict = run_experiment(build_spec(8, [17, 21.5]), tmp_path, "sim")
    assert verdict.advised.max_commit_gap_ms > 4000 and verdict.liveness == "harmed"
    assert all(item.has_faulty_leader for item in verdict.harms if item.is_confirmed)
    assert verdict.replicate_count == 0


@pytest.mark.parametrize(
    ("advice", "window_s", "expected_starts_s"),
    [
        ({"timeout_ms": 3900}, [12, 18], [9]),
        ({"timeout_ms": 500}, [12, 18], [9]),
        ({"batch_limit": 5000}, [12, 18], [9]),
        ({"timeout_ms": 2500}, [12, 18], []),
        ({"timeout_ms": 3900}, [32, 38], []),
        ({"timeout_ms": 3900}, [0, 44], []),
    ],
)
def test_only_unusual_advice_beside_a_faulty_node_gets_forks(
    tmp_path, advice, window_s, expected_starts_s
):
    tables = {"duration_s": 40, "cluster": {"node_count": 8}, "guard": {"level": "off"}}
    advisor = build_script(window_s, **advice)
    simulate_experiment(tmp_path, False, **tables, load=LOAD, faults=[CRASH], advisor=advisor)
    run = compute_summary(tmp_path / "advised")
    spec = run.manifest.spec
    counts = plan_advice_forks(run, build_metrics(spec.verdict, spec)["max_commit_gap_ms"])
    assert [group.start_s for group in counts] == expected_starts_s


def test_local_episode_avoids_the_scheduled_ones_and_is_equal_in_a_shortened_run():
    spec = replace(build_spec(1, [16, 20]), duration_s=100)
    episodes, last = EpisodeIndex(spec), list_episodes(spec)[-1]
    episode = episodes.find_local_episode(last.start_s + 6.2)
    assert episode.start_s == last.start_s - 1 and episode.is_interior
    assert {item.nodes for item in episode.exposures} == {(7,)}
    assert EpisodeIndex(replace(spec, duration_s=episode.deadline_s))[episode.start_s] == episode
    assert episodes.find_local_episode(40).exposures == ()
