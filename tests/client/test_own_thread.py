"""The garbage collector can run a `__del__` that uses a `gact.Client` in that client's thread."""

from queue import SimpleQueue

import gact
from gact.errors import RunError
from gact.spec.loading import build_experiment
from gact.standing.creation import create_standing_cluster


def run_in_client_thread(client, function):
    outcomes = SimpleQueue()

    def record_outcome():
        try:
            outcomes.put(function())
        except Exception as error:
            outcomes.put(error)

    client._loop.call_soon_threadsafe(record_outcome)
    return outcomes.get(timeout=10)


def test_call_raises_and_close_returns_in_the_client_thread(tmp_path):
    spec = build_experiment({"load": {"session_count": 1}})
    path = create_standing_cluster(tmp_path / "cluster", spec).path
    client = gact.Client(path)
    error = run_in_client_thread(client, lambda: client.put(b"key", b"value"))
    assert isinstance(error, RunError)
    assert "own thread" in str(error)
    assert run_in_client_thread(client, client.close) is None
    client._thread.join(10)
    gact.Client(path).close()  # the session is free
