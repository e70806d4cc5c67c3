"""Executes jobs on a Ray host. Inputs and outputs are tar archives: no disk is shared."""

import asyncio
import io
import shutil
import tarfile
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp
from typing import Any

from msgspec.structs import replace

from gact.campaign.execution import get_job_result, submit_job
from gact.campaign.jobs import Job, JobContext, JobResult
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    ARM_SUMMARY_FILE,
    EXPLANATION_FILE,
    MANIFEST_FILE,
    REPLAY_RESULT_FILE,
    VERDICT_FILE,
)
from gact.runtime.workers.pool import Task, WorkerPool

_COPY_BUFFER_BYTES = 4 << 20
_OUTPUT_FILES = {"replay": REPLAY_RESULT_FILE, "explain": EXPLANATION_FILE}


class HostAgent:
    """A Ray actor. Its workers are forked as on one machine, so no job starts an interpreter."""

    def __init__(self) -> None:
        self._pool = WorkerPool()
        self._directory = TemporaryDirectory(prefix="gact-jobs-", ignore_cleanup_errors=True)
        self._tasks: dict[int, Task[JobResult]] = {}
        self._advisor_copies: dict[Any, asyncio.Task[Path]] = {}

    async def report_progress(self) -> dict[int, tuple[float, float]]:
        return {key: (task.fraction, task.elapsed_s) for key, task in self._tasks.items()}

    async def execute_job(
        self, key: int, job: Job, context: JobContext, inputs: bytes, advisor_copies: list[Any]
    ) -> tuple[JobResult, bytes]:
        """`advisor_copies` is empty, or has the reference of an archive that jobs share."""
        root, task = Path(mkdtemp(dir=self._directory.name)), None
        try:
            context = replace(context, root_directory=root, has_evidence=False)
            for reference in advisor_copies:
                if reference not in self._advisor_copies:
                    self._advisor_copies[reference] = asyncio.create_task(
                        self._fetch_copy(reference)
                    )
                copy_root = await asyncio.shield(self._advisor_copies[reference])
                context = replace(context, advisor_copy_root=copy_root)
            await asyncio.to_thread(unpack_archive, inputs, root)
            task = self._tasks[key] = submit_job(self._pool, job, context)
            with suppress(Exception):  # it becomes the result's failure
                await asyncio.shield(asyncio.wrap_future(task.future))
            result = get_job_result(task)
            if result.failure or result.is_unfinished:
                return result, b""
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
        self._directory.cleanup()

    async def _fetch_copy(self, reference: Any) -> Path:
        directory = Path(mkdtemp(dir=self._directory.name))
        await asyncio.to_thread(unpack_archive, await reference, directory)
        return next(directory.iterdir())


def pack_inputs(job: Job, campaign_directory: Path) -> bytes:
    names = [] if job.creates_directory else [job.directory]
    if job.kind == "verdict":
        runs = [f"{job.directory}/{ADVISED_DIRECTORY}", *job.pair_directories.values()]
        files = (MANIFEST_FILE, ARM_SUMMARY_FILE, REPLAY_RESULT_FILE)
        names = [f"{run}/{name}" for run in (*runs, job.control_directory) if run for name in files]
        names.append(f"{job.directory}/{VERDICT_FILE}")
    paths = {name: campaign_directory / name for name in names}
    return pack_archive({name: path for name, path in paths.items() if path.exists()})


def _pack_outputs(job: Job, root_directory: Path) -> bytes:
    paths = [directory := root_directory / job.directory]
    if job.kind == "verdict":
        paths = [path for path in directory.iterdir() if path.name != ADVISED_DIRECTORY]
    elif not job.creates_directory:
        paths = [directory / _OUTPUT_FILES[job.kind]]
    return pack_archive({str(path.relative_to(root_directory)): path for path in paths}, False)


def pack_archive(paths_by_name: Mapping[str, Path], follows_links: bool = True) -> bytes:
    buffer = io.BytesIO()
    with tarfile.TarFile(
        fileobj=buffer, mode="w", dereference=follows_links, copybufsize=_COPY_BUFFER_BYTES
    ) as archive:
        for name, path in paths_by_name.items():
            archive.add(path, name)
    return buffer.getvalue()


def unpack_archive(content: bytes, directory: Path) -> None:
    with tarfile.TarFile(fileobj=io.BytesIO(content), copybufsize=_COPY_BUFFER_BYTES) as archive:
        # Python before 3.11.4 has no filters. Only `pack_archive` on a cluster host writes these.
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(directory)
