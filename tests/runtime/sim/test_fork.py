import json

import pytest

from gact.advisors.answers import Answer, read_answers
from gact.checks.run import check_run
from gact.errors import InputError
from gact.evidence.clients import get_evidence_path
from gact.runtime.sim.experiment import SimRun
from gact.runtime.sim.replay import replay_sim
from tests.advisors.builders import create_command
from tests.runtime.sim.runs import FAULTS, build_spec, format_fault


def finish_run(run):
    manifest, directory = run.run_to_end(), run.run_directory
    return (
        manifest.trace.digest,
        manifest.end_us,
        manifest.faults,
        get_evidence_path(directory).read_bytes(),
        list(read_answers(directory)),
        (directory / "advisor" / "status.json").read_bytes(),
    )


def check_evidence(run):
    result = check_run(run.run_directory)
    assert [name for name, item in result.promises.items() if item.status == "fail"] == []
    assert replay_sim(run.run_directory).difference is None
    return result


def compare_forks(tmp_path, spec, times_us):
    """Every second fork ends before its parent continues; the others, after it has ended."""
    expected = finish_run(SimRun(spec, tmp_path / "unforked"))
    parent, forks = SimRun(spec, tmp_path / "parent"), []
    for index, time_us in enumerate(times_us):
        parent.simulation.run_until(time_us)
        forks.append(parent.fork(tmp_path / str(index)))
        if index % 2:
            assert finish_run(forks.pop()) == expected
    for run in (parent, *forks):
        assert finish_run(run) == expected
    return forks[-1]


def build_hint(observation, timeout_ms):
    return json.dumps({"observed_round": observation.round, "timeout_ms": timeout_ms}).encode()


def compute_answer(observation):
    return Answer(observation.time_us, observation.round, 500, [build_hint(observation, 1500)])


@pytest.mark.parametrize("fault", FAULTS, ids=format_fault)
def test_unchanged_fork_equals_the_unforked_run_during_each_fault(tmp_path, fault):
    spec = build_spec(duration_s=7, advisor={"kind": "good"}, faults=[fault | {"window_s": [3, 5]}])
    compare_forks(
        tmp_path, spec, [2_801_234, 3_000_000, 3_000_001, 4_000_000, 5_000_001, 5_160_000]
    )


def test_fork_during_held_writes_and_a_snapshot_transfer(tmp_path):
    spec = build_spec(
        duration_s=12,
        cluster={"node_count": 7, "snapshot_interval_block_count": 4},
        advisor={"kind": "flapping"},
        byzantine=[{"behavior": "equivocate", "nodes": "6"}],
        faults=[
            {"kind": "slow_disk", "nodes": "all", "delay_ms": 600, "window_s": [1, 4]},
            {"kind": "pause", "nodes": "all", "window_s": [2, 3]},
            {"kind": "power_loss", "nodes": "1", "restart_disk": "empty", "window_s": [2.5, 10]},
        ],
    )
    with SimRun(spec, tmp_path / "probe") as run:
        run.simulation.run_until(2_300_000)
        assert run.simulation._held_effects
    times_us = [0, 1, 1_700_000, 2_300_000, 2_700_000, *range(10_150_000, 10_200_000, 7_000)]
    check_evidence(compare_forks(tmp_path, spec, times_us))


def test_chain_of_forks_copies_the_files_written_so_far(tmp_path):
    spec = build_spec(duration_s=230, advisor={"kind": "good"})
    expected = finish_run(SimRun(spec, tmp_path / "unforked"))
    run = SimRun(spec, tmp_path / "chain")
    for time_s in (50, 220, 225):
        run.simulation.run_until(time_s * 1_000_000)
        run = run.fork(run.run_directory / "fork")
    assert (run.run_directory / "trace" / "nodes.trace").stat().st_size > 1000
    assert finish_run(run) == expected
    check_evidence(run)


def test_recorded_advisor_is_copied(tmp_path):
    finish_run(SimRun(build_spec(duration_s=6, advisor={"kind": "good"}), tmp_path / "a/advised"))
    spec = build_spec(duration_s=6, advisor={"kind": "recorded", "source": str(tmp_path / "a")})
    fork = compare_forks(tmp_path, spec, [1_000_000, 2_000_000])
    assert any(answer.lines for answer in list(read_answers(fork.run_directory))[8:])


def test_substitute_replaces_an_external_advisor_in_the_fork_only(tmp_path):
    spec = build_spec(duration_s=6, advisor=create_command("while read_call(): send_answer(0)"))
    with SimRun(spec, tmp_path / "parent") as parent:
        parent.simulation.run_until(2_000_000)
        with pytest.raises(InputError, match="pass compute_answer"):
            parent.fork(tmp_path / "fork")
        fork = parent.fork(tmp_path / "fork", compute_answer)
        answers, parent_answers = finish_run(fork)[4], finish_run(parent)[4]
    assert answers[:4] == parent_answers[:4]
    assert b"1500" in answers[-1].lines[0]
    assert parent_answers[-1].lines not in ([], answers[-1].lines)
    check_evidence(fork)


def test_caller_that_repeats_the_advisors_answers_gets_the_same_run(tmp_path):
    spec = build_spec(
        duration_s=12,
        advisor={"kind": "good", "latency": {"p50_ms": 300, "p99_ms": 900}},
        faults=[{"kind": "crash", "nodes": "all", "window_s": [3, 4]}],
    )
    expected = finish_run(SimRun(spec, tmp_path / "advised"))
    run = SimRun(spec, tmp_path / "stepped")
    for index, answer in enumerate(expected[4]):
        assert run.simulation.run_until_call().time_us == answer.time_us
        run = run.fork(tmp_path / str(index))
        run.simulation.answer_call(answer.lines, answer.latency_us)
    assert run.simulation.run_until_call() is None
    assert finish_run(run) == expected


def test_forks_at_one_call_diverge_with_their_answers(tmp_path):
    parent, digests = SimRun(build_spec(duration_s=8, advisor={"kind": "good"}), tmp_path), set()
    parent.simulation.run_until(4_000_000)
    observation = parent.simulation.run_until_call()
    for timeout_ms in (1200, 1500):
        fork = parent.fork(tmp_path / str(timeout_ms))
        fork.simulation.answer_call([build_hint(observation, timeout_ms)])
        digests.add(finish_run(fork)[0])
        check_evidence(fork)
    assert len(digests) == 2


def test_misuse_is_refused(tmp_path):
    run = SimRun(build_spec(duration_s=1, advisor={"kind": "none"}), tmp_path / "run")
    with pytest.raises(InputError, match="new or empty"):
        run.fork(tmp_path / "run")
    with pytest.raises(InputError, match="needs an advisor"):
        run.fork(tmp_path / "fork", compute_answer)
    with pytest.raises(InputError, match="no advisor call is open"):
        run.simulation.answer_call([])
    run.run_to_end()
    with pytest.raises(InputError, match="closed"):
        run.fork(tmp_path / "fork")


def test_run_that_is_finished_after_its_last_call_has_its_whole_trace(tmp_path):
    spec = build_spec(duration_s=5, advisor={"kind": "silent"})
    with SimRun(spec, tmp_path / "stepped") as run:
        while run.simulation.run_until_call():
            run.simulation.answer_call([])
        digest = run.finish_run().trace.digest
    with SimRun(spec, tmp_path / "whole") as run:
        assert digest == run.run_to_end().trace.digest
