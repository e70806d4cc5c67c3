"""Equivocation: several correct instances that share one identity, one per group of peers."""

from collections.abc import Hashable, Sequence
from dataclasses import replace as rename
from typing import Any, TypeVar, cast

from msgspec.structs import replace

from gact.arrays import IntArray
from gact.consensus.leader import LEADER_TIMER
from gact.consensus.pacemaker import ROUND_START, ROUND_TIMER
from gact.core.effects import Broadcast, Effect, Transmission
from gact.core.environment import (
    NEVER,
    Environment,
    MessageTable,
    Register,
    Routine,
    RoutineFunction,
    Signer,
    Slot,
    Table,
    Variable,
)
from gact.core.hint import ExcessHints
from gact.core.local import look_up
from gact.core.local_parameters import copy_parameters
from gact.core.parameters import NodeObservation
from gact.faults.byzantine.wrapper import Attack, Behavior, InnerStep, restrict_recipients
from gact.guard.records import Mode
from gact.node.inputs import Input, Start, Submissions, TimerExpiry
from gact.node.step import CorrectLogic, NodeState
from gact.node.stopping import NOTICE_TIMER
from gact.replication.conflicts import HAS_SHARED_KEY
from gact.replication.effects import Resend
from gact.replication.messages.blocks import Certificates, Header, Proposal
from gact.replication.messages.payloads import Piece
from gact.replication.messages.restart import PollResult, RestartAnswer
from gact.replication.messages.unions import Encapsulated, PeerMessage
from gact.replication.replica import ReplicaState
from gact.replication.sync.catch_up import DOWNLOAD_TIMER

_ALL_CHANNELS = -1
_NameT = TypeVar("_NameT", bound=Register | Table | Routine | Slot[Any] | Variable[Any])


class _Names(dict[Any, Any]):
    """One instance's own registers and tables, by those that the node's code names."""

    def __missing__(self, item: _NameT) -> _NameT:
        changes: dict[str, Any] = {"has_mailbox": False} if isinstance(item, Routine) else {}
        own = self[item] = rename(item, name=f"twin_{item.name}", **changes)
        return own


class _TwinEnvironment(Environment):
    """The node's environment with separate registers and tables, and with no hints."""

    def __init__(self, attack: Attack, names: _Names) -> None:
        inner = attack.environment
        self._inner, self._names, self._first_instance = inner, names, attack.node
        self.node_id, self.now_us, self.sender = inner.node_id, inner.now_us, inner.sender
        self.deadline_us, self.share_signer = NEVER, inner.share_signer

    def copy_parameters(self) -> Mode:
        """Copy the first instance's parameters, and return its mode."""
        copy_parameters(self._inner, self)
        return self._first_instance.mode

    def __getitem__(self, register: Register) -> int:
        return self._inner[self._names[register]]

    def __setitem__(self, register: Register, value: int) -> None:
        self._inner[self._names[register]] = value

    def call_routine(
        self,
        routine: Routine,
        function: RoutineFunction,
        item: Hashable,
        arguments: Sequence[int],
        output: Variable[Any] | None = None,
    ) -> tuple[Any, Sequence[int], Sequence[Effect]]:
        output = output and self._names[output]
        return self._inner.call_routine(self._names[routine], function, item, arguments, output)

    def load_variable(self, variable: Variable[Any]) -> Any:
        return self._inner.load_variable(self._names[variable])

    def store_variable(self, variable: Variable[Any], value: Any) -> None:
        self._inner.store_variable(self._names[variable], value)

    def get_signer(self) -> Signer:
        return self._inner.get_signer()

    def load_slot(self, slot: Slot[Any]) -> Any:
        return self._inner.load_slot(self._names[slot])

    def store_slot(self, slot: Slot[Any], value: Any) -> None:
        self._inner.store_slot(self._names[slot], value)

    def load_value(self, table: Table, index: int) -> int:
        return self._inner.load_value(self._names[table], index)

    def store_value(self, table: Table, index: int, value: int) -> None:
        self._inner.store_value(self._names[table], index, value)

    def clear_table(self, table: Table) -> None:
        self._inner.clear_table(self._names[table])

    def read_table(self, table: Table) -> IntArray:
        return self._inner.read_table(self._names[table])

    def retain_message(self, table: MessageTable, index: int) -> None:
        self._inner.retain_message(self._names[table], index)

    def read_share(self, table: MessageTable, index: int) -> tuple[bytes, bytes]:
        return self._inner.read_share(self._names[table], index)

    def aggregate_shares(self, table: MessageTable, indexes: IntArray) -> bytes:
        return self._inner.aggregate_shares(self._names[table], indexes)

    def take_hints(self) -> tuple[tuple[Any, ...], tuple[int, ...], ExcessHints]:
        return (), (), ExcessHints()


class _TwinLogic(CorrectLogic):
    """An instance with no guard of its own."""

    def update_parameters(
        self,
        shared: NodeObservation,
        values: Sequence[int],
        environment: Environment,
        effects: list[Effect],
    ) -> Mode:
        return cast(_TwinEnvironment, environment).copy_parameters()


def _share_blocks(source: ReplicaState, state: NodeState, environment: Environment) -> NodeState:
    """An instance that lacks a certified block takes it from `source`, instead of the network."""
    replica = state.replica
    is_lagging = replica.tree.tip.round < replica.entry.high_qc.round
    if not is_lagging or source.tree.tip.digest != replica.entry.high_qc.block_digest:
        return state
    environment[DOWNLOAD_TIMER] = NEVER
    return replace(state, replica=replace(replica, tree=source.tree, orphans=source.orphans))


