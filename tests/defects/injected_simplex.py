"""Defects of Simplex that exist only in tests. Each function patches one into the shipped code."""

from msgspec.structs import replace

from gact.consensus.simplex import collector, commits, safety_rules
from gact.consensus.simplex.protocol import Simplex
from gact.consensus.simplex.safety_rules import SimplexSafetyState
from gact.core.effects import Send
from gact.replication import blocks
from gact.replication.safety_state import SafetyState


def commit_on_a_qc(patch):
    def find_commit(protocol, tree, block, qc):
        return block, (block.header, qc)

    patch.setattr(Simplex, "find_commit", find_commit)
    patch.setattr(Simplex, "select_commit_qc", lambda *arguments: None)
    patch.setattr(blocks, "MAX_UNCOMMITTED_DEPTH", 1000)  # no header shows a commit


def commit_without_the_last_finalize_vote(patch):
    """The leader commits one vote too early, and still collects and broadcasts the commit QC."""
    original = collector._add_vote

    def add_vote(replica, index, vote):
        qc = replica.protocol_state.open_qcs[index]
        commit_qc = original(replica, index, vote)
        vote_count = replica.environment[collector._VOTES[index].sender_count]
        if vote_count == replica.config.quorum - 1:
            commits._try_commit(replica, qc)
        return commit_qc

    patch.setattr(collector, "_add_vote", add_vote)


def finalize_after_a_timeout(patch):
    patch.setattr(SimplexSafetyState, "give_up_rounds", SafetyState.give_up_rounds)


def finalize_before_the_restart_query_ends(patch):
    original = safety_rules.sign_finalize_vote

    def sign_finalize_vote(state, *arguments):
        return original(replace(state, is_suspended=False), *arguments)

    patch.setattr(safety_rules, "sign_finalize_vote", sign_finalize_vote)


def finalize_each_header(patch):
    """The node finalizes with its vote, before any QC."""
    original = Simplex.send_vote

    def send_vote(protocol, replica, block, parent):
        original(protocol, replica, block, parent)
        qc = replace(block.header.parent_qc, round=block.round, block_digest=block.digest)
        state = replica.safety
        entry = replace(replica.entry, round=block.round + 1)
        arguments = replica.environment.share_signer, replica.config.cluster_id, qc, entry
        if block.round > state.forfeited_round and not state.is_suspended:
            vote, _ = safety_rules.sign_finalize_vote(state, *arguments)
            replica.effects.append(Send(block.header.proposer, vote))

    patch.setattr(Simplex, "send_vote", send_vote)
