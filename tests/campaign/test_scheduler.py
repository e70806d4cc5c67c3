from math import inf

import pytest
from msgspec.structs import replace

from gact.campaign.estimates.forecast import Forecast, estimate_wall_s
from gact.campaign.estimates.resources import Capacity, Estimate
from gact.campaign.jobs import Job, JobFailure
from gact.campaign.scheduling.hosts import LOCAL_HOST_ID, HostState
from gact.campaign.scheduling.scheduler import Scheduler
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec
from gact.spec.live import LiveSpec

MACHINE = {LOCAL_HOST_ID: HostState(Capacity(core_count=4, memory_bytes=100))}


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


def create_cluster(host_ids, silent_ids="", core_count=1):
    capacity = Capacity(core_count, 100)
    hosts = {key: HostState(capacity, is_silent=key in silent_ids) for key in host_ids}
    return hosts | {LOCAL_HOST_ID: HostState(capacity, is_worker=False)}


def create_scheduler(jobs, retry_count=0, worker_count=None, hosts=MACHINE):
    scheduler = Scheduler(jobs, retry_count, worker_count)
    scheduler.update_hosts(hosts, 0)
    return scheduler


def start_attempts(scheduler, free_disk_bytes=inf):
    return list(iter(lambda: scheduler.start_attempt(free_disk_bytes), None))


def start_jobs(scheduler, free_disk_bytes=inf):
    return [attempt.job.id for attempt in start_attempts(scheduler, free_disk_bytes)]


def finish_job(scheduler, job_id):
    attempt = scheduler.attempts[job_id][-1]
    assert scheduler.accept_result(attempt)
    scheduler.record_success(attempt)


def test_longest_path_starts_first():
    jobs = [create_job("short", 1), create_job("long", 5), create_job("replayed", 3)]
    jobs.append(create_job("replay", 3, "replay", dependency_ids=("replayed",)))
    assert start_jobs(create_scheduler(jobs)) == ["replayed", "long", "short"]
    assert estimate_wall_s(jobs, MACHINE, 2) == 6


@pytest.mark.parametrize(
    ("estimate", "worker_count", "expected_count"),
    [
        ({}, None, 4),
        ({}, 3, 3),
        ({}, 6, 6),
        ({"memory_bytes": 40}, None, 2),
        ({"memory_bytes": 400}, None, 1),
        ({"temporary_bytes": 30}, None, 3),
        ({"retained_bytes": 101}, None, 0),
    ],
)
def test_concurrency_is_limited_by_cores_memory_and_disk(estimate, worker_count, expected_count):
    jobs = [create_job(str(index), **estimate) for index in range(8)]
    assert len(start_jobs(create_scheduler(jobs, 0, worker_count), 100)) == expected_count


def test_control_starts_with_its_longest_advised_run():
    jobs = [create_job("control", 1), create_job("advised", 5), create_job("other", 3)]
    jobs.append(create_job("verdict", kind="verdict", dependency_ids=("control", "advised")))
    assert start_jobs(create_scheduler(jobs)) == ["control", "advised", "other"]


def test_advised_runs_of_one_control_start_together():
    jobs = [
        create_job("control"),
        create_job("long", 5),
        create_job("short"),
        create_job("other", 3),
    ]
    for name in ("long", "short"):
        jobs.append(create_job(f"{name}.verdict", 1, "verdict", dependency_ids=("control", name)))
    assert start_jobs(create_scheduler(jobs)) == ["control", "long", "short", "other"]


@pytest.mark.parametrize(("hosts", "core_count"), [(MACHINE, 4), (create_cluster("ab", "", 4), 1)])
def test_live_run_is_neither_oversubscribed_nor_starved(hosts, core_count):
    live = create_job("live", 5, runtime="live", core_count=core_count)
    scheduler = create_scheduler([create_job("first", 9), live, create_job("last")], 0, 100, hosts)
    for job_id in ("first", "live", "last"):
        assert start_jobs(scheduler) == [job_id]
        finish_job(scheduler, job_id)


