"""The node as a step function. It has no clock, no I/O and no randomness."""

from __future__ import annotations  # otherwise each step evaluates those of its closure

from collections.abc import Sequence
from operator import is_
from typing import Any, Protocol

from msgspec import Struct
from msgspec.structs import astuple

from gact.core.effects import Counters, Effect, TraceEvent
from gact.core.environment import Environment, Routine, RoutineResult
from gact.core.local_parameters import SHARED_PARAMETERS, split_parameters, store_local_values
from gact.core.parameters import NodeObservation, Parameters
from gact.guard import decision
from gact.guard.control import ControlState
from gact.guard.policy import Policy
from gact.guard.records import Mode
from gact.node import stopping
from gact.node.client_service import PUBLISHING_VIEW, ClientService
from gact.node.inputs import Input, Start, Submissions, TimerExpiry
from gact.node.interface import NodeStatus
from gact.replication.conflicts import ConflictFoundError
from gact.replication.messages.clients import Forward, ForwardGrant
from gact.replication.messages.restart import ConflictNotice
from gact.replication.observation import join_observation
from gact.replication.replica import Replica, ReplicaState, create_replica_state
from gact.replication.shared import SharedWork

_MIN_REPORTED_LATENESS_MS = 16
_GUARD = Routine("guard", ControlState())
_STATE_FIELDS = slice(-len(ReplicaState.__struct_fields__), None)  # among those of a `Replica`


class NodeState(Struct, frozen=True, cache_hash=True):
    """The guard's state is that of a routine, so nodes can differ in it and still share steps."""

    replica: ReplicaState
    mode: Mode = ControlState().mode.mode
    is_stopped: bool = False  # at a conflict

    def get_status(self) -> NodeStatus:
        replica = self.replica
        return NodeStatus(
            round=replica.entry.round,
            leader=replica.entry.leader,
            committed_height=replica.tree.committed.height,
            mode=self.mode,
            is_caught_up=replica.restart.is_caught_up,
        )


class Logic(Protocol):
    """What a runtime executes for a node. Its states are immutable, hashable and have a status."""

    shared: SharedWork
    policy: Policy

    def create_state(self) -> Any: ...

    def step(self, state: Any, event: Input, environment: Environment) -> tuple[Any, list[Effect]]:
        """Return the next state, and the effects in the order in which they must be performed."""


class CorrectLogic:
    """Joins consensus, the guard and the client service."""

    def __init__(self, shared: SharedWork, policy: Policy) -> None:
        self.shared = shared
        self.policy = policy

    def create_state(self) -> NodeState:
        return NodeState(create_replica_state(self.shared))

    def step(
        self, state: NodeState, event: Input, environment: Environment
    ) -> tuple[NodeState, list[Effect]]:
        shared, previous, mode = self.shared, state.replica, state.mode
        effects: list[Effect] = []
        if state.is_stopped:
            return state, stopping.handle_stopped_event(shared, event, environment)
        if type(event) is Submissions:
            ClientService(shared, previous, environment, effects).handle_submissions(event)
            return state, effects

        def update_parameters(observation: NodeObservation, values: Sequence[int]) -> None:
            nonlocal mode
            effects.extend(_report_lateness(environment))
            mode = self.update_parameters(observation, values, environment, effects)

        fields = astuple(previous)
        replica = Replica(shared, shared.config, environment, effects, update_parameters, *fields)
        handler, is_stopped = shared.protocol.handlers.get(type(event)), False
        try:
            if handler is not None:
                handler(replica, event)
            elif isinstance(event, TimerExpiry):
                effects += _report_lateness(environment)
                shared.protocol.handle_timers(replica)
            elif isinstance(event, Start):
                debts_ms = None if event.nonce is None else event.recovered.counters
                environment.call_routine(_GUARD, self._start_guard, debts_ms, ())
                shared.protocol.start_replica(replica, event.recovered, event.nonce)
                is_stopped = bool(event.recovered.conflict)
            elif isinstance(event, Forward | ForwardGrant):
                ClientService(shared, previous, environment, effects).handle_forward(event)
            elif isinstance(event, ConflictNotice):
                stopping.handle_notice(replica)
        except ConflictFoundError as error:
            effects += stopping.report_stop(replica, error.finding)
            is_stopped = True
        next_fields = astuple(replica)[_STATE_FIELDS]
        if is_stopped:
            effects.append(stopping.stop_node(shared, environment))
            return NodeState(ReplicaState(*next_fields), mode, is_stopped), effects
        if mode == state.mode and all(map(is_, next_fields, fields)):
            return state, effects
        current, view = ReplicaState(*next_fields), replica.entry.view
        has_progressed = (
            current.tree.tip is not previous.tree.tip
            or current.tree.committed is not previous.tree.committed
            or view != previous.entry.view
        )
        if has_progressed and handler is not None and environment[PUBLISHING_VIEW] <= view:
            ClientService(shared, current, environment, effects).publish_progress()
        return NodeState(current, mode), effects

    def update_parameters(
        self,
        shared: NodeObservation,
        values: Sequence[int],
        environment: Environment,
        effects: list[Effect],
    ) -> Mode:
        _, (is_advised, *results), records = environment.call_routine(
            _GUARD, self._run_guard, shared, values, SHARED_PARAMETERS
        )
        store_local_values(results, environment)
        effects += records
        return "advised" if is_advised else "baseline"

    def _start_guard(
        self,
        state: ControlState,
        debts_ms: Counters | None,
        _: Sequence[int],
        environment: Environment,
    ) -> RoutineResult:
        decision.start_guard(self.policy, debts_ms, environment)
        return state, None, (), ()

    def _run_guard(
        self,
        state: ControlState,
        shared: NodeObservation,
        values: Sequence[int],
        environment: Environment,
    ) -> RoutineResult:
        effects: list[Effect] = []
        observation = join_observation(shared, values, environment)
        state, parameters = self.evaluate_guard(state, observation, environment, effects)
        shared_parameters, local_values = split_parameters(parameters)
        return state, shared_parameters, (int(state.mode.mode == "advised"), *local_values), effects

    def evaluate_guard(
        self,
        state: ControlState,
        observation: NodeObservation,
        environment: Environment,
        effects: list[Effect],
    ) -> tuple[ControlState, Parameters]:
        """The only path from advice to consensus. The record precedes the effects it causes."""
        state, record, stores = decision.evaluate_advice(
            self.policy, state, observation, environment
        )
        effects += (*stores, record)
        return state, record.parameters


def _report_lateness(environment: Environment) -> tuple[TraceEvent, ...]:
    """Let the checkers tell a late event from a timer that was set too long."""
    late_us, bound_ms = environment.now_us - environment.deadline_us, _MIN_REPORTED_LATENESS_MS
    while late_us >= 1000 * bound_ms:
        bound_ms *= 2
    return (TraceEvent("timer_late", bound_ms),) if bound_ms > _MIN_REPORTED_LATENESS_MS else ()
