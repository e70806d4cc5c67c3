"""Executes one node's step function on plain integers, for a live process and for replay."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np

from gact.arrays import IntArray
from gact.core.config import NO_NODE
from gact.core.effects import (
    Broadcast,
    Effect,
    Multicast,
    Relay,
    Send,
    Transmission,
)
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
    Timer,
    Variable,
)
from gact.core.hint import ExcessHints
from gact.core.local import check_index, check_integer, check_integers
from gact.guard.hints import ReceivedHint, separate_omissions
from gact.node.inputs import Input, Start, TimerExpiry, tabulate_submits
from gact.node.interface import NodeStatus
from gact.node.step import Logic
from gact.node.submit_inbox import SubmitInbox
from gact.replication.effects import Resend
from gact.replication.messages.clients import Submit
from gact.replication.messages.unions import Message
from gact.replication.records import RecoveredState


class _Scope:
    """The storage of a node's step function, or of one of its routines."""

    def __init__(self, routine: Routine) -> None:
        self.state, self.has_mailbox = routine.initial, routine.has_mailbox
        self.registers: dict[Register | Variable[Any], Any] = {}  # those that were written
        self.tables: defaultdict[Table, dict[int, Any]] = defaultdict(dict)
        self.children: dict[Routine, _Scope] = {}


class NodeEnvironment(Environment):
    """Holds one node's registers, tables and bounded mailbox between its steps."""

    def __init__(self, node_id: int, logic: Logic, signer: Signer) -> None:
        self.node_id, self.now_us, self.sender, self.deadline_us = node_id, 0, NO_NODE, NEVER
        self.share_signer = signer
        self.event: Input | None = None
        self.scope = _Scope(Routine("step"))
        self._scheme, self._node_count = logic.shared.scheme, logic.shared.config.node_count
        self._slots: dict[Slot[Any], Any] = {}
        self._call_hint_count = 2 * logic.policy.spec.max_hint_count
        self._hints: tuple[ReceivedHint, ...] = ()
        self._arrivals_us: tuple[int, ...] = ()

    def __getitem__(self, register: Register) -> int:
        value: int = self.scope.registers.get(register, register.initial)
        return value

    def __setitem__(self, register: Register, value: int) -> None:
        self.scope.registers[register] = check_integer(value)

    def call_routine(
        self,
        routine: Routine,
        function: RoutineFunction,
        item: Hashable,
        arguments: Sequence[int],
        output: Variable[Any] | None = None,
    ) -> tuple[Any, Sequence[int], Sequence[Effect]]:
        caller = self.scope
        scope = caller.children.get(routine) or caller.children.setdefault(routine, _Scope(routine))
        arguments, self.scope = check_integers(arguments), scope
        try:
            scope.state, value, results, effects = function(scope.state, item, arguments, self)
        finally:
            self.scope = caller
        if output is not None:
            caller.registers[output], value = value, None
        return value, check_integers(results), effects

    def load_variable(self, variable: Variable[Any]) -> Any:
        return self.scope.registers.get(variable, variable.initial)

    def store_variable(self, variable: Variable[Any], value: Any) -> None:
        self.scope.registers[variable] = value

    def get_signer(self) -> Signer:
        return self.share_signer

    def load_slot(self, slot: Slot[Any]) -> Any:
        return self._slots.get(slot, slot.initial)

    def store_slot(self, slot: Slot[Any], value: Any) -> None:
        self._slots[slot] = value

    def load_value(self, table: Table, index: int) -> Any:
        return self.scope.tables[table].get(check_index(index, table.size or self._node_count), 0)

    def store_value(self, table: Table, index: int, value: int) -> None:
        index = check_index(index, table.size or self._node_count)
        self.scope.tables[table][index] = check_integer(value)

    def clear_table(self, table: Table) -> None:
        self.scope.tables[table].clear()

    def read_table(self, table: Table) -> IntArray:
        values, stored = (
            np.zeros(table.size or self._node_count, np.int64),
            self.scope.tables[table],
        )
        values[list(stored)] = list(stored.values())
        return values

    def retain_message(self, table: MessageTable, index: int) -> None:
        index = check_index(index, table.size or self._node_count)
        self.scope.tables[table][index] = table.select_retained(self.event)

    def read_share(self, table: MessageTable, index: int) -> tuple[bytes, bytes]:
        share, signature = self.scope.tables[table][index]
        return share, signature

    def aggregate_shares(self, table: MessageTable, indexes: IntArray) -> bytes:
        retained = self.scope.tables[table]
        return self._scheme.aggregate([retained[index][0] for index in indexes.tolist()])

    def deliver_hint(self, arrival_us: int, hint: ReceivedHint) -> None:
        """Queue `hint` for the first evaluation at or after `arrival_us`.

        The mailbox is FIFO: a hint arrives no earlier than those queued before it. A live node's
        link bounds the hints per evaluation. Simultaneous ones beyond a call's are only counted.
        """
        arrival_us = max((arrival_us, *self._arrivals_us[-1:]))
        recent = self._hints[bisect_left(self._arrivals_us, arrival_us) :][-self._call_hint_count :]
        has_count = bool(recent) and recent[-1].omitted_count > 0 and not recent[-1].raw
        is_full = sum(not item.omitted_count for item in recent) == self._call_hint_count
        if has_count and not hint.omitted_count:
            count = recent[-1].omitted_count + 1
            self._hints = (*self._hints[:-1], ReceivedHint(b"", None, "", omitted_count=count))
            return
        if is_full and not hint.omitted_count:
            hint = ReceivedHint(b"", None, "", omitted_count=1)
        self._hints += (hint,)
        self._arrivals_us += (arrival_us,)

    def take_hints(self) -> tuple[tuple[ReceivedHint, ...], tuple[int, ...], ExcessHints]:
        if not self.scope.has_mailbox:
            return (), (), ExcessHints()
        hints, arrivals_us = self._hints, self._arrivals_us
        count = bisect_right(arrivals_us, self.now_us)
        self._hints, self._arrivals_us = hints[count:], arrivals_us[count:]
        return separate_omissions(hints[:count], arrivals_us[:count])


