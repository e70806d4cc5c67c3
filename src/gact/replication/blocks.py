"""Blocks: proposals that are valid on their parent."""

from collections.abc import Sequence
from typing import TypedDict

from msgspec import Struct

from gact.arrays import IntArray
from gact.core.config import NO_NODE, ClusterConfig
from gact.core.record_cache import RecordCache
from gact.core.waits import WaitCounts
from gact.crypto.hashing import DIGEST_BYTES, ZERO_DIGEST
from gact.crypto.scheme import SignatureScheme
from gact.replication.effects import Commit
from gact.replication.messages.blocks import (
    MAX_RECENT_LEADER_COUNT,
    Header,
    Proposal,
    QuorumCertificate,
)
from gact.replication.records import Checkpoint
from gact.replication.request_signatures import RequestVerifier
from gact.state import snapshots
from gact.state.commands import (
    MAX_SEQUENCE,
    REQUEST_OVERHEAD_BYTES,
    Request,
    SessionHead,
)
from gact.state.compiled import request_kernels
from gact.state.content import get_root
from gact.state.content_schemes import create_content_scheme
from gact.state.digests import ExecutionDigests
from gact.state.heads import PayloadSummary, iterate_heads, pack_heads, summarize_payload
from gact.state.machine import State, create_genesis_state, restore_state
from gact.state.requests import RequestTable

MAX_UNCOMMITTED_DEPTH = 8
MAX_FAILED_VIEW_COUNT = 8
_PAYLOADS = RecordCache[tuple[RequestTable, bytes]]("payload")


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
    requests: RequestTable
    spans: bytes  # see `iterate_spans`
    head_rows: bytes  # a `head_row` per session
    sessions_tree: bytes  # over `head_rows`
    session_counts: bytes  # commands per session, up to 255
    wait_counts: WaitCounts
    ends_view: bool

    @property
    def heads(self) -> tuple[SessionHead, ...]:
        return tuple([head for _, head in iterate_heads(self.head_rows)])


class ExecutedBlock(Struct, frozen=True, eq=False, weakref=True):
    """A committed block with the state that a node computed for it."""

    block: Block
    state: State
    commit: Commit
    # The digests of the snapshot that `state` descends from and of the read results retained at
    # it, or a mark if the node restored it. So a restored state is shared with an executed one only
    # after both have produced equal snapshots, and can prove the same results.
    origin: bytes


class PayloadFields(TypedDict):
    """The fields of a `Header` that follow from its requests."""

    payload_digest: bytes
    payload_bytes: int
    command_count: int
    sessions_root: bytes


