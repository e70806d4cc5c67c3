"""A leader that makes its view last as long as the other nodes' timeout allows."""

from collections.abc import Sequence

from gact.consensus.leader import HEADER_TIMER, LEADER_TIMER
from gact.consensus.pacemaker import ROUND_START
from gact.core.effects import Broadcast, Effect
from gact.core.environment import NEVER, Environment, Register, Timer
from gact.core.local import get_maximum, get_minimum
from gact.core.local_parameters import TIMEOUT_MS, get_binding_timeout_us
from gact.faults.byzantine.wrapper import Attack, Behavior, InnerStep
from gact.node.inputs import Input
from gact.replication.messages.finalization import FinalizeVote
from gact.replication.messages.rounds import Vote
from gact.spec.faults import ByzantineSpec

_DEFAULT_DELAY_MS = 350


class TimeoutStretcher(Behavior):
    """Proposes `delay_ms` before the followers' timers expire, and ignores its last block's votes.

    A follower leaves a round only with the next header, so a view's first proposal is not delayed.
    If advice has lengthened the timeout, it repeats its last header as a heartbeat.
    """

    def prepare_behavior(self) -> None:
        self._margin_us = _get_margin_us(self.spec)
        self._proposal_time = Register("stretched_proposal_us")
        self.timer = self._heartbeat_timer = Timer("stretched_heartbeat")

    def perform_action(self, attack: Attack) -> Sequence[Effect]:
        header, environment = attack.replica.pacemaker.header, attack.environment
        environment[self._heartbeat_timer] = NEVER
        if self.config.views.get_view(
            header.round
        ) != attack.replica.entry.view or not self.is_active(attack):
            return ()
        self._schedule_heartbeat(environment)
        return (Broadcast(header),)

    def _schedule_heartbeat(self, environment: Environment) -> None:
        binding_us = get_binding_timeout_us(environment)
        if 1000 * environment[TIMEOUT_MS] > binding_us:
            environment[self._heartbeat_timer] = environment.now_us + binding_us // 3

    def wrap_step(self, attack: Attack, step_inner: InnerStep, event: Input) -> list[Effect]:
        is_last_vote = isinstance(event, Vote) and self.config.views.ends_view(event.round)
        if is_last_vote and self.is_active(attack):
            return []
        environment, previous_block = attack.environment, attack.replica.leader.block
        effects = step_inner(event)
        block = attack.replica.leader.block
        if block is not None and block is not previous_block and self.is_active(attack):
            is_first_round = self.config.views.starts_view(block.round)
            start_us = environment[ROUND_START] if is_first_round else environment.now_us
            timeout_us = 1000 * environment[TIMEOUT_MS]
            environment[self._proposal_time] = start_us + timeout_us - self._margin_us
            self._schedule_heartbeat(environment)
            if block.ends_view:
                environment[HEADER_TIMER] = NEVER  # it does not ask again for votes that it ignores
            effects = [self.action, *effects]
        if attack.replica.entry.leader in self.nodes:
            environment[LEADER_TIMER] = get_maximum(
                environment[LEADER_TIMER], environment[self._proposal_time]
            )
        return effects


class QcStretcher(Behavior):
    """For a view of one round: ignores the votes until `delay_ms` before the timers expire.

    It then repeats its header, and so gets them again. It ignores every finalize vote.
    """

    def prepare_behavior(self) -> None:
        self._margin_us = _get_margin_us(self.spec)
        self._qc_time = Register("stretched_qc_us")

    def wrap_step(self, attack: Attack, step_inner: InnerStep, event: Input) -> list[Effect]:
        environment, previous_block = attack.environment, attack.replica.leader.block
        is_early = isinstance(event, Vote) and environment.now_us < environment[self._qc_time]
        if (is_early or isinstance(event, FinalizeVote)) and self.is_active(attack):
            return []
        effects = step_inner(event)
        block = attack.replica.leader.block
        if block is None or not self.is_active(attack):
            return effects
        if block is not previous_block:
            timeout_us = 1000 * environment[TIMEOUT_MS]
            environment[self._qc_time] = environment[ROUND_START] + timeout_us - self._margin_us
            effects = [self.action, *effects]
        if environment.now_us < (due_us := environment[self._qc_time]):
            environment[HEADER_TIMER] = get_minimum(environment[HEADER_TIMER], due_us)
        return effects


def _get_margin_us(spec: ByzantineSpec) -> int:
    return round(1000 * (_DEFAULT_DELAY_MS if spec.delay_ms is None else spec.delay_ms))
