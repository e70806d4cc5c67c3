"""The step function that lets behaviors intercept a node's messages during their time windows.

All nodes of an experiment run it. A behavior asks whether the node is one of its own only where
that changes the step, so in the simulator Byzantine and correct nodes share all other steps.
"""

from __future__ import annotations  # otherwise each step evaluates those of its closure

from bisect import bisect
from collections.abc import Callable, Hashable, Sequence
from functools import partial
from itertools import chain
from operator import countOf
from typing import Any, ClassVar, TypeVar, final

from msgspec import Struct
from msgspec.structs import replace

from gact.core.effects import Effect, Relay, TraceEvent, Transmission
from gact.core.environment import NEVER, Environment, Timer
from gact.core.local import look_up
from gact.node.inputs import Input, Start, TimerExpiry
from gact.node.interface import NodeStatus
from gact.node.step import CorrectLogic, NodeState
from gact.replication.effects import Resend
from gact.replication.replica import ReplicaState
from gact.replication.shared import SharedWork
from gact.spec.schedule import ByzantineEntry
from gact.units import convert_to_us


class ByzantineState(Struct, frozen=True):
    """It replaces a `NodeState` while any behavior has a state."""

    node: NodeState
    behaviors: tuple[Hashable, ...]

    def get_status(self) -> NodeStatus:
        return self.node.get_status()


class Attack(Struct):
    """All that a behavior has during one step: its own node's state and environment."""

    environment: Environment
    node: NodeState
    behaviors: dict[Behavior, Any]  # each one's own immutable state, at first None

    @property
    def replica(self) -> ReplicaState:
        return self.node.replica


_Outgoing = Transmission | Resend
InnerStep = Callable[[Input], list[Effect]]
_EffectT = TypeVar("_EffectT", bound=Transmission | Resend)


class Behavior:
    """One `[[byzantine]]` entry. A subclass overrides the hooks; they run only in its windows."""

    incoming_types: ClassVar[tuple[type, ...]] = ()  # what `rewrite_incoming` may change
    outgoing_types: ClassVar[tuple[type, ...]] = (object,)  # of messages, for `rewrite_outgoing`

    def __init__(self, logic: CorrectLogic, index: int, entry: ByzantineEntry) -> None:
        self.logic, self.spec, self.groups = logic, entry.spec, entry.groups
        self.config = logic.shared.config
        self.addresses = frozenset(range(self.config.node_count + self.config.session_count))
        self.targets, self.nodes = entry.targets, frozenset(entry.nodes)
        self._is_member = tuple(int(node in self.nodes) for node in range(self.config.node_count))
        self.bounds_us = [convert_to_us(time_s) for time_s in chain(*entry.windows_s)]
        self.action = TraceEvent("byzantine_action", index)  # traced once per changed event
        self.timer: Timer | None = None  # when `perform_action` is due, even after the window
        self.prepare_behavior()

    def prepare_behavior(self) -> None:
        """Derive what the hooks need from the entry."""

    def rewrite_incoming(self, attack: Attack, event: Input) -> Input:
        return event

    def rewrite_outgoing(self, attack: Attack, effect: Transmission | Resend) -> Sequence[Effect]:
        return (effect,)

    def perform_action(self, attack: Attack) -> Sequence[Effect]:
        return ()

    def may_rewrite(self, effect: Transmission | Resend) -> bool:
        message = None if isinstance(effect, Resend) else effect.message
        return isinstance(message, self.outgoing_types)

    def is_member(self, attack: Attack, multiplier: int = 1) -> bool:
        """Return whether the entry names this node, and `multiplier` is not 0, with one query."""
        return bool(look_up(self._is_member, attack.environment.node_id) * multiplier)

    def is_active(self, attack: Attack, multiplier: int = 1) -> bool:
        return self.is_open(attack.environment.now_us) and self.is_member(attack, multiplier)

    def is_open(self, time_us: int) -> bool:
        return bisect(self.bounds_us, time_us) % 2 == 1

    def find_window_us(self, time_us: int) -> tuple[int, int]:
        """Return the first window that ends after `time_us`."""
        index = bisect(self.bounds_us, time_us) & ~1
        start_us, end_us = self.bounds_us[index : index + 2] or (NEVER, NEVER)
        return start_us, end_us

    def wrap_step(self, attack: Attack, step_inner: InnerStep, event: Input) -> list[Effect]:
        received = event
        if isinstance(event, self.incoming_types) and self.is_active(attack):
            received = self.rewrite_incoming(attack, event)
        has_acted = received is not event
        effects: list[Effect] = []
        for effect in step_inner(received):
            if (
                isinstance(effect, _Outgoing)
                and self.may_rewrite(effect)
                and self.is_active(attack, _count_relayed_copies(effect))
            ):
                rewritten = self.rewrite_outgoing(attack, effect)
                has_acted = has_acted or len(rewritten) != 1 or rewritten[0] is not effect
                effects += rewritten
            else:
                effects.append(effect)
        return [self.action, *effects] if has_acted else effects

    @final
    def run_step(self, attack: Attack, step_inner: InnerStep, event: Input) -> list[Effect]:
        """Handle `timer` outside `wrap_step`: an unhandled timer would expire again at once."""
        effects = self.wrap_step(attack, step_inner, event)
        environment, timer = attack.environment, self.timer
        is_due = (
            timer and isinstance(event, TimerExpiry) and environment.now_us >= environment[timer]
        )
        if is_due and (added := self.perform_action(attack)):
            is_traced = bool(effects) and effects[0] is self.action
            return [*effects, *added] if is_traced else [self.action, *effects, *added]
        return effects


