"""Trials that are added to a finished run, from its checkpoints or from its prefix."""

import pickle
import shutil
import sys
from contextlib import closing

import pytest
from msgspec.structs import replace

from gact.advisors.hosting.command_session import CommandSession
from gact.evidence.forks import ForkId, list_checkpoints, read_forks
from gact.evidence.manifest import read_manifest
from gact.experiment.advisor_trials import complete_advisor
from gact.experiment.parallel import ParallelWork
from gact.experiment.trials import add_trials
from gact.faults.episodes import list_episodes
from gact.runtime.replay.experiment import replay_run
from gact.runtime.sim import checkpoints, experiment, trials
from gact.runtime.sim.experiment import run_sim
from gact.runtime.sim.serialization import load_graph
from gact.spec.loading import build_experiment
from gact.spec.simulator import ForksSpec
from gact.verdict.pairs import PairRequest, list_pair_runs
from gact.verdict.summary import load_summary
from gact.verdict.trials import add_pair_trials

TABLES = {
    "duration_s": 50,
    "cluster": {"node_count": 7},
    "load": {"rate_per_s": 100, "session_count": 2},
    "advisor": {"kind": "scripted", "phases": [{"leader_order": "random"}]},
    "faults": [{"kind": "crash", "nodes": "3", "window_s": [12, 36]}],
}
# Each answer depends on all earlier calls.
MODEL = """
import random, gact

class Model(gact.Advisor):
    total = 0

    def advise(self, observation):
        self.total += observation["committed_height"] + random.randrange(9)
        return {"timeout_ms": 1500 + self.total % 400}

class BatchModel(gact.BatchAdvisor):
    def create_state(self, context):
        return 0

    def advise_batch(self, observations, states):
        states = [total + item["committed_height"] for total, item in zip(states, observations)]
        return [{"timeout_ms": 1500 + total % 400} for total in states], states
"""
COMMAND = """
import json, sys, time

print('{"ready": true}', flush=True)
total = %s
for line in sys.stdin:
    call = json.loads(line)
    total += call.get("committed_height", 0)
    hint = {"timeout_ms": 1500 + total %% 400, "batch_limit": 1 + total %% 10**9}
    if "call_id" in call:
        print(json.dumps({"call_id": call["call_id"], "hints": [hint]}), flush=True)
"""
ADVISORS = {
    "control": {"kind": "none"},
    "scripted": TABLES["advisor"],
    "python": {"kind": "python", "target": "model.py:Model"},
    "batch": {"kind": "python", "target": "model.py:BatchModel"},
    "command": {"kind": "command", "argv": [sys.executable, "command.py"]},
}


@pytest.fixture(autouse=True)
def store_every_checkpoint(monkeypatch):
    for module in (experiment, trials):
        monkeypatch.setattr(module, "LIKELY_COST_RATIO", 0)
    monkeypatch.setattr(experiment, "UNLIKELY_COST_RATIO", 0)
    monkeypatch.setattr(checkpoints, "_MIN_FREE_BYTES", 0)


def simulate_run(directory, advisor, fork_count=0, initial_total="0"):
    """Return the specification, and the first two forks of its last episode."""
    (sources := directory.with_name("sources")).mkdir(exist_ok=True)
    (sources / "model.py").write_text(MODEL)
    (sources / "command.py").write_text(COMMAND % initial_total)
    spec = build_experiment(TABLES | {"advisor": advisor | {"directory": str(sources)}})
    spec = complete_advisor(spec, "sim")
    start_s = list_episodes(spec)[-1].start_s
    forks = [ForksSpec(start_s=start_s, count=fork_count)] if fork_count else []
    run_sim(spec, directory, None, forks, keeps_checkpoints=True)
    load_summary(directory)
    return spec, [ForkId(start_s, False, index) for index in range(2)]


def list_digests(directory):
    return [manifest.trace.digest for _, manifest in read_forks(directory)]


def read_trial_summary(directory):
    run = load_summary(directory)
    return add_pair_trials((directory, directory), (run, run), rechecks=False)[0]


def forbid_prefix(monkeypatch):
    monkeypatch.setattr(trials, "open_simulation", lambda *_: pytest.fail("it ran the prefix"))


@pytest.mark.parametrize("name", ADVISORS)
def test_trial_is_equal_from_its_run_from_a_checkpoint_and_from_the_prefix(
    name, tmp_path, monkeypatch
):
    first, second, third = (tmp_path / name for name in ("first", "second", "third"))
    simulate_run(first, ADVISORS[name], fork_count=2)
    spec, fork_ids = simulate_run(second, ADVISORS[name])
    shutil.copytree(second, third, ignore=shutil.ignore_patterns("checkpoints"))
    add_trials(spec, third, fork_ids[:1])
    assert len(list_checkpoints(third)) == 1
    forbid_prefix(monkeypatch)
    max(list_checkpoints(second).items())[1].unlink()  # an earlier one serves too
    for directory in (second, third):
        add_trials(spec, directory, fork_ids)
        assert list_digests(directory) == list_digests(first)
        assert read_trial_summary(directory).samples == load_summary(first).samples
    assert len(set(list_digests(first))) == 2


