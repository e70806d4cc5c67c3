"""Blocks: proposals that are valid on their parent."""

from collections.abc import Sequence

from msgspec import Struct

from gact.consensus.certificates import MAX_SIGNATURE_BYTES
from gact.consensus.effects import Commit
from gact.consensus.messages import Header, Proposal, QuorumCertificate
from gact.consensus.records import Checkpoint
from gact.core.config import NO_NODE, ClusterConfig
from gact.core.stamps import MAX_STAMP
from gact.core.views import get_last_round, get_view
from gact.core.waits import WaitCounts, count_waits
from gact.crypto.hashing import DIGEST_BYTES, ZERO_DIGEST
from gact.crypto.merkle import MerkleTree
from gact.crypto.scheme import SignatureScheme
from gact.state.columns import are_well_formed
from gact.state.commands import Request, SessionHead, build_request_statement, hash_session_head
from gact.state.digests import ExecutionDigests
from gact.state.machine import State, create_genesis_state, restore_state

_MAX_RECENT_LEADER_COUNT = 8
MAX_UNCOMMITTED_DEPTH = 8
MAX_FAILED_VIEW_COUNT = 8


class Block(Struct, frozen=True, eq=False, weakref=True):
    """Every field is a function of the block's digest. Blocks are compared by identity.

    A block does not refer to its parent, so a node's pruning frees the older chain.
    """

    proposal: Proposal  # without its payload if the block is a snapshot's anchor
    header: Header
    digest: bytes
    parent_digest: bytes
    round: int
    height: int
    heads: tuple[SessionHead, ...]
    sessions_tree: MerkleTree
    session_counts: bytes  # commands per session, up to 255
    wait_counts: WaitCounts
    commits_parent: bool  # once it is certified
    ends_view: bool


def create_block(proposal: Proposal, heads: tuple[SessionHead, ...]) -> Block:
    header, counts = proposal.header, [0] * len(heads)
    for request in proposal.requests:
        counts[request.session] += request.command_count
    stamps = [(item.session, item.stamp, item.command_count) for item in proposal.requests]
    return Block(
        proposal=proposal,
        header=header,
        digest=header.digest,
        parent_digest=header.parent_qc.block_digest,
        round=header.round,
        height=header.height,
        heads=heads,
        sessions_tree=build_sessions_tree(heads),
        session_counts=bytes([min(count, 255) for count in counts]),
        wait_counts=count_waits(header.round, len(heads), stamps),
        commits_parent=header.round == header.parent_qc.round + 1,
        ends_view=header.round == get_last_round(get_view(header.round)),
    )


class ExecutedBlock(Struct, frozen=True, eq=False, weakref=True):
    """A committed block with the state that a node computed for it."""

    block: Block
    state: State
    commit: Commit
    # The digest of the snapshot that `state` descends from, marked if the node restored it. So a
    # restored state is shared with an executed one only after both have produced equal snapshots.
    origin: bytes


def _create_anchor(header: Header, heads: tuple[SessionHead, ...], state: State) -> ExecutedBlock:
    block = create_block(Proposal(header, ()), heads)
    origin = b"restored" + state.digests.snapshot_digest
    return ExecutedBlock(block, state, Commit(block.proposal, state.digests), origin)


