import os

import psutil
import pytest

import gact
from gact.errors import InputError
from gact.evidence.manifest import read_manifest
from gact.runtime.workers.process import WorkerServer
from gact.spec.loading import build_experiment
from tests.campaign.support import list_workers
from tests.runtime.launcher.processes import wait_until

TABLE = {"duration_s": 12, "load": {"rate_per_s": 200}}
SPEC = build_experiment(TABLE)
OTHER_SPEC = build_experiment(TABLE | {"seed": 2})


def run_until_step(directory, interrupted_step, **options):
    def interrupt_run(fraction, step):
        if step == interrupted_step:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        gact.run_experiment(SPEC, directory, "sim", report_progress=interrupt_run, **options)


def test_results_are_written_and_never_overwritten(tmp_path):
    verdict = gact.run_experiment(SPEC, tmp_path, "sim")
    assert verdict.advised.applied_hint_count > 0 == verdict.control.applied_hint_count
    assert gact.load_experiment(tmp_path / "experiment.toml") == SPEC
    with pytest.raises(InputError, match="already holds results"):
        gact.run_experiment(OTHER_SPEC, tmp_path, "sim")
    assert gact.load_results(tmp_path)["trace_digest"].to_list() == [verdict.trace_digest]


def test_directory_with_other_files_is_left_unchanged(tmp_path):
    (tmp_path / "advised").mkdir()
    with pytest.raises(InputError, match="holds other files, such as 'advised'"):
        gact.run_experiment(SPEC, tmp_path, "sim")
    assert [path.name for path in tmp_path.iterdir()] == ["advised"]


def test_directory_without_a_finished_run_is_reused(tmp_path):
    run_until_step(tmp_path, "advised run")
    assert gact.run_experiment(OTHER_SPEC, tmp_path, "sim", control=False).control is None


def test_interrupted_experiment_keeps_its_finished_run(tmp_path):
    run_until_step(tmp_path, "control run")
    with pytest.raises(InputError, match="already holds results"):
        gact.run_experiment(OTHER_SPEC, tmp_path, "sim")
    steps = set()
    gact.run_experiment(SPEC, tmp_path, "sim", report_progress=lambda _, step: steps.add(step))
    assert steps == {"control run", "checking"}


@pytest.mark.parametrize("is_worker_killed", [False, True])
def test_overlapped_runs_equal_sequential_runs(tmp_path, is_worker_killed, monkeypatch):
    workers, fork_worker = [], WorkerServer.fork_worker

    def record_worker(*arguments):
        workers.append(pid := fork_worker(*arguments))
        if is_worker_killed:
            psutil.Process(pid).kill()
        return pid

    monkeypatch.setattr(WorkerServer, "fork_worker", record_worker)
    gact.run_experiment(SPEC, tmp_path / "a", "sim")
    gact.run_experiment(SPEC, tmp_path / "b", "sim", overlap_runs=True)
    assert len(workers) == 1
    for arm in ("advised", "control"):
        sequential, overlapped = (read_manifest(tmp_path / name / arm) for name in "ab")
        assert sequential.trace.digest == overlapped.trace.digest


def test_interruption_stops_the_control_worker(tmp_path):
    run_until_step(tmp_path, "both runs", overlap_runs=True)
    assert list_workers(psutil.Process()) == []
    assert gact.run_experiment(SPEC, tmp_path, "sim").liveness == "unharmed"


def test_cpu_time_of_the_worker_is_not_charged_to_the_advised_run(tmp_path):
    child_cpu_times_s = []

    def wait_for_worker(fraction, step):
        if step == "both runs":
            wait_until((tmp_path / "control" / "summary.json.zst").exists)
            wait_until(lambda: not list_workers(psutil.Process()))
            child_cpu_times_s.append(os.times().children_user)

    gact.run_experiment(SPEC, tmp_path, "sim", report_progress=wait_for_worker, overlap_runs=True)
    assert len(child_cpu_times_s) > 1 == len(set(child_cpu_times_s))
