"""The hosts of a campaign: what runs on each, how fast it is, and where a job fits."""

from collections.abc import Collection, Iterable, Mapping
from math import exp, fsum, inf
from statistics import median_low

from msgspec import Struct

from gact.campaign.estimates.resources import Capacity
from gact.campaign.jobs import Job

LOCAL_HOST_ID = "local"
_SPEED_WINDOW_S = 5
_RETRY_DELAY_S = 3  # on the same remote host
_SLOW_HOST_FACTOR = 2.5  # processors of one cluster differ by up to twice


class HostState(Struct, frozen=True):
    capacity: Capacity
    is_silent: bool = False  # it has not answered recently, or not yet
    is_worker: bool = True  # otherwise it takes only local jobs


class Attempt:
    """One execution of a job."""

    def __init__(self, job: Job, host: "Host") -> None:
        self.job = job
        self.host = host
        self.fraction = 0.0
        self.elapsed_s = 0.0  # as its host reports it, without loading or compiling code

    @property
    def remaining_s(self) -> float:
        return (1 - self.fraction) * self.job.estimate.wall_s * self.host.slowdown


class Host:
    def __init__(self, host_id: str, state: HostState) -> None:
        self.id = host_id
        self.state = state
        self.attempts: set[Attempt] = set()  # those that occupy its cores
        self.failure_age_s = inf  # finite if its latest attempt failed
        self._count_usage()
        self._busy_s = self._work_s = 0.0  # recent time, and the estimate of what it achieved

    @property
    def slowdown(self) -> float:
        """The recent ratio of the time that jobs take here to their estimates."""
        return (self._busy_s + 0.1) / (self._work_s + 0.1)

    def add_attempt(self, attempt: Attempt) -> None:
        self.attempts.add(attempt)
        self._count_usage()

    def remove_attempt(self, attempt: Attempt) -> None:
        if attempt in self.attempts:
            self.attempts.remove(attempt)
            self._count_usage()

    def record_progress(self, attempt: Attempt, fraction: float, elapsed_s: float) -> None:
        self._work_s += (fraction - attempt.fraction) * attempt.job.estimate.wall_s
        attempt.fraction, attempt.elapsed_s = fraction, elapsed_s

    def advance_time(self, duration_s: float) -> None:
        """An idle host keeps its slowdown."""
        self.failure_age_s += duration_s
        if self.attempts:
            decay = exp(-duration_s / _SPEED_WINDOW_S)
            self._busy_s = decay * (self._busy_s + duration_s * len(self.attempts))
            self._work_s *= decay

    def compute_load(self, job: Job) -> float:
        """Return the share of its cores that would be in use with `job`."""
        return (self.core_count + _count_cores(job)) / self.state.capacity.core_count

    def has_memory(self, job: Job) -> bool:
        added_bytes = job.estimate.memory_bytes
        if job.estimate.shared_memory_bytes and _identify_model(job) not in self._model_bytes:
            added_bytes += job.estimate.shared_memory_bytes
        return self.memory_bytes + added_bytes <= self.state.capacity.memory_bytes

    def _count_usage(self) -> None:
        jobs = [attempt.job for attempt in self.attempts]
        self._model_bytes = {
            _identify_model(job): job.estimate.shared_memory_bytes
            for job in jobs
            if job.estimate.shared_memory_bytes
        }
        self.core_count = fsum(map(_count_cores, jobs))
        self.worker_count = fsum(job.estimate.core_fraction for job in jobs)
        self.memory_bytes = sum(job.estimate.memory_bytes for job in jobs)
        self.memory_bytes += sum(self._model_bytes.values())