class BlockValidator:
    has_many_nodes = False
    """Trees then keep every execution since their checkpoint, so that lagging nodes reuse them."""

    def __init__(self, config: ClusterConfig, scheme: SignatureScheme) -> None:
        self._config = config
        self._last_tree = b"", b""
        self.request_verifier = RequestVerifier(config, scheme)
        self.content = create_content_scheme(scheme.content_hash, config.cluster_id)
        self.genesis = self._build_genesis()

    def execute_block(self, block: Block, parent: ExecutedBlock) -> ExecutedBlock:
        state = parent.state.execute(block.digest, block.requests, block.header.snapshot_version)
        origin = parent.origin
        if state.digests.snapshot_height != parent.state.digests.snapshot_height:
            origin = state.digests.snapshot_digest + state.results.hash_history()
        commit = Commit(block.proposal, state.digests, block.spans)
        return ExecutedBlock(block, state, commit, origin)

    def restore_anchor(self, checkpoint: Checkpoint) -> ExecutedBlock:
        """Return the snapshot's block, with its state and without its payload."""
        offer, state = checkpoint.offer, restore_state(self.content, checkpoint.snapshot)
        return self._create_anchor(offer.anchor, pack_heads(offer.heads), state)

    def tabulate_payload(self, proposal: Proposal) -> tuple[RequestTable, bytes]:
        """Return the requests and their digest. The result is cached on the proposal."""
        if (payload := _PAYLOADS.get_value(proposal)) is None:
            requests = self.content.tabulate_requests(proposal.requests)
            payload = requests, self.content.hash_payload(requests)
            _PAYLOADS.store_value(proposal, payload)
        return payload

    def has_matching_payload(self, proposal: Proposal) -> bool:
        """The header's size bounds the number of requests that are hashed."""
        return (
            len(proposal.requests) * REQUEST_OVERHEAD_BYTES <= proposal.header.payload_bytes
            and self.tabulate_payload(proposal)[1] == proposal.header.payload_digest
        )

    def has_matching_heads(self, header: Header, heads: Sequence[SessionHead]) -> bool:
        return (
            len(heads) == self._config.session_count
            and all(0 <= head.sequence <= MAX_SEQUENCE for head in heads)
            and all(len(head.request_digest) == DIGEST_BYTES for head in heads)
            and get_root(self._build_sessions_tree(pack_heads(heads))) == header.sessions_root
        )

    def describe_payload(self, requests: RequestTable, parent_heads: bytes) -> PayloadFields:
        """Return what the header of a block with the legal `requests` states about them."""
        summary = summarize_payload(requests, parent_heads, 0)
        return PayloadFields(
            payload_digest=self.content.hash_payload(requests),
            payload_bytes=summary.size_bytes,
            command_count=summary.command_count,
            sessions_root=get_root(self._build_sessions_tree(summary.heads)),
        )

    def are_legal_requests(self, requests: RequestTable) -> bool:
        """Check the sessions, sizes and columns of `requests`, but not their signatures."""
        config, count = self._config, len(requests.rows)
        limits = config.session_count, config.max_run_command_count, config.max_run_bytes
        return request_kernels.count_legal_requests(requests.rows, count, *limits) == count

    def find_forged_request(self, requests: RequestTable, indexes: IntArray) -> int:
        """Return the first of `indexes` whose signature is invalid, or -1."""
        return self.content.find_forged_request(
            requests, indexes, self.request_verifier.find_forged_request
        )

    def is_signed_request(self, request: Request) -> bool:
        return self.request_verifier.find_forged_request([request]) < 0

    def validate_block(self, proposal: Proposal, parent: Block) -> Block | None:
        """Check a proposal, whose header and payload digest are verified, against its parent."""
        header, config = proposal.header, self._config
        requests, _ = self.tabulate_payload(proposal)
        if not self.are_legal_requests(requests):
            return None
        block, summary = self.create_block(proposal, parent.head_rows)
        is_valid = (
            header.height == parent.height + 1
            and header.parent_qc.round == parent.round
            and parent.header.snapshot_version <= header.snapshot_version
            and header.snapshot_version <= snapshots.FORMAT_VERSION
            and header.first_position == parent.header.first_position + parent.header.command_count
            and header.command_count == summary.command_count
            and header.payload_bytes == summary.size_bytes
            and header.recent_leaders
            == extend_recent_leaders(config, parent.header, header.round, header.proposer)
            and header.sessions_root == get_root(block.sessions_tree)
            and self._extends_sessions(requests, summary)
        )
        return block if is_valid else None

    def create_block(self, proposal: Proposal, parent_heads: bytes) -> tuple[Block, PayloadSummary]:
        """It checks nothing, so the proposal's requests must be legal."""
        header, (requests, _) = proposal.header, self.tabulate_payload(proposal)
        summary = summarize_payload(requests, parent_heads, header.round)
        block = Block(
            proposal=proposal,
            header=header,
            digest=header.digest,
            parent_digest=header.parent_qc.block_digest,
            round=header.round,
            height=header.height,
            requests=requests,
            spans=summary.spans,
            head_rows=summary.heads,
            sessions_tree=self._build_sessions_tree(summary.heads),
            session_counts=summary.session_counts,
            wait_counts=summary.wait_counts,
            ends_view=self._config.views.ends_view(header.round),
        )
        return block, summary

    def _extends_sessions(self, requests: RequestTable, summary: PayloadSummary) -> bool:
        """The last signature of each session covers its hash chain."""
        return summary.is_chained and self.find_forged_request(requests, summary.last_indexes) < 0

    def _build_sessions_tree(self, head_rows: bytes) -> bytes:
        """A leader builds the same tree for its header and for its block."""
        if head_rows != self._last_tree[0]:
            self._last_tree = head_rows, self.content.build_tree(self.content.hash_heads(head_rows))
        return self._last_tree[1]

    def _create_anchor(self, header: Header, head_rows: bytes, state: State) -> ExecutedBlock:
        block, _ = self.create_block(Proposal(header, ()), head_rows)
        origin = b"restored" + header.digest + state.digests.snapshot_digest
        return ExecutedBlock(block, state, Commit(block.proposal, state.digests), origin)

    def _build_genesis(self) -> ExecutedBlock:
        config = self._config
        state = create_genesis_state(
            self.content,
            config.session_count,
            config.snapshot_interval_bytes,
            config.snapshot_interval_block_count,
            config.preload,
        )
        head_rows = pack_heads((SessionHead(),) * config.session_count)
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
            sessions_root=get_root(self._build_sessions_tree(head_rows)),
            execution=state.digests,
            signature=b"",
        )
        return self._create_anchor(header, head_rows, state)


def may_carry_payload(
    config: ClusterConfig, parent: Header, round_number: int, execution: ExecutionDigests
) -> bool:
    """Return whether a child of `parent` that carries `execution` may hold requests.

    A voter cannot discard a block whose QC may still appear. The uncommitted payload is bounded
    instead by keeping blocks empty while views keep failing or nothing commits.
    """
    return (
        config.views.get_view(round_number) - config.views.get_view(parent.round)
        <= MAX_FAILED_VIEW_COUNT
        and parent.height - execution.height < MAX_UNCOMMITTED_DEPTH
    )


def extend_recent_leaders(
    config: ClusterConfig, parent: Header, round_number: int, proposer: int
) -> tuple[int, ...]:
    if config.views.get_view(round_number) == config.views.get_view(parent.round):
        return parent.recent_leaders
    count = min(MAX_RECENT_LEADER_COUNT, config.f + 1)
    return (*parent.recent_leaders, proposer)[-count:]
