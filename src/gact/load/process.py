"""The process that offers an experiment's load to a live cluster."""

import asyncio
import gc
import signal
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import uvloop

from gact.client.network import NetworkDriver
from gact.load.generator import LoadGenerator
from gact.node.inputs import Submissions
from gact.replication.messages.clients import Reply
from gact.replication.shared import SharedWork
from gact.spec.experiment import ExperimentSpec
from gact.transport.client_status import StatusPublisher
from gact.transport.clock import Clock
from gact.transport.membership import ClusterDirectory
from gact.transport.shaping import LinkShaper

_POLL_INTERVAL_S = 0.05


class _TimeLimitedLoad:
    """Passes no event from `stop_us` on to `generator`, and calls `on_stop` instead.

    With thousands of sessions, one iteration of a saturated event loop can take tens of seconds, so
    a check between iterations would not keep the time limit.
    """

    def __init__(self, generator: LoadGenerator, stop_us: int, on_stop: Callable[[], None]) -> None:
        self._generator, self._stop_us, self._on_stop = generator, stop_us, on_stop
        self._is_stopped = False
        self.deadline_us = generator.deadline_us

    def handle_timer(self, now_us: int) -> Submissions | None:
        return self._call_generator(now_us, self._generator.handle_timer)

    def handle_reply(self, now_us: int, sender: int, reply: Reply) -> Submissions | None:
        return self._call_generator(now_us, self._generator.handle_reply, sender, reply)

    def _call_generator(
        self, now_us: int, handler: Callable[..., Submissions | None], *arguments: object
    ) -> Submissions | None:
        if now_us < self._stop_us:
            submissions = handler(now_us, *arguments)
            self.deadline_us = self._generator.deadline_us
            return submissions
        if not self._is_stopped:
            self._is_stopped = True
            self._on_stop()
        return None


def run_load(
    spec: ExperimentSpec,
    cluster_path: Path,
    run_directory: Path,
    time_zero_unix_ns: int,
    stop_us: int,
) -> None:
    """Return when the load has drained, at experiment time `stop_us`, or on SIGTERM."""
    directory, clock = ClusterDirectory(cluster_path), Clock(time_zero_unix_ns)
    uvloop.run(_offer_load(spec, directory, run_directory, clock, stop_us))


async def _offer_load(
    spec: ExperimentSpec,
    directory: ClusterDirectory,
    run_directory: Path,
    clock: Clock,
    stop_us: int,
) -> None:
    terminated = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, terminated.set)
    shared = SharedWork(directory.config, directory.membership.create_scheme())
    generator = LoadGenerator(spec, shared, directory.load_private_keys, run_directory)
    shapers = {
        session: LinkShaper(spec, directory.config.node_count + session, directory.path, clock)
        for session in range(spec.load.session_count)
    }
    publisher = StatusPublisher(directory.path, generator.measure_status)
    errors: list[Exception] = []
    load = _TimeLimitedLoad(generator, stop_us, lambda: driver.close())
    driver: NetworkDriver = NetworkDriver(load, directory, shapers, clock, errors.append)
    with closing(driver):
        gc.freeze()
        while not (errors or terminated.is_set()):
            now_us = clock.get_time_us()
            publisher.publish_if_due(now_us)
            if now_us >= stop_us or (now_us >= spec.duration_s * 1e6 and generator.is_drained):
                break
            await asyncio.sleep(_POLL_INTERVAL_S)
    if errors:
        raise errors[0]
    generator.close()
