"""Work that a node does after its vote has left, while it would wait for the next round."""

import asyncio
from collections.abc import Callable


class IdleWorker:
    """`do_step` takes a few milliseconds, and returns False if there was nothing to do."""

    def __init__(self, do_step: Callable[[], bool], period_s: float) -> None:
        self._do_step = do_step
        self._period_s = period_s
        self._loop = asyncio.get_running_loop()
        self._deadline_s: float | None = None  # None: no step is scheduled

    def start_period(self) -> None:
        """Call `do_step` once per iteration of the event loop, for at most `period_s`."""
        if self._deadline_s is None:
            self._loop.call_soon(self._run_step)
        self._deadline_s = self._loop.time() + self._period_s

    def _run_step(self) -> None:
        assert self._deadline_s is not None
        if self._loop.time() < self._deadline_s and self._do_step():
            self._loop.call_soon(self._run_step)
        else:
            self._deadline_s = None
