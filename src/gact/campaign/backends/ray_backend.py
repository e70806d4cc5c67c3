"""Executes jobs on one Ray actor per host. A live run spreads its nodes over the hosts instead."""

import threading
from concurrent.futures import Future, ThreadPoolExecutor
from functools import cache, partial
from itertools import count
from pathlib import Path
from typing import Any, NamedTuple

import ray
from msgspec.structs import replace

from gact.advisors.hosting.copies import get_copy_root
from gact.campaign.advisors import select_sent_variables
from gact.campaign.backends.archives import Entry, pack_entries
from gact.campaign.backends.backend import Execution, LocalBackend
from gact.campaign.backends.execution import describe_failure
from gact.campaign.backends.ray_hosts import AgentMonitor, RemoteHost, describe_agent_loss
from gact.campaign.backends.ray_task import pack_inputs
from gact.campaign.backends.sealed_variables import seal_variables
from gact.campaign.backends.staging import publish_entries
from gact.campaign.jobs import Job, JobContext, JobFailure, JobResult
from gact.campaign.scheduling.hosts import LOCAL_HOST_ID, HostState
from gact.runtime.checkpoint_key import build_key_variables
from gact.runtime.ray_head import is_head_lost
from gact.spec.plugins.consent import build_consent_variables

_SUBMISSION_THREAD_COUNT = 4


class _Submission(NamedTuple):
    agent: Any
    result_reference: Any
    outputs_reference: Any


class RayBackend:
    """Ray must be connected. Hosts may join and leave while the campaign runs."""

    def __init__(self, directory: Path, code_digest: str) -> None:
        self._directory = directory
        self._local = LocalBackend(directory, code_digest, ray.get_runtime_context().gcs_address)
        self._context = JobContext(
            code_digest=code_digest, campaign_directory=directory.resolve(), root_directory=Path()
        )
        self._monitor = AgentMonitor()
        self._threads = ThreadPoolExecutor(_SUBMISSION_THREAD_COUNT)  # they read the inputs
        self._keys = count()
        self._copy_lock = threading.Lock()
        self._store_copy = cache(
            lambda root: ray.put([*pack_entries(root.parent, [root.name], True)])
        )

    def list_hosts(self) -> dict[str, HostState]:
        return self._local.list_hosts() | self._monitor.list_states()

    def request_cores(self, core_count: int) -> None:
        self._monitor.requested_core_count = core_count

    def start_job(self, job: Job, host_id: str) -> Execution:
        if host_id == LOCAL_HOST_ID:
            return self._local.start_job(job, host_id)
        host, key = self._monitor.get_host(host_id), next(self._keys)
        submission = self._threads.submit(self._submit_job, job, host, key)
        return _RayExecution(job, self._directory, host, key, submission)

    def close(self) -> None:
        self._threads.shutdown(wait=not is_head_lost(), cancel_futures=True)
        self._monitor.close()
        self._local.close()

    def _submit_job(self, job: Job, host: RemoteHost, key: int) -> _Submission:
        copies = []
        if job.calls_advisor and (copy_root := get_copy_root(job.spec.advisor)):
            with self._copy_lock:
                copies.append(self._store_copy(copy_root))
        (agent, public_key), inputs = host.get_agent(), pack_inputs(job, self._directory)
        variables = build_key_variables(self._directory)
        variables |= select_sent_variables(job.spec.advisor) if job.calls_advisor else {}
        sealed_variables = seal_variables(variables, host.wait_for_key(agent, public_key))
        context = replace(self._context, variables=build_consent_variables(job.spec.plugins))
        arguments = key, job, context, inputs, copies, sealed_variables
        return _Submission(agent, *agent.execute_job.options(num_returns=2).remote(*arguments))


class _RayExecution:
    """The result is small, so it arrives before the outputs, which Ray's object store transfers."""

    def __init__(
        self,
        job: Job,
        directory: Path,
        host: RemoteHost,
        key: int,
        submission: Future[_Submission],
    ) -> None:
        self.end: Future[JobResult] = Future()
        self.transfer: Future[list[Entry]] = Future()
        self._job = job
        self._directory = directory
        self._submission = submission
        self._host = host
        self._key = key
        # A bound method would form a cycle, which retains the outputs until a full collection.
        submission.add_done_callback(partial(_await_references, self.end, self.transfer))

    def get_progress(self) -> tuple[float, float]:
        return self._host.progress.get(self._key, (0, 0))

    def get_result(self) -> JobResult:
        if isinstance(error := self.end.exception(), ray.exceptions.RayActorError):
            self._host.report_death(self._submission.result().agent)
            return JobResult(failure=JobFailure(describe_agent_loss(error)))
        if isinstance(error, ray.exceptions.RayError):
            return JobResult(failure=JobFailure(f"{type(error).__name__}: {error}"))
        return JobResult(failure=describe_failure(error)) if error else self.end.result()

    def store_outputs(self) -> None:
        publish_entries(self._job, self.transfer.result(), self._directory)

    def close(self) -> None:
        if not self.end.done() and not self._submission.cancel():
            self._submission.add_done_callback(_cancel_task)


def _await_references(
    end: Future[JobResult], transfer: Future[list[Entry]], submission: Future[_Submission]
) -> None:
    if submission.cancelled():
        return
    if error := submission.exception():
        end.set_exception(error)
        return
    _, result, outputs = submission.result()
    result.future().add_done_callback(partial(_copy_outcome, end))
    outputs.future().add_done_callback(partial(_copy_outcome, transfer))


def _cancel_task(submission: Future[_Submission]) -> None:
    if submission.exception() is None and not is_head_lost():
        ray.cancel(submission.result().result_reference)


def _copy_outcome(destination: Future[Any], source: Future[Any]) -> None:
    if error := source.exception():
        destination.set_exception(error)
    else:
        destination.set_result(source.result())
