"""One catch-up: which blocks and chunks a lagging node queries, and from which source."""

from itertools import count, islice, takewhile

from msgspec.structs import replace

from gact.core.effects import Send
from gact.core.local import read_exact
from gact.replication.messages.blocks import Header
from gact.replication.messages.sync import (
    ChunkQuery,
    ChunkResponse,
    SnapshotOffer,
    SyncNotice,
    SyncQuery,
    SyncResponse,
)
from gact.replication.records import Checkpoint
from gact.replication.replica import Replica
from gact.replication.sync import short as sync_short
from gact.replication.sync.answers import MAX_RESPONSE_BLOCK_COUNT
from gact.replication.sync.pool import SourcePool
from gact.replication.sync.snapshot_transfer import SnapshotTransfer, is_valid_offer
from gact.replication.sync.source import (
    HEADER_BYTES,
    MIN_QUERY_BYTES,
    NO_CHUNK,
    PendingQuery,
    SyncSource,
)
from gact.replication.sync.state import DownloadState
from gact.replication.sync.transit import TransitMonitor
from gact.replication.sync.window import MAX_INITIAL_BYTES_PER_S, DownloadWindow
from gact.state.snapshots import CHUNK_BYTES

_INITIAL_SWITCH_TIMEOUT_COUNT = 8
_MAX_PREFETCHED_GAP_BLOCK_COUNT = 512
_ORPHAN_BYTES_PER_CHUNK = 4 * CHUNK_BYTES  # the blocks of two snapshot intervals


class _MissingHeights:
    """The heights above `base_height` that are neither held nor requested."""

    def __init__(self, replica: Replica, transfer: SnapshotTransfer | None) -> None:
        tree, orphans, high_qc_round = replica.tree, replica.orphans, replica.entry.high_qc.round
        headers = orphans.list_certified_headers()
        self.base_height = transfer.offer.anchor.height if transfer else tree.tip.height
        self.covered = {header.height for header in headers}
        headers.append(transfer.offer.certified_header if transfer else tree.tip.header)
        top = max(headers, key=lambda header: header.round)
        # A round adds at most one block, so only the first height above `top` is sure to exist.
        is_full = orphans.is_full(replica.config.max_block_bytes)
        round_count = 0 if is_full else max(0, high_qc_round - top.round)
        self.max_height = top.height + round_count
        self._max_known_height = top.height + min(1, round_count)
        self._min_height = self.base_height + 1
        if transfer is not None:
            # Sources lease these blocks together with the snapshot, so a long gap can follow it.
            gap_start = next(item for item in count(self._min_height) if item not in self.covered)
            above_gap = (item for item in self.covered if item > gap_start)
            gap_end = min(above_gap, default=self.max_height + 1)
            if gap_end - gap_start > _MAX_PREFETCHED_GAP_BLOCK_COUNT:
                self._min_height = gap_end
        else:
            # An orphan at this height is on another branch than the tip.
            self.covered.discard(self.base_height + 1)
            self._max_known_height = max(self._max_known_height, self.base_height + 1)
            self.max_height = max(self.max_height, self._max_known_height)

    def limit_heights(self, max_height: int) -> None:
        self.max_height = min(self.max_height, max_height)

    def find_range(self, max_count: int, snapshot_height: int = 0, tip_height: int = 0) -> range:
        """Return the lowest missing heights that a source with these two heights can send."""
        start = max(self._min_height, snapshot_height + 1)
        while start in self.covered:
            start += 1
        if start > max(self._max_known_height, tip_height):
            return range(0)
        heights = range(start, min(start + max_count, self.max_height + 1))
        return heights[: len(list(takewhile(lambda item: item not in self.covered, heights)))]


def create_download_state(replica: Replica) -> DownloadState:
    config, tip = replica.config, replica.tree.tip
    bytes_per_s = max(1, min(config.egress_bytes_per_s, MAX_INITIAL_BYTES_PER_S))
    return DownloadState(
        # A late response to an earlier download, which ended at a lower tip, matches no query.
        query_id=max(1, tip.round << 20),  # the queries for a short gap have ID 0
        block_bytes=HEADER_BYTES + tip.header.payload_bytes,
        backoff=1 + read_exact(replica.environment[sync_short.ATTEMPT_COUNT]),
        switch_delay_us=_INITIAL_SWITCH_TIMEOUT_COUNT * config.base_timeout_us,
        probe_us=read_exact(replica.environment.now_us) + config.base_timeout_us,
        keepalive_us=read_exact(replica.environment.now_us) + config.max_query_timeout_us,
        window=DownloadWindow(bytes_per_s, config.base_timeout_us),
    )


