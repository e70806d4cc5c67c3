"""A process that offers some sessions' load to a live cluster."""

import asyncio
import gc
import signal
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import uvloop

from gact.client.network import NetworkDriver
from gact.core.environment import NEVER
from gact.load.generator import LoadGenerator
from gact.node.inputs import Submissions
from gact.replication.messages.clients import Reply
from gact.replication.shared import SharedWork
from gact.spec.experiment import ExperimentSpec
from gact.transport.client_status import StatusPublisher
from gact.transport.clock import Clock
from gact.transport.membership import ClusterDirectory
from gact.transport.shaping import LinkShaper, NetworkTables

_POLL_INTERVAL_S = 0.05
_COLLECTION_THRESHOLD = 50_000  # requests are freed by reference counting


class _TimeLimitedLoad:
    """Passes no event from `stop_us` on to `generator`, and calls `on_stop` instead.

    With thousands of sessions, one iteration of a saturated event loop can take tens of seconds, so
    a check between iterations would not keep the time limit.
    """

    def __init__(self, generator: LoadGenerator, stop_us: int, on_stop: Callable[[], None]) -> None:
        self._generator, self._stop_us, self._on_stop = generator, stop_us, on_stop
        self._is_stopped = False
        self.deadline_us = NEVER  # until time zero is known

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
    wait_for_start: Callable[[], int],
    stop_us: int,
    shard: range | None = None,
) -> None:
    """Return when the load has drained, at experiment time `stop_us`, or on SIGTERM.

    `wait_for_start` is called after the set-up, and returns time zero in Unix nanoseconds.
    """
    shard, directory = shard or range(spec.load.session_count), ClusterDirectory(cluster_path)
    uvloop.run(_offer_load(spec, directory, run_directory, wait_for_start, stop_us, shard))


async def _offer_load(
    spec: ExperimentSpec,
    directory: ClusterDirectory,
    run_directory: Path,
    wait_for_start: Callable[[], int],
    stop_us: int,
    shard: range,
) -> None:
    shared = SharedWork(directory.config, directory.membership.create_scheme())
    generator = LoadGenerator(spec, shared, directory.load_private_keys, run_directory, shard)
    clock, tables = Clock(0), NetworkTables(spec, directory.path)
    shapers = {
        session: LinkShaper(spec, address, directory.path, clock, tables=tables)
        for address, session in enumerate(shard, directory.config.node_count + shard.start)
    }
    publisher = StatusPublisher(directory.path, generator.measure_status, shard.start)
    errors: list[Exception] = []
    load = _TimeLimitedLoad(generator, stop_us, lambda: driver.close())
    driver: NetworkDriver = NetworkDriver(load, directory, shapers, clock, errors.append)
    with closing(driver):
        gc.freeze()
        gc.set_threshold(_COLLECTION_THRESHOLD)
        clock.set_time_zero(wait_for_start())
        terminated = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, terminated.set)
        await asyncio.sleep(0)  # the loop's own clock has not advanced during the wait
        load.deadline_us = generator.deadline_us
        driver.update_timer()
        while not (errors or terminated.is_set()):
            now_us = clock.get_time_us()
            publisher.publish_if_due(now_us)
            if now_us >= stop_us or (now_us >= spec.duration_s * 1e6 and generator.is_drained):
                break
            await asyncio.sleep(_POLL_INTERVAL_S)
    if errors:
        raise errors[0]
    generator.close()
