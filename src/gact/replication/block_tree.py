"""The blocks that a node holds, and their execution once they commit."""

from bisect import bisect_left
from collections.abc import Sequence
from operator import attrgetter

from msgspec import Struct
from msgspec.structs import replace

from gact.core.effects import Effect, TraceEvent
from gact.core.views import ViewLayout
from gact.replication.blocks import Block, BlockValidator, ExecutedBlock
from gact.replication.effects import Commit
from gact.replication.messages.blocks import Header, Proposal, QuorumCertificate
from gact.replication.messages.sync import SnapshotOffer
from gact.replication.protocol import ConsensusProtocol
from gact.replication.records import Checkpoint
from gact.state.digests import Snapshot

PRUNED_PROPOSAL_COUNT = 6
"""Kept below a checkpoint, so that a node that lags by a few rounds needs no snapshot."""

_ABANDONED_ROUND_COUNT = 12
"""A leader that has not seen the tip's QC extends a branch that ends a view or two before it."""

CommitProof = tuple[Header, QuorumCertificate]
"""A certificate, after the header that it names. The protocol defines which block they commit."""

_get_height = attrgetter("block.height")


class Generation(Struct, frozen=True, cache_hash=True):
    """A checkpoint (None for genesis) and the certified chain that follows it."""

    checkpoint: Checkpoint | None
    blocks: tuple[Proposal, ...]
    last_qc: QuorumCertificate


class BlockTree(Struct, frozen=True):
    """Holds a block only together with all of its ancestors back to the checkpoint."""

    blocks: tuple[Block, ...]  # `committed` and the uncommitted blocks, parents first
    committed: Block
    tip: Block  # the highest certified block
    tip_qc: QuorumCertificate  # certifies `tip`, unless that is a snapshot's anchor
    executed: tuple[ExecutedBlock, ...]  # by height, up to `committed`; see `get_committed_block`
    history: tuple[Commit, ...]  # the committed blocks from the checkpoint on
    checkpoint: Checkpoint | None = None
    commit_proof: CommitProof | None = None  # of `committed`
    pruned_blocks: tuple[Proposal, ...] = ()  # up to the checkpoint
    retained_generations: tuple[Generation, ...] = ()  # that peers are fetching, oldest first
    pruned_tip_round: int = 0  # at the last pruning of abandoned blocks since a commit

    def __hash__(self) -> int:
        """Trees seldom differ in the other fields alone, and `history` is long."""
        return hash((self.blocks, self.tip))

    @property
    def checkpoint_height(self) -> int:
        return self.history[0].proposal.header.height

    def find_block(self, digest: bytes) -> Block | None:
        for block in reversed(self.blocks):
            if block.digest == digest:
                return block
        return None

    def get_committed_block(self, height: int) -> ExecutedBlock | None:
        """Return None unless `_is_required` holds for the committed block at `height`."""
        index = bisect_left(self.executed, height, key=_get_height)
        if index == len(self.executed) or (item := self.executed[index]).block.height != height:
            return None
        return item if _is_required(item, self.committed) else None

    def find_snapshot(self, height: int) -> Snapshot | None:
        """Return the snapshot at `height`, if the node has installed or completed it."""
        if self.checkpoint is not None and self.checkpoint.snapshot.height == height:
            return self.checkpoint.snapshot
        anchor, last = self.get_committed_block(height), self.executed[-1].state
        is_pending = last.pending_bytes and last.snapshot_height == height
        if anchor is None or anchor.state.snapshot_height != height or is_pending:
            return None
        return anchor.state.snapshot

    def get_commit(self, height: int) -> Commit | None:
        index = height - self.checkpoint_height
        return self.history[index] if 0 <= index < len(self.history) else None

    def get_committed_proposal(self, height: int) -> Proposal | None:
        """Return it from the history or from `pruned_blocks`, in constant time."""
        if (depth := self.checkpoint_height - height) >= 0:
            return self.pruned_blocks[-1 - depth] if depth < len(self.pruned_blocks) else None
        commit = self.get_commit(height)
        return commit.proposal if commit else None

    def has_view_block(self, views: ViewLayout, view: int) -> bool:
        return any(views.get_view(block.round) == view for block in reversed(self.blocks))

    def list_uncommitted(self, last: Block) -> list[Block]:
        """Return the held, uncommitted ancestors of `last`, and `last` itself, oldest first."""
        chain, digest = [], last.digest
        for block in reversed(self.blocks):
            if block.digest == digest and block is not self.committed:
                chain.append(block)
                digest = block.parent_digest
        return chain[::-1]

    def build_generation(self) -> Generation:
        """Return the checkpoint and the retained chain that ends in the tip."""
        committed = [commit.proposal for commit in self.history[1:]]
        uncommitted = [block.proposal for block in self.list_uncommitted(self.tip)]
        chain = (*self.pruned_blocks, *committed, *uncommitted)
        return Generation(self.checkpoint, chain, self.tip_qc)


