"""The advisor host process, which serves one advisor to live nodes until SIGTERM."""

import asyncio
import os
import signal
import socket
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import msgspec
import psutil
import uvloop

from gact.advisors.answers import Answer, AnswerWriter
from gact.advisors.calls.scheduler import CallScheduler
from gact.advisors.context import AdvisorContext, build_context
from gact.advisors.hosting.blocking import BlockingCaller
from gact.advisors.hosting.builtin import create_builtin_advisor
from gact.advisors.hosting.cpu_limit import demote_autogroups
from gact.advisors.hosting.live.callers import LiveCaller
from gact.advisors.hosting.live.launch import AdvisorLaunch
from gact.advisors.hosting.live.router import HintRouter
from gact.advisors.hosting.live.server import LinkServer
from gact.advisors.hosting.live.wire import LINK_FILE, LinkSettings
from gact.advisors.hosting.messages import PROTOCOL_EDIT
from gact.advisors.observation import Observation
from gact.advisors.observation_log import ObservationWriter
from gact.advisors.scripted.advisor import ScriptedFailure
from gact.advisors.status import STDERR_FILE, StatusTracker
from gact.crypto.hashing import DIGEST_BYTES
from gact.durable_files import write_durably
from gact.errors import GactError, InputError
from gact.spec.advisor_consent import grant_advisor_consent, require_cluster_consent

_CHECK_INTERVAL_S = 2.0
_CHECK_TIME_FRACTION = 0.01
_PRIORITY_INTERVAL_S = 0.5


def serve_advisor(launch: AdvisorLaunch, wait_for_start: Callable[[], int]) -> None:
    """`wait_for_start` is called once the link file is written.

    If the advisor of a recorded run never starts, return at once. Its status has the cause.
    """
    with suppress(InputError), ExitStack() as resources:  # the status has a change's message
        uvloop.run(_run_host(launch, wait_for_start, resources))


async def _run_host(
    launch: AdvisorLaunch, wait_for_start: Callable[[], int], resources: ExitStack
) -> None:
    spec, run_directory = launch.spec, Path(launch.run_directory)
    tracker = StatusTracker(spec.advisor.kind, run_directory)
    with (tracker.directory / STDERR_FILE).open("ab") as log_file:
        os.dup2(log_file.fileno(), sys.stderr.fileno())
    link_path = Path(launch.cluster_directory, LINK_FILE)
    link_path.unlink(missing_ok=True)
    tracker.publish_status()
    resources.callback(tracker.write_status)
    resources.callback(asyncio.create_task(_retry_status_writes(tracker)).cancel)
    writers = None
    if launch.is_recorded:
        writers = (
            resources.enter_context(closing(AnswerWriter(run_directory))),
            resources.enter_context(closing(ObservationWriter(run_directory))),
        )
    secret = os.urandom(DIGEST_BYTES)
    scheduler = CallScheduler(spec, launch.config, tracker, launch.reporter_count)
    # A restarted node may connect too late to report its start.
    link_server = LinkServer(secret, launch.config.node_count, scheduler.latest.clear_history)
    link_server.pause_reports()  # a node may learn of time zero first, and a call needs the clock
    router = HintRouter(scheduler, link_server, tracker, writers, Path(launch.cluster_directory))
    try:
        caller = _create_caller(launch, router, tracker, resources)
    except GactError as error:
        tracker.status.state, tracker.status.message = "not_started", str(error)
        tracker.status.is_bad_input = isinstance(error, InputError)
        if not launch.is_recorded:  # the nodes of a standing cluster start regardless
            tracker.publish_status()
            await _wait_for_stop(wait_for_start, router, link_server)
        return
    resources.callback(caller.close)
    server = await asyncio.start_server(
        partial(link_server.serve_connection, caller.handle_decision),
        launch.bind_host,
        0,
        backlog=socket.SOMAXCONN,
    )
    settings = LinkSettings(
        host=launch.bind_host,
        port=server.sockets[0].getsockname()[1],
        secret=secret,
        max_frame_count=8 * spec.guard.max_hint_count,
    )
    write_durably(link_path, msgspec.json.encode(settings), mode=0o600)
    await _wait_for_stop(wait_for_start, router, link_server)
    server.close()


