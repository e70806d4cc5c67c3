"""The advisor host process: `python -m gact.advisors.hosting.live.host`, started by `launch`.

Standard input has the job on one line, an empty line at time zero, and its end at the stop.
"""

import asyncio
import os
import signal
import socket
import sys
import time
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import msgspec
import uvloop

from gact.advisors.answers import AnswerWriter
from gact.advisors.calls.scheduler import CallScheduler
from gact.advisors.context import build_context
from gact.advisors.hosting.builtin import create_builtin_advisor
from gact.advisors.hosting.external import ExternalAdvisor
from gact.advisors.hosting.latency import LatencyModel
from gact.advisors.hosting.live.callers import BuiltinCaller, ExternalCaller, LiveCaller
from gact.advisors.hosting.live.launch import HostJob
from gact.advisors.hosting.live.router import HintRouter
from gact.advisors.hosting.live.server import LinkServer
from gact.advisors.hosting.live.wire import LINK_FILE, LinkSettings
from gact.advisors.observation_log import ObservationWriter
from gact.advisors.scripted.advisor import ScriptedFailure
from gact.advisors.status import StatusTracker
from gact.crypto.hashing import DIGEST_BYTES
from gact.durable_files import write_durably
from gact.errors import GactError, InputError

_RESPONSE_TIMEOUT_S = 3.0
_CHECK_INTERVAL_S = 2.0
_CHECK_TIME_FRACTION = 0.01


async def run_host(job: HostJob, resources: ExitStack) -> None:
    spec, run_directory = job.spec, Path(job.run_directory)
    tracker = StatusTracker(spec.advisor.kind, run_directory)
    tracker.write_status()
    resources.callback(tracker.write_status)
    writers = None
    if job.is_recorded:
        writers = (
            resources.enter_context(closing(AnswerWriter(run_directory))),
            resources.enter_context(closing(ObservationWriter(run_directory))),
        )
    secret = os.urandom(DIGEST_BYTES)
    scheduler = CallScheduler(spec, job.config, tracker, job.reporter_count)
    # A restarted node may connect too late to report its start.
    link_server = LinkServer(secret, job.config.node_count, scheduler.latest.clear_history)
    router = HintRouter(scheduler, link_server, tracker, writers, Path(job.cluster_path))
    try:
        caller = _create_caller(job, router, tracker, resources)
    except GactError as error:
        tracker.status.state, tracker.status.message = "not_started", str(error)
        if not job.is_recorded:
            tracker.write_status()
            print("ready", flush=True)
        return
    server = await asyncio.start_server(
        partial(link_server.serve_connection, caller.handle_decision),
        job.bind_host,
        0,
        backlog=socket.SOMAXCONN,
    )
    settings = LinkSettings(
        host=job.bind_host,
        port=server.sockets[0].getsockname()[1],
        secret=secret,
        max_frame_count=8 * spec.guard.max_hint_count,
    )
    write_durably(Path(job.cluster_path, LINK_FILE), msgspec.json.encode(settings), mode=0o600)
    print("ready", flush=True)
    while await asyncio.to_thread(sys.stdin.buffer.readline):
        router.start_clock()
    server.close()


def _create_caller(
    job: HostJob, router: HintRouter, tracker: StatusTracker, resources: ExitStack
) -> LiveCaller:
    spec, context = job.spec, build_context(job.spec, job.config)
    if spec.advisor.is_external:
        advisor = resources.enter_context(closing(ExternalAdvisor(spec.advisor, context, tracker)))
        caller = ExternalCaller(router, advisor, LatencyModel(spec.advisor, context.seed), context)
        resources.callback(caller.record_last_answer)
        timeout_s = spec.advisor.response_timeout_s or _RESPONSE_TIMEOUT_S
        resources.callback(advisor.check_responsiveness, timeout_s)
        if not job.is_recorded:
            resources.callback(asyncio.create_task(_watch_in_place_files(advisor)).cancel)
        return caller

    def inject_failure(failure: ScriptedFailure) -> None:
        tracker.report_failure(failure.state, str(failure))
        resources.close()
        os.kill(os.getpid(), signal.SIGKILL if failure.state == "crashed" else signal.SIGSTOP)

    return BuiltinCaller(router, create_builtin_advisor(spec, context), inject_failure)


async def _watch_in_place_files(advisor: ExternalAdvisor) -> None:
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


if __name__ == "__main__":
    with suppress(InputError), ExitStack() as stack:  # the status has a change's message
        uvloop.run(run_host(msgspec.json.decode(sys.stdin.buffer.readline(), type=HostJob), stack))