class BlockValidator:
    def __init__(self, config: ClusterConfig, scheme: SignatureScheme) -> None:
        self._config = config
        self._scheme = scheme
        self.genesis = _build_genesis(config)

    def execute_block(self, block: Block, parent: ExecutedBlock) -> ExecutedBlock:
        state = parent.state.execute(block.digest, block.proposal.requests)
        has_snapshot = state.digests.snapshot_height == block.height
        origin = state.digests.snapshot_digest if has_snapshot else parent.origin
        return ExecutedBlock(block, state, Commit(block.proposal, state.digests), origin)

    def restore_anchor(self, checkpoint: Checkpoint) -> ExecutedBlock:
        """Return the snapshot's block, with its state and without its payload."""
        offer = checkpoint.offer
        return _create_anchor(offer.anchor, offer.heads, restore_state(checkpoint.snapshot))

    def are_legal_requests(self, requests: Sequence[Request]) -> bool:
        """Check the sizes and columns of `requests`, but not their signatures."""
        config = self._config
        for request in requests:
            if not (
                0 <= request.session < config.session_count
                and 0 < request.command_count <= config.max_run_command_count
                and request.size_bytes <= config.max_run_bytes
                and 0 <= request.stamp <= MAX_STAMP
                and len(request.signature) <= MAX_SIGNATURE_BYTES
                and len(request.previous_digest) == DIGEST_BYTES
            ):
                return False
        return are_well_formed(requests)

    def is_signed_request(self, request: Request) -> bool:
        """The result is cached on the request: each leader that is sent it checks it twice."""
        if request.__dict__.get("verifying_scheme") is not self._scheme:
            config = self._config
            statement = build_request_statement(config.cluster_id, request.digest)
            if not self._scheme.verify(
                config.node_count + request.session, statement, request.signature
            ):
                return False
            request.__dict__["verifying_scheme"] = self._scheme
        return True

    def validate_block(self, proposal: Proposal, parent: Block) -> Block | None:
        """Check a proposal, whose header and payload digest are verified, against its parent."""
        header, requests = proposal.header, proposal.requests
        is_valid = (
            header.height == parent.height + 1
            and header.parent_qc.round == parent.round
            and header.first_position == parent.header.first_position + parent.header.command_count
            and header.command_count == sum(request.command_count for request in requests)
            and header.payload_bytes == sum(request.size_bytes for request in requests)
            and header.recent_leaders
            == extend_recent_leaders(self._config, parent.header, header.round, header.proposer)
            and self.are_legal_requests(requests)
            and self._extends_sessions(requests, parent.heads)
        )
        if not is_valid:
            return None
        block = create_block(proposal, advance_heads(parent.heads, requests))
        return block if block.sessions_tree.root == header.sessions_root else None

    def _extends_sessions(self, requests: Sequence[Request], heads: Sequence[SessionHead]) -> bool:
        """Sessions appear in ascending order; the last signature of each covers its hash chain."""
        session, sequence, digest = -1, 0, b""
        last_requests: dict[int, Request] = {}
        for request in requests:
            if request.session > session:
                session = request.session
                sequence, digest = heads[session].sequence, heads[session].request_digest
            if (request.session, request.sequence, request.previous_digest) != (
                session,
                sequence + 1,
                digest,
            ):
                return False
            sequence, digest = request.sequence, request.digest
            last_requests[session] = request
        return all(map(self.is_signed_request, last_requests.values()))


def may_carry_payload(parent: Header, round_number: int, execution: ExecutionDigests) -> bool:
    """Return whether a child of `parent` that carries `execution` may hold requests.

    A voter cannot discard a block whose QC may still appear. The uncommitted payload is bounded
    instead by keeping blocks empty while views keep failing or nothing commits.
    """
    return (
        get_view(round_number) - get_view(parent.round) <= MAX_FAILED_VIEW_COUNT
        and parent.height - execution.height < MAX_UNCOMMITTED_DEPTH
    )


def advance_heads(
    heads: Sequence[SessionHead], requests: Sequence[Request]
) -> tuple[SessionHead, ...]:
    advanced = list(heads)
    for session, request in {request.session: request for request in requests}.items():
        advanced[session] = SessionHead(request.sequence, request.digest)
    return tuple(advanced)


def build_sessions_tree(heads: Sequence[SessionHead]) -> MerkleTree:
    return MerkleTree([hash_session_head(session, head) for session, head in enumerate(heads)])


def extend_recent_leaders(
    config: ClusterConfig, parent: Header, round_number: int, proposer: int
) -> tuple[int, ...]:
    if get_view(round_number) == get_view(parent.round):
        return parent.recent_leaders
    count = min(_MAX_RECENT_LEADER_COUNT, config.f + 1)
    return (*parent.recent_leaders, proposer)[-count:]


def _build_genesis(config: ClusterConfig) -> ExecutedBlock:
    state = create_genesis_state(
        config.session_count,
        config.snapshot_interval_bytes,
        config.snapshot_interval_block_count,
        config.preload,
    )
    heads = (SessionHead(),) * config.session_count
    header = Header(
        round=0,
        height=0,
        proposer=NO_NODE,
        # Not round -1: genesis has no parent to commit.
        parent_qc=QuorumCertificate(-2, ZERO_DIGEST, NO_NODE, b"", b"", b""),
        entry_tc=None,
        nominee=NO_NODE,
        recent_leaders=(),
        payload_digest=config.cluster_id,
        payload_bytes=0,
        first_position=0,
        command_count=0,
        is_full=False,
        sessions_root=build_sessions_tree(heads).root,
        execution=state.digests,
        signature=b"",
    )
    return _create_anchor(header, heads, state)
