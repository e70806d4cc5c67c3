"""Decides which job starts next, and on which host. It does no I/O, so the dry run uses it too."""

import heapq
from collections import defaultdict
from collections.abc import Mapping, Sequence
from enum import IntEnum, auto
from itertools import count
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from gact.campaign.jobs import Job, JobFailure
from gact.campaign.scheduling.deadline import Deadline
from gact.campaign.scheduling.graph import JobGraph
from gact.campaign.scheduling.hosts import LOCAL_HOST_ID, Attempt, Host, HostSet, HostState

# An attempt is late if it needs so much longer than a new one would.
_LATENESS_FACTOR = 1.25
_LATENESS_MARGIN_S = 3
# Speculative pairs leave these cores to the short jobs, which therefore need not preempt them.
_RESERVED_CORE_FRACTION = 0.25
_SHORT_KINDS = ("trials", "verdict")


class _Rank(IntEnum):
    VERDICT = auto()  # first, so that results appear while the campaign is running
    PAIR = auto()  # or trials; more may follow, and the run's checkpoints wait for them
    RUN = auto()
    CONFIRMATION = auto()  # with a deadline, this rank and the next replace PAIR
    TIGHTENING = auto()  # of a bound; the weakest come first
    SECOND_ATTEMPT = auto()  # this rank and the next use only idle cores
    SPECULATIVE_PAIR = auto()


class _Entry(NamedTuple):
    rank: _Rank
    order: tuple[float, float]
    sequence: int
    job_id: str


