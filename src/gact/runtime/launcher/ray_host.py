"""The runner's link to one Ray host. It outlasts the loss and the return of that host."""

import logging
import math
import threading
import time
from collections import deque
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Any

import ray
from ray.exceptions import RayActorError, RayError, RayTaskError
from ray.util.scheduling_strategies import PlacementGroupSchedulingStrategy

from gact.errors import GactError, RunError
from gact.evidence.manifest import FaultRecord
from gact.faults.conditions import FaultConditions
from gact.faults.schedule import FaultTransition
from gact.runtime.launcher.hosts import HostReport
from gact.runtime.launcher.load_processes import LoadReport
from gact.runtime.launcher.provisioning import CLUSTER_DIRECTORY
from gact.runtime.launcher.ray_agent import (
    TRANSFER_BYTES,
    RayAgent,
    generate_directory_name,
    get_host_directory,
)
from gact.runtime.ray_head import call_head
from gact.runtime.suspensions import add_suspension
from gact.spec.experiment import ExperimentSpec
from gact.spec.node_sets import format_node_set
from gact.spec.plugins.consent import build_consent_variables
from gact.transport.client_status import publish_status
from gact.transport.clock import Clock

_POLL_INTERVAL_S = 0.2
_LIVENESS_INTERVAL_S = 1.0
_REPLACEMENT_INTERVAL_S = 2.0
_REPORT_INTERVAL_US = 5_000_000
_CLOCK_SAMPLE_COUNT = 8
_MIN_SILENCE_S = 0.5  # a shorter delay may be a wait for a core
_MAX_SILENCE_S = 3  # a host cannot notice that it was cut off, or paused together with its clock
_SLOW_METHODS = ("release_nodes", "resume_nodes", "apply_transition")  # they act on every node
# Ray starts a worker at nice 15. The nodes would inherit that, unlike the load and the advisor.
_AGENT_ENVIRONMENT = {"env_vars": {"RAY_worker_niceness": "0"}}
_logger = logging.getLogger(__name__)


def wait_for_calls(calls: list[Any], timeout_s: float) -> list[Any]:
    """Return those that have ended. Ray's timeout does not apply if the head's host is frozen."""
    return call_head(lambda: ray.wait(calls, num_returns=len(calls), timeout=timeout_s)[0])


