"""Recovery of a halted cluster: the chain that survives on its disks starts a new epoch.

An acknowledged block has a certified child, so a quorum has synced the block, its ancestors and
its QC. Every certified block of a later round extends it. One correct, intact disk of that quorum
therefore puts it in the highest certified chain, though no surviving disk may show it as committed.

The new epoch has another cluster id and other node keys. What a node signed and forgot is void in
it, so no disk has to be trusted to remember its votes.
"""

from collections.abc import Iterable, Sequence
from operator import attrgetter

from msgspec import Struct
from msgspec.structs import replace

from gact.core.config import NO_NODE, ClusterConfig
from gact.core.environment import Signer
from gact.crypto.bitmaps import build_bitmap
from gact.replication.blocks import Block, ExecutedBlock, extend_recent_leaders
from gact.replication.messages.blocks import Certificates, Header, Proposal, QuorumCertificate
from gact.replication.messages.sync import SnapshotOffer
from gact.replication.quorum.statements import build_header_statement, build_vote_statement
from gact.replication.records import Checkpoint, RecoveredState, SafetyRecord
from gact.replication.schedule import get_entered_round
from gact.replication.shared import SharedWork
from gact.replication.sync.snapshot_transfer import is_valid_offer
from gact.state import snapshots
from gact.state.commands import SessionHead
from gact.state.requests import NO_REQUESTS


class KeptChain(Struct, frozen=True):
    tip: ExecutedBlock
    last_round: int  # that any valid certificate entered
    has_dropped_commit: bool  # a certificate commits a block that the chain lacks
    has_conflict: bool  # the disks hold different histories
    last_headers: list[Header]  # up to the tip's; the first one's parent is committed


