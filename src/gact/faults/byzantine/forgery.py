"""Behaviors that alter the content of messages."""

from collections.abc import Sequence
from typing import Any, cast

import numpy as np
from msgspec.structs import replace

from gact.core.effects import Broadcast, Effect, Multicast, Transmission
from gact.faults.byzantine.wrapper import Attack, Behavior
from gact.replication.block_tree import BlockTree
from gact.replication.blocks import BlockValidator, extend_recent_leaders
from gact.replication.effects import Resend
from gact.replication.messages.blocks import Certificates, Header, Proposal
from gact.replication.messages.clients import ReadResults
from gact.replication.messages.finalization import FinalizeVote
from gact.replication.messages.payloads import PayloadResponse, Piece
from gact.replication.messages.restart import PollAnswer, PollResult, RestartAnswer
from gact.replication.messages.rounds import Timeout, TimeoutSignal, Vote
from gact.replication.messages.sync import ChunkResponse, SnapshotOffer, SyncResponse
from gact.replication.messages.unions import Message
from gact.replication.payloads.coders import ModelledData
from gact.replication.payloads.piece_sender import PIECE_ORIGINS, build_transmissions
from gact.replication.payloads.stripe_plans import StripePlan
from gact.replication.quorum.statements import (
    build_attribution,
    build_finalize_statement,
    build_header_statement,
    build_signal_statement,
    build_timeout_statement,
    build_vote_statement,
)
from gact.state.requests import RequestTable


def _flip_last_bit(data: bytes) -> bytes:
    return bytes(data[:-1]) + bytes([data[-1] ^ 1]) if data else b"\x01"


def _alter_requests(validator: BlockValidator, proposal: Proposal, variant: int) -> RequestTable:
    """Alter a command, repeat a request, or skip a sequence number."""
    requests, _ = validator.tabulate_payload(proposal)
    indexes, first = np.arange(len(requests)), requests[0]
    if variant % 3 == 1:
        return requests.select_rows(np.append(0, indexes))
    if variant % 3 == 0:
        commands = replace(first.commands, keys=_flip_last_bit(first.commands.keys))
        first = replace(first, commands=commands)
    else:
        first = replace(first, sequence=first.sequence + 1)
    indexes[0] = len(requests)
    return requests.merge_rows(validator.content.tabulate_requests([first]), indexes)


def _corrupt_proposal(validator: BlockValidator, proposal: Proposal) -> Proposal:
    header = proposal.header
    if proposal.requests:
        requests = _alter_requests(validator, proposal, header.round)
        return Proposal(header, validator.content.export_requests(requests))
    return Proposal(replace(header, is_full=not header.is_full), ())


def _encode_again(
    behavior: Behavior, attack: Attack, effect: Multicast, proposal: Proposal
) -> list[Effect]:
    """Return `effect`, a leader's transmission of pieces, with signed pieces of `proposal`."""
    piece, shared = effect.message, behavior.logic.shared
    plan = StripePlan(piece.data_count, piece.sent_count, piece.is_packed)
    effects = build_transmissions(
        shared, attack.environment, proposal, plan, piece.attempt, effect.destinations
    )
    return [replace(item, recipients=effect.recipients) for item in effects]


class _Forger(Behavior):
    def forge_message(self, attack: Attack, message: Message) -> Message:
        raise NotImplementedError

    def rewrite_outgoing(self, attack: Attack, effect: Transmission | Resend) -> Sequence[Effect]:
        if isinstance(effect, Resend):
            return (effect,)
        forged = self.forge_message(attack, effect.message)
        return (effect if forged is effect.message else replace(effect, message=forged),)