@pytest.mark.parametrize(("is_bad_input", "attempt_count"), [(False, 3), (True, 1)])
def test_failure_is_retried_and_then_fails_only_its_dependents(is_bad_input, attempt_count):
    run = create_job("run", 5)
    verdict = create_job("verdict", kind="verdict", dependency_ids=("run",))
    scheduler = create_scheduler([run, verdict, create_job("other")], 2, 1)
    for _ in range(attempt_count):
        (attempt,) = start_attempts(scheduler)
        assert attempt.job == run
        scheduler.record_failure(attempt, JobFailure("cause", is_bad_input))
    assert start_jobs(scheduler) == ["other"]
    assert scheduler.graph.failures["verdict"] == JobFailure("run: cause", is_bad_input)


@pytest.mark.parametrize("is_successful", [True, False])
def test_verdicts_wait_for_one_shared_replicate_which_precedes_other_runs(is_successful):
    verdicts = [create_job(name, kind="verdict") for name in "ab"]
    scheduler = create_scheduler([*verdicts, create_job("long", 100)], 0, 2)
    for attempt in start_attempts(scheduler):
        scheduler.repeat_job(attempt, attempt.job, [create_job("replicate")], [])
    assert start_jobs(scheduler) == ["replicate", "long"]
    if is_successful:
        finish_job(scheduler, "replicate")
        finish_job(scheduler, "long")
        assert start_jobs(scheduler) == ["a", "b"]
    else:
        scheduler.record_failure(scheduler.attempts["replicate"][0], JobFailure("cause"))
        assert list(scheduler.graph.unfinished) == ["long"]
        failures = scheduler.graph.failures
        assert failures["a"] == failures["b"] == JobFailure("replicate: cause")


def test_replay_runs_beside_the_trials_and_precedes_the_verdict():
    jobs = [create_job("run"), create_job("replay", 1, "replay", dependency_ids=("run",))]
    verdict = create_job("verdict", kind="verdict", dependency_ids=("run", "replay"))
    scheduler = create_scheduler([*jobs, replace(verdict, replay_id="replay")])
    assert start_jobs(scheduler) == ["run"]
    finish_job(scheduler, "run")
    screening, replay = start_attempts(scheduler)
    assert replay.job.id == "replay"
    scheduler.repeat_job(screening, screening.job, [create_job("trials")], [])
    assert start_jobs(scheduler) == ["trials"]
    finish_job(scheduler, "trials")
    [decision] = start_attempts(scheduler)
    scheduler.repeat_job(decision, replace(decision.job, replay_id=None), [], [])
    assert start_jobs(scheduler) == []
    finish_job(scheduler, "replay")
    assert start_jobs(scheduler) == ["verdict"]


def test_further_pairs_use_idle_cores_yield_them_and_end_with_their_verdict():
    scheduler = create_scheduler([create_job(name, kind="verdict") for name in "ab"], 0, 5)
    first, second = start_attempts(scheduler)
    scheduler.repeat_job(first, first.job, [create_job("a1")], list(map(create_job, "234")))
    assert start_jobs(scheduler) == ["a1", "2", "3"]
    scheduler.repeat_job(second, second.job, list(map(create_job, ["b1", "b2", "b3"])), [])
    assert start_jobs(scheduler) == ["b1", "b2", "b3"]
    assert [attempt.job.id for attempt in scheduler.cancelled] == ["3"]
    finish_job(scheduler, "a1")
    assert start_jobs(scheduler) == ["a"]
    finish_job(scheduler, "a")
    assert start_jobs(scheduler) == []
    assert list(scheduler.attempts) == ["b1", "b2", "b3"]


def test_trials_use_the_reserved_cores_and_discard_no_further_pair():
    scheduler = create_scheduler([create_job(name, kind="verdict") for name in "ab"], 0, 8)
    first, second = start_attempts(scheduler)
    scheduler.repeat_job(first, first.job, [create_job("a1")], list(map(create_job, "234567")))
    assert start_jobs(scheduler) == ["a1", *"2345"] and scheduler.count_idle_cores() == 2
    scheduler.repeat_job(second, second.job, [create_job(x, kind="trials") for x in "wxyz"], [])
    assert start_jobs(scheduler) == [*"wxy"] and scheduler.count_idle_cores() == 0
    finish_job(scheduler, "w")
    assert start_jobs(scheduler) == ["z"] and not scheduler.cancelled