class Scheduler:
    """Within a rank, starts the job with the longest estimated path to the end of the campaign.

    A job that does not fit blocks those after it: smaller jobs would starve a live run that needs
    many cores. Attempts that nothing waits for are preempted to make room. A run that waits for
    its advisor's `max_concurrent_run_count` blocks no other job.
    """

    def __init__(
        self,
        jobs: Sequence[Job],
        retry_count: int,
        worker_count: int | None,
        deadline: Deadline | None = None,
    ) -> None:
        self.deadline = deadline
        self.graph = JobGraph(jobs)
        self.hosts = HostSet(worker_count)
        self.worker_count = worker_count
        self.attempts: dict[str, list[Attempt]] = {}  # by job id, until their outputs are stored
        self.cancelled: list[Attempt] = []  # the caller stops these, and clears the list
        self.remaining_s = inf  # of the campaign; the caller updates it
        self._retry_count = retry_count
        self._failed_host_ids: dict[str, list[str]] = defaultdict(list)  # by job id
        self._accepted: dict[str, Attempt] = {}  # by job id; their outputs are being stored
        self._reserved_disk_bytes = 0
        self._heap: list[_Entry] = []
        self._entries: dict[str, _Entry] = {}  # by job id; the heap's other entries are obsolete
        self._deferred: list[_Entry] = []  # out of the heap until a limited advisor's run ends
        self._overlong: list[_Entry] = []  # out of the heap until `_max_wall_s` rises
        self._max_wall_s = self._max_live_s = inf
        self._sequence = count()
        self._pair_orders: dict[str, int] = {}  # by job id; pairs with a lower index come first
        # Of the replays, and of the jobs that verdicts request.
        replay_priority = _Rank.CONFIRMATION if deadline else _Rank.PAIR, 0.0
        self._priorities = {job.id: replay_priority for job in jobs if job.kind == "replay"}
        ranks, lengths_s = deadline.seed_ranks if deadline else {}, self.graph.path_lengths_s
        self._orders = {key: (ranks.get(key, 0), -length_s) for key, length_s in lengths_s.items()}
        self._group_runs(jobs)
        for job in filter(self.graph.is_ready, jobs):
            self._queue_job(job)

    def update_hosts(self, states: Mapping[str, HostState], duration_s: float) -> list[Attempt]:
        """Queue second attempts, and return the attempts whose host is lost."""
        self.hosts.update_hosts(states, duration_s)
        lost = []
        for job_id, attempts in self.attempts.items():
            if job_id not in self._accepted:
                lost += [item for item in attempts if item.host.id not in states]
                self._queue_second_attempt(job_id, attempts)
        return lost

    def limit_duration(self, max_wall_s: float, max_live_s: float = inf) -> None:
        """Start no job whose estimate is longer. `max_live_s`, for live runs, never rises."""
        while self._overlong and max_wall_s > self._max_wall_s:
            heapq.heappush(self._heap, self._overlong.pop())
        self._max_wall_s, self._max_live_s = max_wall_s, max_live_s

    def get_next_job(self) -> Job | None:
        while self._heap:
            entry = self._heap[0]
            if self._entries.get(entry.job_id) is entry:
                if (job := self._get_job(entry.job_id)) is None:
                    del self._entries[entry.job_id]
                elif job.estimate.wall_s > (
                    self._max_live_s if job.is_live_run else self._max_wall_s
                ):
                    self._overlong.append(entry)
                elif self._exceeds_run_limit(job):
                    self._deferred.append(entry)
                else:
                    return job
            heapq.heappop(self._heap)
        return None

    def count_idle_cores(self) -> int:
        """Return 0 while any job other than a speculative pair waits."""
        if self.get_next_job() and self._heap[0].rank != _Rank.SPECULATIVE_PAIR:
            return 0
        return self.hosts.count_cores()[1]

    def start_attempt(self, free_disk_bytes: float) -> Attempt | None:
        if (job := self.get_next_job()) is None:
            return None
        if (host := self._make_room(job, self._heap[0].rank, free_disk_bytes)) is None:
            return None
        del self._entries[job.id]
        attempt = Attempt(job, host)
        host.add_attempt(attempt)
        self.attempts.setdefault(job.id, []).append(attempt)
        self._reserved_disk_bytes += _get_disk_bytes(job, host)
        return attempt

    def accept_result(self, attempt: Attempt) -> bool:
        """Return whether it is the first result of its job. Otherwise the attempt is over.

        Other attempts of a deterministic run continue on idle cores, to compare their digests.
        """
        job_id = attempt.job.id
        if job_id in self._accepted or self._get_job(job_id) is None:
            self._remove_attempt(attempt)
            return False
        self._accepted[job_id] = attempt
        self._entries.pop(job_id, None)
        if not attempt.job.is_deterministic_run:
            self._cancel_attempts(job_id)
        return True

    def record_success(self, attempt: Attempt) -> None:
        self._remove_attempt(attempt)
        attempt.host.failure_age_s = inf
        for job in self.graph.finish_job(attempt.job.id):
            self._queue_job(job)
        self._cancel_speculation(attempt.job.id)

    def record_failure(self, attempt: Attempt, failure: JobFailure) -> bool | None:
        """Return whether the job gets another attempt, or None if nothing waits for it."""
        job_id = attempt.job.id
        self._remove_attempt(attempt)
        attempt.host.failure_age_s = 0
        if job_id not in self.graph.unfinished or job_id in self._accepted:
            if job_id not in self.attempts:
                self.graph.speculative.pop(job_id, None)
            return None
        self._failed_host_ids[job_id].append(attempt.host.id)
        is_final = failure.is_bad_input and not self._has_untried_worker(attempt)
        if is_final or not (job_id in self.attempts or self._has_retry(job_id)):
            self.abandon_job(job_id, failure)
            return False
        if job_id not in self.attempts:
            self._queue_job(self.graph.unfinished[job_id])
        return True

    def abandon_job(self, job_id: str, failure: JobFailure | None) -> None:
        """Drop the job, its dependents and the waiting jobs that are then needless.

        Without `failure`, they remain pending.
        """
        jobs = list(self.graph.remove_dependents(job_id))
        for job in jobs:
            if failure is not None:
                self.graph.failures[job.id] = replace(
                    failure, message=f"{job_id}: {failure.message}"
                )
            self._cancel_attempts(job.id)
            self._cancel_speculation(job.id)
        for dependency_id in {item for job in jobs for item in job.dependency_ids}:
            if dependency_id not in self.attempts and not self.graph.has_dependent(dependency_id):
                self.graph.unfinished.pop(dependency_id, None)

    def repeat_job(
        self,
        attempt: Attempt,
        job: Job,
        required: Sequence[Job],
        speculative: Sequence[Job],
        bound: float | None = None,
    ) -> None:
        """Queue `job` in place of the job of `attempt`, after `required`.

        If only the latter has a `replay_id`, `job` waits for that replay too.
        `bound` is the one that `required` would tighten, if no difference needs them.
        """
        self._remove_attempt(attempt)
        self._cancel_attempts(job.id)
        self._entries.pop(job.id, None)
        if job.id not in self.graph.unfinished:  # its replay has failed meanwhile
            return
        dependency_ids = (*job.dependency_ids, *(item.id for item in required))
        job = replace(job, dependency_ids=dependency_ids)
        if failed_ids := self.graph.failures.keys() & dependency_ids:
            failure = self.graph.failures[min(failed_ids)]
            self.abandon_job(job.id, failure)
            self.graph.failures[job.id] = failure
            return
        self.graph.extend_job(job, required, speculative)
        priority = (_Rank.CONFIRMATION, 0.0) if bound is None else (_Rank.TIGHTENING, -bound)
        priority = priority if self.deadline else (_Rank.PAIR, 0)
        for order, item in enumerate((*required, *speculative)):
            self._pair_orders[item.id] = order
            self._priorities[item.id] = min(priority, self._priorities.get(item.id, priority))
            if item.id not in self.attempts and self._get_job(item.id):
                self._queue_job(item)
        if self.graph.is_ready(job):
            self._queue_job(job)

    def _get_job(self, job_id: str) -> Job | None:
        return self.graph.unfinished.get(job_id) or self.graph.speculative.get(job_id)

    def _exceeds_run_limit(self, job: Job) -> bool:
        """Advisors with the same files count together, since any options may name one server."""
        if (limit := _get_run_limit(job)) is None:
            return False
        runs = [item.job for items in self.attempts.values() for item in items]
        runs = [run for run in runs if run.calls_advisor and run.spec.advisor.is_external]
        runs = [run for run in runs if run.spec.advisor.digest == job.spec.advisor.digest]
        return len(runs) >= min([limit, *filter(None, map(_get_run_limit, runs))])

    def _has_retry(self, job_id: str) -> bool:
        return len(self._failed_host_ids.get(job_id, ())) <= self._retry_count

    def _has_untried_worker(self, attempt: Attempt) -> bool:
        """An input such as `advisor.read_paths` may be missing on only some of Ray's hosts."""
        untried_ids = self.hosts.by_id.keys() - self._failed_host_ids[attempt.job.id]
        return attempt.host.id != LOCAL_HOST_ID and bool(untried_ids - {LOCAL_HOST_ID})

    def _group_runs(self, jobs: Sequence[Job]) -> None:
        """Give a control and all its advised runs the order of the first of them.

        The control's checkpoints stay on disk until its last verdict. The groups also mix runs that
        wait for a large model with runs that do not.
        """
        groups: dict[str, list[str]] = defaultdict(list)  # by the control's id
        for job in jobs:
            runs = list(filter(None, map(self.graph.unfinished.get, job.dependency_ids)))
            for run in runs:
                if run.directory == run.control_directory:
                    groups[run.id] += [item.id for item in runs]
        for job_ids in groups.values():
            self._orders |= dict.fromkeys(job_ids, min(self._orders[key] for key in job_ids))

    def _queue_job(self, job: Job, rank: _Rank | None = None) -> None:
        usual_rank, tier = self._priorities.get(job.id, (_Rank.RUN, 0))
        order: tuple[float, float] = tier, -self.graph.path_lengths_s[job.id]
        if job.id in self.graph.speculative:
            rank, order = _Rank.SPECULATIVE_PAIR, (0, self._pair_orders[job.id])
        elif job.kind == "verdict":
            usual_rank = _Rank.VERDICT
        elif usual_rank == _Rank.RUN:
            order = self._orders[job.id]
        rank = rank or usual_rank
        if (entry := self._entries.get(job.id)) is None or entry.rank != rank:
            entry = self._entries[job.id] = _Entry(rank, order, next(self._sequence), job.id)
            heapq.heappush(self._heap, entry)

    def _queue_second_attempt(self, job_id: str, attempts: list[Attempt]) -> None:
        """It does not wait for an idle core if the campaign would end before the first attempt."""
        job = self.graph.unfinished.get(job_id)
        if job is None or not (job.is_repeatable and self._has_retry(job_id)):
            return
        responsive = [attempt for attempt in attempts if not attempt.host.state.is_silent]
        if not responsive:
            self._queue_job(job)
        elif len(responsive) == 1 and self._is_late(first := responsive[0]):
            is_urgent = self.hosts.is_slow(first.host) and first.remaining_s > self.remaining_s
            self._queue_job(job, None if is_urgent else _Rank.SECOND_ATTEMPT)
        else:
            self._entries.pop(job_id, None)

    def _is_late(self, attempt: Attempt) -> bool:
        wall_s, host = attempt.job.estimate.wall_s, attempt.host
        limit_s = _LATENESS_FACTOR * wall_s * self.hosts.typical_slowdown + _LATENESS_MARGIN_S
        return host.id != LOCAL_HOST_ID and attempt.remaining_s > limit_s

    def _make_room(self, job: Job, rank: _Rank, free_disk_bytes: float) -> Host | None:
        used_hosts = {attempt.host for attempt in self.attempts.get(job.id, ())}
        hosts = self.hosts.list_candidates(job, self._failed_host_ids.get(job.id, ()))
        hosts = [host for host in hosts if host not in used_hosts]

        def find_host(allows_slow_host: bool) -> Host | None:
            host = self.hosts.find_host(job, hosts, allows_slow_host)
            disk_bytes = job.estimate.retained_bytes  # alone, it may exceed the other estimates
            if host and self.attempts:
                disk_bytes = self._reserved_disk_bytes + _get_disk_bytes(job, host)
            return host if disk_bytes <= free_disk_bytes else None

        if rank == _Rank.SPECULATIVE_PAIR:
            core_count, idle_count = self.hosts.count_cores()
            has_idle_core = idle_count > int(_RESERVED_CORE_FRACTION * core_count)
            return find_host(False) if has_idle_core else None
        if (host := find_host(False)) is None:
            victims = self._list_preemptible_attempts(None if job.is_live_run else set(hosts))
            running = (item.job for other in hosts for item in other.attempts)
            if job.kind in _SHORT_KINDS and any(item.kind in _SHORT_KINDS for item in running):
                victims = [item for item in victims if item.job.id not in self.graph.speculative]
            while host is None and victims:
                self._preempt_attempt(victims.pop())
                host = find_host(False)
        is_only_attempt = all(item.state.is_silent for item in used_hosts)
        return find_host(True) if host is None and is_only_attempt else host

    def _list_preemptible_attempts(self, hosts: set[Host] | None) -> list[Attempt]:
        """The last one is the least likely to be needed."""
        attempts = [
            attempt
            for job_id in self.attempts.keys() - self.graph.unfinished.keys()
            for attempt in self.attempts[job_id]
            if hosts is None or (attempt.host in hosts and not self.hosts.is_slow(attempt.host))
            if attempt in attempt.host.attempts and attempt is not self._accepted.get(job_id)
        ]
        return sorted(
            attempts,
            key=lambda item: (
                item.job.id not in self.graph.speculative,
                self._pair_orders.get(item.job.id, 0),
                -item.fraction,
            ),
        )

    def _preempt_attempt(self, attempt: Attempt) -> None:
        self._remove_attempt(attempt)
        self.cancelled.append(attempt)
        if attempt.job.id in self.graph.speculative and attempt.job.id not in self.attempts:
            self._queue_job(attempt.job)

    def _cancel_speculation(self, verdict_job_id: str) -> None:
        for job_id in self.graph.release_speculative_jobs(verdict_job_id):
            if job_id in self.graph.speculative and job_id not in self._accepted:
                del self.graph.speculative[job_id]
                self._cancel_attempts(job_id)

    def _cancel_attempts(self, job_id: str) -> None:
        for attempt in list(self.attempts.get(job_id, ())):
            if attempt is not self._accepted.get(job_id):
                self._remove_attempt(attempt)
                self.cancelled.append(attempt)

    def _remove_attempt(self, attempt: Attempt) -> None:
        job_id = attempt.job.id
        attempt.host.remove_attempt(attempt)
        self._reserved_disk_bytes -= _get_disk_bytes(attempt.job, attempt.host)
        self.attempts[job_id].remove(attempt)
        while self._deferred and attempt.job.spec.advisor.is_external:
            heapq.heappush(self._heap, self._deferred.pop())
        if not self.attempts[job_id]:
            del self.attempts[job_id]
        if self._accepted.get(job_id) is attempt:
            del self._accepted[job_id]


def _get_run_limit(job: Job) -> int | None:
    return job.spec.advisor.get_run_limit(job.runtime) if job.calls_advisor else None


def _get_disk_bytes(job: Job, host: Host) -> int:
    """Return what an attempt needs on the disk of the campaign directory."""
    return job.estimate.retained_bytes + job.estimate.temporary_bytes * (host.id == LOCAL_HOST_ID)
