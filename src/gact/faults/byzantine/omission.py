"""Behaviors that drop or delay messages."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from gact.arrays import BoolArray, IntArray
from gact.core.effects import Broadcast, Effect, Multicast, Send, Transmission
from gact.core.environment import NEVER, Timer
from gact.core.local import get_maximum, look_up, read_exact
from gact.faults.byzantine.wrapper import Attack, Behavior, InnerStep, restrict_recipients
from gact.node.inputs import Input, Submissions
from gact.replication.effects import Resend
from gact.replication.mempool import submit_row
from gact.replication.messages.blocks import Header, Proposal
from gact.replication.messages.clients import Forward
from gact.replication.messages.payloads import PayloadResponse, Piece
from gact.replication.messages.sync import ChunkResponse, SyncResponse
from gact.replication.payloads.dissemination import FETCH_TIMER
from gact.replication.payloads.piece_collections import OWN_PIECES
from gact.replication.sync.catch_up import DOWNLOAD_TIMER
from gact.state import request_row


class SilentNode(Behavior):
    """It does not try to fetch, and holds no commands or payloads that it could not use."""

    def wrap_step(self, attack: Attack, step_inner: InnerStep, event: Input) -> list[Effect]:
        if not self.is_active(attack):
            return step_inner(event)
        if isinstance(event, Submissions):
            return [self.action]
        if isinstance(event, Proposal | Piece):
            parent = attack.replica.tree.find_block(event.header.parent_qc.block_digest)
            event = event.header if parent is None else event
        effects = super().wrap_step(attack, step_inner, event)
        _, end_us = self.find_window_us(attack.environment.now_us)
        for timer in (FETCH_TIMER, DOWNLOAD_TIMER):
            attack.environment[timer] = get_maximum(attack.environment[timer], end_us)
        return effects

    def rewrite_outgoing(self, attack: Attack, effect: Transmission | Resend) -> Sequence[Effect]:
        return ()


class CensoringNode(Behavior):
    """Drops the requests of `sessions` with no `Refusal`, or with `delay_ms` accepts them late."""

    incoming_types, outgoing_types = (Submissions, Forward), ()

    def prepare_behavior(self) -> None:
        self._release_timer = Timer("held_submission")

    def wrap_step(self, attack: Attack, step_inner: InnerStep, event: Input) -> list[Effect]:
        effects = super().wrap_step(attack, step_inner, event)
        environment, timer = attack.environment, self._release_timer
        while attack.behaviors[self] and environment.now_us >= environment[timer]:
            (_, late), *held = attack.behaviors[self]
            attack.behaviors[self] = tuple(held) or None
            environment[timer] = held[0][0] if held else NEVER
            effects = [*effects, *step_inner(late)]
        return effects

    def rewrite_incoming(self, attack: Attack, event: Input) -> Input:
        if isinstance(event, Forward):
            content = self.logic.shared.validator.content
            requests = content.tabulate_requests(event.requests)
            is_censored = self._mark_censored(requests.rows[:, request_row.SESSION])
            if not is_censored.any():
                return event
            late, kept = (
                content.export_requests(requests.select_rows(np.flatnonzero(is_selected)))
                for is_selected in (is_censored, ~is_censored)
            )
            self._hold_input(attack, Forward(late))
            return replace(event, requests=kept)
        if not isinstance(event, Submissions):
            return event
        is_censored = self._mark_censored(event.sessions)
        if not event.submits[is_censored, submit_row.REQUEST_COUNT].any():
            return event
        self._hold_input(attack, event.select_submits(is_censored))
        return event.remove_requests(is_censored)

    def _mark_censored(self, sessions: IntArray) -> BoolArray:
        return np.array([item in self.spec.sessions for item in sessions.tolist()], bool)

    def _hold_input(self, attack: Attack, late: Input) -> None:
        if self.spec.delay_ms is not None:
            due_us = read_exact(attack.environment.now_us) + round(1000 * self.spec.delay_ms)
            held = attack.behaviors[self] = (*(attack.behaviors[self] or ()), (due_us, late))
            attack.environment[self._release_timer] = held[0][0]


class SelectiveSender(Behavior):
    """Sends only to `targets`. The default is a minimal quorum, so that the other nodes lag."""

    def prepare_behavior(self) -> None:
        targets = range(self.config.quorum) if self.targets is None else self.targets
        self._reached = self.addresses - (set(range(self.config.node_count)) - set(targets))
        self._is_reached = tuple(int(item in self._reached) for item in sorted(self.addresses))

    def rewrite_outgoing(self, attack: Attack, effect: Transmission | Resend) -> Sequence[Effect]:
        def is_reached(destination: int) -> bool:
            is_target = bool(look_up(self._is_reached, destination))
            return is_target or destination == attack.environment.node_id

        if isinstance(effect, Send | Resend):
            return (effect,) if is_reached(effect.destination) else ()
        if isinstance(effect, Multicast):
            reached = tuple(filter(is_reached, effect.destinations))
            is_unchanged = len(reached) == len(effect.destinations)
            return (effect if is_unchanged else replace(effect, destinations=reached),)
        return (restrict_recipients(effect, self._reached),)


class PayloadWithholder(Behavior):
    """Votes and sends headers, but gives `targets` (default: all) no payload or snapshot chunk."""

    outgoing_types = (Proposal, Piece, PayloadResponse, SyncResponse, ChunkResponse)

    def prepare_behavior(self) -> None:
        self._denied = self.addresses if self.targets is None else frozenset(self.targets)
        self._served = self.addresses - self._denied

    def may_rewrite(self, effect: Transmission | Resend) -> bool:
        is_piece = isinstance(effect, Resend) and effect.table is OWN_PIECES
        return is_piece or super().may_rewrite(effect)

    def rewrite_outgoing(self, attack: Attack, effect: Transmission | Resend) -> Sequence[Effect]:
        effects = [restrict_recipients(effect, self._served)] if self._served else []
        if isinstance(effect, Broadcast) and isinstance(effect.message, Proposal):
            header = replace(effect, message=effect.message.header)
            effects.append(restrict_recipients(header, self._denied))
        return effects


class SlowLeader(Behavior):
    """Delays each of its proposals; by default, by as much as will not cause a view change.

    Its state is the delayed transmissions, each after its due time.
    """

    timer: Timer

    def prepare_behavior(self) -> None:
        # A view's first round lasts until its second header, and so includes two delays.
        delay_ms, default_us = self.spec.delay_ms, self.config.base_timeout_us * 2 // 5
        self._delay_us = default_us if delay_ms is None else round(delay_ms * 1_000)
        self.timer = Timer("delayed_proposal")

    def may_rewrite(self, effect: Transmission | Resend) -> bool:
        """Only a block's leader broadcasts or multicasts it."""
        return isinstance(effect, Broadcast | Multicast) and isinstance(
            effect.message, Header | Proposal | Piece
        )

    def rewrite_outgoing(self, attack: Attack, effect: Transmission | Resend) -> Sequence[Effect]:
        environment = attack.environment
        due_us = read_exact(environment.now_us) + self._delay_us
        delayed = attack.behaviors[self] = (*(attack.behaviors[self] or ()), (due_us, effect))
        environment[self.timer] = delayed[0][0]
        return ()

    def perform_action(self, attack: Attack) -> Sequence[Effect]:
        delayed = attack.behaviors[self]
        effects = [effect for due_us, effect in delayed if attack.environment.now_us >= due_us]
        delayed = attack.behaviors[self] = delayed[len(effects) :] or None
        attack.environment[self.timer] = delayed[0][0] if delayed else NEVER
        return effects
