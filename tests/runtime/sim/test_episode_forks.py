"""The forks of a run's episodes: their evidence, and that they leave the run itself unchanged."""

import shutil

import pytest
from msgspec.structs import replace

from gact.errors import InputError, RunError
from gact.evidence.entries import (
    CommittedBlock,
    HintRecord,
    Observation,
    RecordedEvent,
    RecordedOutcome,
    SentVote,
)
from gact.evidence.forks import ForkId, read_forks
from gact.evidence.integrity import list_run_mismatches
from gact.evidence.manifest import read_manifest
from gact.experiment.trials import add_trials
from gact.faults.episodes import list_episodes, plan_forks, sample_episodes
from gact.runtime.replay.experiment import replay_run
from gact.runtime.sim import forks
from gact.runtime.sim.experiment import run_sim
from gact.spec.experiment import build_control_spec
from gact.spec.loading import build_experiment
from gact.spec.simulator import ForksSpec
from gact.verdict.assessment import assess_arms
from gact.verdict.summary import compute_summary, load_summary
from tests.trace.builders import read_records, update_manifest, write_records

TABLES = {
    "duration_s": 24,
    "cluster": {"node_count": 31},
    "load": {"rate_per_s": 50, "session_count": 2},
    "advisor": {"kind": "scripted", "phases": [{"leader_order": "random"}]},
    "faults": [{"kind": "crash", "nodes": "7", "window_s": [10, 19]}],
}
SPEC = build_experiment(TABLES)
ONE_FORK = (ForksSpec(start_s=6),)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("forks")
    for arm, spec in (("advised", SPEC), ("control", build_control_spec(SPEC))):
        run_sim(spec, directory / arm, None, plan_forks(spec))
    return directory


def test_forks_differ_from_each_other_and_leave_their_run_unchanged(directory, tmp_path):
    run_sim(SPEC, tmp_path)
    assert read_manifest(tmp_path).trace == read_manifest(directory / "advised").trace
    digests = [manifest.trace.digest for _, manifest in read_forks(directory / "advised")]
    assert len(set(digests)) == 8


def test_both_arms_get_one_order_and_meet_the_faulty_leader(directory):
    advised, control = (read_forks(directory / arm) for arm in ("advised", "control"))
    # Each order starts with the views of its fork's delay.
    assert [x.leaders[-20:] for x, _ in advised] == [x.leaders[-20:] for x, _ in control]
    for arm in ("advised", "control"):
        samples = compute_summary(directory / arm).samples
        gaps_ms = [
            sample.peaks["max_commit_gap_ms"].value_ms
            for sample in samples
            if sample.fork_id and sample.fork_id.has_faulty_leader
        ]
        assert len(gaps_ms) == 2 and min(gaps_ms) > 2000


@pytest.mark.parametrize(
    "tables",
    [
        {"faults": [{"nodes": "leader", "window_s": [16, 22]}]},
        {"byzantine": [{"behavior": "silent", "nodes": "f", "window_s": [16, 22]}], "faults": []},
    ],
    ids=["fault", "byzantine"],
)
def test_forks_inherit_no_position_in_the_views(tmp_path, tables):
    """A stall that the manifest omits puts the second run in other rounds than the first."""
    table = TABLES | tables | {"duration_s": 34, "advisor": {"kind": "none"}}
    spec = build_experiment(table | {"cluster": {"leader_schedule": "round-robin"}})
    pause = {"kind": "pause", "nodes": "all", "window_s": [2, 3.1]}
    stalled = build_experiment(table | {"faults": [*table["faults"], pause]}).faults
    gaps_ms, delays_us = [], []
    for name, faults in (("first", spec.faults), ("second", stalled)):
        run_sim(
            replace(spec, faults=faults), tmp_path / name, None, [ForksSpec(start_s=12, count=8)]
        )
        samples = [x for x in compute_summary(tmp_path / name).samples if x.fork_id]
        gaps_ms.append([x.peaks["max_commit_gap_ms"].value_ms for x in samples])
        delays_us.append([record.delay_us for record, _ in read_forks(tmp_path / name)])
        for record, manifest in read_forks(tmp_path / name):
            starts_us = [x.start_us for x in manifest.faults if x.kind == "crash"]
            starts_us += [round(1e6 * x.windows_s[0][0]) for x in manifest.byzantine]
            assert starts_us == [16_000_000 + record.delay_us]
    assert len(set(delays_us[0])) == 8 and delays_us[0] != delays_us[1]
    assert max(gaps_ms[0]) > 2000 and gaps_ms[0] == pytest.approx(gaps_ms[1], abs=150)


