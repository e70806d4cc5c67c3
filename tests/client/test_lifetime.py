"""A client that outlives its process, its epoch or its size limits. No node runs."""

import asyncio
import multiprocessing
import subprocess
import sys
from contextlib import suppress

import pytest
import uvloop
from msgspec.structs import replace

import gact
from gact.core.config import ClusterConfig
from gact.errors import InputError, RunError
from gact.transport.membership import Endpoint, create_cluster_directory, write_membership
from gact.transport.tcp import bind_listener

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
FORK_CONTEXT = multiprocessing.get_context("fork")


@pytest.fixture
def listener():
    with bind_listener(Endpoint("127.0.0.1", 0), 0) as listener:
        yield listener


@pytest.fixture
def cluster(tmp_path, listener):
    config = ClusterConfig(cluster_id=bytes(32), seed=1, node_count=4, f=1, session_count=1)
    return create_cluster_directory(tmp_path, config, [Endpoint(*listener.getsockname())] * 4)


def update_config(cluster, **changes):
    config = replace(cluster.config, **changes)
    write_membership(cluster.path, replace(cluster.membership, config=config))


def test_forked_client_refuses_calls_and_leaves_the_session_locked(cluster):
    client = gact.AsyncClient(cluster.path, timeout_s=1)

    def use_client():
        with pytest.raises(RuntimeError, match="does not survive a fork") as error:
            asyncio.run(client.put(b"k", b"v"))
        assert isinstance(error.value, gact.GactError)
        asyncio.run(client.close())

    child = FORK_CONTEXT.Process(target=use_client)
    child.start()
    child.join()
    assert child.exitcode == 0
    with pytest.raises(RunError, match="in use"):
        gact.AsyncClient(cluster.path)
    asyncio.run(client.close())


def test_second_event_loop_gets_a_gact_error(cluster):
    client = gact.AsyncClient(cluster.path, timeout_s=0.01)
    with pytest.raises(TimeoutError):
        asyncio.run(client.get(b"key"))
    with pytest.raises(gact.GactError, match="belongs to the event loop"):
        asyncio.run(client.get(b"key"))
    with suppress(RuntimeError):  # the first loop is closed
        asyncio.run(client.close())


def test_lock_file_that_cannot_be_opened_gives_a_gact_error(cluster):
    (cluster.path / "locks/session-0.lock").mkdir(parents=True)
    with pytest.raises(gact.GactError, match=r"session-0\.lock \(Is a directory\)"):
        gact.AsyncClient(cluster.path)


def test_close_releases_the_session_while_a_forked_child_runs(cluster):
    client, stop_event = gact.AsyncClient(cluster.path), FORK_CONTEXT.Event()
    child = FORK_CONTEXT.Process(target=stop_event.wait)
    child.start()
    try:
        asyncio.run(client.close())
        gact.Client(cluster.path).close()
    finally:
        stop_event.set()
        child.join()


def test_killed_process_releases_the_session_while_a_forked_child_runs(cluster):
    program = """
import os, sys, gact
client = gact.Client(sys.argv[1])
if os.fork() == 0:
    print("forked", flush=True)
sys.stdin.read()
os._exit(0)
"""
    command = [sys.executable, "-c", program, cluster.path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
        assert parent.stdout.readline() == b"forked\n"
        with pytest.raises(RunError, match="in use"):
            gact.Client(cluster.path)
        parent.kill()
        parent.wait()
        gact.Client(cluster.path).close()


@pytest.mark.parametrize("early_import", ["", "gact.Client"])
def test_client_works_after_the_main_thread_has_returned(cluster, early_import):
    program = f"""
import sys, threading, gact
{early_import}
def use_client():
    threading.main_thread().join()
    with gact.Client(sys.argv[1], timeout_s=0.2) as client:
        try:
            client.get(b"k")
        except TimeoutError:
            print("timeout")
threading.Thread(target=use_client).start()
"""
    command = [sys.executable, "-c", program, cluster.path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
    assert result.stdout == "timeout\n", result.stderr


def test_new_epoch_fails_open_and_later_calls(cluster):
    async def use_client():
        async with gact.AsyncClient(cluster.path, timeout_s=10) as client:
            open_call = asyncio.create_task(client.get(b"k"))
            await asyncio.sleep(0)
            update_config(cluster, cluster_id=bytes([1]) * 32)
            for call in (open_call, client.put(b"k", b"v")):
                with pytest.raises(RunError, match="create a new client"):
                    await call

    asyncio.run(use_client())


def test_open_client_adopts_a_lowered_bandwidth(cluster):
    with gact.Client(cluster.path, timeout_s=1) as client:
        update_config(cluster, egress_bytes_per_s=62_500)
        with pytest.raises(InputError, match="at most"):
            client.put(b"k", bytes(1 << 20))


@pytest.mark.parametrize("run_coroutine", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def test_close_after_the_event_loop_has_ended(cluster, listener, run_coroutine):
    client = gact.AsyncClient(cluster.path, timeout_s=1)
    with pytest.raises(TimeoutError):
        run_coroutine(client.put(b"k", b"v"))
    asyncio.run(client.close())
    gact.Client(cluster.path).close()
    listener.settimeout(10)
    with listener.accept()[0] as connection:
        connection.settimeout(10)
        assert connection.recv(1) == b""
