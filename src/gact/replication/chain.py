"""Admission of proposals to the block tree, and what follows when a block is certified."""

from collections.abc import Sequence
from operator import attrgetter

from msgspec.structs import replace

from gact.core.effects import Effect, Persist, TraceEvent
from gact.core.environment import Register
from gact.replication import block_tree
from gact.replication.blocks import Block, may_carry_payload
from gact.replication.conflicts import report_commit_conflict
from gact.replication.effects import SaveCheckpoint
from gact.replication.mempool import requests as mempool
from gact.replication.messages.blocks import Proposal, QuorumCertificate
from gact.replication.records import Checkpoint, RecoveredState
from gact.replication.replica import Replica
from gact.replication.sync.retention import retire_generation

COMMIT_TIME = Register("last_commit_us")  # or the start

_PRUNING_BLOCK_COUNT = 16
_MAX_BLOCKS_PER_ROUND = 2


def recover_blocks(replica: Replica, recovered: RecoveredState) -> None:
    """Rebuild the tree from the node's own disk, whose certificates were verified before."""
    if recovered.checkpoint is not None:
        install_checkpoint(replica, recovered.checkpoint)
    for record in recovered.records:
        if isinstance(record, Proposal) and not replica.tree.find_block(record.header.digest):
            parent = replica.tree.find_block(record.header.parent_qc.block_digest)
            if parent is not None:
                _link_block(replica, record, parent)


def install_checkpoint(replica: Replica, checkpoint: Checkpoint) -> None:
    anchor = replica.shared.validator.restore_anchor(checkpoint)
    tree = block_tree.create_tree(anchor, replica.tree.tip_qc, checkpoint)
    replica.tree = replace(tree, retained_generations=replica.tree.retained_generations)
    replica.shared.piece_coder.release_pieces(replica.environment, anchor.block.round)
    mempool.remove_committed(replica.environment, anchor.block.head_rows, tree.tip.head_rows)


def add_proposal(replica: Replica, proposal: Proposal) -> None:
    """Store a verified proposal, and vote for it if it is the current round's."""
    if _admit_proposal(replica, proposal, None) and (
        replica.orphans.certified or replica.orphans.uncertified
    ):
        link_orphans(replica)
    if len(replica.tree.blocks) > _PRUNING_BLOCK_COUNT:
        replica.tree = block_tree.prune_abandoned_blocks(replica.tree)


def add_certified_proposal(replica: Replica, proposal: Proposal, qc: QuorumCertificate) -> None:
    """Store the proposal of the verified `qc`. The caller then calls `link_orphans`."""
    if not _admit_proposal(replica, proposal, qc):
        apply_qc(replica, qc)


def link_orphans(replica: Replica) -> None:
    """Move the orphans whose ancestors have arrived to the tree, and drop obsolete ones."""
    linked_digests = set()
    for orphan in replica.orphans.orphans:
        tree = replica.tree
        if orphan.round <= tree.committed.round or tree.find_block(orphan.parent_qc.block_digest):
            linked_digests.add(orphan.digest)
            _admit_proposal(replica, orphan.proposal, orphan.qc)
    replica.orphans = replica.orphans.remove_digests(linked_digests)


def apply_qc(replica: Replica, qc: QuorumCertificate) -> None:
    """If the node holds the block of the verified `qc`, commit and prune what that allows."""
    block = replica.tree.find_block(qc.block_digest)
    if block is None:
        replica.orphans = replica.orphans.apply_qc(qc, replica.config.max_block_bytes)
        return
    if block is replica.tree.tip:
        return
    shared = replica.shared
    tree, effects = shared.certify_block(replica.tree, block, qc)
    replica.tree = tree
    if block is tree.tip:
        replica.full_blocks = mempool.record_block(replica.full_blocks, block)
    _record_commits(replica, effects)
    if (checkpoint := block_tree.build_checkpoint(tree)) is not None:
        replica.tree = block_tree.prune_to_checkpoint(tree, checkpoint, retire_generation(replica))
        record = replica.safety.build_record(replica.entry.certificates)
        replica.effects.append(SaveCheckpoint(checkpoint, record, sync=False))


def commit_block(replica: Replica, block: Block, proof: block_tree.CommitProof) -> None:
    """Commit `block`, which is the tip or one of its ancestors, on the verified `proof`."""
    replica.tree, effects = replica.shared.commit_block(replica.tree, block, proof)
    _record_commits(replica, effects)


def _record_commits(replica: Replica, effects: Sequence[Effect]) -> None:
    tree = replica.tree
    if effects:
        if isinstance(effects[0], TraceEvent):
            report_commit_conflict(replica, effects[0].value)
        replica.effects += effects
        replica.environment[COMMIT_TIME] = replica.environment.now_us
        replica.shared.piece_coder.release_pieces(replica.environment, tree.committed.round)
        mempool.remove_committed(replica.environment, tree.committed.head_rows, tree.tip.head_rows)


def _admit_proposal(replica: Replica, proposal: Proposal, qc: QuorumCertificate | None) -> bool:
    """Return whether the tree has gained a block."""
    tree, header, high_qc = replica.tree, proposal.header, replica.entry.high_qc
    if header.digest == high_qc.block_digest:
        qc = high_qc
    if header.round <= tree.committed.round:
        return False
    held_digests = [block.digest for block in tree.blocks if block.round == header.round]
    # An equivocating leader must not fill the memory or the disk.
    if header.digest in held_digests or (qc is None and len(held_digests) >= _MAX_BLOCKS_PER_ROUND):
        return False
    parent = tree.find_block(header.parent_qc.block_digest)
    if parent is None:
        replica.orphans = replica.orphans.add_proposal(proposal, qc, replica.config.max_block_bytes)
        return False
    if (
        qc is None
        and proposal.requests
        and not may_carry_payload(replica.config, parent.header, header.round, header.execution)
    ):
        return False
    block = _link_block(replica, proposal, parent)
    if block is None:
        return False
    replica.effects.append(Persist(block.proposal, sync=False))
    if block.round == replica.entry.round:
        replica.shared.protocol.send_vote(replica, block, parent)
    elif qc is not None:
        apply_qc(replica, qc)
    return True


def _link_block(replica: Replica, proposal: Proposal, parent: Block) -> Block | None:
    block = replica.shared.validator.validate_block(proposal, parent)
    if block is not None:
        # In round order, so that nodes which got the same blocks in any order have equal trees.
        blocks = sorted((*replica.tree.blocks, block), key=attrgetter("round"))
        replica.tree = replace(replica.tree, blocks=tuple(blocks))
        if parent is not replica.tree.tip:
            apply_qc(replica, proposal.header.parent_qc)
        replica.shared.protocol.handle_block(replica, block)
    return block