def _ignore_rollback(state: NodeState) -> NodeState:
    """An attacker does not abstain because a peer has shown its forgotten votes."""
    if state.replica.restart.stored_vote_round is None:
        return state
    restart = replace(state.replica.restart, stored_vote_round=None, is_rolled_back=False)
    return replace(state, replica=replace(state.replica, restart=restart))


class EquivocatingNode(Behavior):
    """Instance k is connected to group k, to instance k of each colluder, and to nodes in no group.

    Only instance 0 has a disk, a trace and a guard. The behavior's state is that of the others.
    They start as copies of instance 0 at the window's first input, and end with the window.
    """

    def prepare_behavior(self) -> None:
        self._twin_logic = _TwinLogic(self.logic.shared, self.logic.policy)
        colluders = self.nodes
        others = tuple(sorted(set(range(self.config.node_count)) - colluders))
        middle = len(others) // 2
        groups = list(self.groups) or [
            others[middle:],
            others[:middle],
        ]
        channels = {node: index for index, group in enumerate(groups) for node in group}
        channels |= dict.fromkeys(colluders, 0)
        self._channels = tuple(channels.get(item, _ALL_CHANNELS) for item in sorted(self.addresses))
        self._shared_channels = tuple(
            0 if item in colluders else _ALL_CHANNELS for item in sorted(self.addresses)
        )
        self._peers = [
            frozenset(item for item in self.addresses if channels.get(item, index) == index)
            - colluders
            for index in range(len(groups))
        ]
        self._names = [_Names() for _ in groups[1:]]

    def wrap_step(self, attack: Attack, step_inner: InnerStep, event: Input) -> list[Effect]:
        if not self.is_active(attack):
            self._end_instances(attack)
            return step_inner(event)
        if attack.replica.restart.stored_vote_round is not None:
            attack.node = _ignore_rollback(attack.node)
        if attack.behaviors[self] is None:
            self._start_instances(attack)
        events = self._route_input(attack, event)
        outputs = [[] if events[0] is None else step_inner(events[0])]
        states: list[NodeState] = list(attack.behaviors[self])
        for index, (names, own_event) in enumerate(zip(self._names, events[1:], strict=True)):
            effects: list[Effect] = []
            if own_event is not None:
                environment = _TwinEnvironment(attack, names)
                states[index], effects = self._twin_logic.step(
                    _ignore_rollback(states[index]), own_event, environment
                )
                states[index] = _share_blocks(attack.replica, states[index], environment)
            outputs.append(effects)
        attack.behaviors[self] = tuple(states)
        return [
            routed
            for channel, effects in enumerate(outputs)
            for effect in effects
            for routed in self._route_effect(channel, effect)
        ]

    def _start_instances(self, attack: Attack) -> None:
        attack.behaviors[self] = (attack.node,) * len(self._names)
        attack.environment[HAS_SHARED_KEY] = 1
        for names in self._names:
            _TwinEnvironment(attack, names).copy_parameters()
            for register in (ROUND_START, ROUND_TIMER, LEADER_TIMER, HAS_SHARED_KEY):
                attack.environment[names[register]] = attack.environment[register]

    def _end_instances(self, attack: Attack) -> None:
        if attack.behaviors[self] is not None:
            attack.behaviors[self] = None
            for names in self._names:
                for timer in (*self.logic.shared.protocol.timers, NOTICE_TIMER):
                    attack.environment[names[timer]] = NEVER

    def _route_input(self, attack: Attack, event: Input) -> list[Input | None]:
        """Return what each instance receives."""
        channel = _ALL_CHANNELS
        if isinstance(event, Encapsulated):
            channel, event = event.channel, event.message
        elif isinstance(event, Submissions):
            # Only instance 0 receives from even sessions, so that the instances' blocks differ.
            odd = event.select_submits(event.sessions % 2 == 1)
            return [event, *[odd] * len(self._names)]
        elif not isinstance(event, Start | TimerExpiry):
            # With the default groups, each instance gets all correct leaders' blocks.
            is_shared = not self.spec.groups and isinstance(
                event, Header | Proposal | Piece | Certificates
            )
            sender = attack.environment.sender
            channel = int(look_up(self._shared_channels if is_shared else self._channels, sender))
        if isinstance(event, RestartAnswer | PollResult):
            channel = _ALL_CHANNELS  # no group holds the quorum of answers that an instance needs
        indexes = range(len(self._peers))
        return [event if channel in (_ALL_CHANNELS, index) else None for index in indexes]

    def _route_effect(self, channel: int, effect: Effect) -> list[Effect]:
        if isinstance(effect, Resend):
            return [restrict_recipients(effect, self._peers[0] | self.nodes)]
        if not isinstance(effect, Transmission):
            return [] if channel else [effect]
        message, private = effect.message, effect
        if channel and isinstance(message, PeerMessage):
            private = replace(effect, message=Encapsulated(channel, message))
        is_rival = (
            channel and isinstance(effect, Broadcast) and isinstance(message, Header | Proposal)
        )
        return [
            *([self.action] if is_rival else []),
            restrict_recipients(effect, self._peers[channel]),
            restrict_recipients(private, self.nodes),
        ]
