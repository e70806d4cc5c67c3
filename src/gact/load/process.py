"""The process that offers an experiment's load to a live cluster."""

import asyncio
import gc
import signal
from contextlib import closing
from pathlib import Path

import uvloop

from gact.client.network import NetworkDriver
from gact.consensus.shared import SharedWork
from gact.load.generator import LoadGenerator
from gact.spec.experiment import ExperimentSpec
from gact.transport.client_status import StatusPublisher
from gact.transport.clock import Clock
from gact.transport.membership import ClusterDirectory
from gact.transport.shaping import LinkShaper

_POLL_INTERVAL_S = 0.05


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
    with closing(NetworkDriver(generator, directory, shapers, clock, errors.append)):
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
