"""A process that outlives a killed runner, and then deletes its run's data on Ray's hosts.

A host cannot do so itself: Ray ends its agent in the same way if only that host was lost, and the
data is then needed for its return.
"""

import json
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager

_TIMEOUT_S = 120


@contextmanager
def arrange_cleanup(ray_address: str, directories: dict[str, str]) -> Iterator[None]:
    """Delete `directories`, by host address, if this process dies within the context."""
    with subprocess.Popen(
        [sys.executable, "-P", "-m", __name__, ray_address, json.dumps(directories)],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    ) as process:
        try:
            yield
        finally:
            process.kill()


def _connect_and_delete(ray_address: str, directories: dict[str, str]) -> None:
    import signal

    from gact.runtime.ray_connection import connect_to_ray

    signal.alarm(_TIMEOUT_S)  # the head or a host may be lost too
    connect_to_ray(ray_address)
    delete_directories(directories, _TIMEOUT_S)


def delete_directories(directories: dict[str, str], timeout_s: float) -> None:
    """Delete each of `directories`, by host address, once its agent has ended."""
    import ray

    from gact.runtime.launcher.ray_agent import delete_when_abandoned

    task = ray.remote(delete_when_abandoned)
    calls = [
        task.options(num_cpus=0, resources={f"node:{address}": 0.001}).remote(path)
        for address, path in directories.items()
    ]
    ray.wait(calls, num_returns=len(calls), timeout=timeout_s)


if __name__ == "__main__":
    sys.stdin.read()  # returns when the runner has died
    _connect_and_delete(sys.argv[1], json.loads(sys.argv[2]))