def test_fork_traces_every_decision_from_its_start_on(directory):
    record, manifest = read_forks(directory / "advised")[0]
    records = read_records(record.id.get_directory(directory / "advised"))[0]
    rounds = [entry.round for entry, _ in records if isinstance(entry, Observation)]
    earlier = read_records(directory / "advised")[0]
    last_round = max(x.round for x, time in earlier if isinstance(x, Observation) and time < 6e6)
    assert rounds[0] == last_round + 1 and rounds[-1] > 4 * record.first_view
    assert manifest.end_us >= 23e6


def test_fork_that_draws_nothing_measures_what_its_run_does(tmp_path, monkeypatch):
    """Commands expire before the fork, and a node catches up in it."""
    monkeypatch.setattr("gact.runtime.sim.simulation.Simulation.replace_leaders", lambda *_: None)
    monkeypatch.setattr("gact.runtime.sim.simulation.Simulation.reseed_delays", lambda *_: None)
    monkeypatch.setattr("gact.runtime.sim.draws._delay_episode", lambda *_: 0)
    faults = [{"nodes": "all", "window_s": [2, 22]}, {"nodes": "1", "window_s": [26, 50]}]
    load = {"rate_per_s": 500, "timeout_ms": 1000}
    table = {"duration_s": 60, "load": load, "faults": faults, "advisor": {"kind": "none"}}
    spec = build_experiment(table)
    start_s = list_episodes(spec)[-1].start_s
    run_sim(spec, tmp_path, None, [ForksSpec(start_s=start_s)])
    summary = compute_summary(tmp_path)
    assert summary.metrics.acknowledged_count < summary.metrics.offered_count
    own, forked = (sample for sample in summary.samples if sample.window_s[0] == start_s)
    assert replace(forked, fork_id=None) == own and own.recoveries


def test_fork_during_an_outage_keeps_the_leaders_of_past_views(tmp_path):
    faults = [{"nodes": "0", "window_s": [0, 30]}, {"nodes": "all", "window_s": [30, 95]}]
    spec = build_experiment(TABLES | {"duration_s": 105, "cluster": {}, "faults": faults})
    run_sim(spec, tmp_path, None, [ForksSpec(start_s=list_episodes(spec)[-1].start_s)])
    [(record, _)] = read_forks(tmp_path)
    records = read_records(tmp_path)[1]
    last_round = max(x.round for x, time in records if isinstance(x, Observation) and time < 30e6)
    assert 4 * (record.first_view - 1) > last_round
    assert all(item.has_caught_up for _, item in compute_summary(tmp_path).samples[-1].recoveries)


def test_replay_covers_the_forks(directory, tmp_path):
    run = shutil.copytree(directory / "advised", tmp_path / "intact")
    counts = [
        item.trace.record_count for item in (read_manifest(run), *dict(read_forks(run)).values())
    ]
    result = replay_run(run)
    assert (result.difference, result.checked_count) == (None, sum(counts))
    fork = run / "forks/6s-1"
    records = read_records(fork)
    next(record for record in records[2] if isinstance(record[0], CommittedBlock))[1] += 1
    update_manifest(fork, trace=write_records(fork, records, 31))
    assert "forks/6s-1" in list_run_mismatches(run)[0]
    update_manifest(run)
    assert replay_run(run).difference.startswith("fork 6s-1: ")
    with pytest.raises(InputError, match="is a fork"):
        replay_run(fork)