class Download:
    """Operates on `state` during one step.

    Blocks precede chunks, so that those after a snapshot are held when it is complete. A long gap
    waits for the snapshot, because its blocks could not be committed before that.
    """

    def __init__(self, replica: Replica, state: DownloadState) -> None:
        self._replica = replica
        self._state = state
        self._now_us = read_exact(replica.environment.now_us)
        self._previous_tree, self._previous_orphans = replica.tree, replica.orphans
        self.pool = SourcePool(replica, state)
        self._transit = TransitMonitor(replica, state, self.pool.retry_us)

    def send_queries(self) -> None:
        self.pool.record_high_qc()
        self._update_transfer()
        pool, transfer = self.pool, self._state.transfer
        missing = _MissingHeights(self._replica, transfer)
        pool.record_height(missing.max_height)
        missing.limit_heights(pool.compute_height_limit())
        pool.probe_source(missing.base_height)
        self._assign_queries(missing, pool.list_active())
        if overdue := pool.list_overdue():
            # Their responses may be in transit, so only the remaining capacity duplicates them.
            others = [source for source in pool.list_active() if source not in overdue]
            self._assign_queries(_MissingHeights(self._replica, transfer), others)
        pool.send_keepalives()
        pool.poll_unresponsive_sources()
        self._transit.send_probe()

    def compute_deadline_us(self) -> int:
        deadline_us = self.pool.compute_deadline_us()
        if self._transit.list_awaited_heights():
            return min(deadline_us, self._now_us + self.pool.retry_us)
        return deadline_us

    def _assign_queries(self, missing: _MissingHeights, active: list[SyncSource]) -> None:
        """Request what no source of `active` was asked for, from those sources and new ones."""
        pool, transfer = self.pool, self._state.transfer
        awaited_heights = self._transit.list_awaited_heights()
        missing.covered.update(awaited_heights)
        for source in active:
            missing.covered.update(*[query.heights for query in source.queries])
        for source in sorted(active, key=lambda source: not source.is_probed):
            self._fill_window(source, active, missing, is_probe=source.is_probed)
        new_sources = pool.iterate_new_sources()
        while pool.has_capacity() and (
            missing.find_range(1)
            or (transfer is not None and transfer.find_unassigned_chunk(active) is not None)
        ):
            if (new_source := next(new_sources, None)) is None:
                break
            active.append(new_source)
            self._fill_window(new_source, active, missing)
        hedge_count = 0 if awaited_heights else pool.count_missing_hedges()
        for new_source in islice(new_sources, hedge_count):
            missing.covered.discard(missing.base_height + 1)
            self._fill_window(new_source, active, missing, is_probe=True)

    def suspend_queries(self) -> None:
        """The gap is filled. Keep only the measurements of the sources and the link."""
        self._replace_transfer(None)
        self._state.newer_offer = None
        for source in self.pool.sources.values():
            source.abandon_queries(source.queries)
            source.snapshot_height = 0  # so that it is asked for its offer again

    def is_unanswered(self, peer: int, query_id: int) -> bool:
        source = self.pool.sources.get(peer)
        return source is not None and source.find_query(query_id) is not None

    def request_descendants(self, peer: int, digest: bytes, query_id: int) -> None:
        """Continue the query `query_id` after the held block `digest`, instead of the tip."""
        replica = self._replica
        certificates, height = replica.entry.certificates, replica.tree.committed.height
        query = SyncQuery(certificates, digest, height, query_id=query_id)
        replica.effects.append(Send(peer, query))

    def adopt_query(self, peer: int, query: PendingQuery) -> None:
        """Await the announced response to `query`, which was sent before the download started."""
        source = self.pool.add_source(peer)
        source.queries.append(query)
        self._transit.record_notice(source, query, query.heights[-1], query.size_bytes)
        self.pool.record_failure(source)  # its timeout has passed

    def record_notice(self, sender: int, notice: SyncNotice) -> None:
        """`notice` is certified. Only a query's first one counts, so none extends the wait."""
        source, header = self.pool.sources.get(sender), notice.header
        if source is None or (query := source.find_query(notice.query_id)) is None:
            return
        if header.height < query.heights.stop and not query.announced_bytes:
            self._transit.record_notice(source, query, header.height, header.payload_bytes)

    def record_blocks(self, sender: int, response: SyncResponse, is_valid: bool) -> None:
        """Account for a response after its valid blocks have been stored."""
        source = self.pool.sources.get(sender)
        if source is None or (query := source.find_query(response.query_id)) is None:
            return
        source.record_answer(query.query_id)
        if not is_valid:
            self.pool.record_failure(source)
            return
        headers = [proposal.header for proposal in response.proposals]
        height, tip_height = query.heights.start, self._replica.tree.tip.height
        is_delivered = height <= tip_height or (
            not self._is_after_tip(height) and height == headers[0].height
        )
        if not query.heights or not is_delivered:
            return  # the query times out, which delays the retry
        size_bytes = sum(HEADER_BYTES + header.payload_bytes for header in headers)
        # After an underestimate, one query would claim many more heights than it delivers.
        self._state.block_bytes = max(size_bytes // len(headers), self._state.block_bytes // 2)
        source.tip_height = response.tip_height
        self.pool.record_response(source, query, size_bytes)
        self._transit.record_response(query, size_bytes)
        # Without an earlier sample, the measured rate may stem from one pause of this node.
        if query.received_bytes >= MIN_QUERY_BYTES:
            held = filter(self._was_held, headers[: len(query.heights)])
            self.pool.record_duplicates(sum(HEADER_BYTES + item.payload_bytes for item in held))

    def record_offer(self, sender: int, offer: SnapshotOffer) -> None:
        source, height = self.pool.sources.get(sender), offer.anchor.height
        if source is None:
            return
        if not self._is_missing_anchor(offer.anchor):
            # The source knows no child of an abandoned tip, but it has those of its anchor.
            for query in reversed(source.abandoned_queries + source.queries):
                if self._is_after_tip(query.heights.start):
                    self.request_descendants(sender, offer.anchor.digest, query.query_id)
                    break
            return
        is_repeated = height <= source.snapshot_height and (
            self._state.transfer or self._state.newer_offer
        )
        if is_repeated or not is_valid_offer(offer, self._replica.shared):
            return
        source.snapshot_height = height
        self.pool.record_refusal(source)
        source.abandon_queries(
            [item for item in source.queries if item.heights and item.heights.start <= height]
        )
        if self._state.transfer and height > self._state.transfer.offer.anchor.height:
            source.cancel_chunks()
        if self._state.newer_offer is None:
            self._state.newer_offer_us = self._now_us
        if self._state.newer_offer is None or height > self._state.newer_offer.anchor.height:
            self._state.newer_offer = offer

    def record_chunk(self, sender: int, response: ChunkResponse) -> Checkpoint | None:
        """Return the checkpoint to install, if `response` completes it."""
        source, transfer = self.pool.sources.get(sender), self._state.transfer
        if response.index == NO_CHUNK:
            if response.chunk:
                self._transit.record_probe(sender, response)
            elif source is not None:
                self.pool.record_keepalive(source, response.query_id)
            return None
        if source is None or transfer is None:
            return None
        if (query := source.find_query(response.query_id)) is None:
            return None
        shared = self._replica.shared
        if query.heights or not transfer.add_range(shared, source, query, response.chunk):
            source.cancel_chunks()
            self.pool.record_failure(source)
            return None
        self.pool.record_response(source, query, len(response.chunk))
        checkpoint = transfer.build_checkpoint()
        if checkpoint is None or not self._is_missing_anchor(checkpoint.offer.anchor):
            return None
        self._state.newer_offer_us = self._now_us
        return checkpoint

    def _was_held(self, header: Header) -> bool:
        """Return whether the node had the block before the response that this step handles."""
        tree = self._previous_tree
        return (
            header.height <= tree.committed.height
            or tree.find_block(header.digest) is not None
            or self._previous_orphans.has_block(header)
        )

    def _is_missing_anchor(self, anchor: Header) -> bool:
        """The tip does not decide this: an abandoned branch can pass the anchor's round."""
        tree = self._replica.tree
        return anchor.round > tree.committed.round and tree.find_block(anchor.digest) is None

    def _is_after_tip(self, height: int) -> bool:
        """Return whether the block at `height` is requested as the tip's child."""
        return self._state.transfer is None and height == self._replica.tree.tip.height + 1

    def _update_transfer(self) -> None:
        """Switch to the newest offer, unless a source still delivers what precedes it.

        Such a source may be deliberately slow, so it gets a deadline. That doubles with each
        switch, so that a transfer of any duration finishes. A slow link of this node extends it.
        """
        tree, offer = self._replica.tree, self._state.newer_offer
        if self._state.transfer and not self._is_missing_anchor(self._state.transfer.offer.anchor):
            self._replace_transfer(None)
        base = self._state.transfer.offer.anchor if self._state.transfer else tree.tip.header
        if (
            offer is None
            or not self._is_missing_anchor(offer.anchor)
            or (self._state.transfer and offer.anchor.round <= base.round)
        ):
            self._state.newer_offer = None
            return
        if self.pool.has_delivering_source(min(base.height, offer.anchor.height - 1)):
            delay_us = self._state.switch_delay_us
            if self._state.transfer:
                size_bytes = CHUNK_BYTES * len(self._state.transfer.offer.chunk_digests)
                delay_us += self.pool.compute_slow_link_us(size_bytes)
            if self._now_us < self._state.newer_offer_us + delay_us:
                return
            self._state.switch_delay_us *= 2
        self._state.newer_offer = None
        self._replace_transfer(SnapshotTransfer(offer, self._state.transfer))
        pool = self._replica.orphans
        obsolete = {item.digest for item in pool.orphans if item.round <= offer.anchor.round}
        extra_bytes = _ORPHAN_BYTES_PER_CHUNK * len(offer.chunk_digests)
        pool = pool.remove_digests(obsolete)
        self._replica.orphans = replace(pool, extra_capacity_bytes=extra_bytes)

    def _replace_transfer(self, transfer: SnapshotTransfer | None) -> None:
        self._state.transfer = transfer
        for source in self.pool.sources.values():
            source.cancel_chunks()

    def _fill_window(
        self,
        source: SyncSource,
        active: list[SyncSource],
        missing: _MissingHeights,
        is_probe: bool = False,
    ) -> None:
        """A probe's first query may exceed the common window, which slow sources could fill."""
        if source in self.pool.list_overdue():
            return
        while source.has_capacity and (
            self.pool.has_capacity() or (is_probe and not source.queries)
        ):
            query = self._request_blocks(source, missing) or self._request_chunk(source, active)
            if query is None:
                return
            source.queries.append(query)
            source.is_probed = False
            self._state.query_id += 1

    def _request_blocks(self, source: SyncSource, missing: _MissingHeights) -> PendingQuery | None:
        replica, tree = self._replica, self._replica.tree
        max_bytes = min(source.query_bytes, replica.config.max_block_bytes)
        max_count = min(max(1, max_bytes // self._state.block_bytes), MAX_RESPONSE_BLOCK_COUNT)
        heights = missing.find_range(max_count, source.snapshot_height, source.tip_height)
        if not heights:
            return None
        missing.covered.update(heights)
        message = SyncQuery(
            replica.entry.certificates,
            tree.tip.digest,
            tree.committed.height,
            # The tip may be on an abandoned branch, so the source decides what follows it.
            first_height=0 if self._is_after_tip(heights.start) else heights.start,
            block_count=len(heights),
            max_bytes=max_bytes,
            query_id=self._state.query_id,
        )
        replica.effects.append(Send(source.peer, message))
        return replace(self._create_query(len(heights) * self._state.block_bytes), heights=heights)

    def _request_chunk(self, source: SyncSource, active: list[SyncSource]) -> PendingQuery | None:
        replica, transfer = self._replica, self._state.transfer
        if transfer is None or source.snapshot_height > transfer.offer.anchor.height:
            return None
        transfer_us = self.pool.estimate_transfer_us(CHUNK_BYTES)
        hedge_delay_us = 2 * (self.pool.retry_us + source.latency_us + transfer_us)
        assignment = transfer.assign_range(source, active, self._now_us, hedge_delay_us)
        if assignment is None:
            return None
        index, offset = assignment
        size_bytes = CHUNK_BYTES - offset
        if transfer_us > 2 * self.pool.retry_us:
            size_bytes = min(size_bytes, source.query_bytes)
        height = transfer.offer.anchor.height
        message = ChunkQuery(height, index, offset, size_bytes, self._state.query_id)
        replica.effects.append(Send(source.peer, message))
        return replace(self._create_query(size_bytes), chunk_index=index, offset=offset)

    def _create_query(self, size_bytes: int) -> PendingQuery:
        state, queued_bytes = self._state, self.pool.count_queued_bytes()
        return PendingQuery(
            state.query_id, self._now_us, size_bytes, queued_bytes, state.window.received_bytes
        )