def _is_required(executed: ExecutedBlock, committed: Block) -> bool:
    """Return whether `executed` anchors a snapshot, or a tip can still certify its execution.

    The others are not kept, because the tables of a block and its state have a row per session.
    """
    height = executed.block.height
    is_anchor = executed.state.snapshot_height == height
    return is_anchor or height >= min(committed.header.execution.height, committed.height)


def create_tree(
    anchor: ExecutedBlock, tip_qc: QuorumCertificate, checkpoint: Checkpoint | None = None
) -> BlockTree:
    block = anchor.block
    return BlockTree((block,), block, block, tip_qc, (anchor,), (anchor.commit,), checkpoint)


def certify_block(
    protocol: ConsensusProtocol,
    validator: BlockValidator,
    tree: BlockTree,
    block: Block,
    qc: QuorumCertificate,
) -> tuple[BlockTree, Sequence[Effect]]:
    """Commit what `qc` commits, even if a block of a later round is the tip."""
    if block.round > tree.tip.round:
        tree = replace(tree, tip=block, tip_qc=qc)
    if (commit := protocol.find_commit(tree, block, qc)) is None:
        return tree, ()
    return commit_block(validator, tree, *commit)


def commit_block(
    validator: BlockValidator, tree: BlockTree, target: Block, proof: CommitProof
) -> tuple[BlockTree, Sequence[Effect]]:
    """Execute `target`, a block of the tree, and its uncommitted ancestors."""
    if target is tree.committed:
        return tree, ()
    chain = tree.list_uncommitted(target)
    if chain[0].parent_digest != tree.committed.digest:
        return tree, (TraceEvent("commit_conflict", target.height),)
    executed = tree.executed[-1]
    results = [executed := validator.execute_block(block, executed) for block in chain]
    commits, retained = [result.commit for result in results], (*tree.executed, *results)
    if not validator.has_many_nodes:
        retained = tuple([item for item in retained if _is_required(item, target)])
    tree = replace(
        tree,
        blocks=(target, *[block for block in tree.blocks if block.round > target.round]),
        committed=target,
        executed=retained,
        history=(*tree.history, *commits),
        commit_proof=proof,
        pruned_tip_round=0,
    )
    return tree, commits


def prune_abandoned_blocks(tree: BlockTree) -> BlockTree:
    """Drop the blocks that no recent block extends.

    This happens once per tip. Otherwise a peer could have one such block stored again and again.
    """
    if tree.pruned_tip_round == tree.tip.round:
        return tree
    required, retained = {tree.committed.digest}, []
    for block in reversed(tree.blocks):
        if block.round >= tree.tip.round - _ABANDONED_ROUND_COUNT or block.digest in required:
            required.add(block.parent_digest)
            retained.append(block)
    return replace(tree, blocks=tuple(reversed(retained)), pruned_tip_round=tree.tip.round)


def build_checkpoint(tree: BlockTree) -> Checkpoint | None:
    """Return the snapshot that the tip certifies, if the node has it and it is a newer one."""
    height = tree.tip.header.execution.snapshot_height
    anchor = tree.get_committed_block(height) if height > tree.checkpoint_height else None
    # A legacy header can name a snapshot that this node, which executed the block, did not take.
    if anchor is None or (snapshot := tree.find_snapshot(height)) is None:
        return None
    offer = SnapshotOffer(
        anchor.block.header,
        anchor.block.heads,
        snapshot.chunk_digests,
        tree.tip.header,
        tree.tip_qc,
    )
    return Checkpoint(offer, snapshot)


def prune_to_checkpoint(
    tree: BlockTree, checkpoint: Checkpoint, retained_generations: tuple[Generation, ...]
) -> BlockTree:
    index = checkpoint.snapshot.height - tree.checkpoint_height
    pruned = (*tree.pruned_blocks, *[commit.proposal for commit in tree.history[1 : index + 1]])
    anchor_index = bisect_left(tree.executed, checkpoint.snapshot.height, key=_get_height)
    return replace(
        tree,
        executed=tree.executed[anchor_index:],
        history=tree.history[index:],
        checkpoint=checkpoint,
        pruned_blocks=pruned[-PRUNED_PROPOSAL_COUNT:],
        retained_generations=retained_generations,
    )
