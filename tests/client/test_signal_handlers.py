"""A signal handler uses a `gact.Client` at each line of the operation that it interrupts."""

import asyncio
import signal
import subprocess
import sys
import threading

import pytest

import gact
from gact.spec.loading import build_experiment
from gact.standing.creation import create_standing_cluster

# A trace function stands in for the handler: it also runs in the interrupted thread.
PROGRAM = """
import asyncio, faulthandler, itertools, sys, gact
from gact.errors import RunError

async def get_value(self, key):
    await asyncio.sleep(0.002)
    return key

def run_operation(name):
    if name == "close":
        client.close()
        return
    try:
        assert client.get(name.encode()) == name.encode()
    except RunError as error:
        assert "closed" in str(error) and "close" in sys.argv[2:]

def trace_line(frame, event, argument):
    if event == "line" and next(line_indexes) == signal_index:
        run_operation(sys.argv[3])
    return trace_line

gact.AsyncClient.get = get_value
for signal_index in itertools.count():
    client, line_indexes = gact.Client(sys.argv[1]), itertools.count()
    faulthandler.dump_traceback_later(15, exit=True)
    sys.settrace(trace_line)
    run_operation(sys.argv[2])
    sys.settrace(None)
    client.close()
    if next(line_indexes) <= signal_index:
        break
print(signal_index)
"""


@pytest.mark.parametrize("interrupted", ["get", "close"])
@pytest.mark.parametrize("handler", ["nested get", "close"])
def test_handler_and_interrupted_operation_both_end(tmp_path, interrupted, handler):
    spec = build_experiment({"load": {"session_count": 1}})  # an unreleased session fails
    cluster = create_standing_cluster(tmp_path / "cluster", spec)
    command = [sys.executable, "-c", PROGRAM, cluster.path, interrupted, handler]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (result.returncode, result.stderr) == (0, "")
    assert int(result.stdout) > 20


def test_keyboard_interrupt_cancels_the_call_and_leaves_the_client_open(tmp_path, monkeypatch):
    is_cancelled = threading.Event()

    async def interrupt_caller(self, key, value):
        try:
            await asyncio.sleep(0.1)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            await asyncio.sleep(20)
        except asyncio.CancelledError:
            is_cancelled.set()
            raise

    monkeypatch.setattr(gact.AsyncClient, "put", interrupt_caller)
    cluster = create_standing_cluster(tmp_path / "cluster", build_experiment({}))
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with gact.Client(cluster.path, timeout_s=0.01) as client:
            with pytest.raises(KeyboardInterrupt):
                client.put(b"key", b"value")
            assert is_cancelled.wait(10)
            with pytest.raises(TimeoutError):  # no node is running
                client.get(b"key")
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