class InvalidSigner(_Forger):
    """Sends invalid shares and header signatures.

    An even node id signs its bad share, which makes it attributable. An odd one does not, so that
    each collector has to detect it again.
    """

    outgoing_types = (Header, Proposal, Piece, Vote, FinalizeVote, Timeout, TimeoutSignal)

    def forge_message(self, attack: Attack, message: Message) -> Message:
        if isinstance(message, Header):
            return replace(message, signature=_flip_last_bit(message.signature))
        if isinstance(message, Proposal | Piece):
            header = replace(message.header, signature=_flip_last_bit(message.header.signature))
            return replace(message, header=header)
        cluster_id, signer = self.config.cluster_id, attack.environment.share_signer
        if isinstance(message, Vote):
            statement = build_vote_statement(
                cluster_id, message.round, message.block_digest, message.nominee
            )
        elif isinstance(message, FinalizeVote):
            statement = build_finalize_statement(cluster_id, message.round, message.block_digest)
        elif isinstance(message, Timeout):
            qc_round = message.certificates.high_qc.round
            statement = build_timeout_statement(cluster_id, message.round, qc_round)
        elif isinstance(message, TimeoutSignal):
            statement = build_signal_statement(cluster_id, message.round)
        else:
            return message
        share = signer.sign_share(_flip_last_bit(statement))
        if attack.environment.node_id % 2:
            return replace(message, share=share)
        return replace(
            message, share=share, signature=signer.sign(build_attribution(statement, share))
        )


class CommandForger(_Forger):
    """Alters the commands that it proposes or relays, and the read results that it returns.

    After a view change, it tries to displace the last certified block instead.
    """

    outgoing_types = (Header, Proposal, Piece, ReadResults)

    def rewrite_outgoing(self, attack: Attack, effect: Transmission | Resend) -> Sequence[Effect]:
        if isinstance(effect, Multicast) and isinstance(effect.message, Piece):
            forged = self._forge_block(attack, effect.message.header)
            return _encode_again(self, attack, effect, forged) if forged else (effect,)
        return super().rewrite_outgoing(attack, effect)

    def forge_message(self, attack: Attack, message: Message) -> Message:
        if isinstance(message, Header):
            forged = self._forge_block(attack, message)
            return forged.header if forged else message
        if isinstance(message, Proposal):
            if message.header.proposer != attack.environment.node_id:
                return _corrupt_proposal(self.logic.shared.validator, message)
            return self._forge_block(attack, message.header) or message
        if isinstance(message, Piece):  # a relay cannot sign what it alters
            return replace(message, signature=_flip_last_bit(message.signature))
        if isinstance(message, ReadResults):
            entries = message.proof.entries
            entries = replace(entries, values=_flip_last_bit(bytes(entries.values)))
            return replace(message, proof=replace(message.proof, entries=entries))
        return message

    def _forge_block(self, attack: Attack, original: Header) -> Proposal | None:
        replica = attack.replica
        collected = replica.leader.block
        if collected and collected.round == original.round and collected.digest != original.digest:
            return collected.proposal
        tree = replica.tree
        forged = self._displace_parent(tree, original) or self._alter_commands(tree, original)
        if forged is None:
            return None
        statement = build_header_statement(self.config.cluster_id, forged.header)
        header = replace(forged.header, signature=attack.environment.get_signer().sign(statement))
        # Collect votes for the forgery, so that it is certified if voters accept it.
        validator = self.logic.shared.validator
        block, _ = validator.create_block(Proposal(header, forged.requests), tree.tip.head_rows)
        leader = replace(replica.leader, block=block)
        attack.node = replace(attack.node, replica=replace(replica, leader=leader))
        return block.proposal

    def _displace_parent(self, tree: BlockTree, original: Header) -> Proposal | None:
        """After a TC, return a sibling of the certified parent. Only the lock rule refuses it."""
        parent = tree.find_block(original.parent_qc.block_digest)
        grandparent = parent and tree.find_block(parent.parent_digest)
        if original.entry_tc is None or parent is None or grandparent is None:
            return None
        header = replace(
            parent.header,
            round=original.round,
            proposer=original.proposer,
            entry_tc=original.entry_tc,
            nominee=original.nominee,
            recent_leaders=extend_recent_leaders(
                self.config, grandparent.header, original.round, original.proposer
            ),
        )
        return Proposal(header, parent.proposal.requests)

    def _alter_commands(self, tree: BlockTree, original: Header) -> Proposal | None:
        """Return a block that is consistent in everything but the sessions' hash chains."""
        block = tree.find_block(original.digest)
        if block is None or not block.proposal.requests:
            return None
        validator = self.logic.shared.validator
        requests = _alter_requests(
            validator, block.proposal, self.config.views.get_view(original.round)
        )
        header = replace(original, **validator.describe_payload(requests, block.head_rows))
        return Proposal(header, validator.content.export_requests(requests))