@pytest.mark.parametrize(
    ("advisor", "expected_ids"),
    [
        ({}, ["run"]),
        ({"kind": "python"}, ["run"]),
        ({"kind": "python", "allow_network": True}, []),
        ({"kind": "python", "sandbox": False}, []),
        ({"kind": "python", "latency": "measured"}, []),
    ],
)
def test_job_on_a_silent_host_gets_a_second_attempt_if_that_is_safe(advisor, expected_ids):
    job = replace(create_job("run"), spec=ExperimentSpec(advisor=AdvisorSpec(**advisor)))
    scheduler = create_scheduler([job], 1, hosts=create_cluster("a"))
    (first,) = start_attempts(scheduler)
    scheduler.update_hosts(create_cluster("ab", silent_ids="a"), 1)
    assert start_jobs(scheduler) == expected_ids
    assert scheduler.update_hosts(create_cluster("b"), 1) == [first]
    assert scheduler.record_failure(first, JobFailure("lost"))
    assert len(start_jobs(scheduler) + expected_ids) == 1


@pytest.mark.parametrize(("slowdown", "is_late"), [(10, True), (1.5, False)])
def test_job_on_a_slow_host_gets_a_second_attempt_on_an_idle_core(slowdown, is_late):
    jobs = [create_job(name, 60) for name in ("slow", "fast")]
    scheduler = create_scheduler(jobs, hosts=create_cluster("ab", core_count=2))
    slow, fast = start_attempts(scheduler)
    for time_s in range(1, 60):
        speed = 1 if time_s <= 12 else 1 / slowdown
        slow.host.record_progress(slow, slow.fraction + speed / 60, time_s)
        fast.host.record_progress(fast, time_s / 60, time_s)
        scheduler.update_hosts(create_cluster("ab", core_count=2), 1)
        if attempts := start_attempts(scheduler):
            assert [(item.job, item.host) for item in attempts] == [(slow.job, fast.host)]
            assert is_late and 12 < time_s <= 20
            finish_job(scheduler, "slow")
            assert not scheduler.accept_result(slow)
            return
    assert not is_late


@pytest.mark.parametrize(("remaining_s", "expected_id"), [(100, "slow"), (10_000, "waiting")])
def test_second_attempt_precedes_other_jobs_if_the_campaign_would_wait(remaining_s, expected_id):
    jobs = [create_job("slow", 60), create_job("fast", 10), create_job("waiting", 5)]
    scheduler = create_scheduler(jobs, hosts=create_cluster("ab"))
    slow, fast = start_attempts(scheduler)
    for time_s in range(1, 11):
        slow.host.record_progress(slow, time_s / 600, time_s)
        fast.host.record_progress(fast, time_s / 10, time_s)
        scheduler.remaining_s = remaining_s
        scheduler.update_hosts(create_cluster("ab"), 1)
    assert Forecast(scheduler).estimate_remaining_s() == pytest.approx(60)
    finish_job(scheduler, "fast")
    assert start_jobs(scheduler) == [expected_id]


def test_retry_waits_for_a_host_that_has_not_failed():
    jobs = [create_job(name) for name in "xyz"]
    scheduler = create_scheduler(jobs, 1, hosts=create_cluster("abc"))
    *failing, healthy = start_attempts(scheduler)
    for attempt in failing:
        scheduler.record_failure(attempt, JobFailure("defect"))
    assert start_jobs(scheduler) == []
    finish_job(scheduler, "z")
    assert [attempt.host for attempt in start_attempts(scheduler)] == [healthy.host]


def test_time_left_follows_the_longest_chain_at_the_measured_speed():
    jobs = [create_job(str(index), 10) for index in range(3)]
    jobs += [create_job("run", 30), create_job("replay", 20, "replay", dependency_ids=("run",))]
    scheduler = create_scheduler(jobs)
    forecast, attempts = Forecast(scheduler), start_attempts(scheduler)
    assert forecast.estimate_remaining_s() is None  # the kernels may be compiling
    for attempt in attempts:
        attempt.host.record_progress(attempt, 10 / attempt.job.estimate.wall_s, 20)
    assert forecast.estimate_remaining_s() == pytest.approx(2 * (20 + 20))


def test_time_left_of_many_jobs_is_their_work_per_core():
    scheduler = create_scheduler([create_job(str(index), 10) for index in range(41)])
    forecast, attempts = Forecast(scheduler), start_attempts(scheduler)
    forecast.record_duration(attempts[0].job, 30)
    finish_job(scheduler, attempts[0].job.id)
    assert forecast.estimate_remaining_s() == pytest.approx(40 * 30 / 4)


