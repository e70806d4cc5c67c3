"""The entry point of a node process."""

import asyncio
import codecs
import os
import signal
import socket
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from functools import lru_cache
from pathlib import Path

import uvloop

from gact.advisors.hosting.live.link import AdvisorLink
from gact.core.config import NO_NODE
from gact.errors import RunError
from gact.evidence.layout import get_journal_path
from gact.native.loader import load_declared_kernels
from gact.replication.messages.launcher import TimeZero
from gact.replication.messages.rounds import Vote
from gact.replication.shared import SharedWork
from gact.runtime.live.construction import create_node
from gact.runtime.live.cpu_throttle import CpuThrottle
from gact.runtime.live.disk import NodeDisk
from gact.runtime.live.driver import NodeDriver
from gact.runtime.live.idle_work import IdleWorker
from gact.runtime.live.launch import NodeLaunch
from gact.runtime.live.status import StatusWriter
from gact.runtime.live.tuning import trim_heap_after_growth, tune_process
from gact.runtime.replay.recording import InputRecorder
from gact.storage.disk import DiskDirectory
from gact.storage.signing_file import SigningFile
from gact.storage.store import NodeStore, compute_checkpoint_delay_s
from gact.trace.journal import JournalRecorder
from gact.trace.standing.recorder import StandingRecorder
from gact.transport.clock import Clock
from gact.transport.fault_tracker import FaultTracker
from gact.transport.membership import ClusterDirectory
from gact.transport.packets import Packet, decode_session_message
from gact.transport.shaping import LinkShaper
from gact.transport.tcp import TcpTransport, bind_listeners

_NONCE_BYTES = 16


@lru_cache(maxsize=1)
def load_cluster(cluster_directory: str) -> tuple[ClusterDirectory, SharedWork]:
    """A fork server calls this first, so that its nodes inherit the keys and the kernels."""
    load_declared_kernels()
    codecs.lookup("idna")  # the first lookup of an address imports it
    directory = ClusterDirectory(cluster_directory)
    return directory, SharedWork(directory.config, directory.membership.create_scheme())


def run_node(
    launch: NodeLaunch,
    wait_for_start: Callable[[], int] = time.time_ns,
) -> None:
    """Run one node in the main thread, until SIGTERM or SIGINT. A disk error raises RunError.

    `wait_for_start` is called once the node listens, and returns time zero in Unix nanoseconds.
    """
    tune_process()
    directory, shared = load_cluster(launch.cluster_directory)
    with ExitStack() as stack:
        listeners = bind_listeners(directory.membership.endpoints[launch.node], launch.node, stack)
        try:
            uvloop.run(_serve_node(launch, directory, shared, listeners, wait_for_start))
        except OSError as error:
            raise RunError(f"node {launch.node} stopped after an I/O error: {error}") from error