async def _wait_for_stop(
    wait_for_start: Callable[[], int], router: HintRouter, link_server: LinkServer
) -> None:
    """The nodes connect before time zero, so a thread waits for it."""
    loop = asyncio.get_running_loop()

    def start_clock() -> None:
        wait_for_start()
        router.start_clock()
        with suppress(RuntimeError):  # SIGTERM has closed the loop
            loop.call_soon_threadsafe(link_server.resume_reports)

    is_stopped = asyncio.Event()
    loop.add_signal_handler(signal.SIGTERM, is_stopped.set)
    threading.Thread(target=start_clock, daemon=True).start()
    await is_stopped.wait()


def _create_caller(
    launch: AdvisorLaunch, router: HintRouter, tracker: StatusTracker, resources: ExitStack
) -> LiveCaller:
    spec, context = launch.spec, build_context(launch.spec, launch.config)
    if spec.advisor.is_external:
        return _create_external_caller(launch, router, context, resources)
    compute_builtin_answer = create_builtin_advisor(spec, context)

    async def compute_answer(observation: Observation) -> Answer:
        try:
            return compute_builtin_answer(observation)
        except ScriptedFailure as failure:
            tracker.report_failure(failure.state, str(failure))
            resources.close()
            if failure.state == "crashed":
                os.kill(os.getpid(), signal.SIGKILL)
            # It blocks, because a stopped process counts as a disturbance that voids the run.
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            while True:
                signal.pause()

    return LiveCaller(router, context, compute_answer, has_ended=lambda: False)


def _create_external_caller(
    launch: AdvisorLaunch, router: HintRouter, context: AdvisorContext, resources: ExitStack
) -> LiveCaller:
    spec = launch.spec.advisor
    if not launch.is_recorded:
        require_cluster_consent(spec, spec, Path(launch.cluster_directory))
        grant_advisor_consent(spec)  # a restart needs no variable
        if spec.kind == "command":  # `up` does not wait for the whole `setup_timeout_s`
            router.tracker.status.message = f"the advisor is not ready yet. {PROTOCOL_EDIT}"
            router.tracker.publish_status()
            router.tracker.status.message = ""
    caller = BlockingCaller(
        spec, context, router.tracker, "live" if launch.is_recorded else "standing"
    )
    router.tracker.publish_status()
    resources.callback(caller.close)
    thread = resources.enter_context(ThreadPoolExecutor(1))
    resources.callback(caller.session.interrupt_call)
    resources.callback(asyncio.create_task(_watch_priority(caller)).cancel)
    if not launch.is_recorded:
        resources.callback(asyncio.create_task(_watch_in_place_files(caller)).cancel)

    async def compute_answer(observation: Observation) -> Answer:
        return await asyncio.wrap_future(thread.submit(caller.compute_answer, observation))

    return LiveCaller(router, context, compute_answer, lambda: caller.has_ended)


async def _retry_status_writes(tracker: StatusTracker) -> None:
    """A failed advisor causes no further write, and `gact cluster up` restarts it by its status."""
    while True:
        await asyncio.sleep(_CHECK_INTERVAL_S)
        if tracker.is_status_stale:
            tracker.publish_status()


async def _watch_priority(advisor: BlockingCaller) -> None:
    processes: list[psutil.Process] = []
    while not advisor.has_ended:
        has_exits = not (processes and all(process.is_running() for process in processes))
        if has_exits or demote_autogroups(processes):  # a replica may have been replaced
            with suppress(psutil.Error):
                processes = advisor.session.list_processes()
                demote_autogroups(processes)
        await asyncio.sleep(_PRIORITY_INTERVAL_S)


async def _watch_in_place_files(advisor: BlockingCaller) -> None:
    """A standing cluster has no end of the run at which to check them."""
    try:
        while True:
            start_s = time.monotonic()
            await asyncio.to_thread(advisor.in_place_check.require_unchanged)
            await asyncio.sleep(
                _CHECK_INTERVAL_S + (time.monotonic() - start_s) / _CHECK_TIME_FRACTION
            )
    except InputError as error:
        advisor.report_change(error)