class RayHost:
    """`supervise_nodes` runs in its own thread; the methods before it may be called meanwhile."""

    def __init__(
        self,
        spec: ExperimentSpec,
        run_directory: Path,
        address: str,
        nodes: range,
        placement: PlacementGroupSchedulingStrategy,
    ) -> None:
        self.address = address
        self.nodes = nodes
        self.shards: list[range] = []  # of the load processes that run on it
        self.load_report: LoadReport | None = None  # None while they run
        self.acknowledged_height: int | None = None  # None until the load has ended
        self.are_nodes_caught_up = False
        self._spec = spec
        self._run_directory = run_directory
        # A call is retried while the actor is unreachable, until Ray declares the actor dead.
        configure_agent = partial(
            ray.remote(RayAgent).options,
            num_cpus=0,
            max_task_retries=-1,
            runtime_env=_AGENT_ENVIRONMENT,
        )
        # The host may return with too few CPUs for its bundle in `placement`.
        self._replacement_class: Any = configure_agent(resources={f"node:{address}": 0.001})
        directory_name = generate_directory_name(ray.get_runtime_context().gcs_address, address)
        self.directory = get_host_directory(spec, directory_name)
        variables = build_consent_variables(spec.plugins)
        self._agent_arguments = (spec, directory_name, address, nodes, variables)
        self._agent: Any = configure_agent(scheduling_strategy=placement).remote(
            *self._agent_arguments
        )
        self._ray_ids = self._list_ray_ids()
        self._pending: deque[FaultTransition] = deque()
        self._conditions = FaultConditions()  # after the last transition that the host confirmed
        self._wakeup = threading.Event()
        self._return_deadline_s = math.inf  # finite once a stop is requested
        self._contact_us = 0
        self._is_driving = False  # only a silence while the nodes run makes the run void
        self._answer_s = self._total_silence_s = self._longest_silence_s = 0.0
        self._longest_block_s = 0.0  # of a call that does little, whatever delayed it
        self._reports = [self._create_report()]  # one per agent

    def submit_call(self, method: str, *arguments: object) -> "ray.ObjectRef[Any]":
        reference: ray.ObjectRef[Any] = getattr(self._agent, method).remote(*arguments)
        return reference

    def call_agent(self, method: str, *arguments: object) -> Any:
        start_s, call = time.monotonic(), self.submit_call("time_call", method, *arguments)
        # A host that vanishes closes no connection, so its calls never fail by themselves.
        while not wait_for_calls([call], _LIVENESS_INTERVAL_S):
            if not self._ray_ids <= self._list_ray_ids():
                raise RayActorError(error_msg=f"host {self.address} is no longer alive")
        try:
            result, busy_s = call_head(lambda: ray.get(call))
        except RayTaskError as error:
            if isinstance(error.cause, GactError | OSError):
                raise RunError(f"host {self.address}: {error.cause}") from None
            raise
        if self._is_driving:
            self._record_silence(method, start_s, busy_s)
        return result

    def is_alive(self) -> bool:
        return bool(self._list_ray_ids())

    def kill_agent(self) -> None:
        call_head(partial(ray.kill, self._agent))

    def queue_transition(self, transition: FaultTransition) -> None:
        self._pending.append(transition)
        self._wakeup.set()

    def request_stop(self, return_timeout_s: float) -> None:
        self._return_deadline_s = time.monotonic() + return_timeout_s
        self._wakeup.set()

    def supervise_nodes(self, time_zero_ns: int) -> list[HostReport]:
        """Release the nodes; return after `request_stop`, with the evidence downloaded."""
        clock = Clock(time_zero_ns)
        while True:
            try:
                self._is_driving = True
                self._drive_agent(time_zero_ns, clock)
                self._is_driving = False
                self.call_agent("stop_nodes")
                self._reports[-1] = self.call_agent("get_report")
                self._report_silence(self._reports[-1])
                self._download_evidence()
                return self._reports
            except RayError as error:  # not every loss of an agent is a RayActorError
                if isinstance(error, RayTaskError):  # the agent is alive, and has a defect
                    raise
                if not self._replace_agent(clock):
                    return self._reports

    def _drive_agent(self, time_zero_ns: int, clock: Clock) -> None:
        if self._is_stopping():
            return
        host_time_zero_ns = time_zero_ns + self._measure_clock_offset()
        if len(self._reports) == 1:
            self.call_agent("release_nodes", host_time_zero_ns)
        else:
            missed = list(self._pending.copy())
            self.call_agent("resume_nodes", host_time_zero_ns, self._conditions, missed)
            for _ in missed:
                self._conditions = self._pending.popleft().conditions
        next_report_us = 0
        while not self._is_stopping():
            self._wakeup.clear()
            while self._pending:
                self.are_nodes_caught_up = False
                self.call_agent("apply_transition", self._pending[0])
                self._conditions = self._pending.popleft().conditions
            self.call_agent("poll_nodes")
            self._poll_load()
            self._contact_us = max(0, clock.get_time_us())
            if (height := self.acknowledged_height) is not None:
                self.are_nodes_caught_up = self.call_agent("are_nodes_caught_up", height)
            if self._contact_us >= next_report_us:
                next_report_us = self._contact_us + _REPORT_INTERVAL_US
                self._reports[-1] = self.call_agent("get_report")
            self._wakeup.wait(_POLL_INTERVAL_S)

    def _poll_load(self) -> None:
        """The advisor reads the clients' status on the runner's host."""
        if self.shards and self.load_report is None:
            self.load_report, statuses = self.call_agent("poll_load")
            for first_session, status in statuses.items():
                if status is not None:
                    publish_status(self._run_directory / CLUSTER_DIRECTORY, status, first_session)

    def _record_silence(self, method: str, start_s: float, busy_s: float) -> None:
        """Silences add up as the stops of a process do."""
        self._total_silence_s = add_suspension(self._total_silence_s, 0, start_s - self._answer_s)
        self._answer_s = time.monotonic()
        duration_s = self._answer_s - start_s
        silence_s = duration_s - busy_s if duration_s - busy_s >= _MIN_SILENCE_S else 0
        self._total_silence_s = add_suspension(self._total_silence_s, silence_s, duration_s)
        self._longest_silence_s = max(self._longest_silence_s, self._total_silence_s)
        if method not in _SLOW_METHODS:
            self._longest_block_s = max(self._longest_block_s, duration_s)

    def _report_silence(self, report: HostReport) -> None:
        """A long silence makes the run void, and a shorter one makes its timing unreliable."""
        if (silence_s := max(self._longest_silence_s, self._longest_block_s)) > _MAX_SILENCE_S:
            report.failures += [f"its host did not answer for {silence_s:.1f} s"]
        else:
            report.longest_silence_s = self._longest_silence_s

    def _replace_agent(self, clock: Clock) -> bool:
        """Wait for the host to rejoin Ray, record the outage, and return whether it rejoined."""
        if time.monotonic() < self._return_deadline_s:
            _logger.warning("warning: host %s is lost; start Ray on it again", self.address)
        if self.shards and self.load_report is None:
            self.load_report = LoadReport(0, 0.0, [])
            self._reports[-1].failures.append("its host was lost while it offered part of the load")
        has_returned, failure = False, ""
        while not has_returned and time.monotonic() < self._return_deadline_s:
            try:
                has_returned = self._start_replacement()
            except RayError as error:
                cause = str(error).strip().rpartition("\n")[2].strip()
                previous_failure, failure = failure, f": its agent cannot start: {cause}"
                if failure != previous_failure:
                    _logger.warning("warning: host %s%s", self.address, failure)
                time.sleep(_REPLACEMENT_INTERVAL_S)
        report, now_us = self._reports[-1], clock.get_time_us()
        report.unscheduled_faults.append(
            FaultRecord(
                index=-1,
                kind="power_loss",
                nodes=tuple(self.nodes),
                start_us=self._contact_us,
                end_us=None if self._is_stopping() else now_us,
            )
        )
        outcome = (
            f"returned at {now_us / 1e6:.1f} s" if has_returned else f"did not return{failure}"
        )
        report.warnings.append(
            f"host {self.address} was lost at {self._contact_us / 1e6:.1f} s and {outcome}"
        )
        if has_returned:
            self._reports.append(self._create_report())
            self._contact_us = now_us
            self._ray_ids = self._list_ray_ids()
        return has_returned

    def _start_replacement(self) -> bool:
        """Return whether a new agent answered before the deadline. Raise RayError if it died."""
        self._agent = self._replacement_class.remote(*self._agent_arguments)
        probe = self.submit_call("get_time_ns")
        while time.monotonic() < self._return_deadline_s:
            if wait_for_calls([probe], _POLL_INTERVAL_S):
                call_head(lambda: ray.get(probe))
                return True
        return False

    def _list_ray_ids(self) -> set[str]:
        """Each start of Ray on the host has a new id."""
        return {
            host["NodeID"]
            for host in call_head(ray.nodes)
            if host["Alive"] and host["NodeManagerAddress"] == self.address
        }

    def _measure_clock_offset(self) -> int:
        """Return the host's clock minus ours, from the sample with the shortest round trip."""
        samples = []
        for _ in range(_CLOCK_SAMPLE_COUNT):
            before_ns, host_ns, after_ns = (
                time.time_ns(),
                self.call_agent("get_time_ns"),
                time.time_ns(),
            )
            samples.append((after_ns - before_ns, int(host_ns) - (before_ns + after_ns) // 2))
        return min(samples)[1]

    def _download_evidence(self) -> None:
        """A file that several hosts have, such as a snapshot chunk, is downloaded once."""
        batch: list[str] = []
        batch_bytes = 0
        for name, size_bytes in self.call_agent("list_evidence").items():
            if (self._run_directory / name).exists():
                continue
            if size_bytes > TRANSFER_BYTES:
                offsets = range(0, size_bytes, TRANSFER_BYTES)
                self._store_file(name, map(partial(self.call_agent, "read_file", name), offsets))
                continue
            batch.append(name)
            batch_bytes += size_bytes
            if batch_bytes >= TRANSFER_BYTES:
                self._download_batch(batch)
                batch, batch_bytes = [], 0
        self._download_batch(batch)

    def _download_batch(self, names: list[str]) -> None:
        for name, content in zip(names, self.call_agent("read_files", names), strict=True):
            self._store_file(name, [content])

    def _store_file(self, name: str, parts: Iterable[bytes]) -> None:
        path = self._run_directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        partial_path = self._run_directory / f"download-{self.nodes.start}.tmp"
        with partial_path.open("wb") as file:
            file.writelines(parts)
        partial_path.replace(path)

    def _create_report(self) -> HostReport:
        return HostReport(address=self.address, nodes=format_node_set(self.nodes))

    def _is_stopping(self) -> bool:
        return self._return_deadline_s != math.inf
