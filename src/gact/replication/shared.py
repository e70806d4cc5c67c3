"""A cluster's constants and pure functions, with the caches of its checks and executions.

Each cache is keyed by the value of its function's arguments, or by a digest that was computed from
them. A step's result therefore does not depend on what they hold, or on which nodes share them.
"""

from collections import deque
from dataclasses import dataclass
from functools import lru_cache, partial
from weakref import WeakValueDictionary

from gact.core.config import NO_NODE, ClusterConfig
from gact.crypto.bitmaps import list_nodes
from gact.crypto.hashing import hash_bytes
from gact.crypto.scheme import SignatureScheme
from gact.replication import block_tree
from gact.replication.blocks import Block, BlockValidator, ExecutedBlock
from gact.replication.messages.blocks import Header, Proposal, QuorumCertificate
from gact.replication.observation import build_shared_observation
from gact.replication.payloads.coders import create_piece_coder
from gact.replication.payloads.relay_tree import RelayTree
from gact.replication.protocol import load_protocol
from gact.replication.quorum.certificates import RoundEntry, Verifier
from gact.replication.records import Checkpoint
from gact.replication.schedule import LeaderSchedule
from gact.state.digests import Snapshot

_CACHE_SIZE = 256
_TREE_CACHE_SIZE = 2  # a tree retains its snapshot and its log


class CachingVerifier(Verifier):
    def __init__(
        self,
        config: ClusterConfig,
        scheme: SignatureScheme,
        schedule: LeaderSchedule,
        genesis_qc: QuorumCertificate,
    ) -> None:
        super().__init__(config, scheme, schedule, genesis_qc)
        self._header_entries: dict[bytes, RoundEntry | None] = {}
        # Only values of bounded size reach these methods.
        for name in ("_verify_qc", "_verify_commit_qc", "_verify_groups", "get_entry"):
            setattr(self, name, lru_cache(_CACHE_SIZE)(getattr(self, name)))

    def check_header(self, header: Header) -> RoundEntry | None:
        entries = self._header_entries
        if header.digest not in entries:
            if len(entries) >= _CACHE_SIZE:
                del entries[next(iter(entries))]
            entries[header.digest] = super().check_header(header)
        return entries[header.digest]


class CachingValidator(BlockValidator):
    """Returns one object per block and result while any node holds it, so they compare quickly."""

    def __init__(self, config: ClusterConfig, scheme: SignatureScheme) -> None:
        super().__init__(config, scheme)
        self._blocks: WeakValueDictionary[bytes, Block] = WeakValueDictionary()
        self._results: WeakValueDictionary[bytes, ExecutedBlock] = WeakValueDictionary()
        # A simulated disk holds a snapshot for longer than any tree holds its execution.
        self._snapshots: WeakValueDictionary[bytes, Snapshot] = WeakValueDictionary()
        self._invalid_digests: deque[bytes] = deque(maxlen=4)
        # While this is a list, it keeps what one node's recovery prunes for the next node's.
        self.retained_results: list[ExecutedBlock] | None = None

    def validate_block(self, proposal: Proposal, parent: Block) -> Block | None:
        digest = proposal.header.digest
        block = self._blocks.get(digest)
        if block is None and digest not in self._invalid_digests:
            block = super().validate_block(proposal, parent)
            if block is None:
                self._invalid_digests.append(digest)
            else:
                self._blocks[digest] = block
        return block

    def execute_block(self, block: Block, parent: ExecutedBlock) -> ExecutedBlock:
        key = block.digest + parent.origin
        if (result := self._results.get(key)) is None:
            result = self._add_result(key, super().execute_block(block, parent))
            if result.origin != parent.origin:
                result.state.share_snapshot(self._snapshots)
        return result

    def build_next_chunk(self) -> bool:
        """Continue a pending snapshot ahead of the blocks, or return False if there is none."""
        return any(item.state.build_next_chunk() for item in self._results.values())

    def restore_anchor(self, checkpoint: Checkpoint) -> ExecutedBlock:
        key = checkpoint.offer.anchor.digest
        anchor = self._results.get(key)
        if anchor is None or (anchor.block.heads, anchor.state.snapshot) != (
            checkpoint.offer.heads,
            checkpoint.snapshot,
        ):
            return self._add_result(key, super().restore_anchor(checkpoint))
        return anchor

    def _add_result(self, key: bytes, result: ExecutedBlock) -> ExecutedBlock:
        self._results[key] = result
        if self.retained_results is not None:
            self.retained_results.append(result)
        return result


@dataclass(frozen=True)
class SharedChunk:
    """A verified chunk of a snapshot. Unlike `bytes`, it can be referred to weakly."""

    data: bytes


class SharedWork:
    """All nodes of one process may share one instance. `scheme` is not cached."""

    def __init__(
        self, config: ClusterConfig, scheme: SignatureScheme, has_many_nodes: bool = False
    ) -> None:
        self.config = config
        self.scheme = scheme
        self.protocol = load_protocol(config.protocol)
        self.schedule = LeaderSchedule(config)
        self.relay_tree = RelayTree(config)
        self.validator = CachingValidator(config, scheme)
        self.validator.has_many_nodes = has_many_nodes
        self.piece_coder = create_piece_coder(scheme.content_hash, config, self.validator)
        genesis_digest = self.validator.genesis.block.digest
        self.genesis_qc = QuorumCertificate(0, genesis_digest, NO_NODE, b"", b"", b"")
        self.verifier = CachingVerifier(config, scheme, self.schedule, self.genesis_qc)
        self._chunks: WeakValueDictionary[bytes, SharedChunk] = WeakValueDictionary()
        self.list_signers = lru_cache(maxsize=4)(lambda bitmap: tuple(list_nodes(bitmap)))
        self.select_members = lru_cache(maxsize=4)(self._select_members)
        self.mark_nodes = lru_cache(maxsize=4)(self._mark_nodes)
        cache_trees = lru_cache(_TREE_CACHE_SIZE if has_many_nodes else 0)
        self.certify_block = cache_trees(
            partial(block_tree.certify_block, self.protocol, self.validator)
        )
        self.commit_block = cache_trees(partial(block_tree.commit_block, self.validator))
        self.build_observation = cache_trees(
            partial(build_shared_observation, config, self.schedule)
        )

    def _select_members(self, nodes: tuple[int, ...]) -> tuple[int, ...]:
        return tuple([node for node in nodes if 0 <= node < self.config.node_count])

    def _mark_nodes(self, nodes: tuple[int, ...]) -> tuple[int, ...]:
        """Return, for each member, 1 if it is in `nodes`, or else 0."""
        marks = [0] * self.config.node_count
        for node in nodes:
            marks[node] = 1
        return tuple(marks)

    def verify_chunk(self, digest: bytes, data: bytes) -> SharedChunk | None:
        """Return None unless `data` has `digest`. Concurrent downloads get one copy of it."""
        if (chunk := self._chunks.get(digest)) is not None:
            return chunk if chunk.data == data else None
        if hash_bytes(data) != digest:
            return None
        return self._chunks.setdefault(digest, SharedChunk(data))
