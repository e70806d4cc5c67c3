"""The supervisor on a mock cluster, whose jobs end in random order and whose hosts fail."""

from collections import Counter
from concurrent.futures import Future
from itertools import count
from random import Random
from unittest.mock import Mock

import pytest

import gact
from gact.campaign.estimates.resources import Capacity
from gact.campaign.jobs import JobFailure, JobResult, build_jobs
from gact.campaign.scheduling import hosts, supervisor
from gact.campaign.scheduling.hosts import LOCAL_HOST_ID, HostState
from gact.campaign.scheduling.scheduler import Scheduler
from gact.campaign.scheduling.supervisor import CampaignObserver, Supervisor
from gact.errors import RunError
from gact.verdict.pairs import PairRequest
from tests.campaign.support import write_campaign

CAMPAIGN = """
runtime = "sim"
replay_fraction = 0.3
[[experiments]]
file = "base.toml"
sweep = { seed = "0-5", name = ["a", "b", "c"] }
"""
CORE_COUNT = 3
MAX_PAIR_COUNT = 4


def count_needed_pairs(job):
    return (job.spec.seed + ord(job.spec.name)) % (MAX_PAIR_COUNT + 1)


class MockExecution:
    def __init__(self, cluster, job, host_id):
        self.end, self.transfer, self.job, self.host_id = Future(), Future(), job, host_id
        self._cluster = cluster

    def advance_state(self):
        if self.end.done():
            self._cluster.executions.remove(self)
            self.transfer.set_result(None)
        else:
            self.end.set_result(self._compute_result())

    def get_progress(self):
        return 0, 0

    def get_result(self):
        return self.end.result()

    def store_outputs(self):
        self._cluster.stored_ids.append(self.job.id)
        self._cluster.stored_directories.add(self.job.directory)

    def close(self):
        self._cluster.closed.add(self)

    def _compute_result(self):
        job, cluster = self.job, self._cluster
        if cluster.random.random() < cluster.failure_probability:
            return JobResult(failure=JobFailure("killed"))
        if job.kind != "verdict":
            return JobResult(trace_digest=cluster.compute_digest(self))
        assert cluster.stored_directories >= {job.control_directory, *job.pair_directories.values()}
        pair_count = len(job.pair_directories) // 2
        if pair_count < count_needed_pairs(job):
            request = PairRequest(pair_count + 1, MAX_PAIR_COUNT, job.spec.duration_s)
            return JobResult(is_unfinished=True, pair_request=request)
        assert job.replay_id or set(job.dependency_ids) <= set(cluster.stored_ids)
        return JobResult(is_unfinished=job.replay_id is not None)


class MockCluster:
    """Each call of `list_hosts` is one step of its time."""

    def __init__(self, seed, failure_probability):
        self.random, self.failure_probability = Random(seed), failure_probability
        self.executions, self.closed, self.started = [], set(), set()
        self.stored_ids, self.stored_directories = [], set()
        self._is_silent = {str(index): False for index in range(1 + seed % 12)}
        self._step_count = 0

    def request_cores(self, core_count):
        pass

    def compute_digest(self, execution):
        return execution.job.id

    def list_hosts(self):
        self._step_count += 1
        assert self._step_count < 5000, "the campaign does not end"
        host_id, draw = self.random.choice(list(self._is_silent)), self.random.random()
        if draw < 0.3:
            self._is_silent[host_id] = draw < 0.1
        elif draw < 0.33:
            del self._is_silent[host_id]
            self._is_silent[f"new-{self._step_count}"] = True
        for execution in list(self.executions):
            if not self._is_silent.get(execution.host_id, True) and self.random.random() < 0.5:
                execution.advance_state()
        capacity = Capacity(CORE_COUNT, 1 << 40)
        states = {key: HostState(capacity, value) for key, value in self._is_silent.items()}
        return states | {LOCAL_HOST_ID: HostState(capacity, is_worker=False)}

    def start_job(self, job, host_id):
        running = [item for item in self.started - self.closed if not item.end.done()]
        assert sum(item.host_id == host_id for item in running) < CORE_COUNT
        self.executions.append(execution := MockExecution(self, job, host_id))
        self.started.add(execution)
        return execution


class RecordingObserver(CampaignObserver):
    def __init__(self):
        self.verdict_ids = []

    def handle_verdict(self, experiment_directory):
        self.verdict_ids.append(f"{experiment_directory.name}.verdict")


@pytest.fixture
def jobs(tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor, "_PROGRESS_INTERVAL_S", 0)
    monkeypatch.setattr(hosts, "_RETRY_DELAY_S", 0)
    return build_jobs(gact.load_campaign(write_campaign(tmp_path, CAMPAIGN)))