class Node:
    """Implements `NodeInterface`. It transmits only by `Send`, `Multicast` and `Broadcast`."""

    def __init__(self, node_id: int, logic: Logic, signer: Signer, submit_wait_us: int = 0) -> None:
        self.logic = logic
        self._inbox = SubmitInbox(logic.shared.config, submit_wait_us)
        self.state = logic.create_state()
        self.environment = NodeEnvironment(node_id, logic, signer)
        self.deadline_us = NEVER
        self._timers: list[Register] = []
        self._register_count = 0

    def start(self, now_us: int, recovered: RecoveredState, nonce: bytes | None) -> list[Effect]:
        return self._execute_step(now_us, NO_NODE, Start(recovered, nonce))

    def handle_message(self, now_us: int, sender: int, message: Message) -> list[Effect]:
        session = sender - self.logic.shared.config.node_count
        if session < 0:
            return self._execute_step(now_us, sender, message)
        if isinstance(message, Submit):
            self._inbox.add_submit(now_us, session, message)
            if now_us >= self._inbox.due_us:
                return self._handle_submits(now_us)
            self.deadline_us = min(self.deadline_us, self._inbox.due_us)
        return []

    def handle_timer(self, now_us: int) -> list[Effect]:
        """Every proposal starts at a timer, so none misses a waiting submit."""
        effects = []
        if self._inbox.due_us < NEVER:
            effects = self._handle_submits(now_us)
            if now_us < self.deadline_us:
                return effects
        return effects + self._execute_step(now_us, NO_NODE, TimerExpiry())

    def deliver_hint(self, arrival_us: int, hint: ReceivedHint) -> None:
        self.environment.deliver_hint(arrival_us, hint)

    def get_status(self) -> NodeStatus:
        status: NodeStatus = self.state.get_status()
        return status

    def _handle_submits(self, now_us: int) -> list[Effect]:
        shared, submits = self.logic.shared, self._inbox.take_submits()
        submissions = tabulate_submits(shared.validator.content, submits)
        return self._execute_step(now_us, shared.config.node_count + submits[0][0], submissions)

    def _execute_step(self, now_us: int, sender: int, event: Input) -> list[Effect]:
        environment = self.environment
        environment.now_us, environment.sender, environment.event = now_us, sender, event
        self.state, effects = self.logic.step(self.state, event, environment)
        environment.event = None
        registers = environment.scope.registers
        if len(registers) != self._register_count:
            self._register_count = len(registers)
            self._timers = [register for register in registers if isinstance(register, Timer)]
        environment.deadline_us = min((NEVER, *map(registers.__getitem__, self._timers)))
        self.deadline_us = min(environment.deadline_us, self._inbox.due_us)
        return [item for item in map(self._resolve_effect, effects) if item is not None]

    def _resolve_effect(self, effect: Effect) -> Effect | None:
        if isinstance(effect, Resend):
            message = self.environment.load_value(effect.table, effect.index)
            effect = Send(effect.destination, message, recipients=effect.recipients)
        if not isinstance(effect, Transmission):
            return effect
        node_id, recipients = self.environment.node_id, effect.recipients
        if isinstance(effect, Relay):
            group = effect.members[effect.start : effect.stop]
            nodes = [node for node in group if node not in (node_id, effect.source)]
        elif recipients is None:
            return effect
        elif isinstance(effect, Broadcast):
            nodes = [*range(node_id + 1, self.logic.shared.config.node_count), *range(node_id)]
        else:
            nodes = [effect.destination] if isinstance(effect, Send) else [*effect.destinations]
        nodes = [node for node in nodes if recipients is None or node in recipients]
        return Multicast(tuple(nodes), effect.message) if nodes else None
