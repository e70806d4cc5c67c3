"""The sources of one catch-up: which get queries, and when one is replaced."""

from bisect import bisect_right
from collections.abc import Iterator
from operator import attrgetter

from gact.core.config import ClusterConfig
from gact.core.effects import Send
from gact.core.environment import NEVER
from gact.core.local import read_exact
from gact.replication import sources
from gact.replication.messages.blocks import Header
from gact.replication.messages.sync import ChunkQuery
from gact.replication.replica import Replica
from gact.replication.sync.source import (
    MIN_QUERY_BYTES,
    NO_CHUNK,
    PendingQuery,
    SyncSource,
    compute_initial_window_bytes,
)
from gact.replication.sync.state import DownloadState, HeightSample
from gact.replication.sync.window import MEMBER_RATE_DIVISOR

_NO_QUERY = -1
_MAX_ACTIVE_COUNT = 8
_MAX_KNOWN_COUNT = 32
_RETRIES_PER_TIMEOUT = 8
_MAX_LINEAR_BACKOFF = 16
_MAX_HEDGE_COUNT = 3
_LINK_SHARE_DIVISOR = 8
_MAX_LINK_QUEUE_BYTES = 16 << 20
_SHARED_LINK_RETRY_COUNT = 4
_MAX_BLOCK_DELAY_FACTOR = 8  # a proposal can queue behind many responses
_MAX_TRANSFER_TIMEOUT_COUNT = 5  # the progress deadline is at least this many failed views


