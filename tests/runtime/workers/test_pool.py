import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from functools import partial
from pathlib import Path

import psutil
import pytest

from gact.errors import InputError
from gact.runtime.workers.pool import WorkerPool, open_workers
from gact.runtime.workers.process import WorkerError
from gact.spec.loading import read_table
from tests.campaign.support import WORKER_SERVER, list_processes, list_workers
from tests.runtime.launcher.processes import has_exited, wait_until

SCRIPT = """
import os, signal, sys
from gact.runtime.workers.pool import open_workers

def square_number(number):
    if number == 3 and not os.path.exists(sys.argv[1]):
        open(sys.argv[1], "w").close()
        os.kill(os.getpid(), signal.SIGKILL)
    return number * number

if __name__ == "__main__":
    with open_workers(2) as map_function:
        print(*map_function(square_number, range(6)))
"""


@pytest.fixture
def pool():
    with closing(WorkerPool()) as pool:
        yield pool
    assert list_processes(psutil.Process(), WORKER_SERVER) == []


def test_task_returns_its_value_or_exception_and_its_log(pool, tmp_path):
    assert pool.submit_task(partial(pow, 2, 10)).future.result() == 1024
    with pytest.raises(InputError, match="expected a readable TOML file"):
        pool.submit_task(partial(read_table, tmp_path / "absent")).future.result()
    task = pool.submit_task(partial(int, "text"))
    assert isinstance(task.future.exception(), ValueError) and b"Traceback" in task.log


def test_killed_worker_fails_only_its_own_task_and_leaves_nothing(pool):
    survivor = pool.submit_task(signal.pause)
    (survivor_process,) = wait_until(lambda: list_workers(psutil.Process()))
    victim = pool.submit_task(partial(subprocess.run, ["sleep", "1000"]))
    (descendant,) = wait_until(lambda: list_processes(psutil.Process(), "sleep"))
    descendant.parent().kill()
    with pytest.raises(WorkerError, match="ended with signal 9"):
        victim.future.result()
    wait_until(lambda: has_exited(descendant))
    assert not survivor.future.done() and not has_exited(survivor_process)
    assert not Path(pool.submit_task(tempfile.mkdtemp).future.result()).exists()


def test_closing_interrupts_a_preload(pool):
    task = pool.submit_task(os.getpid, preload=partial(time.sleep, 10_000))
    wait_until(lambda: list_processes(psutil.Process(), WORKER_SERVER))
    pool.close()
    assert isinstance(task.future.exception(), WorkerError)


def test_item_of_a_killed_worker_is_retried_also_for_the_function_of_a_script(tmp_path):
    (script := tmp_path / "script.py").write_text(SCRIPT)
    output = subprocess.check_output([sys.executable, script, tmp_path / "killed"], text=True)
    assert output == "0 1 4 9 16 25\n" and (tmp_path / "killed").exists()


def test_item_that_kills_every_worker_is_an_error():
    with pytest.raises(WorkerError, match="ended with signal 9"), open_workers(2) as map_function:
        list(map_function(signal.raise_signal, [signal.SIGKILL]))


@pytest.mark.parametrize("is_task_running", [False, True])
def test_stopped_fork_server_is_replaced(pool, monkeypatch, is_task_running):
    monkeypatch.setattr("gact.runtime.workers.process.STOP_TIMEOUT_S", 1)
    server = psutil.Process(pool.submit_task(os.getppid).future.result())
    function = partial(os.kill, server.pid, signal.SIGSTOP if is_task_running else 0)
    if not is_task_running:
        server.suspend()
    try:
        assert pool.submit_task(function).future.result(60) is None
        assert pool.submit_task(os.getppid).future.result(60) != server.pid
    finally:
        server.kill()


def test_preload_that_hangs_fails_its_task(pool, monkeypatch):
    monkeypatch.setattr("gact.runtime.workers.process._PRELOAD_TIMEOUT_S", 0.5)
    with pytest.raises(WorkerError, match="the fork server did not answer"):
        pool.submit_task(os.getpid, signal.pause).future.result(60)
