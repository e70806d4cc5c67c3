"""The parent of a pool's workers: `python -m gact.runtime.workers DESCRIPTOR`."""

import pickle
import sys
from contextlib import suppress
from functools import cache
from multiprocessing.connection import Connection

from gact.runtime.launcher.fork_server import ForkServer, JobRunner
from gact.runtime.workers.child import serve_calls


@cache
def _prepare_worker(pickled_preload: bytes) -> JobRunner:
    with suppress(Exception):  # the worker repeats the step that failed, and reports the error
        if preload := pickle.loads(pickled_preload):
            preload()
    return lambda _: serve_calls()


if __name__ == "__main__":
    ForkServer(Connection(int(sys.argv[-1])), _prepare_worker).serve_requests()