class InconsistentEncoder(Behavior):
    """As a leader, it stripes every payload, and signs its last piece for other requests too.

    That version goes to a distant root. Each group relays whichever comes first, so only some
    nodes can decode the payload.
    """

    def may_rewrite(self, effect: Transmission | Resend) -> bool:
        """Only a block's leader broadcasts or multicasts these."""
        return isinstance(effect, Broadcast | Multicast) and isinstance(
            effect.message, Proposal | Piece
        )

    def rewrite_outgoing(self, attack: Attack, effect: Transmission | Resend) -> Sequence[Effect]:
        if not isinstance(effect, Broadcast | Multicast):
            return (effect,)
        if isinstance(effect, Multicast) and isinstance(effect.message, Piece):
            return self._add_altered_piece(attack, effect)
        proposal, shared = effect.message, self.logic.shared
        if not proposal.requests:
            return (effect,)
        header, relay_tree = proposal.header, shared.relay_tree
        plan = relay_tree.planner.select_plan(header.payload_bytes, header.proposer)
        roots = relay_tree.stripe_layout.list_roots(header.proposer, range(plan.sent_count))
        effects = build_transmissions(shared, attack.environment, proposal, plan, 0, roots)
        effects = [replace(item, recipients=effect.recipients) for item in effects]
        return (
            *[added for item in effects for added in self._add_altered_piece(attack, item)],
            Broadcast(header, recipients=effect.recipients),
        )

    def _add_altered_piece(self, attack: Attack, effect: Multicast) -> Sequence[Effect]:
        piece, shared = effect.message, self.logic.shared
        layout, leader = (
            shared.relay_tree.get_layout(piece.header, piece.is_packed),
            piece.header.proposer,
        )
        (root,) = layout.list_roots(leader, [piece.sent_count - 1], len(layout.groups) // 2)
        is_last = any(layout.stripes[item] == layout.stripes[root] for item in effect.destinations)
        origin = PIECE_ORIGINS.get_value(piece)
        if not is_last or origin is None or not origin[0].requests:
            return (effect,)
        requests = _alter_requests(shared.validator, origin[0], 0)
        altered = Proposal(piece.header, shared.validator.content.export_requests(requests))
        return (
            *_encode_again(self, attack, replace(effect, destinations=(root,)), altered),
            effect,
        )


class SyncCorrupter(_Forger):
    """Corrupts its responses to nodes that fetch, catch up or restart."""

    outgoing_types = (
        PayloadResponse,
        SyncResponse,
        SnapshotOffer,
        ChunkResponse,
        RestartAnswer,
        PollAnswer,
        PollResult,
    )

    def forge_message(self, attack: Attack, message: Message) -> Message:
        validator = self.logic.shared.validator
        if isinstance(message, PayloadResponse):
            return PayloadResponse(_corrupt_proposal(validator, message.proposal))
        if isinstance(message, SyncResponse) and message.proposals:
            first, *others = message.proposals
            return replace(message, proposals=(_corrupt_proposal(validator, first), *others))
        if isinstance(message, SnapshotOffer) and attack.replica.entry.round % 2:
            return replace(message, chunk_digests=tuple(map(_flip_last_bit, message.chunk_digests)))
        if isinstance(message, ChunkResponse):
            data: Any = message.chunk
            if isinstance(data, ModelledData):
                return replace(message, chunk=cast(bytes, replace(data, digest=b"")))
            return replace(message, chunk=_flip_last_bit(data))
        if isinstance(message, RestartAnswer | PollAnswer | PollResult):
            genesis = Certificates(self.logic.shared.genesis_qc, None)
            return replace(message, certificates=genesis)
        return message
