"""Faults that a campaign's worker injects into its own job. The worker imports this module."""

import os
import random
import resource
import signal
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import NamedTuple

import psutil

from gact.campaign.backends.execution import execute_job

ADVISOR_PROCESS_NAME = "faulted-model"
_MAX_FILE_BYTES = 64
_MAX_CALL_INDEX = 15  # each job with an advisor makes more calls


class JobFault(NamedTuple):
    name: str
    job_kind: str
    seed: int
    marker: Path  # it exists once the fault was injected
    runner_id: int


def get_job_kind(job):
    """Return "control", "advised", "replicate", "trials", "replay" or "verdict"."""
    return job.id.rpartition(".")[2]


def execute_faulty_job(fault, job, context):
    """A disk stays full for each attempt. A process is killed once."""
    if get_job_kind(job) != fault.job_kind:
        return execute_job(job, context)
    if fault.name == "full-disk":
        fault.marker.touch()
        resource.setrlimit(resource.RLIMIT_FSIZE, (_MAX_FILE_BYTES, _MAX_FILE_BYTES))
    elif fault.name == "killed-advisor":
        _kill_advisor_in_call(fault, job.spec.advisor.is_isolated)
    result = execute_job(job, context)
    # Its files are written by now, but the runner has no result.
    if fault.name == "killed-worker" and _claim_marker(fault):
        os.kill(os.getpid(), signal.SIGKILL)
    return result


def _kill_advisor_in_call(fault, can_fork):
    from gact.advisors.hosting.blocking import BlockingCaller

    generator, worker_id, indexes = random.Random(fault.seed), os.getpid(), count()
    call_index, compute_answer = generator.randrange(_MAX_CALL_INDEX), BlockingCaller.compute_answer
    has_forks = fault.job_kind == "advised" and can_fork
    is_in_fork = fault.job_kind == "trials" or (has_forks and fault.seed % 2)

    def kill_and_answer(caller, observation):
        is_due = (os.getpid() != worker_id) == bool(is_in_fork) and next(indexes) == call_index
        if is_due and _claim_marker(fault):
            # A BatchAdvisor's replica belongs to the runner. A fork's advisor is the latest one.
            advisors = _list_advisors(worker_id) or _list_advisors(fault.runner_id)
            max(advisors, key=lambda item: (item.create_time(), item.pid)).kill()
        return compute_answer(caller, observation)

    BlockingCaller.compute_answer = kill_and_answer


def _list_advisors(ancestor_id):
    advisors = []
    for process in psutil.Process(ancestor_id).children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            advisors += [process] * (process.name() == ADVISOR_PROCESS_NAME)
    return advisors


def _claim_marker(fault):
    with suppress(FileExistsError):
        fault.marker.touch(exist_ok=False)
        return True
    return False