class SurvivingBlocks:
    """Merges the disks of one epoch. Any of them may be Byzantine, so everything is verified."""

    def __init__(self, shared: SharedWork) -> None:
        self._shared = shared
        self._checkpoint: Checkpoint | None = None
        self._proposals: dict[bytes, Proposal] = {}
        self._certificates: set[Certificates] = set()
        self._offers: list[SnapshotOffer] = []

    def add_disk(self, state: RecoveredState) -> None:
        validator = self._shared.validator
        if (checkpoint := state.checkpoint) and self._is_valid_checkpoint(checkpoint):
            highest = self._checkpoint or checkpoint
            self._checkpoint = max(highest, checkpoint, key=attrgetter("snapshot.height"))
            self._offers.append(checkpoint.offer)
            self._certificates.add(Certificates(checkpoint.offer.qc, None))
        for record in state.records:
            if isinstance(record, SafetyRecord):
                self._certificates.add(record.certificates)
                self._certificates.add(Certificates(record.certificates.high_qc, None))
            elif record.header.digest not in self._proposals and validator.has_matching_payload(
                record
            ):
                self._proposals[record.header.digest] = record
                self._certificates.add(Certificates(record.header.parent_qc, None))

    def execute_highest_chain(self) -> KeptChain:
        """Execute the highest certified block whose ancestors back to a checkpoint all survive."""
        validator, checkpoint = self._shared.validator, self._checkpoint
        anchor = validator.restore_anchor(checkpoint) if checkpoint else validator.genesis
        valid = list(filter(self._shared.verifier.check_certificates, self._certificates))
        digests = {certificates.high_qc.block_digest for certificates in valid}
        proposals = [self._proposals[digest] for digest in digests & self._proposals.keys()]
        chain, tip = self._select_chain(anchor.block, proposals), anchor
        for proposal in chain:
            block, _ = validator.create_block(proposal, tip.block.head_rows)
            tip = validator.execute_block(block, tip)
        kept_digests = {proposal.header.digest for proposal in chain}
        has_dropped_commit = any(
            header.round == header.parent_qc.round + 1
            and header.height - 1 > anchor.block.height
            and header.parent_qc.block_digest not in kept_digests
            for header in map(attrgetter("header"), proposals)
        )
        last_round = max([tip.block.round, *map(get_entered_round, valid)])
        headers = [proposal.header for proposal in proposals]
        last_headers = [anchor.block.header]
        for header in map(attrgetter("header"), chain):
            if header.round == header.parent_qc.round + 1:
                last_headers.clear()
            last_headers.append(header)
        has_conflict = self._has_conflict(headers)
        return KeptChain(tip, last_round, has_dropped_commit, has_conflict, last_headers)

    def find_last_vote_rounds(self) -> dict[int, int]:
        """Return the highest round in which a valid QC has each node's vote."""
        qcs = {certificates.high_qc for certificates in self._certificates}
        return {
            node: qc.round
            for qc in sorted(qcs, key=attrgetter("round"))
            if self._shared.verifier.is_valid_qc(qc)
            for node in self._shared.list_signers(qc.voters)
        }

    def classify_blocks(self, kept: KeptChain) -> tuple[set[bytes], set[bytes]]:
        """Return the digests of the known blocks of `kept`, and of committed ones that conflict.

        A block below the chain's checkpoint may be in neither set, if no disk links the two.
        """
        headers = {digest: proposal.header for digest, proposal in self._proposals.items()}
        heads_by_digest: dict[bytes, Iterable[tuple[int, SessionHead]]] = {
            digest: (
                (item.session, SessionHead(item.sequence, item.digest))
                for item in proposal.requests
            )
            for digest, proposal in self._proposals.items()
        }
        for offer in self._offers:
            headers |= {item.digest: item for item in (offer.anchor, offer.certified_header)}
            heads_by_digest[offer.anchor.digest] = enumerate(offer.heads)
        chain = _collect_ancestors(headers, [kept.tip.block.digest])
        digests_by_height = {item.height - 1: item.parent_qc.block_digest for item in chain}
        digests_by_height[kept.tip.block.height] = kept.tip.block.digest
        committed_digests = [offer.anchor.digest for offer in self._offers]
        for qc in {certificates.high_qc for certificates in self._certificates}:
            child = headers.get(qc.block_digest)
            if (
                child
                and child.round == child.parent_qc.round + 1
                and self._shared.verifier.is_valid_qc(qc)
            ):
                committed_digests.append(child.parent_qc.block_digest)
        first = min(chain, key=attrgetter("height"), default=kept.tip.block.header)
        conflicting_digests = {
            header.digest
            for header in _collect_ancestors(headers, committed_digests)
            if digests_by_height.get(header.height, header.digest) != header.digest
            # Each block from `header` to `first` needs a round of its own.
            or first.height - header.height > max(0, first.round - header.round)
            or self._contradicts_checkpoint(header.height, heads_by_digest.get(header.digest, ()))
        }
        return set(digests_by_height.values()), conflicting_digests

    def _contradicts_checkpoint(
        self, height: int, heads: Iterable[tuple[int, SessionHead]]
    ) -> bool:
        """Return whether the checkpoint lacks a request that was committed at or below `height`."""
        if self._checkpoint is None or height > self._checkpoint.snapshot.height:
            return False
        stored = self._checkpoint.offer.heads
        return any(
            head.sequence >= stored[session].sequence and head != stored[session]
            for session, head in heads
        )

    def _has_conflict(self, certified: list[Header]) -> bool:
        """Return whether a certified block fails to extend a block that was committed before it.

        This also covers the blocks below the highest checkpoint, which no chain includes.
        """
        headers = certified + [offer.certified_header for offer in self._offers]
        digests_by_round: dict[int, bytes] = {}
        committed_height = 0
        for header in sorted(headers, key=attrgetter("round")):
            is_unique = digests_by_round.setdefault(header.round, header.digest) == header.digest
            if not is_unique or header.height <= committed_height:
                return True
            if header.round == header.parent_qc.round + 1:
                committed_height = header.height - 1
        return False

    def _select_chain(self, anchor: Block, certified: list[Proposal]) -> list[Proposal]:
        """Return the valid proposals after `anchor`, oldest first.

        A `Block` has a row per session, so each is kept only until its last child is validated.
        """
        ordered = sorted(certified, key=attrgetter("header.round"))
        last_children = {item.header.parent_qc.block_digest: item for item in ordered}
        blocks, header = {anchor.digest: anchor}, anchor.header
        for proposal in ordered:
            if (parent := blocks.get(proposal.header.parent_qc.block_digest)) is None:
                continue
            if last_children[parent.digest] is proposal:
                del blocks[parent.digest]
            if block := self._shared.validator.validate_block(proposal, parent):
                blocks[block.digest] = block
                header = max(header, block.header, key=attrgetter("round"))
        chain = []
        while header.digest != anchor.digest:
            chain.append(self._proposals[header.digest])
            header = self._proposals.get(header.parent_qc.block_digest, anchor.proposal).header
        return chain[::-1]

    def _is_valid_checkpoint(self, checkpoint: Checkpoint) -> bool:
        snapshot, offer = checkpoint.snapshot, checkpoint.offer
        return (snapshot.height, snapshot.block_digest, snapshot.chunk_digests) == (
            offer.anchor.height,
            offer.anchor.digest,
            offer.chunk_digests,
        ) and is_valid_offer(offer, self._shared)


