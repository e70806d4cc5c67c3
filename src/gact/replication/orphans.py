"""Proposals whose parent is missing. A lagging node keeps them, so that it fetches only the gap."""

from bisect import bisect_left, bisect_right
from itertools import accumulate
from operator import attrgetter

from msgspec import Struct
from msgspec.structs import replace

from gact.replication.messages.blocks import Header, Proposal, QuorumCertificate

MAX_UNCERTIFIED_COUNT = 8  # of the largest size
_MAX_SMALL_UNCERTIFIED_COUNT = 128  # within the same bytes
_MIN_CAPACITY_BYTES = 64 << 20
_CAPACITY_BLOCK_COUNT = 16
_OVERHEAD_BYTES = 2 << 10
_CHILD_CANDIDATE_COUNT = 8
_get_round = attrgetter("round")


class Orphan(Struct, frozen=True, cache_hash=True):
    digest: bytes
    round: int
    parent_qc: QuorumCertificate
    size_bytes: int
    proposal: Proposal
    qc: QuorumCertificate | None


class OrphanPool(Struct, frozen=True, cache_hash=True):
    """Certified proposals are bounded in bytes, and the highest are evicted first.

    There can be tens of thousands of them, so an insertion never iterates over them.
    """

    certified: tuple[Orphan, ...] = ()  # by ascending round
    uncertified: tuple[Orphan, ...] = ()  # by ascending round
    certified_bytes: int = 0
    extra_capacity_bytes: int = 0

    @property
    def orphans(self) -> list[Orphan]:
        return sorted(self.certified + self.uncertified, key=_get_round)

    def is_full(self, max_block_bytes: int) -> bool:
        free_bytes = self._get_capacity_bytes(max_block_bytes) - self.certified_bytes
        return free_bytes < max_block_bytes + _OVERHEAD_BYTES

    def list_certified_headers(self) -> list[Header]:
        return [orphan.proposal.header for orphan in self.certified]

    def has_block(self, header: Header) -> bool:
        return any(orphan.digest == header.digest for orphan in self._list_nearby(header.round))

    def add_proposal(
        self, proposal: Proposal, qc: QuorumCertificate | None, max_block_bytes: int
    ) -> "OrphanPool":
        """`qc` and the proposal's parent QC are verified."""
        header, pool = proposal.header, self
        digest, size_bytes = header.digest, header.payload_bytes + _OVERHEAD_BYTES
        # A round has one certified block. A child that is not among these is fetched with its QC.
        nearby = self._list_nearby(header.round)
        if not self.has_block(header):
            added = Orphan(digest, header.round, header.parent_qc, size_bytes, proposal, None)
            pool = replace(self, uncertified=(*sorted((*self.uncertified, added), key=_get_round),))
            pool = pool.apply_qc(header.parent_qc, max_block_bytes)
        child_qcs = (item.parent_qc for item in nearby if item.parent_qc.block_digest == digest)
        if qc := qc or next(child_qcs, None):
            pool = pool.apply_qc(qc, max_block_bytes)
        return pool._evict_uncertified(max_block_bytes)

    def apply_qc(self, qc: QuorumCertificate, max_block_bytes: int) -> "OrphanPool":
        orphan = next((item for item in self.uncertified if item.digest == qc.block_digest), None)
        if orphan is None:
            return self
        index = bisect_left(self.certified, orphan.round, key=_get_round)
        certified = [*self.certified[:index], replace(orphan, qc=qc), *self.certified[index:]]
        size_bytes = self.certified_bytes + orphan.size_bytes
        while size_bytes > self._get_capacity_bytes(max_block_bytes):
            size_bytes -= certified.pop().size_bytes
        uncertified = tuple([item for item in self.uncertified if item is not orphan])
        return OrphanPool(tuple(certified), uncertified, size_bytes, self.extra_capacity_bytes)

    def remove_digests(self, digests: set[bytes]) -> "OrphanPool":
        if not digests:
            return self
        certified = tuple([item for item in self.certified if item.digest not in digests])
        uncertified = tuple([item for item in self.uncertified if item.digest not in digests])
        size_bytes = sum([item.size_bytes for item in certified])
        return OrphanPool(certified, uncertified, size_bytes, self.extra_capacity_bytes)

    def _evict_uncertified(self, max_block_bytes: int) -> "OrphanPool":
        """Keep the newest. A proposal that queues on a slow link leaves its parent uncertified."""
        newest = self.uncertified[-_MAX_SMALL_UNCERTIFIED_COUNT:]
        totals_bytes = list(accumulate(item.size_bytes for item in reversed(newest)))
        capacity_bytes = MAX_UNCERTIFIED_COUNT * (max_block_bytes + _OVERHEAD_BYTES)
        start = len(newest) - bisect_right(totals_bytes, capacity_bytes)
        return replace(self, uncertified=newest[start:])

    def _list_nearby(self, round_number: int) -> tuple[Orphan, ...]:
        index = bisect_left(self.certified, round_number, key=_get_round)
        return self.certified[index : index + _CHILD_CANDIDATE_COUNT] + self.uncertified

    def _get_capacity_bytes(self, max_block_bytes: int) -> int:
        capacity_bytes = max(_MIN_CAPACITY_BYTES, _CAPACITY_BLOCK_COUNT * max_block_bytes)
        return capacity_bytes + self.extra_capacity_bytes
