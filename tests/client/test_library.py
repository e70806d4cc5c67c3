"""The public clients and `gact client` on a standing cluster."""

import asyncio
import json
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

import gact
from gact.errors import InputError, RunError

pytestmark = pytest.mark.live


def run_gact(*arguments):
    command = [sys.executable, "-m", "gact", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, timeout=120)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("client") / "my cluster"
    result = run_gact("cluster", "up", "--nodes", 4, "--advisor", "none", "--directory", path)
    assert result.returncode == 0, result.stderr
    yield path
    run_gact("cluster", "down", "--directory", path)


def test_command_line_returns_the_exact_value(directory):
    client = ("client", "--directory", directory)
    assert run_gact(*client, "put", "clé", "-1 \x1b[b]é").returncode == 0
    assert run_gact(*client, "get", "clé").stdout == "-1 \x1b[b]é\n".encode()
    absent = run_gact(*client, "get", "absent")
    assert (absent.returncode, absent.stdout) == (0, b"")
    assert b"'absent' has no value" in absent.stderr


def test_command_line_options_may_follow_the_subcommand(directory):
    options = ("--directory", directory, "--timeout-s", 60)
    assert run_gact("client", "put", *options, "--", "option", "--directory").returncode == 0
    assert run_gact("client", "get", "option", *options).stdout == b"--directory\n"
    missing = run_gact("client", "get", "option")
    assert (missing.returncode, b"missing option --directory" in missing.stderr) == (2, True)


def test_threads_share_a_client(directory):
    keys = [b"", b"k" * 65_535, *(b"thread-%d" % index for index in range(30))]
    with gact.Client(directory) as client, ThreadPoolExecutor(len(keys)) as pool:
        list(pool.map(client.put, keys, keys))
        assert list(pool.map(client.get, keys)) == keys
    with pytest.raises(RunError, match="closed"):
        client.get(b"")


def test_tasks_share_an_asynchronous_client(directory):
    items = {b"task-%d" % index: b"%d" % index for index in range(3000)}
    items |= {b"large-%d" % index: bytes([index]) * (1 << 20) for index in range(3)}

    async def write_and_read():
        async with gact.AsyncClient(directory) as client:
            await asyncio.gather(*map(client.put, items, items.values()))
            return await asyncio.gather(*map(client.get, items))

    assert asyncio.run(write_and_read()) == list(items.values())


def test_bad_arguments_are_refused(directory):
    with pytest.raises(InputError, match="timeout_s = 0"):
        gact.Client(directory, timeout_s=0)
    with gact.Client(directory) as client:
        with pytest.raises(TypeError, match="key has type str"):
            client.get("key")
        with pytest.raises(TypeError, match="value has type NoneType"):
            client.put(b"key", None)
        with pytest.raises(InputError, match="value has 1048577 bytes"):
            client.put(b"key", bytes(1_048_577))
        with pytest.raises(InputError, match="key has 65536 bytes"):
            client.get(bytes(65_536))


def test_each_client_locks_its_own_session(directory):
    with ExitStack() as stack:
        clients = [stack.enter_context(gact.Client(directory)) for _ in range(16)]
        assert [client.session for client in clients] == list(range(16))
        with pytest.raises(RunError, match="is in use"):
            gact.Client(directory)
        clients[5].close()
        assert stack.enter_context(gact.Client(directory)).session == 5


def test_timed_out_put_precedes_later_calls(directory):
    statuses = json.loads(run_gact("cluster", "status", "--json", "--directory", directory).stdout)
    with gact.Client(directory, timeout_s=3) as client:
        for _ in range(20):  # a client signs no put before its first acknowledgement
            with suppress(TimeoutError):
                client.get(b"late")
                break
        with ExitStack() as stack:
            for status in statuses:
                os.kill(status["pid"], signal.SIGSTOP)
                stack.callback(os.kill, status["pid"], signal.SIGCONT)
            with pytest.raises(TimeoutError, match="the put may still commit") as raised:
                client.put(b"late", b"value")
        assert raised.value.may_commit
        for _ in range(20):
            with suppress(TimeoutError):
                assert client.get(b"late") == b"value"
                return
    pytest.fail("the resumed cluster answered none of 20 gets")