def get_retry_us(config: ClusterConfig) -> int:
    return max(1_000, config.base_timeout_us // _RETRIES_PER_TIMEOUT)


class SourcePool:
    """Operates on `state` during one step."""

    def __init__(self, replica: Replica, state: DownloadState) -> None:
        self._replica = replica
        self._state = state
        self._now_us = read_exact(replica.environment.now_us)
        self._has_shared_links = replica.shared.relay_tree.has_shared_links
        view_us = replica.config.max_timeout_us + replica.config.base_timeout_us
        timeout_us = min(replica.config.max_query_timeout_us, view_us)
        self._max_transfer_us = _MAX_TRANSFER_TIMEOUT_COUNT * timeout_us
        self.retry_us = get_retry_us(replica.config)
        self.sources = state.sources

    def list_active(self) -> list[SyncSource]:
        """Return the active sources, fastest first. Those that have not answered yet are last."""
        active = [source for source in self.sources.values() if source.is_active]
        return sorted(active, key=lambda source: (not source.latency_us, source.latency_us))

    def count_queued_bytes(self) -> int:
        return sum(query.size_bytes for item in self.sources.values() for query in item.queries)

    def has_capacity(self) -> bool:
        overdue_bytes = sum(
            query.size_bytes for item in self.list_overdue() for query in item.queries
        )
        return self.count_queued_bytes() - overdue_bytes < self._state.window.size_bytes

    def list_overdue(self) -> list[SyncSource]:
        """Return the sources that only a slow link's timeout keeps, while no QC forms.

        The quorum may need this node, and the measurement of its link may be stale. Their queries
        stay pending, but must not keep other sources idle.
        """
        return [source for source, due_us in self._list_overdue_times() if due_us <= self._now_us]

    def estimate_transfer_us(self, size_bytes: int) -> int:
        """The node's own link or a source's rate limit may be the bottleneck."""
        source_bytes_per_s = max(1, self._replica.config.egress_bytes_per_s // MEMBER_RATE_DIVISOR)
        return size_bytes * 1_000_000 // min(self._state.window.bytes_per_s, source_bytes_per_s)

    def has_delivering_source(self, base_height: int) -> bool:
        """Return whether a source that has not pruned `base_height` has delivered recently."""
        return any(
            self._is_delivering(source)
            for source in self.sources.values()
            if source.latency_us and source.snapshot_height <= base_height
        )

    def count_missing_hedges(self) -> int:
        """Return how many more sources should get the first query, while none has answered."""
        if any(source.latency_us or source.snapshot_height for source in self.sources.values()):
            return 0
        return max(0, min(self._state.backoff, _MAX_HEDGE_COUNT) - len(self.list_active()))

    def add_source(self, peer: int) -> SyncSource:
        if len(self.sources) >= _MAX_KNOWN_COUNT:
            oldest = next(item for item in self.sources.values() if not item.is_active)
            del self.sources[oldest.peer]
        egress_bytes_per_s = self._replica.config.egress_bytes_per_s
        window_bytes = compute_initial_window_bytes(egress_bytes_per_s, self.retry_us)
        source = self.sources[peer] = SyncSource(peer, window_bytes)
        return source

    def iterate_new_sources(self) -> Iterator[SyncSource]:
        """Activate one more source at each step, up to the limit.

        Those that have failed most come last. The selection is periodic, so otherwise the same
        faulty source could get the lowest heights at every retry. While no QC forms, an
        unresponsive one must first answer a keepalive.
        """
        failed: dict[int, SyncSource] = {}
        unresponsive = self._find_unresponsive_sources() if self._is_stalled() else {}
        for attempt in range(_MAX_ACTIVE_COUNT - len(self.list_active())):
            attempt_index = self._state.backoff - 1 + attempt
            peer = read_exact(
                sources.select_source(self._replica, attempt_index, self._has_shared_links)
            )
            source = self.sources.get(peer)
            if source is None:
                source = self.add_source(peer)
            elif source.is_active or peer in unresponsive:
                continue
            elif source.failure_count:
                failed[peer] = source
                continue
            source.is_active = True
            yield source
        for source in sorted(failed.values(), key=lambda item: item.failure_count):
            if self.sources.get(source.peer) is source:  # a new source may have evicted it
                source.is_active = True
                yield source

    def probe_source(self, base_height: int) -> None:
        """Try another source once per base timeout, so that slow sources cannot keep all work.

        In a full pool it replaces a source that has pruned `base_height`, or else the slowest.
        """
        if self._now_us < self._state.probe_us:
            return
        self._postpone_probe()
        self._state.is_probe_postponed = False
        active = sorted(self.list_active(), key=lambda item: item.snapshot_height > base_height)
        for source in active[_MAX_ACTIVE_COUNT - 1 :]:
            source.mark_inactive()
        # It stays marked until it has a query: a slow source may hold all heights at present.
        if probed := next(self.iterate_new_sources(), None):
            probed.is_probed = True

    def record_response(self, source: SyncSource, query: PendingQuery, size_bytes: int) -> None:
        source.remove_query(query)
        source.record_answer(query.query_id)
        # The source drops its response to a retry while this one is in transit.
        source.abandon_queries([item for item in source.queries if item.start == query.start])
        source.cancel_notices(query)
        source.response_us = self._now_us
        if query.announced_bytes:
            source.next_notice_us = self._now_us + self.retry_us
        if size_bytes >= MIN_QUERY_BYTES:
            self._state.link_sample_us = self._now_us
        latency_us = self._now_us - query.sent_us
        source.record_response(latency_us, size_bytes, self._get_max_queueing_us())
        sources.record_delay(self._replica, source.peer, source.min_latency_us)
        self._state.window = self._state.window.add_response(query, size_bytes, source.latency_us)
        self._state.backoff = max(1, min(self._state.backoff - 1, _MAX_LINEAR_BACKOFF))
        if not query.heights and latency_us > self._replica.config.max_query_timeout_us:
            # The source's proposals have queued behind this chunk, so they are equally late.
            delay_us = min(latency_us, self._compute_link_share_us(size_bytes))
            self._state.block_delay_us = max(self._state.block_delay_us, delay_us)

    def has_slow_link(self) -> bool:
        return self._estimate_link_delay_us() > 0

    def record_high_qc(self) -> None:
        if self._state.qc_round != (qc_round := self._replica.entry.high_qc.round):
            self._state.qc_round, self._state.qc_us = qc_round, self._now_us

    def record_height(self, max_height: int) -> None:
        """Sample `max_height`, the highest height that the block of the highest QC can have."""
        now_us, samples = self._now_us, self._state.height_samples
        if not samples or now_us >= samples[-1].time_us + self.retry_us:
            oldest_us = now_us - _MAX_BLOCK_DELAY_FACTOR * self._max_transfer_us
            retained = samples[self._find_sample_index(oldest_us) :]
            sample = HeightSample(now_us, self._state.qc_round, max_height)
            self._state.height_samples = (*retained, sample)

    def compute_height_limit(self) -> int:
        """Return the height above which a missing proposal may still be queued on the link."""
        state = self._state
        if self._is_stalled() or not state.block_delay_us or not self.has_slow_link():
            return NEVER
        delay_us = min(state.block_delay_us, self._estimate_full_queue_us())
        return state.height_samples[self._find_sample_index(self._now_us - delay_us)].max_height

    def record_duplicates(self, size_bytes: int) -> None:
        """On a slow link, await proposals for longer after `size_bytes` of blocks that were held.

        Proposals that queue on the node's link look like missing blocks. Fetching them lengthens
        that queue, so that more of them look missing.
        """
        self._state.block_delay_us += self.compute_slow_link_us(size_bytes)

    def record_proposal_delay(self, header: Header) -> None:
        """On a slow link, await proposals for twice the time since a QC reached `header.round`.

        The sender may have caused the delay, so a proposal adds no more than a duplicate block.
        """
        state, samples = self._state, self._state.height_samples
        if samples and header.round > samples[0].qc_round and self.has_slow_link():
            times_us = (item.time_us for item in samples if item.qc_round >= header.round)
            delay_us = self._now_us - next(times_us, self._now_us)
            max_delay_us = state.block_delay_us + self.compute_slow_link_us(header.payload_bytes)
            state.block_delay_us = max(state.block_delay_us, min(2 * delay_us, max_delay_us))

    def record_late_proposal(self) -> None:
        """A queued proposal has advanced the tip, so a slow link is still slow."""
        if self.has_slow_link():
            self._state.link_sample_us = self._now_us

    def compute_slow_link_us(self, size_bytes: int) -> int:
        """Return the time of `size_bytes` on a small share of the link, or 0 if it is not slow."""
        return self._compute_link_share_us(size_bytes) if self.has_slow_link() else 0

    def record_refusal(self, source: SyncSource) -> None:
        """Take a first round-trip sample from an offer, which names no query."""
        queries = source.abandoned_queries + source.queries
        if queries and not source.latency_us:
            if not self._state.window.round_trip_us:
                latency_us = self._now_us - queries[-1].sent_us
                self._state.window = self._state.window.add_round_trip(latency_us, len(queries) > 1)
            self._state.backoff = 1

    def record_failure(self, source: SyncSource) -> None:
        source.mark_inactive()
        source.failure_count += 1
        # Its queries go to the other sources. A probe could give them to a failed one again.
        if not self._state.is_probe_postponed:  # a faulty source can fail at any rate
            self._postpone_probe()
            self._state.is_probe_postponed = True
        sources.record_timeout(self._replica, source.peer)

    def expire_sources(self) -> None:
        now_us, state = self._now_us, self._state
        expired = [source for source, due_us in self._list_deadlines() if due_us <= now_us]
        if not expired:
            return
        # The round trip may be many base timeouts, so the backoff ends by doubling.
        backoff = state.backoff + 1 if state.backoff < _MAX_LINEAR_BACKOFF else 2 * state.backoff
        max_backoff = 2 * self._replica.config.max_query_timeout_us // (3 * self.retry_us)
        state.backoff = max(1, min(backoff, max_backoff))
        state.window = state.window.add_timeout(expired[0].queries[0], self.count_queued_bytes())
        for source in expired:
            self.record_failure(source)

    def compute_deadline_us(self) -> int:
        deadlines_us = [due_us for _, due_us in self._list_deadlines()]
        deadlines_us += [item for _, item in self._list_overdue_times() if item > self._now_us]
        deadline_us = min(deadlines_us, default=self._now_us + self.retry_us)
        return min(deadline_us, self._state.keepalive_us)

    def send_keepalives(self) -> None:
        """Renew the snapshot's leases and, while no QC forms, detect lost queries.

        On a slow link, both a timeout and the time between a source's queries outlast a lease.
        """
        config, transfer, now_us = self._replica.config, self._state.transfer, self._now_us
        if now_us < self._state.keepalive_us:
            return
        self._state.keepalive_us = now_us + config.max_query_timeout_us
        height = transfer.offer.anchor.height if transfer else 0
        for source in self.sources.values():
            queries, has_lease = source.queries, transfer and source.snapshot_height <= height
            if any(not item.heights and now_us < item.sent_us + self.retry_us for item in queries):
                continue  # that chunk query renews the lease
            if has_lease or source in self.list_overdue():
                self._send_keepalive(source.peer, queries[0].query_id if queries else _NO_QUERY)

    def poll_unresponsive_sources(self) -> None:
        """Send keepalives to the sources whose silence withholds queries, to detect a loss."""
        if self._now_us < self._state.poll_us or not self._is_stalled():
            return
        self._state.poll_us = self._now_us + self._replica.config.base_timeout_us
        for peer, queries in self._find_unresponsive_sources().items():
            if queries[-1] in self.sources[peer].abandoned_queries:
                self._send_keepalive(peer, queries[-1].query_id)

    def record_keepalive(self, source: SyncSource, query_id: int) -> None:
        """A source answers in order, so the query `query_id` was likely lost if it is pending."""
        source.record_answer(query_id)
        if self._is_stalled() and source.find_query(query_id) in source.queries:
            self.record_failure(source)

    def _send_keepalive(self, peer: int, query_id: int) -> None:
        height = self._state.transfer.offer.anchor.height if self._state.transfer else 0
        self._replica.effects.append(Send(peer, ChunkQuery(height, NO_CHUNK, 0, 0, query_id)))

    def _find_unresponsive_sources(self) -> dict[int, list[PendingQuery]]:
        """Return the unanswered block queries of each peer that may be down or still sending."""
        timeout_us = self._replica.config.base_timeout_us + self._estimate_latency_us()
        return {
            peer: queries
            for peer, source in self.sources.items()
            if (queries := source.list_unanswered_block_queries())
            and queries[0].sent_us + timeout_us <= self._now_us
        }

    def _is_stalled(self) -> bool:
        return self._now_us >= self._state.qc_us + self._replica.config.max_query_timeout_us

    def _is_delivering(self, source: SyncSource) -> bool:
        silence_us = self._now_us - source.response_us
        if self._is_stalled():
            return silence_us < self._replica.config.max_query_timeout_us
        return source.is_active or silence_us < 2 * self._compute_timeout_us(source)

    def _find_sample_index(self, time_us: int) -> int:
        """Return the index of the last height sample until `time_us`, or 0 if there is none."""
        samples = self._state.height_samples
        return max(0, bisect_right(samples, time_us, key=attrgetter("time_us")) - 1)

    def _list_overdue_times(self) -> list[tuple[SyncSource, int]]:
        timeout_us = self._replica.config.max_query_timeout_us
        return [
            (source, max(source.queries[0].sent_us, self._state.qc_us) + timeout_us)
            for source in self.sources.values()
            if source.queries
        ]

    def _postpone_probe(self) -> None:
        interval_us = max(self._replica.config.base_timeout_us, 4 * self._estimate_latency_us())
        if self._is_stalled():
            interval_us = min(interval_us, self._replica.config.max_query_timeout_us)
        self._state.probe_us = self._now_us + interval_us

    def _list_deadlines(self) -> list[tuple[SyncSource, int]]:
        return [
            (source, source.queries[0].sent_us + self._compute_timeout_us(source))
            for source in self.sources.values()
            if source.queries
        ]

    def _compute_timeout_us(self, source: SyncSource) -> int:
        latency_us = source.latency_us or self._estimate_latency_us()
        timeout_us = self.retry_us * self._state.backoff + 2 * latency_us
        if source.queries and self._state.window.round_trip_us:
            query = source.queries[0]
            timeout_us += self.estimate_transfer_us(query.queued_bytes + query.size_bytes)
        if self._has_shared_links:  # the answers to the host's other nodes may precede this one
            timeout_us += _SHARED_LINK_RETRY_COUNT * self.retry_us
        max_timeout_us = self._replica.config.max_query_timeout_us
        timeout_us = max(min(timeout_us, max_timeout_us), 2 * self._estimate_link_delay_us())
        # A block is never split. If the fastest source needed longer, a retry only adds copies.
        if source.queries and (bytes_per_s := self._state.window.large_bytes_per_s):
            transfer_us = 2 * source.queries[0].size_bytes * 1_000_000 // bytes_per_s
            if transfer_us > max_timeout_us:
                timeout_us = max(timeout_us, transfer_us)
        return min(timeout_us, self._max_transfer_us)

    def _estimate_link_delay_us(self) -> int:
        """Return how long the node's own link delays a large response, or 0 if it is not slow.

        One fast large response disproves it, so faulty sources cannot raise the result past that.
        """
        if self._now_us > self._state.link_sample_us + 2 * self._max_transfer_us:
            return 0
        peaks_us = [peak_us for item in self.sources.values() if (peak_us := item.peak_latency_us)]
        if len(peaks_us) < 2:
            return 0
        window = self._state.window
        # A delay that no queue explains was a pause or an outage.
        delay_us = min(*peaks_us, self._estimate_full_queue_us())
        return delay_us if delay_us > window.round_trip_us + self._get_max_queueing_us() else 0

    def _compute_link_share_us(self, size_bytes: int) -> int:
        transfer_us = size_bytes * 1_000_000 // self._state.window.fastest_bytes_per_s
        return _LINK_SHARE_DIVISOR * transfer_us

    def _estimate_full_queue_us(self) -> int:
        return _MAX_LINK_QUEUE_BYTES * 1_000_000 // self._state.window.fastest_bytes_per_s

    def _get_max_queueing_us(self) -> int:
        """Even on an idle link, a response beyond TCP's congestion window adds a round trip."""
        return self.retry_us // 2 + self._state.window.round_trip_us

    def _estimate_latency_us(self) -> int:
        delay_us = read_exact(sources.estimate_delay_us(self._replica))
        delay_us = delay_us or self._state.window.round_trip_us
        return min(delay_us, self._replica.config.max_query_timeout_us // 2)
