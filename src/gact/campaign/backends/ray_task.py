"""Executes jobs on a Ray host. Inputs and outputs are sent, because no disk is shared."""

import asyncio
import os
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import TemporaryDirectory, gettempdir, mkdtemp
from typing import Any

from msgspec.structs import replace
from nacl.public import PrivateKey

from gact.advisors.answers import ANSWERS_FILE
from gact.advisors.hosting.batching.connection import SharedServers
from gact.advisors.hosting.copies import COPIES_DIRECTORY
from gact.campaign.backends.archives import Entry, pack_entries, unpack_entries
from gact.campaign.backends.backend import share_models
from gact.campaign.backends.execution import get_job_result, submit_job
from gact.campaign.backends.sealed_variables import unseal_variables
from gact.campaign.jobs import Job, JobContext, JobResult
from gact.evidence.advisor_status import ADVISOR_DIRECTORY
from gact.evidence.forks import list_checkpoints, list_trial_directories
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    ARM_SUMMARY_FILE,
    EXPLANATION_FILE,
    MANIFEST_FILE,
    PRUNED_FILE,
    REFUSAL_FILE,
    REPLAY_RESULT_FILE,
    TRIALS_DIRECTORY,
    VERDICT_FILE,
)
from gact.faults.fork_times import group_forks_by_time
from gact.runtime.launcher.data_locks import iterate_abandoned_directories, lock_data_directory
from gact.runtime.workers.pool import Task, WorkerPool

_DIRECTORY_PREFIX = "gact-jobs-"
_OUTPUT_DIRECTORY = "output"
_OUTPUT_FILES = {"replay": REPLAY_RESULT_FILE, "explain": EXPLANATION_FILE}


class JobAgent:
    """A Ray actor. Its workers are forked as on one machine, so no job starts an interpreter."""

    def __init__(self) -> None:
        # Ray kills the agents of a lost runner without calling `close`.
        for directory in iterate_abandoned_directories(Path(gettempdir()), f"{_DIRECTORY_PREFIX}*"):
            shutil.rmtree(directory, ignore_errors=True)
        self._pool = WorkerPool()
        self._directory = TemporaryDirectory(prefix=_DIRECTORY_PREFIX, ignore_cleanup_errors=True)
        self._directory_lock = ExitStack()
        lock_data_directory(Path(self._directory.name), self._directory_lock)
        self._models = SharedServers(Path(self._directory.name))
        self._tasks: dict[int, Task[JobResult]] = {}
        self._advisor_copies: dict[Any, asyncio.Task[Path]] = {}
        self._private_key = PrivateKey.generate()

    async def get_public_key(self) -> bytes:
        return bytes(self._private_key.public_key)

    async def report_progress(self) -> dict[int, tuple[float, float]]:
        return {key: (task.fraction, task.elapsed_s) for key, task in self._tasks.items()}

    async def execute_job(
        self,
        key: int,
        job: Job,
        context: JobContext,
        inputs: list[Entry],
        advisor_copies: list[Any],
        sealed_variables: bytes = b"",
    ) -> tuple[JobResult, list[Entry]]:
        """`advisor_copies` is empty, or has the reference of the entries that jobs share."""
        root, task = Path(mkdtemp(dir=self._directory.name)), None
        try:
            paths = {"root_directory": root, "output_directory": root / _OUTPUT_DIRECTORY}
            context = replace(context, **paths, has_evidence=False)
            if sealed_variables:
                variables = unseal_variables(sealed_variables, self._private_key)
                context = replace(context, variables=variables | context.variables)
            for reference in advisor_copies:
                if reference not in self._advisor_copies:
                    self._advisor_copies[reference] = asyncio.create_task(
                        self._fetch_copy(reference)
                    )
                copy_root = await asyncio.shield(self._advisor_copies[reference])
                context = replace(context, advisor_copy_root=copy_root)
            await asyncio.to_thread(unpack_entries, inputs, root)
            context = share_models(self._models, job, context)
            task = self._tasks[key] = submit_job(self._pool, job, context)
            with suppress(Exception):  # it becomes the result's failure
                await asyncio.shield(asyncio.wrap_future(task.future))
            result = get_job_result(task)
            if result.failure or result.is_unfinished:
                return result, []
            return result, await asyncio.to_thread(_pack_outputs, job, root)
        finally:
            self._tasks.pop(key, None)
            if task is None:
                shutil.rmtree(root, ignore_errors=True)
            else:
                task.stop()
                task.future.add_done_callback(lambda _: shutil.rmtree(root, ignore_errors=True))

    async def close(self) -> None:
        await asyncio.to_thread(self._pool.close)
        await asyncio.to_thread(self._models.close)
        self._directory.cleanup()
        self._directory_lock.close()

    async def _fetch_copy(self, reference: Any) -> Path:
        with ExitStack() as rollback:  # after a failure, the next job tries again
            rollback.callback(self._advisor_copies.pop, reference)
            directory = Path(mkdtemp(dir=self._directory.name))
            rollback.callback(shutil.rmtree, directory, ignore_errors=True)
            await asyncio.to_thread(unpack_entries, await reference, directory)
            rollback.pop_all()
        return next(directory.iterdir())


def pack_inputs(job: Job, campaign_directory: Path) -> list[Entry]:
    paths = _iterate_input_paths(job, campaign_directory)
    names = [str(path.relative_to(campaign_directory)) for path in paths]
    return list(pack_entries(campaign_directory, names, follows_links=True))


def _iterate_input_paths(job: Job, campaign_directory: Path) -> Iterator[Path]:
    directory = campaign_directory / job.directory
    if job.kind in ("explain", "replay"):  # neither runs an advisor, whose copy may be large
        omitted_names = COPIES_DIRECTORY, TRIALS_DIRECTORY
        yield from (path for path in directory.iterdir() if path.name not in omitted_names)
    elif job.kind == "trials":
        yield from (directory / name for name in (MANIFEST_FILE, ARM_SUMMARY_FILE))
        yield directory / ADVISOR_DIRECTORY / ANSWERS_FILE
        time_us, checkpoints = (
            min(group_forks_by_time(job.spec, job.fork_ids)),
            list_checkpoints(directory),
        )
        yield from [path for key, path in sorted(checkpoints.items()) if key <= time_us][-1:]
    elif job.kind == "verdict":
        names = f"{job.directory}/{ADVISED_DIRECTORY}", job.control_directory
        for name in filter(None, (*names, *job.pair_directories.values())):
            run = campaign_directory / name
            yield from (
                run / name for name in (MANIFEST_FILE, ARM_SUMMARY_FILE, REPLAY_RESULT_FILE)
            )
            for trial in list_trial_directories(run):
                yield from (trial / ARM_SUMMARY_FILE, trial / PRUNED_FILE)
            yield run / TRIALS_DIRECTORY / REFUSAL_FILE
        yield directory / VERDICT_FILE


def _pack_outputs(job: Job, root_directory: Path) -> list[Entry]:
    directory = root_directory / (_OUTPUT_DIRECTORY if job.kind == "trials" else job.directory)
    names = [name for name in os.listdir(directory) if name != ADVISED_DIRECTORY]
    if job.kind in _OUTPUT_FILES:
        names = [_OUTPUT_FILES[job.kind]]
    return list(pack_entries(directory, names, follows_links=False))
