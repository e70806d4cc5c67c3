"""Behaviors that send extra messages at a fixed rate."""

from collections.abc import Sequence
from typing import get_args

from gact.consensus import suspicion
from gact.consensus.safety_rules import sign_signal
from gact.core.effects import Effect, Multicast, Transmission
from gact.core.environment import NEVER, MessageTable, Register, Timer
from gact.core.local import get_maximum, look_up
from gact.faults.byzantine.wrapper import Attack, Behavior, InnerStep
from gact.node.inputs import Input, Start
from gact.replication.effects import Resend
from gact.replication.messages.rounds import AbstentionNotice, Timeout
from gact.replication.messages.unions import PeerMessage, ShareMessage
from gact.replication.quorum.statements import (
    build_abstention_statement,
    build_timeout_statement,
    sign_statement,
)

_DEFAULT_RATE_PER_S = 10.0
_MAX_INTERVAL_US = NEVER // 2  # longer than any run, and a time plus it still fits in 64 bits
_STORED_MESSAGE_COUNT = 16
# Slot k is replaced every 2**(k + 1) messages, so that all ages are represented.
_SLOTS = tuple((n & -n).bit_length() - 1 for n in range(1, 2 ** (_STORED_MESSAGE_COUNT - 1) + 1))
_LEHMER_MODULUS, _LEHMER_MULTIPLIER = 2**31 - 1, 48_271


class _Flooder(Behavior):
    timer: Timer

    def prepare_behavior(self) -> None:
        interval_us = 1e6 / (self.spec.rate_per_s or _DEFAULT_RATE_PER_S)
        self._interval_us = round(min(interval_us, _MAX_INTERVAL_US))
        self.timer = Timer("flood")

    def build_flood(self, attack: Attack) -> Sequence[Effect]:
        raise NotImplementedError

    def wrap_step(self, attack: Attack, step_inner: InnerStep, event: Input) -> list[Effect]:
        if isinstance(event, Start) and self.is_member(attack):
            attack.environment[self.timer] = self.find_window_us(attack.environment.now_us)[0]
        return super().wrap_step(attack, step_inner, event)

    def perform_action(self, attack: Attack) -> Sequence[Effect]:
        if not self.is_active(attack):
            attack.environment[self.timer] = self.find_window_us(attack.environment.now_us)[0]
            return ()
        attack.environment[self.timer] = attack.environment.now_us + self._interval_us
        return self.build_flood(attack)


class TimeoutFlooder(_Flooder):
    """Keeps voting, while it signs timeouts for the current view and for ever later ones.

    They go to `targets`; by default, to the current view's collectors.
    """

    outgoing_types = ()

    def build_flood(self, attack: Attack) -> Sequence[Effect]:
        environment, entry, targets = attack.environment, attack.replica.entry, self.targets
        count = int((environment.now_us - self.bounds_us[0]) // self._interval_us) + 1
        last_round = self.config.views.get_last_round(entry.view + count % 2 * count)
        statement = build_timeout_statement(self.config.cluster_id, last_round, entry.high_qc.round)
        signatures = sign_statement(environment.share_signer, statement)
        if targets is None:
            targets = self.logic.shared.schedule.list_collectors(entry.view, attempt=0)
        return (Multicast(targets, Timeout(last_round, entry.certificates, *signatures)),)


class FalseAccuser(_Flooder):
    """Keeps voting, while it claims to abstain, and suspects each leader outside its entry.

    Its notices and signals go to `targets`; by default, to the current view's collectors.
    """

    outgoing_types = ()

    def build_flood(self, attack: Attack) -> Sequence[Effect]:
        environment, entry = attack.environment, attack.replica.entry
        schedule = self.logic.shared.schedule
        for view in range(entry.view + 1, entry.view + 1 + suspicion.MAX_SKIPPED_LEADER_COUNT):
            if (leader := schedule.get_baseline_leader(view)) not in self.nodes:
                environment.store_value(suspicion.IS_SILENT, leader, 1)
                environment.store_value(suspicion.SILENCE_STARTS, leader, 1)
                environment.store_value(suspicion.LAST_PROBE_TIMES, leader, NEVER)
        if entry.leader in self.nodes:
            return ()
        cluster_id, signer = self.config.cluster_id, environment.share_signer
        signatures = sign_statement(signer, build_abstention_statement(cluster_id, entry.view))
        targets = self.targets or schedule.list_collectors(entry.view, attempt=0)
        return (
            Multicast(targets, sign_signal(signer, cluster_id, entry)),
            Multicast(targets, AbstentionNotice(entry.view, entry.certificates, *signatures)),
        )


class MessageReplayer(_Flooder):
    """Sends its votes and timeouts twice, and old messages of other nodes to `targets`."""

    incoming_types, outgoing_types = get_args(PeerMessage), get_args(ShareMessage)

    def prepare_behavior(self) -> None:
        super().prepare_behavior()
        self._destinations = self.targets or tuple(range(self.config.node_count))
        self._stored = MessageTable("replayed_messages", _STORED_MESSAGE_COUNT)
        self._stored_count = Register("stored_message_count")
        self._received_count = Register("received_message_count")
        self._draw = Register("replay_draw", 1)

    def rewrite_incoming(self, attack: Attack, event: Input) -> Input:
        environment = attack.environment
        slot = look_up(_SLOTS, environment[self._received_count] % len(_SLOTS))
        environment.retain_message(self._stored, slot)
        environment[self._received_count] += 1
        environment[self._stored_count] = get_maximum(environment[self._stored_count], slot + 1)
        return event

    def rewrite_outgoing(self, attack: Attack, effect: Transmission | Resend) -> Sequence[Effect]:
        return effect, effect

    def build_flood(self, attack: Attack) -> Sequence[Effect]:
        environment = attack.environment
        if not environment[self._stored_count]:
            return ()
        draw = (
            (environment[self._draw] + environment.node_id) * _LEHMER_MULTIPLIER % _LEHMER_MODULUS
        )
        environment[self._draw] = draw
        destination = look_up(self._destinations, draw // 256 % len(self._destinations))
        return (Resend(destination, self._stored, draw % environment[self._stored_count]),)
