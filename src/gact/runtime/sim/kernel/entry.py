"""The kernel's entry point, for `gact.native`."""

import numpy as np
from numpy.typing import NDArray

from gact.runtime.sim.kernel import loop
from gact.runtime.sim.kernel.binding import bind_arrays

HAS_LONG_LOOPS = False


def call_kernel(
    table: NDArray[np.int64], command: int, time_us: int, first: int, second: int
) -> int:
    arrays = bind_arrays(table)
    loop.write_exit(arrays, command, loop.execute_command(arrays, command, time_us, first, second))
    return 0
