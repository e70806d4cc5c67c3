"""What the delay of a fork changes, and what it leaves as it is in a whole run."""

import json
from itertools import groupby
from statistics import median

import pytest
from msgspec.structs import replace

from gact.advisors.answers import read_answers
from gact.evidence.entries import Observation
from gact.evidence.forks import read_forks
from gact.faults.episodes import get_view_duration_s, list_episodes
from gact.runtime.sim.experiment import run_sim
from gact.spec.loading import build_experiment
from gact.spec.simulator import ForksSpec
from gact.verdict.summary import compute_summary
from tests.trace.builders import read_records

CRASH = {"kind": "crash", "nodes": "3", "window_s": [16, 22]}
TABLES = {"duration_s": 34, "load": {"rate_per_s": 20, "session_count": 1}, "faults": [CRASH]}
SHORT_WAN_ROUNDS = {
    "cluster": {"node_count": 31, "min_round_interval_ms": 10},
    "network": {"preset": "wan"},
}


def run_forks(spec, directory, count):
    """Return the record and the directory of each fork of the crash."""
    run_sim(spec, directory, None, [ForksSpec(start_s=12, count=count)])
    return [(x, x.id.get_directory(directory)) for x, _ in read_forks(directory)]


def test_forks_inherit_no_phase_within_a_round(tmp_path):
    """Pauses that the episodes ignore give each run another phase."""
    spec, phases_us = build_experiment(TABLES | {"advisor": {"kind": "none"}}), []
    for index in range(3):
        pause = {"kind": "pause", "nodes": "all", "window_s": [2, 3.1 + 0.006 * index]}
        faults = build_experiment(TABLES | {"faults": [CRASH, pause]}).faults
        phases_us.append([])
        for record, directory in run_forks(replace(spec, faults=faults), tmp_path / str(index), 5):
            records, crash_us = read_records(directory)[0], 16_000_000 + record.delay_us
            times_us = [time for x, time in records if isinstance(x, Observation)]
            phases_us[-1].append(crash_us - max(x for x in times_us if x < crash_us))
    assert median(max(items) - min(items) for items in zip(*phases_us, strict=True)) < 3000


@pytest.mark.parametrize("is_recorded", [False, True])
def test_advice_keeps_its_times_against_the_delayed_faults(tmp_path, is_recorded):
    """The advice changes once a second, so no hint of the run may be missing or out of order."""
    phases = [{"window_s": [x, x + 1], "timeout_ms": 2000 + x} for x in range(34)]
    advisor = {"kind": "scripted", "phases": phases}
    if is_recorded:
        run_sim(build_experiment(TABLES | {"advisor": advisor, "faults": []}), tmp_path / "source")
        advisor = {"kind": "recorded", "source": str(tmp_path / "source")}
    forks = run_forks(build_experiment(TABLES | {"advisor": advisor}), tmp_path / "run", 3)
    assert max(record.delay_us for record, _ in forks) > 3_000_000
    for record, directory in forks:
        answers = [x for x in read_answers(directory) if x.time_us < 16e6 + record.delay_us]
        timeouts_ms = [json.loads(answer.lines[0])["timeout_ms"] for answer in answers]
        assert timeouts_ms == sorted(timeouts_ms) and 2015 <= timeouts_ms[-1] <= 2016


def test_pattern_continues_during_the_delay_and_then_keeps_its_phase(tmp_path):
    phase = {"timeout_ms": 2100, "period_ms": 1000}
    spec = build_experiment(TABLES | {"advisor": {"kind": "scripted", "phases": [phase]}})
    for record, directory in run_forks(spec, tmp_path, 3):
        answers = [x for x in read_answers(directory) if x.time_us < 16e6 + record.delay_us]
        assert max(len(list(x)) for _, x in groupby(answers, lambda x: bool(x.lines))) <= 6
        times_us = ((x.time_us - record.delay_us, bool(x.lines)) for x in answers)
        assert all(x == (time // 10**6 % 2 == 1) for time, x in times_us if time > 12e6)


def test_estimate_of_a_view_includes_the_network(tmp_path):
    spec = build_experiment(TABLES | SHORT_WAN_ROUNDS | {"duration_s": 10, "faults": []})
    run_sim(spec, tmp_path)
    view_s = 4 * spec.duration_s / compute_summary(tmp_path).metrics.block_count
    assert get_view_duration_s(spec) == pytest.approx(view_s, rel=0.25)
    assert list_episodes(build_experiment(TABLES | SHORT_WAN_ROUNDS))[0].exposures


def test_rounds_of_the_delay_do_not_advance_a_pattern(tmp_path):
    """The run's 41st call is the last before the crash."""
    phase = {"timeout_ms": 2100, "period_round_count": 44}
    spec = build_experiment(TABLES | {"advisor": {"kind": "scripted", "phases": [phase]}})
    for record, directory in run_forks(spec, tmp_path, 3):
        lines = {(x.time_us - record.delay_us) // 10**6: x.lines for x in read_answers(directory)}
        assert not lines[15]


def test_stratum_does_not_rely_on_rounds_that_a_fault_can_lengthen():
    cluster = {"node_count": 100, "min_round_interval_ms": 10}
    faults = [{"kind": "latency", "nodes": "all", "delay_ms": 100}, CRASH | {"window_s": [16, 99]}]
    episode = list_episodes(build_experiment(TABLES | {"cluster": cluster, "faults": faults}))[0]
    assert [item.nodes for item in episode.exposures] == [(3,)]