def _collect_ancestors(headers: dict[bytes, Header], digests: Iterable[bytes]) -> list[Header]:
    """Return the headers of `digests` and of their ancestors, as far as `headers` links them."""
    found: dict[bytes, Header] = {}
    for first_digest in digests:
        digest = first_digest
        while digest in headers and digest not in found:
            found[digest] = headers[digest]
            digest = headers[digest].parent_qc.block_digest
    return list(found.values())


def count_guaranteed_copies(config: ClusterConfig, intact_count: int) -> int:
    """Return how many of `intact_count` disks must hold each acknowledged command.

    Up to f of them may be Byzantine, so only a result above f rules out a loss.
    """
    return max(0, intact_count + config.quorum - config.node_count)


def build_epoch_checkpoint(
    kept: KeptChain, shared: SharedWork, signers: Sequence[Signer]
) -> Checkpoint:
    """Certify the state of `kept` for the new epoch that `shared` and all nodes' `signers` are of.

    Empty blocks lead to the next snapshot, so no node of the new epoch needs an old block.
    """
    heads, header, state = kept.tip.block.heads, kept.tip.block.header, kept.tip.state
    header = replace(header, round=kept.last_round)
    while True:
        unsigned_qc = QuorumCertificate(header.round, header.digest, NO_NODE, b"", b"", b"")
        header = replace(_build_child(shared, header, unsigned_qc), execution=state.digests)
        state = state.execute(header.digest, NO_REQUESTS, snapshots.BLOCKING_FORMAT_VERSION)
        if state.snapshot_height == header.height and (snapshot := state.snapshot):
            break
    child = _build_child(shared, header, _certify_header(shared, signers, header))
    child = replace(child, execution=state.digests)
    statement = build_header_statement(shared.config.cluster_id, child)
    child = replace(child, signature=signers[child.proposer].sign(statement))
    qc = _certify_header(shared, signers, child)
    offer = SnapshotOffer(header, heads, snapshot.chunk_digests, child, qc)
    return Checkpoint(offer, snapshot)


def build_initial_state(checkpoint: Checkpoint) -> RecoveredState:
    """Return the content of each node's disk at its first start in the epoch of `checkpoint`."""
    header, qc = checkpoint.offer.certified_header, checkpoint.offer.qc
    safety = SafetyRecord(header.round, header.round, Certificates(qc, None))
    return RecoveredState("intact", checkpoint, (safety, Proposal(header, ())))


def _build_child(shared: SharedWork, parent: Header, parent_qc: QuorumCertificate) -> Header:
    round_number = parent.round + 1
    proposer = shared.schedule.get_baseline_leader(shared.config.views.get_view(round_number))
    return replace(
        parent,
        round=round_number,
        height=parent.height + 1,
        proposer=proposer,
        parent_qc=parent_qc,
        entry_tc=None,
        nominee=NO_NODE,
        recent_leaders=extend_recent_leaders(shared.config, parent, round_number, proposer),
        payload_digest=shared.validator.content.hash_payload(NO_REQUESTS),
        payload_bytes=0,
        first_position=parent.first_position + parent.command_count,
        command_count=0,
        is_full=False,
        signature=b"",
        snapshot_version=snapshots.FORMAT_VERSION,
    )


def _certify_header(
    shared: SharedWork, signers: Sequence[Signer], header: Header
) -> QuorumCertificate:
    config = shared.config
    statement = build_vote_statement(config.cluster_id, header.round, header.digest, NO_NODE)
    signature = shared.scheme.aggregate([signer.sign_share(statement) for signer in signers])
    voters = build_bitmap(range(config.node_count), config.node_count)
    return QuorumCertificate(
        header.round, header.digest, NO_NODE, voters, bytes(len(voters)), signature
    )