class HostSet:
    def __init__(self, worker_count: int | None) -> None:
        self.by_id: dict[str, Host] = {}
        self.typical_slowdown = 1.0
        self._worker_count = worker_count
        self._slow_hosts: set[Host] = set()

    @property
    def is_distributed(self) -> bool:
        return not self.by_id[LOCAL_HOST_ID].state.is_worker

    def update_hosts(self, states: Mapping[str, HostState], duration_s: float) -> None:
        """`duration_s` is the time since the previous update."""
        self.by_id = {key: self.by_id.get(key) or Host(key, item) for key, item in states.items()}
        for host in self.by_id.values():
            host.state = states[host.id]
            host.advance_time(duration_s)
        workers = [host for host in self.by_id.values() if host.state.is_worker]
        slowdowns = [host.slowdown for host in workers if not host.state.is_silent]
        self.typical_slowdown = median_low(slowdowns or [1.0])
        limit = _SLOW_HOST_FACTOR * self.typical_slowdown
        self._slow_hosts = {host for host in workers if host.slowdown > limit}

    def count_cores(self) -> tuple[int, int]:
        """Return how many jobs may use, and how many of those are idle."""
        hosts = [x for x in self.by_id.values() if x.state.is_worker and not x.state.is_silent]
        core_count = sum(host.state.capacity.core_count for host in hosts)
        if self._worker_count and (self._worker_count < core_count or not self.is_distributed):
            core_count = self._worker_count
        return core_count, max(0, int(core_count - fsum(host.core_count for host in hosts)))

    def is_slow(self, host: Host) -> bool:
        return host in self._slow_hosts

    def list_candidates(self, job: Job, failed_host_ids: Collection[str]) -> list[Host]:
        if job.is_local or not self.is_distributed:
            return [self.by_id[LOCAL_HOST_ID]]
        hosts = [host for host in self.by_id.values() if host.state.is_worker]
        gpu_count = job.spec.advisor.gpu_count if job.kind == "run" else 0
        hosts = [host for host in hosts if host.state.capacity.gpu_count >= gpu_count] or hosts
        if failed_host_ids:
            # A defective host fails fast, so it always has a free core, and would take every retry.
            hosts = [host for host in hosts if host.id not in failed_host_ids] or [
                host for host in hosts if host.failure_age_s > _RETRY_DELAY_S
            ]
        hosts = [host for host in hosts if not host.state.is_silent]
        healthy = [host for host in hosts if host.failure_age_s == inf] if failed_host_ids else []
        return healthy or hosts

    def find_host(self, job: Job, hosts: Iterable[Host], allows_slow_host: bool) -> Host | None:
        """Return the least loaded of `hosts` on which `job` fits now."""
        local_jobs = [attempt.job for attempt in self.by_id[LOCAL_HOST_ID].attempts]
        has_live_run = any(item.is_live_run for item in (job, *local_jobs))
        running_count = sum(host.worker_count for host in self.by_id.values())
        # Under Ray a live run uses every host.
        max_count = 1 if has_live_run and self.is_distributed else self._worker_count or inf
        is_full = running_count + job.estimate.core_fraction > max_count
        if is_full or any(_may_share_ports(job, item) for item in local_jobs):
            return None
        # An explicit worker count may oversubscribe one machine, but never with a live run.
        may_oversubscribe = self._worker_count and not has_live_run and not self.is_distributed
        max_load = inf if may_oversubscribe else 1
        fitting = (
            host
            for host in hosts
            if allows_slow_host or host not in self._slow_hosts
            if not host.attempts  # alone, a job may exceed the capacity
            or (host.compute_load(job) <= max_load and host.has_memory(job))
        )
        return min(fitting, key=lambda host: host.compute_load(job), default=None)


def _count_cores(job: Job) -> float:
    return job.estimate.core_count * job.estimate.core_fraction


def _identify_model(job: Job) -> bytes:
    return job.spec.advisor.encode_program()


def _may_share_ports(first: Job, second: Job) -> bool:
    """Automatic ports avoid only the ports that are already reserved."""
    if not (first.is_live_run and second.is_live_run):
        return False
    first_port, second_port = first.spec.live.base_port, second.spec.live.base_port
    if first_port is None or second_port is None:
        return first_port != second_port
    return (
        -first.spec.cluster.node_count < first_port - second_port < second.spec.cluster.node_count
    )


def sum_capacities(states: Mapping[str, HostState]) -> Capacity:
    capacities = [state.capacity for state in states.values() if state.is_worker]
    return Capacity(
        sum(item.core_count for item in capacities), sum(item.memory_bytes for item in capacities)
    )