@pytest.mark.parametrize(
    ("ports", "expected_count"),
    [((9000, 9000), 1), ((9000, 9003), 1), ((9003, 9000), 1), ((None, 9000), 1), ((9000, 9004), 2)],
)
def test_live_runs_whose_ports_may_collide_do_not_overlap(ports, expected_count):
    specs = [ExperimentSpec(live=LiveSpec(base_port=port)) for port in ports]
    jobs = [replace(create_job(str(x), runtime="live"), spec=specs[x]) for x in range(2)]
    scheduler = create_scheduler(jobs)
    started_ids = start_jobs(scheduler)
    assert len(started_ids) == expected_count
    finish_job(scheduler, started_ids[0])
    assert len(start_jobs(scheduler)) == 2 - expected_count


@pytest.mark.parametrize(("host_ids", "attempt_count"), [("a", 1), ("ab", 2), ("abcd", 3)])
def test_bad_input_is_retried_only_on_other_hosts(host_ids, attempt_count):
    scheduler = create_scheduler([create_job("run")], 2, hosts=create_cluster(host_ids))
    used_ids = []
    while attempt := scheduler.start_attempt(inf):
        used_ids.append(attempt.host.id)
        scheduler.record_failure(attempt, JobFailure("cause", is_bad_input=True))
    assert len(used_ids) == len(set(used_ids)) == attempt_count
    assert scheduler.graph.failures == {"run": JobFailure("run: cause", is_bad_input=True)}


def test_retry_avoids_the_hosts_that_lacked_the_input_of_another_job():
    scheduler = create_scheduler(list(map(create_job, "123")), 1, hosts=create_cluster("abcd"))
    for attempt in start_attempts(scheduler):
        scheduler.record_failure(attempt, JobFailure("cause", is_bad_input=True))
    assert [attempt.host.id for attempt in start_attempts(scheduler)] == ["d"]


def create_advised_job(job_id, advisor, **estimate):
    advisor = AdvisorSpec(kind="python", target="model.py:Model", digest="a", **advisor)
    return replace(create_job(job_id, **estimate), spec=ExperimentSpec(advisor=advisor))


@pytest.mark.parametrize(
    ("advisor", "expected"),
    [
        ({"max_concurrent_run_count": 2}, ["a", "b", "other"]),
        ({"allow_network": True, "latency": "measured"}, ["a", "other"]),
        ({"allow_network": True}, ["a", "b", "c", "other"]),
    ],
)
def test_run_beyond_its_advisors_limit_waits_and_blocks_no_other_job(advisor, expected):
    jobs = [create_advised_job(name, advisor, wall_s=9) for name in "abc"]
    scheduler = create_scheduler([*jobs, create_job("other")])
    attempts = start_attempts(scheduler)
    assert [attempt.job.id for attempt in attempts] == expected
    scheduler.record_success(attempts[0])
    assert start_jobs(scheduler) == sorted(set("abc") - set(expected))[:1]


@pytest.mark.parametrize(("worker_count", "expected_count"), [(None, 16), (2, 8)])
def test_runs_that_wait_for_batches_share_cores_and_one_copy_of_the_model(
    worker_count, expected_count
):
    estimate = {"core_fraction": 0.25, "shared_memory_bytes": 80}
    jobs = [create_advised_job(str(seed), {"seed": seed}, **estimate) for seed in range(20)]
    assert len(start_jobs(create_scheduler(jobs, worker_count=worker_count))) == expected_count
    jobs[1] = create_advised_job("1", {"options": {"size": 2}}, **estimate)
    assert start_jobs(create_scheduler(jobs)) == ["0"]


def test_run_that_needs_a_gpu_starts_only_on_a_host_with_one():
    hosts = create_cluster("ab", core_count=2) | {"gpu": HostState(Capacity(2, 100, 1))}
    jobs = [create_advised_job(name, {"gpu_count": 1}) for name in "xyz"]
    attempts = start_attempts(create_scheduler(jobs, hosts=hosts))
    assert [attempt.host.id for attempt in attempts] == ["gpu", "gpu"]