def test_conflict_in_a_fork_fails_its_run_and_damage_is_lost_evidence(directory, tmp_path):
    run = shutil.copytree(directory / "advised", tmp_path / "run")
    records = read_records(fork := run / "forks/6s-0")
    records[0].append([RecordedEvent("commit_conflict", 50), 20_000_000])
    update_manifest(fork, trace=write_records(fork, records, 31))
    summary = compute_summary(run)
    assert summary.promises["agreement"].violations[0].startswith("fork 6s-0: ")
    assert not summary.lost_evidence
    (run / "forks/6s-1/clients/outcomes.trace").unlink()
    assert "forks/6s-1" in compute_summary(run).lost_evidence[0]


def test_second_vote_and_illegal_hint_in_a_fork_fail_its_run(directory, tmp_path):
    run = shutil.copytree(directory / "advised", tmp_path / "run")
    records = read_records(fork := run / "forks/6s-0")
    vote = next(entry for entry, _ in records[0] if isinstance(entry, SentVote))
    records[0].append([replace(vote, block_digest=bytes(32)), 0])
    outcome = next(x for x in records[1] if isinstance(x[0], RecordedOutcome) and x[0].hints)
    hint = HintRecord(b'{"observed_round":1,"timeout_ms":1}', "applied", ())
    outcome[0] = replace(outcome[0], hints=(hint,))
    update_manifest(fork, trace=write_records(fork, records, 31))
    promises = compute_summary(run).promises
    assert promises["agreement"].violations[0].startswith("fork 6s-0: node 0 voted in round")
    assert promises["envelope"].violations[0].startswith("fork 6s-0: ")
    assert "timeout_ms is outside" in promises["envelope"].violations[0]


def test_failure_of_a_fork_is_recorded_and_fails_its_trial(tmp_path, monkeypatch):
    monkeypatch.setattr(forks, "run_fork_episode", lambda *_: 1 / 0)
    run_sim(SPEC, tmp_path, None, ONE_FORK)
    summary = load_summary(tmp_path)
    assert "ZeroDivisionError" in summary.failed_forks["6s-0"] and not read_forks(tmp_path)
    control = replace(summary, failed_forks={})
    result = assess_arms(summary, control, [], SPEC.verdict).results["safety"]
    assert result.status == "inconclusive" and "ZeroDivisionError" in result.reason
    with pytest.raises(RunError, match="ZeroDivisionError"):
        add_trials(SPEC, tmp_path, [ForkId(6, False, 0)])


def test_fork_after_the_load_is_refused(tmp_path):
    with pytest.raises(InputError, match="start_s = 700; expected a time before duration_s"):
        run_sim(SPEC, tmp_path, None, [ForksSpec(start_s=700)])


def test_many_similar_faults_need_few_forks():
    fault = {"nodes": "leader", "window_s": [20, 22], "period_s": 18}
    spec = build_experiment({"duration_s": 1800, "faults": [fault]})
    episodes = list_episodes(spec)
    assert len(episodes) == 99 and sample_episodes(episodes) == [episodes[0], episodes[-1]]
    assert sum(item.count for item in plan_forks(build_control_spec(spec))) == 16


@pytest.mark.parametrize(
    ("fault", "expected_times_s"),
    [
        ({"nodes": "1"}, (80, 88)),  # its stratum needs a reserved view
        ({"nodes": "30%"}, (85, 93)),
        ({"nodes": "30%", "kind": "latency", "delay_ms": 3000}, (85, 93)),
        ({"nodes": "30%", "kind": "latency", "delay_ms": 100}, (93, 93)),  # it answers probes
        ({"nodes": "50%"}, (46, 46)),  # a fork within the outage would inherit its stall
    ],
)
def test_fork_of_an_end_starts_only_as_early_as_it_must(fault, expected_times_s):
    table = {"cluster": {"node_count": 31}, "faults": [fault | {"window_s": [50, 100]}]}
    episode = list_episodes(build_experiment(table | {"duration_s": 200}))[-1]
    assert (episode.fork_time_s, episode.start_s) == expected_times_s