async def _serve_node(
    launch: NodeLaunch,
    directory: ClusterDirectory,
    shared: SharedWork,
    listeners: list[socket.socket],
    wait_for_start: Callable[[], int],
) -> None:
    node_id, spec, is_standing = launch.node, launch.spec, launch.run_directory is None
    node = create_node(spec, directory, shared, node_id)
    with ExitStack() as stack:
        journal, inputs = _open_trace(launch, shared, directory.membership.epoch)
        stack.callback(journal.close)
        status = stack.enter_context(closing(StatusWriter(directory.path, node_id)))
        files = DiskDirectory(Path(launch.data_directory))
        identity = directory.get_disk_identity(node_id)
        register = SigningFile(directory.get_signing_path(node_id), identity)
        stack.callback(register.close)
        store = NodeStore(files, identity, register=register)
        stack.callback(store.close)
        recovered = store.recover(may_be_abandoned=not directory.membership.has_single_history)
        for finding in store.findings:
            print(f"node {node_id}: {finding}", file=sys.stderr)
        if launch.is_first_start and directory.config.preload:
            shared.validator.genesis.state.prepare_table()
        time_zero_ns = wait_for_start()
        clock = create_clock(launch, time_zero_ns)
        faults = FaultTracker(spec, directory.path)
        disk = NodeDisk(
            node_id,
            store,
            journal,
            checkpoint_delay_s=compute_checkpoint_delay_s(node_id, directory.config.node_count),
            get_conditions=lambda: faults.get_conditions(clock.get_time_us()),
            on_error=lambda error: driver.stop(error),
            may_block=lambda: not transport.has_pending_output(),
            data_path=files.path if is_standing else None,
        )
        stack.callback(disk.close)
        await asyncio.sleep((1000 - clock.get_time_us()) / 1e6)

        # A step of the node would otherwise copy these chunks, between a proposal and the vote.
        idle_s = directory.config.round_interval_us / 2e6
        snapshot_worker = IdleWorker(shared.validator.build_next_chunk, idle_s)

        def use_idle_time(vote: Vote) -> None:
            snapshot_worker.start_period()
            if _predict_next_leader(shared, vote) == node_id:
                driver.connect_peers()

        throttle = CpuThrottle(
            lambda: faults.get_conditions(clock.get_time_us()).cpu_time_factors.get(node_id, 1)
        )
        driver: NodeDriver = NodeDriver(
            node_id,
            directory.config.node_count,
            node,
            clock=clock,
            disk=disk,
            journal=journal,
            inputs=inputs,
            publish_status=status.write_status,
            on_vote=use_idle_time,
            on_step=throttle.stretch_cpu_time,
            stops_on_conflict=is_standing,  # an experiment's checker reports it
        )
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, driver.stop)

        def receive_packet(sender: int, packet: Packet) -> None:
            if type(packet.message) is not TimeZero:
                driver.receive_packet(sender, packet)
            elif not packet.message.unix_ns:
                transport.send(sender, TimeZero(time_zero_ns))

        shaper = LinkShaper(spec, node_id, directory.path, clock, is_standing)
        transport: TcpTransport = TcpTransport(
            directory, node_id, receive_packet, shaper, decode_session_message
        )
        stack.callback(transport.close)
        link = AdvisorLink(directory.path, node_id, driver.receive_hint)
        stack.callback(link.close)
        nonce = None if launch.is_first_start else os.urandom(_NONCE_BYTES)
        driver.start(transport, link.send_decision, recovered, nonce)
        del recovered  # holds a snapshot and up to two intervals of payloads
        trimming = trim_heap_after_growth(node_id % 32 / 32, lambda: disk.checkpoint)
        stack.callback(asyncio.create_task(trimming).cancel)
        for listener in listeners:
            await transport.accept_connections(listener)
        await driver.stopped


def create_clock(launch: NodeLaunch, time_zero_ns: int) -> Clock:
    """A standing cluster's time zero is in the future only if the wall clock has been set back."""
    is_standing = launch.run_directory is None
    return Clock(min(time_zero_ns, time.time_ns()) if is_standing else time_zero_ns)


def _predict_next_leader(shared: SharedWork, vote: Vote) -> int:
    """Return who leads the next view if most nodes vote alike, or NO_NODE before a view's end."""
    views = shared.config.views
    if not views.ends_view(vote.round):
        return NO_NODE
    return shared.schedule.get_nominated_leader(views.get_view(vote.round) + 1, vote.nominee)


def _open_trace(
    launch: NodeLaunch, shared: SharedWork, epoch: int
) -> tuple[JournalRecorder, InputRecorder | None]:
    """A standing cluster records no inputs: its commands cannot be rebuilt from a seed."""
    if launch.run_directory is None:
        directory = Path(launch.cluster_directory)
        retention_bytes, level = launch.spec.live.trace_retention_bytes, launch.spec.guard.level
        recorder = StandingRecorder(
            directory, launch.node, retention_bytes, guard_level=level, epoch=epoch
        )
        return recorder, None
    directory = Path(launch.run_directory)
    journal = JournalRecorder(get_journal_path(directory, launch.node), launch.node)
    return journal, InputRecorder(directory, launch.node, shared.validator, journal.record_input)
