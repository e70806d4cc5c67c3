from math import inf

import pytest

from gact.campaign.jobs import Job
from gact.campaign.resources import Capacity, Estimate
from gact.campaign.scheduler import Scheduler, estimate_wall_s
from gact.experiment.worker_process import JobFailure
from gact.spec.experiment import ExperimentSpec

CAPACITY = Capacity(core_count=4, memory_bytes=100)


def create_job(job_id, wall_s=1, kind="run", runtime="sim", dependency_ids=(), **estimate):
    return Job(
        id=job_id,
        kind=kind,
        directory=job_id,
        control_directory="control",
        spec=ExperimentSpec(),
        runtime=runtime,
        estimate=Estimate(**{"wall_s": wall_s, "memory_bytes": 1, "retained_bytes": 1} | estimate),
        timeout_s=1,
        dependency_ids=dependency_ids,
    )


def start_jobs(scheduler, free_disk_bytes=inf):
    started = iter(lambda: scheduler.start_next_job(CAPACITY, free_disk_bytes), None)
    return [job.id for job in started]


def test_longest_path_starts_first():
    jobs = [create_job("short", 1), create_job("long", 5), create_job("replayed", 3)]
    jobs.append(create_job("replay", 3, "replay", dependency_ids=("replayed",)))
    assert start_jobs(Scheduler(jobs, 0, None)) == ["replayed", "long", "short"]
    assert estimate_wall_s(jobs, CAPACITY, 2) == 6


@pytest.mark.parametrize(
    ("estimate", "worker_count", "expected_count"),
    [
        ({}, None, 4),
        ({}, 3, 3),
        ({"is_exclusive": True}, 3, 1),
        ({}, 6, 6),
        ({"memory_bytes": 40}, None, 2),
        ({"memory_bytes": 400}, None, 1),
        ({"temporary_bytes": 30}, None, 3),
        ({"retained_bytes": 101}, None, 0),
    ],
)
def test_concurrency_is_limited_by_cores_memory_and_disk(estimate, worker_count, expected_count):
    jobs = [create_job(str(index), **estimate) for index in range(8)]
    assert len(start_jobs(Scheduler(jobs, 0, worker_count), 100)) == expected_count


def test_control_starts_with_its_longest_advised_run():
    jobs = [create_job("control", 1), create_job("advised", 5), create_job("other", 3)]
    jobs.append(create_job("verdict", kind="verdict", dependency_ids=("control", "advised")))
    assert start_jobs(Scheduler(jobs, 0, None)) == ["control", "advised", "other"]


def test_live_run_is_neither_oversubscribed_nor_starved():
    first, live = create_job("first", 9), create_job("live", 5, runtime="live", core_count=4)
    scheduler = Scheduler([first, live, create_job("last")], 0, worker_count=100)
    assert start_jobs(scheduler) == ["first"]
    scheduler.record_success(first)
    assert start_jobs(scheduler) == ["live"]
    scheduler.record_success(live)
    assert start_jobs(scheduler) == ["last"]


@pytest.mark.parametrize(("is_bad_input", "attempt_count"), [(False, 3), (True, 1)])
def test_failure_is_retried_and_then_fails_only_its_dependents(is_bad_input, attempt_count):
    run = create_job("run", 5)
    verdict = create_job("verdict", kind="verdict", dependency_ids=("run",))
    scheduler = Scheduler([run, verdict, create_job("other")], retry_count=2, worker_count=1)
    for _ in range(attempt_count):
        assert start_jobs(scheduler) == ["run"]
        scheduler.record_failure(run, JobFailure("cause", is_bad_input))
    assert start_jobs(scheduler) == ["other"]
    assert scheduler.failures["verdict"] == JobFailure("run: cause", is_bad_input)


@pytest.mark.parametrize("is_successful", [True, False])
def test_verdicts_wait_for_one_shared_replicate_which_precedes_other_runs(is_successful):
    verdicts = [create_job(name, kind="verdict") for name in "ab"]
    replicate = create_job("replicate")
    scheduler = Scheduler([*verdicts, create_job("long", 100)], retry_count=0, worker_count=2)
    assert start_jobs(scheduler) == ["a", "b"]
    for verdict in verdicts:
        scheduler.repeat_job(verdict, [replicate])
    assert start_jobs(scheduler) == ["replicate", "long"]
    if is_successful:
        scheduler.record_success(replicate)
        scheduler.record_success(scheduler.running["long"])
        assert sorted(start_jobs(scheduler)) == ["a", "b"]
    else:
        scheduler.record_failure(replicate, JobFailure("cause"))
        assert list(scheduler.unfinished) == ["long"]
        assert scheduler.failures["a"] == scheduler.failures["b"] == JobFailure("replicate: cause")
