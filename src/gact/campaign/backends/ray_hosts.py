"""The hosts of a Ray cluster, each with an agent, and whether they answer.

A host that loses power closes no connection. Ray declares it dead only after a minute.
"""

import threading
from concurrent.futures import Future, wait
from contextlib import suppress
from math import inf
from typing import Any

import ray
from ray.exceptions import RayError
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

from gact.campaign.backends.ray_demand import CoreDemand
from gact.campaign.backends.ray_task import JobAgent
from gact.campaign.estimates.resources import Capacity
from gact.campaign.scheduling.hosts import HostState
from gact.errors import RunError
from gact.runtime.ray_head import is_head_lost, require_head
from gact.system import Stopwatch

_REFRESH_INTERVAL_S = 2.0
_POLL_INTERVAL_S = 1.0
_SILENCE_TIMEOUT_S = 8.0
_TICK_INTERVAL_S = 0.1
_CLOSE_TIMEOUT_S = 1.0
_KEY_TIMEOUT_S = 60.0
# The scheduler accounts for the cores, so that a job can be preempted without a round trip.
_AgentActor: Any = ray.remote(num_cpus=0)(JobAgent)


def describe_agent_loss(error: BaseException) -> str:
    cause = str(error).strip().rpartition("\n")[2].strip()
    return f"its host was lost, or its agent: {cause or type(error).__name__}"


class RemoteHost:
    def __init__(self, host_id: str, capacity: Capacity) -> None:
        self.capacity = capacity
        self.progress: dict[int, tuple[float, float]] = {}  # by the key of an execution
        self.last_answer_s = -inf
        self._id = host_id
        self._lock = threading.Lock()
        self._agent, self._public_key = self._create_agent()
        self._death_s = inf  # when its agent was found dead
        self._now_s = self._next_poll_s = 0.0
        self._poll: Future[dict[int, tuple[float, float]]] | None = None

    def get_agent(self) -> tuple[Any, Future[bytes]]:
        """Return the agent and its public key. Replace an agent that has died.

        If the new one cannot start, its jobs say why.
        """
        with self._lock:
            if self._death_s < inf:
                self._agent, self._public_key = self._create_agent()
                self._death_s, self._poll = inf, None
            return self._agent, self._public_key

    def wait_for_key(self, agent: Any, public_key: Future[bytes]) -> bytes:
        """This waits only for an agent that is starting."""
        try:
            return public_key.result(_KEY_TIMEOUT_S)
        except (RayError, TimeoutError) as error:
            self.report_death(agent)
            raise RunError(describe_agent_loss(error)) from None

    def report_death(self, agent: Any) -> None:
        if agent is self._agent:
            self._death_s = min(self._death_s, self._now_s)

    def poll_agent(self, now_s: float) -> None:
        with self._lock:
            self._now_s = now_s
            if self._poll is not None and self._poll.done():
                if self._poll.exception() is None:
                    self.progress, self.last_answer_s = self._poll.result(), now_s
                else:
                    self.report_death(self._agent)
                self._poll = None
            if now_s > self._death_s + 2 * _REFRESH_INTERVAL_S:  # Ray still lists the host
                self.last_answer_s = now_s
            elif self._poll is None and now_s >= self._next_poll_s:
                self._poll = self._agent.report_progress.remote().future()
                self._next_poll_s = now_s + _POLL_INTERVAL_S

    def close_agent(self) -> Future[None]:
        future: Future[None] = self._agent.close.remote().future()
        return future

    def _create_agent(self) -> tuple[Any, Future[bytes]]:
        strategy = NodeAffinitySchedulingStrategy(self._id, soft=False)
        agent = _AgentActor.options(scheduling_strategy=strategy).remote()
        return agent, agent.get_public_key.remote().future()


class AgentMonitor:
    """A thread lists and polls the hosts. Its clock stops while this process is suspended."""

    def __init__(self) -> None:
        self.requested_core_count = 0
        self._hosts: dict[str, RemoteHost] = {}
        self._listed_hosts = self._hosts  # as of the latest `list_states`
        self._now_s = 0.0
        self._error: Exception | None = None
        self._is_closed = threading.Event()
        self._refresh_hosts()
        threading.Thread(target=self._monitor_hosts, daemon=True).start()
        self._publisher = threading.Thread(target=self._publish_demand, daemon=True)
        self._publisher.start()

    def list_states(self) -> dict[str, HostState]:
        require_head()
        if self._error is not None:
            raise RunError(f"the connection to the Ray cluster failed: {self._error}")
        self._listed_hosts = self._hosts
        return {
            host_id: HostState(host.capacity, self._is_silent(host))
            for host_id, host in self._listed_hosts.items()
        }

    def get_host(self, host_id: str) -> RemoteHost:
        return self._listed_hosts[host_id]

    def close(self) -> None:
        """Let the agents delete their files. Ray ends an actor that has no handle left."""
        self._is_closed.set()
        hosts, self._hosts, self._listed_hosts = self._hosts, {}, {}
        if is_head_lost():
            return
        closings = [(host, host.close_agent()) for host in hosts.values()]
        wait([future for host, future in closings if not self._is_silent(host)], _CLOSE_TIMEOUT_S)
        self._publisher.join(_SILENCE_TIMEOUT_S)  # a later live run needs the CPUs

    def _is_silent(self, host: RemoteHost) -> bool:
        return self._now_s - host.last_answer_s > _SILENCE_TIMEOUT_S

    def _refresh_hosts(self) -> None:
        self._hosts = {
            host["NodeID"]: self._hosts.get(host["NodeID"])
            or RemoteHost(
                host["NodeID"],
                Capacity(*(int(resources.get(name, 0)) for name in ("CPU", "memory", "GPU"))),
            )
            for host in ray.nodes()  # type: ignore[no-untyped-call]
            if host["Alive"] and (resources := host["Resources"]).get("CPU", 0) >= 1
        }

    def _publish_demand(self) -> None:
        """Each group costs a call to the head, which must not delay the polls of the hosts."""
        demand = CoreDemand()
        with suppress(Exception):  # `_monitor_hosts` reports a lost connection
            while not self._is_closed.wait(_POLL_INTERVAL_S):
                available_count = sum(host.capacity.core_count for host in self._hosts.values())
                demand.set_core_count(self.requested_core_count, available_count)
            demand.set_core_count(0, 0)

    def _monitor_hosts(self) -> None:
        stopwatch, refresh_s = Stopwatch(), 0.0
        try:
            while not self._is_closed.wait(_TICK_INTERVAL_S):
                self._now_s = stopwatch.read_elapsed_s()
                if self._now_s >= refresh_s + _REFRESH_INTERVAL_S:
                    self._refresh_hosts()
                    refresh_s = self._now_s
                for host in self._hosts.values():
                    host.poll_agent(self._now_s)
        except Exception as error:
            self._error = error
