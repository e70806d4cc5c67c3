"""The Python worker's side of a branch: a forked copy that serves the calls of a simulation's fork.

Both copies use the same pipes, one at a time. It needs only the standard library.
"""

from __future__ import annotations

import gc
import os
import random
import sys
from collections.abc import Iterable
from typing import Any, BinaryIO

from gact.advisors.hosting.startup.sitecustomize import COUNTER_VARIABLE, seed_generators

START_PREFIX = b"branch "  # and the seed
END_LINE = b"end branch"  # outside a branch, it is ignored
EXIT_LINE = b"branch exited"  # before it was ended
RESUMED_LINE = b"resumed"
_END_STATUS = 77


def list_descriptors() -> set[str]:
    return set(os.listdir("/proc/self/fd"))


def can_fork(initial_descriptors: set[str]) -> bool:
    """A copy would lack other threads, and would share processes, open files and scratch files."""
    counter_path = os.environ[COUNTER_VARIABLE]
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return (
            len(os.listdir("/proc/self/task")) == 1
            and list_descriptors() <= initial_descriptors
            and os.listdir(os.path.dirname(counter_path)) == [os.path.basename(counter_path)]
        )
    return False


def fork_branch(seed: int, can_copy: bool, source: BinaryIO, output: BinaryIO) -> bool:
    """Return True in the branch, and False in the original once the host has ended the branch."""
    random_state = random.getstate()  # a fork seeds it from the system
    if (pid := os.fork()) == 0:
        if not can_copy:
            sys.exit("a fork cannot copy an advisor that has threads, processes or files")
        random.setstate(random_state)
        reseed_objects(gc.get_objects(), seed)
        seed_generators(seed)
        return True
    if os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) != _END_STATUS:
        output.write(b"\n" + EXIT_LINE + b"\n")
        output.flush()
        next(line for line in source if line.strip() == END_LINE)
    output.write(b"\n" + RESUMED_LINE + b"\n")
    output.flush()
    return False


def end_branch() -> None:
    os._exit(_END_STATUS)


def reseed_objects(objects: Iterable[object], seed: int) -> None:
    """Give each generator a new stream that depends only on its own state and on `seed`."""
    numpy_random = sys.modules.get("numpy.random")
    for item in objects:
        if type(item) is random.Random:
            item.seed(f"{seed}/{item.getrandbits(64)}")
        elif numpy_random and issubclass(type(item), numpy_random.BitGenerator):
            generator: Any = item
            generator.state = type(generator)([seed, int(generator.random_raw())]).state