def _count_relayed_copies(effect: Transmission | Resend) -> int:
    """Only a `Relay` can have no destination. Return 1 for any other effect."""
    return effect.stop - effect.start if isinstance(effect, Relay) else 1


class Periods:
    """The behaviors that a step consults before the first of `bounds_us`, and from each one on."""

    def __init__(self, behaviors: Sequence[Behavior]) -> None:
        self.behaviors = behaviors
        self.bounds_us = sorted({time_us for x in behaviors for time_us in x.bounds_us})
        self.open_behaviors = [
            [item for item in behaviors if item.is_open(time_us)]
            for time_us in (-1, *self.bounds_us)
        ]
        # A timer may also expire after its behavior's window.
        self.timed_behaviors = [
            [item for item in behaviors if item.timer or item in open_behaviors]
            for open_behaviors in self.open_behaviors
        ]


class ByzantineLogic:
    """Implements `Logic`. The first behavior is the innermost."""

    def __init__(self, logic: CorrectLogic, behaviors: Sequence[Behavior]) -> None:
        self.shared: SharedWork = logic.shared
        self.policy = logic.policy
        self._logic = logic
        self.periods = Periods(behaviors)  # a simulation's fork replaces them

    def create_state(self) -> NodeState:
        return self._logic.create_state()

    def step(
        self, state: NodeState | ByzantineState, event: Input, environment: Environment
    ) -> tuple[NodeState | ByzantineState, list[Effect]]:
        periods = self.periods
        behaviors = periods.behaviors
        if isinstance(state, ByzantineState):
            node, states = state.node, dict(zip(behaviors, state.behaviors, strict=True))
        else:
            if type(event) is not Start:  # it arms the behaviors' timers
                period = bisect(periods.bounds_us, environment.now_us)
                is_timer = type(event) is TimerExpiry
                behaviors = (periods.timed_behaviors if is_timer else periods.open_behaviors)[
                    period
                ]
                if not behaviors:
                    return self._logic.step(state, event, environment)
            node, states = state, dict.fromkeys(periods.behaviors)
        attack = Attack(environment, node, states)

        def step_node(event: Input) -> list[Effect]:
            attack.node, effects = self._logic.step(attack.node, event, environment)
            return effects

        step: InnerStep = step_node
        for behavior in behaviors:
            step = partial(behavior.run_step, attack, step)
        effects = step(event)
        if countOf(states.values(), None) == len(states):
            return attack.node, effects
        return ByzantineState(attack.node, tuple(states.values())), effects


def restrict_recipients(effect: _EffectT, recipients: frozenset[int]) -> _EffectT:
    if effect.recipients is not None:
        recipients &= effect.recipients
    return replace(effect, recipients=recipients)
