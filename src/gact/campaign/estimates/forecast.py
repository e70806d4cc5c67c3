"""Estimates the duration of a campaign: before it starts, and while it runs."""

import heapq
from collections.abc import Mapping, Sequence
from itertools import count
from math import inf

from msgspec.structs import replace

from gact.campaign.estimates.replicates import list_expected_replicates, list_expected_trials
from gact.campaign.jobs import Job
from gact.campaign.scheduling.hosts import Attempt, HostState, sum_capacities
from gact.campaign.scheduling.scheduler import Scheduler
from gact.errors import RunError

_MIN_EXTRAPOLATED_FRACTION = 0.1


def estimate_wall_s(
    jobs: Sequence[Job], hosts: Mapping[str, HostState], worker_count: int | None
) -> float:
    """Run the schedule with each job's estimated duration."""
    scheduler = Scheduler([replace(job, replay_id=None) for job in jobs], 0, worker_count)
    scheduler.update_hosts({key: replace(item, is_silent=False) for key, item in hosts.items()}, 0)
    now_s, sequence = 0.0, count()
    completions: list[tuple[float, int, Attempt]] = []
    while scheduler.graph.unfinished:
        while attempt := scheduler.start_attempt(inf):
            end_s = now_s + attempt.job.estimate.wall_s
            heapq.heappush(completions, (end_s, next(sequence), attempt))
        if not completions:
            raise RunError("the Ray cluster has no host with a CPU")
        now_s, _, attempt = heapq.heappop(completions)
        scheduler.record_success(attempt)
    return now_s


class Forecast:
    """Scales the estimates of the remaining jobs by the speed that was measured so far."""

    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._measured_s = self._estimated_s = 0.0  # of the finished sim jobs
        self._expected_runs: dict[tuple[str, object], list[Job]] = {}  # by verdict job and request

    def record_duration(self, job: Job, wall_s: float) -> None:
        if job.runtime == "sim":
            self._measured_s += wall_s
            self._estimated_s += job.estimate.wall_s

    def estimate_slowdown(self) -> float | None:
        """Return None until a sim job has finished."""
        return self._measured_s / self._estimated_s if self._measured_s else None

    def estimate_remaining_s(self) -> float | None:
        """Return the work per core or the longest chain of jobs, whichever takes longer.

        It is None until a job has made progress, because a compilation has no estimate.
        """
        scheduler, graph = self._scheduler, self._scheduler.graph
        leading = {
            job_id: max(reliable, key=lambda item: item.fraction)
            for job_id, attempts in scheduler.attempts.items()
            if (reliable := list(filter(self._is_reliable, attempts)))
        }
        if not graph.finished_ids and not any(item.fraction for item in leading.values()):
            return None
        measured = [item for item in leading.values() if item.job.runtime == "sim"]
        measured_s = self._measured_s + sum(item.elapsed_s for item in measured if item.fraction)
        estimated_s = self._estimated_s + sum(x.fraction * x.job.estimate.wall_s for x in measured)
        sim_slowdown = measured_s / estimated_s if estimated_s else 1
        hosts = scheduler.hosts
        states = {key: host.state for key, host in hosts.by_id.items() if not host.state.is_silent}
        core_count = max(1, sum_capacities(states).core_count)
        slot_count = min(scheduler.worker_count or inf, core_count)
        work_s = chain_s = 0.0
        for job in (self._find_expected_runs() | graph.unfinished).values():
            slowdown = sim_slowdown if job.runtime == "sim" else 1
            own_s = job.estimate.wall_s * slowdown
            following_s = graph.path_lengths_s.get(job.id, job.estimate.wall_s) * slowdown - own_s
            if (attempt := leading.get(job.id)) is not None:
                if attempt.fraction >= _MIN_EXTRAPOLATED_FRACTION:
                    own_s = attempt.elapsed_s / attempt.fraction
                own_s *= 1 - attempt.fraction
            share = max(1 / slot_count, min(1, job.estimate.core_count / core_count))
            share *= job.estimate.core_fraction
            work_s += own_s * (1 if job.is_live_run and hosts.is_distributed else share)
            chain_s = max(chain_s, own_s + following_s)
        return max(work_s, chain_s)

    def _find_expected_runs(self) -> dict[str, Job]:
        """Return the unfinished jobs that verdicts will probably request, by id."""
        graph, runs = self._scheduler.graph, dict[str, Job]()
        for job in graph.unfinished.values():
            if job.kind == "verdict":
                key = job.id, (job.pair_request, bool(job.trial_requests))
                if key not in self._expected_runs:
                    self._expected_runs[key] = list_expected_replicates(job)
                    self._expected_runs[key] += list_expected_trials(job)
                runs |= {run.id: run for run in self._expected_runs[key]}
        return {run_id: run for run_id, run in runs.items() if run_id not in graph.finished_ids}

    def _is_reliable(self, attempt: Attempt) -> bool:
        """Otherwise a second attempt probably replaces it."""
        is_stalled = attempt.host.state.is_silent or self._scheduler.hosts.is_slow(attempt.host)
        return not (is_stalled and attempt.job.is_repeatable)
