"""Connects the call scheduler to the nodes' links, inside the advisor host process."""

import os
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from gact.advisors.answers import Answer, AnswerWriter
from gact.advisors.calls.call import Call, Deliveries
from gact.advisors.calls.reports import encode_report
from gact.advisors.calls.scheduler import CallScheduler
from gact.advisors.hosting.live.server import LinkServer
from gact.advisors.observation import Observation
from gact.advisors.observation_log import ObservationWriter
from gact.advisors.status import StatusTracker
from gact.guard.records import Decision
from gact.transport.client_status import ClientStatus, read_published_status
from gact.transport.clock import Clock

_STATUS_CALL_COUNT = 16


@contextmanager
def _exit_on_write_error() -> Iterator[None]:
    """A run without its logs is void. An exception would only end the caller's callback."""
    try:
        yield
    except OSError as error:
        try:
            print(f"cannot record the advisor's calls: {error}", file=sys.stderr, flush=True)
        finally:
            os._exit(1)


class HintRouter:
    """Passes the nodes' reports to the scheduler, and the advisor's lines to the nodes."""

    def __init__(
        self,
        scheduler: CallScheduler,
        server: LinkServer,
        tracker: StatusTracker,
        writers: tuple[AnswerWriter, ObservationWriter] | None,
        cluster_path: Path,
    ) -> None:
        """A standing cluster has no `writers`, and no load process."""
        self._scheduler = scheduler
        self._server = server
        self.tracker = tracker
        self._writer = writers and writers[0]
        self._observation_writer = writers and writers[1]
        self._cluster_path = cluster_path
        self._clients = ClientStatus()
        self._clock = Clock(time.time_ns())

    def start_clock(self) -> None:
        self._clock = Clock(time.time_ns())

    def get_time_us(self) -> int:
        return self._clock.get_time_us()

    def add_decision(self, decision: Decision) -> tuple[Call, Observation | None]:
        reports = encode_report(self.get_time_us(), decision)
        ((call, observation),) = self._scheduler.add_reports(reports, [decision])
        self._send_hints(call.take_deliveries())
        if observation is not None and self._observation_writer is not None:
            self._clients = read_published_status(self._cluster_path) or self._clients
            observation = replace(observation, clients=self._clients)
        return call, observation

    def record_call(self, observation: Observation) -> None:
        self.tracker.count_call(observation.time_us)
        if self.tracker.status.call_count % _STATUS_CALL_COUNT == 0:
            self.tracker.publish_status()
        if self._observation_writer is not None:
            with _exit_on_write_error():
                self._observation_writer.append_observation(observation)

    def route_lines(self, call: Call, lines: list[bytes]) -> list[bytes]:
        """Return the compact forms of `lines`."""
        compact_lines = self._scheduler.add_lines(call, lines, self.get_time_us())
        self._send_hints(call.take_deliveries())
        return compact_lines

    def route_omissions(self, call: Call) -> None:
        call.add_omissions()
        self._send_hints(call.take_deliveries())

    def route_excess(self, call: Call) -> None:
        self._send_hints(call.take_excess(self.get_time_us()))

    def _send_hints(self, deliveries: Deliveries | None) -> None:
        if deliveries is not None:
            for node, record in deliveries.encode_records():
                self._server.send_hint(node, record)

    def record_answer(self, answer: Answer) -> None:
        if self._writer is not None:
            with _exit_on_write_error():
                self._writer.append_answer(answer)
