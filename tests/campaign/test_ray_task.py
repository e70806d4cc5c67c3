import asyncio
import os
import subprocess
import sys
import tempfile
import weakref
from concurrent.futures import Future
from unittest.mock import Mock

import pytest

from gact.campaign.backends import ray_task
from gact.campaign.backends.archives import Entry, pack_entries, unpack_entries
from gact.campaign.backends.staging import publish_entries
from gact.campaign.jobs import JobContext
from tests.campaign.test_scheduler import create_job


def test_agent_deletes_only_the_directories_of_killed_agents(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    source = f"import os, {ray_task.__name__} as module; agent = module.JobAgent(); os._exit(0)"
    subprocess.run([sys.executable, "-c", source], check=True)
    (abandoned,) = tmp_path.glob("gact-jobs-*")
    agents = [ray_task.JobAgent(), ray_task.JobAgent()]
    directories = list(tmp_path.glob("gact-jobs-*"))
    for agent in agents:
        asyncio.run(agent.close())
    assert (len(directories), abandoned in directories) == (2, False)
    assert list(tmp_path.glob("gact-jobs-*")) == []


def test_entries_keep_modes_links_and_empty_directories(tmp_path):
    (source := tmp_path / "source" / "copy" / "empty").mkdir(parents=True)
    (source.parent / "advisor").write_text("content")
    (source.parent / "advisor").chmod(0o755)
    (source.parent / "link").symlink_to("advisor")
    for follows_links in (False, True):
        entries = pack_entries(tmp_path / "source", ["copy", "absent"], follows_links)
        unpack_entries(entries, root := tmp_path / str(follows_links), is_durable=True)
        assert sorted(os.listdir(root / "copy")) == ["advisor", "empty", "link"]
        assert (root / "copy/link").is_symlink() != follows_links
        assert (root / "copy/link").read_text() == "content"
        assert os.access(root / "copy/advisor", os.X_OK)


def test_verdict_is_published_after_everything_else_is_synced(tmp_path, monkeypatch):
    job, synced = create_job("experiment", kind="verdict"), []
    (directory := tmp_path / job.directory).mkdir()

    def record_sync(descriptor):
        name = os.path.basename(os.readlink(f"/proc/self/fd/{descriptor}"))
        synced.append((name, sorted(os.listdir(directory))))

    monkeypatch.setattr(os, "fsync", record_sync)
    names = ["verdict.json", "series.json"]
    publish_entries(job, [Entry(name, 0o100644, b"{}") for name in names], tmp_path)
    assert synced[:2] == [(name, []) for name in names]
    assert synced[-2:] == [("experiment", ["series.json"]), ("experiment", sorted(names))]
    assert os.listdir(tmp_path / "staging") == []


def test_outputs_are_freed_without_a_garbage_collection(tmp_path):
    pytest.importorskip("ray")
    from gact.campaign.backends.ray_backend import _RayExecution

    submission = Future()
    transfer = weakref.ref(_RayExecution(None, tmp_path, None, 0, submission).transfer)
    assert transfer() is not None
    del submission
    assert transfer() is None


def test_failed_transfer_of_an_advisor_is_repeated_for_the_next_job(tmp_path, monkeypatch):
    class Reference:
        def __await__(self):
            yield from asyncio.sleep(0).__await__()
            return read_entries()

    async def execute_jobs():
        arguments = (0, create_job("run"), context, [], [Reference()])
        with pytest.raises(OSError, match="no space"):
            await agent.execute_job(*arguments)
        with pytest.raises(RuntimeError, match="submitted"):
            await agent.execute_job(*arguments)
        await agent.close()

    read_entries = Mock(side_effect=[OSError("no space"), [Entry("copy/model", 0o100644, b"")]])
    monkeypatch.setattr(ray_task, "submit_job", Mock(side_effect=RuntimeError("submitted")))
    context = JobContext(code_digest="", campaign_directory=tmp_path, root_directory=tmp_path)
    agent = ray_task.JobAgent()
    asyncio.run(execute_jobs())