def test_fork_with_a_new_advisor_repeats_no_call(tmp_path, monkeypatch):
    spec, (fork_id, _) = simulate_run(run := tmp_path / "run", ADVISORS["python"])
    rebuilt = shutil.copytree(run, tmp_path / "rebuilt", ignore=shutil.ignore_patterns("check*"))
    max(list_checkpoints(run).items())[1].unlink()
    monkeypatch.setattr(CommandSession, "restore_state", lambda *_: pytest.fail("it repeated"))
    for directory in (run, rebuilt):
        add_trials(spec, directory, [replace(fork_id, advisor_draw=1)])
    assert list_digests(run) == list_digests(rebuilt) != []


def test_replay_covers_the_trials(tmp_path):
    spec, fork_ids = simulate_run(run := tmp_path / "run", ADVISORS["scripted"], fork_count=1)
    add_trials(spec, run, [fork_ids[1], replace(fork_ids[0], advisor_draw=1)])
    manifests = read_manifest(run), *dict(read_forks(run)).values()
    result = replay_run(run)
    assert result.difference is None and len(set(list_digests(run))) == 3
    assert result.checked_count == sum(item.trace.record_count for item in manifests)


@pytest.mark.parametrize("name", ["scripted", "python"])
def test_replay_finds_a_checkpoint_that_does_not_continue_its_run(name, tmp_path, monkeypatch):
    def load_other_graph(file):
        (graph := load_graph(file)).root[0].reseed_delays(1)
        return graph

    simulate_run(run := tmp_path / "run", ADVISORS[name], fork_count=2)
    assert replay_run(run).difference is None
    monkeypatch.setattr(checkpoints, "load_graph", load_other_graph)
    assert replay_run(run).difference.startswith("fork ")


def test_later_pairs_start_with_the_first_and_equal_those_of_one_process(tmp_path):
    spec, _ = simulate_run(tmp_path / "advised", ADVISORS["scripted"])
    request = PairRequest(1, 8, 20, likely_count=2)
    with closing(ParallelWork(tmp_path, 6)) as work:
        work.add_pair(spec, request, lambda _: None)
        assert len(list(tmp_path.glob("replicates/*"))) == 2  # the verdict must not see pair 2
        work._pool.submit_task = None
        work.add_pair(spec, request._replace(needed_count=2), lambda _: None)
    for run in list_pair_runs(spec, 2, 20):
        run_sim(run.spec, expected := tmp_path / "expected" / run.path)
        assert read_manifest(tmp_path / run.path).trace == read_manifest(expected).trace


@pytest.mark.parametrize("change", ["key", "content", "run"])
def test_checkpoint_that_is_not_authentic_is_never_unpickled(change, tmp_path, monkeypatch):
    spec, fork_ids = simulate_run(run := tmp_path / "run", ADVISORS["scripted"])
    if change == "key":
        monkeypatch.setenv("GACT_CHECKPOINT_KEY", "that of another user")
    elif change == "content":
        for path in list_checkpoints(run).values():
            path.write_bytes(pickle.dumps(0) + path.read_bytes()[-32:])
    else:
        simulate_run(tmp_path / "control", ADVISORS["control"])
        shutil.copytree(tmp_path / "control/checkpoints", run / "checkpoints", dirs_exist_ok=True)
    monkeypatch.setattr(checkpoints, "load_graph", lambda _: pytest.fail("it was loaded"))
    add_trials(spec, run, fork_ids)
    assert len(read_forks(run)) == 2


@pytest.mark.parametrize(("name", "value"), [("MAX_TOTAL_BYTES", 1000), ("_MIN_FREE_BYTES", 1e18)])
def test_run_continues_without_checkpoints_beyond_their_limit(tmp_path, monkeypatch, name, value):
    monkeypatch.setattr(checkpoints, name, value)
    simulate_run(tmp_path / "run", ADVISORS["control"])
    assert not list_checkpoints(tmp_path / "run")


@pytest.mark.parametrize("source", ["run", "checkpoint", "prefix"])
def test_command_whose_new_process_answers_differently_gets_no_fork(source, tmp_path):
    run, total = tmp_path / "run", "time.time_ns()"
    spec, fork_ids = simulate_run(run, ADVISORS["command"], int(source == "run"), total)
    if source == "prefix":
        shutil.rmtree(run / "checkpoints")
    if source != "run":
        add_trials(spec, run, fork_ids)
    assert not read_trial_summary(run).can_fork and not read_forks(run)