@pytest.mark.parametrize("seed", range(24))
def test_each_experiment_ends_with_exactly_one_verdict_or_failure(jobs, tmp_path, seed):
    retry_count = 100 if seed % 2 else 1
    cluster, observer = MockCluster(seed, 0.15), RecordingObserver()
    scheduler = Scheduler(jobs, retry_count, None)
    Supervisor(scheduler, cluster, tmp_path, observer, writes_progress=False).run_jobs()
    verdict_ids = [job.id for job in jobs if job.kind == "verdict"]
    failed_ids = [job_id for job_id in verdict_ids if job_id in scheduler.graph.failures]
    assert sorted(observer.verdict_ids + failed_ids) == verdict_ids
    assert retry_count == 1 or not failed_ids
    assert set(Counter(cluster.stored_ids).values()) == {1}
    assert cluster.closed == cluster.started


@pytest.mark.parametrize("is_defective", [False, True])
def test_second_attempt_with_another_digest_is_recorded(jobs, tmp_path, is_defective):
    class SilencedCluster(MockCluster):
        """Host "a" is silent until "b" has started its job too. Then both attempts end."""

        def list_hosts(self):
            if len(self.started) == 2:
                for execution in list(self.executions):
                    execution.advance_state()
            capacity, has_started = Capacity(1, 1 << 40), bool(self.started)
            return {
                LOCAL_HOST_ID: HostState(capacity, is_worker=False),
                "a": HostState(capacity, is_silent=has_started),
                "b": HostState(capacity, is_silent=not has_started),
            }

        def compute_digest(self, execution):
            return execution.host_id if is_defective else "equal"

    cluster = SilencedCluster(0, 0)
    Supervisor(Scheduler(jobs[:1], 0, None), cluster, tmp_path, CampaignObserver()).run_jobs()
    assert cluster.stored_ids == [jobs[0].id]
    assert len(list(tmp_path.glob("logs/*.mismatch"))) == is_defective


def test_attempt_that_waits_for_storage_is_closed_at_an_interruption(jobs, tmp_path, monkeypatch):
    class InterruptingObserver(CampaignObserver):
        def handle_progress(self, progress):
            if storage.submit.call_count > 1:  # the first call writes the progress
                raise KeyboardInterrupt

    def cancel_futures(cancel_futures):
        for future in futures:
            future.cancel()

    futures = [Future() for _ in jobs]
    storage = Mock(submit=Mock(side_effect=futures), shutdown=cancel_futures)
    monkeypatch.setattr(supervisor, "ThreadPoolExecutor", lambda _: storage)
    cluster = MockCluster(0, 0)
    with pytest.raises(KeyboardInterrupt):
        Supervisor(Scheduler(jobs, 0, None), cluster, tmp_path, InterruptingObserver()).run_jobs()
    assert cluster.closed == cluster.started


class IntermittentCluster(MockCluster):
    """Its hosts are usable for 10 steps after each `outage_step_count` steps."""

    def __init__(self, outage_step_count, has_silent_host):
        super().__init__(0, 0)
        self.steps, self._outage_step_count = count(), outage_step_count
        self._has_silent_host = has_silent_host

    def list_hosts(self):
        capacity = Capacity(CORE_COUNT, 1 << 40)
        states = {LOCAL_HOST_ID: HostState(capacity, is_worker=False)}
        if next(self.steps) % (self._outage_step_count + 10) < self._outage_step_count:
            return states | ({"a": HostState(capacity, True)} if self._has_silent_host else {})
        for execution in list(self.executions):
            execution.advance_state()
        return states | {"a": HostState(capacity)}


@pytest.fixture
def fast_clock(monkeypatch):
    """Each update of the hosts counts as 2 s."""
    monkeypatch.setattr(supervisor, "time", Mock(monotonic=count(step=2).__next__))
    monkeypatch.setattr(supervisor, "_WORKER_TIMEOUT_S", 60, raising=False)


@pytest.mark.usefixtures("fast_clock")
@pytest.mark.parametrize("has_silent_host", [False, True])
def test_wait_for_a_usable_worker_times_out(jobs, tmp_path, caplog, has_silent_host):
    cluster, scheduler = IntermittentCluster(40, has_silent_host), Scheduler(jobs, 100, None)
    with pytest.raises(RunError, match=f"60 s .hosts with a CPU: {has_silent_host:d}"):
        Supervisor(scheduler, cluster, tmp_path, CampaignObserver()).run_jobs()
    assert caplog.text.count("no Ray host has been able to run a job for 20 s") == 1
    assert not scheduler.graph.failures


@pytest.mark.usefixtures("fast_clock")
def test_worker_timeout_restarts_after_each_outage(jobs, tmp_path):
    cluster, observer = IntermittentCluster(20, has_silent_host=True), RecordingObserver()
    Supervisor(Scheduler(jobs, 100, None), cluster, tmp_path, observer, False).run_jobs()
    assert len(observer.verdict_ids) == 18 and next(cluster.steps) > 60
