"""The Python worker's side of a branch: a forked copy that serves the calls of a simulation's fork.

Both copies use the same pipes, one at a time. It needs only the standard library.
"""

from __future__ import annotations

import gc
import os
import random
import sys
import traceback
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, BinaryIO, NoReturn

from gact.advisors.hosting.startup.sitecustomize import COUNTER_VARIABLE, seed_generators

# The host's lines
PROBE_LINE = b"can branch?"
START_PREFIX = b"branch "  # and the seed
END_LINE = b"end branch"  # it follows the end of the branch's processes
# The original's lines
PROBE_REPLIES = {True: b"can branch", False: b"cannot branch"}
STARTED_LINE = b"branch started"
EXIT_PREFIX = b"branch exited "  # and the exit status
RESUMED_LINE = b"resumed"


def list_descriptors() -> set[str]:
    return set(os.listdir("/proc/self/fd"))


def can_fork(initial_descriptors: set[str]) -> bool:
    """A copy would lack other threads, and would share processes, files and shared memory."""
    counter_path = Path(os.environ[COUNTER_VARIABLE])
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        mappings = Path("/proc/self/maps").read_bytes()
        return (
            len(os.listdir("/proc/self/task")) == 1
            and list_descriptors() <= initial_descriptors
            and list(counter_path.parent.iterdir()) == [counter_path]
            and not (b" rw-s " in mappings or b" rwxs " in mappings)
        )
    return False


def run_branch(seed: int, serve: Callable[[], None], source: BinaryIO, output: BinaryIO) -> None:
    """Call `serve` in a branch, and return in the original once the host has ended the branch."""
    random_state = random.getstate()  # a fork seeds it from the system
    counter_path = Path(os.environ[COUNTER_VARIABLE])
    counter = counter_path.read_bytes()
    if (pid := os.fork()) == 0:
        _serve_branch(seed, random_state, serve)
    write_line(output, STARTED_LINE)
    exit_status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    write_line(output, b"\n" + EXIT_PREFIX + b"%d" % exit_status)
    next(line for line in source if line.strip() == END_LINE)
    counter_path.write_bytes(counter)  # the supervisor has emptied the scratch directory
    write_line(output, RESUMED_LINE)


def write_line(output: BinaryIO, line: bytes) -> None:
    output.write(line + b"\n")
    output.flush()


def _serve_branch(seed: int, random_state: Any, serve: Callable[[], None]) -> NoReturn:
    """It never unwinds the stack or runs exit handlers, which belong to the original."""
    try:
        random.setstate(random_state)
        reseed_objects(gc.get_objects(), seed)
        seed_generators(seed)
        serve()
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def reseed_objects(objects: Iterable[object], seed: int) -> None:
    """Give each generator a new stream that depends only on its own state and on `seed`."""
    numpy_random = sys.modules.get("numpy.random")
    for item in objects:
        if type(item) is random.Random:
            item.seed(f"{seed}/{item.getrandbits(64)}")
        elif numpy_random and issubclass(type(item), numpy_random.BitGenerator):
            generator: Any = item
            generator.state = type(generator)([seed, int(generator.random_raw())]).state
