"""The sources of one download, the window that they share, and the timeouts of their queries."""

from collections.abc import Collection

from msgspec.structs import replace

from gact.core.config import ClusterConfig
from gact.core.effects import Send
from gact.core.local import read_exact
from gact.replication import sources
from gact.replication.messages.blocks import Header
from gact.replication.payloads import lateness
from gact.replication.replica import Replica
from gact.replication.sync.items import Item, remove_keys
from gact.replication.sync.state import MAX_QUERY_COUNT, DownloadState, Query, Source
from gact.replication.sync.window import MIN_RANGE_BYTES, MIN_WINDOW_BYTES, Window

MAX_ACTIVE_COUNT = 8
_MAX_KNOWN_COUNT = 32
_MEMBER_RATE_DIVISOR = 4  # a source gives one member this share of its bandwidth
_MAX_BYTES_PER_S = 128_000_000
_RETRIES_PER_TIMEOUT = 8
_TARGET_ROUND_TRIP_COUNT = 4


def get_retry_us(config: ClusterConfig) -> int:
    return max(1_000, config.base_timeout_us // _RETRIES_PER_TIMEOUT)


def create_download_state(replica: Replica) -> DownloadState:
    config, now_us = replica.config, read_exact(replica.environment.now_us)
    latency_us = max(read_exact(sources.estimate_delay_us(replica)), config.max_round_trip_us)
    latency_us = min(latency_us, config.base_timeout_us)
    bytes_per_s = 1 + MIN_WINDOW_BYTES * 1_000_000 // (get_retry_us(config) + latency_us)
    return DownloadState(
        # A late response to an earlier download, which ended at a lower tip, matches no query.
        query_id=1 + (replica.tree.tip.round << 20),
        window=Window(MIN_WINDOW_BYTES, bytes_per_s, _MAX_BYTES_PER_S),
        latency_us=latency_us,
        probe_us=now_us + config.base_timeout_us,
    )


class SourcePool:
    """Operates on `state` during one step."""

    def __init__(self, replica: Replica, state: DownloadState) -> None:
        self.replica, self.config, self.state = replica, replica.config, state
        self.now_us = read_exact(replica.environment.now_us)
        self.retry_us = get_retry_us(replica.config)
        self.sources = state.sources

    def get_base(self) -> Header:
        """Return the block after which the download needs all blocks."""
        return self.state.offer.anchor if self.state.offer else self.replica.tree.tip.header

    def list_active(self) -> list[Source]:
        """Return the active sources, fastest first."""
        active = [source for source in self.sources.values() if source.is_active]
        return sorted(active, key=lambda source: -source.window.bytes_per_s)

    def count_queued_bytes(self) -> int:
        return sum([source.queued_bytes for source in self.sources.values()])

    def count_free_bytes(self) -> int:
        return max(self.state.window.size_bytes, MIN_WINDOW_BYTES) - self.count_queued_bytes()

    def compute_range_bytes(self, source: Source) -> int:
        return max(MIN_RANGE_BYTES, min(source.range_bytes, self.count_free_bytes()))

    def activate_source(self) -> Source | None:
        """Take the next peer of the rotation that is neither active nor excluded."""
        replica, known = self.replica, self.sources.values()
        taken = {item.peer for item in known if item.is_active or self.now_us < item.excluded_us}
        host_nodes = replica.shared.relay_tree.list_host_nodes(replica.environment.node_id)
        for attempt in range(MAX_ACTIVE_COUNT if len(taken) < self.config.node_count - 1 else 0):
            peer = read_exact(sources.select_source(replica, attempt, bool(host_nodes)))
            is_remote = host_nodes and peer not in host_nodes
            if peer in taken or (is_remote and not attempt and not known):
                continue  # the first source gets the most work, so it should share the node's host
            bytes_per_s = 1 + MIN_RANGE_BYTES * 1_000_000 // (self.retry_us + self.state.latency_us)
            max_bytes_per_s = 1 + self.config.get_link_bytes_per_s(peer) // _MEMBER_RATE_DIVISOR
            window = Window(MIN_RANGE_BYTES, bytes_per_s, min(max_bytes_per_s, _MAX_BYTES_PER_S))
            source = self.sources.setdefault(peer, Source(peer, window))
            source.window = replace(window, received_bytes=source.window.received_bytes)
            source.is_active = True
            inactive = [item for item in known if not item.is_active]
            if len(known) > _MAX_KNOWN_COUNT and inactive:
                del self.sources[min(inactive, key=lambda item: item.response_us).peer]
            return source
        return None

    def add_query(
        self, source: Source, subject: Item | Header, offset: int, size_bytes: int
    ) -> int:
        """Return the query's ID. Its timeout allows for the bytes that were requested before it."""
        state, max_us = self.state, self.config.max_query_timeout_us
        transfer_us = max(
            source.window.estimate_transfer_us(source.queued_bytes + size_bytes),
            state.window.estimate_transfer_us(self.count_queued_bytes() + size_bytes),
        )
        timeout_us = self.retry_us + source.round_trip_us
        timeout_us += 2 * (transfer_us if source.round_trip_us else state.latency_us)
        timeout_us = max(timeout_us, min(state.backoff * timeout_us, 2 * max_us // 3))
        if not isinstance(subject, Header):  # unlike a listing, another source can take it over
            max_us += _TARGET_ROUND_TRIP_COUNT * source.round_trip_us
        state.query_id += 1
        times_us = self.now_us, self.now_us + min(timeout_us, max_us)
        counts = state.window.received_bytes, source.window.received_bytes
        query = Query(state.query_id, subject, offset, size_bytes, *times_us, *counts)
        source.set_queries((*source.queries, query))
        return state.query_id

    def record_response(self, source: Source, query: Query, size_bytes: int) -> None:
        """A source answers in order, so its later queries are alive even if they have expired."""
        latency_us = max(self.now_us - query.sent_us, 1)
        if not source.is_active and len(self.list_active()) < 2 * MAX_ACTIVE_COUNT:
            later = [item for item in source.expired_queries if item.query_id > query.query_id]
            source.remove_queries(later)
            source.is_active = True
            source.set_queries(later)
        source.remove_queries([query])
        due_us = self.now_us + min(self.retry_us + latency_us, self.config.max_query_timeout_us)
        source.queries = tuple(
            replace(item, deadline_us=due_us)
            if item.query_id > query.query_id and item.deadline_us < due_us
            else item
            for item in source.queries
        )
        source.round_trip_us = min(source.round_trip_us or latency_us, latency_us)
        source.response_us = self.now_us if size_bytes else source.response_us
        self.state.latency_us, self.state.backoff = latency_us, 1
        sources.record_delay(self.replica, source.peer, source.round_trip_us)
        self._update_rates(source, query, size_bytes, latency_us)

    def _update_rates(self, source: Source, query: Query, size_bytes: int, latency_us: int) -> None:
        # A source that joins on a full link has the queue in each of its response times.
        min_us = min([item.round_trip_us for item in self.sources.values() if item.round_trip_us])
        round_trip_us = 2 * min_us + self.config.max_round_trip_us + self.retry_us
        round_trip_us = min(source.round_trip_us, round_trip_us)
        target_us = _TARGET_ROUND_TRIP_COUNT * round_trip_us + 2 * self.retry_us
        sample = size_bytes, latency_us, min(target_us, 2 * self.config.max_query_timeout_us)
        source.window = source.window.add_response(query.source_received_bytes, *sample)
        self.state.window = self.state.window.add_response(query.total_received_bytes, *sample)
        if size_bytes < MIN_RANGE_BYTES:
            return
        delivered_bytes = source.window.received_bytes - query.source_received_bytes
        bytes_per_s = 1 + delivered_bytes * 1_000_000 // latency_us
        source.bytes_per_s = (3 * (source.bytes_per_s or bytes_per_s) + bytes_per_s) // 4
        rates = [item.bytes_per_s for item in self.sources.values() if item.bytes_per_s]
        if len(rates) > 1:  # one slow source may be faulty
            active_rates = [item.bytes_per_s for item in (source, *self.list_active())]
            self.replica.environment[lateness.SOURCE_RATE] = max(active_rates)
            lateness.mark_slow_link(self.replica, latency_us > target_us)

    def remove_assemblies(self, digests: Collection[bytes]) -> None:
        for source in self.sources.values():
            if not source.assemblies.keys().isdisjoint(digests):
                source.assemblies = remove_keys(source.assemblies, digests)

    def deactivate_source(self, source: Source, excluded_duration_us: int) -> None:
        """Its work goes to other sources. It keeps its ranges, in case it becomes active again."""
        source.expired_queries = (source.expired_queries + source.queries)[-2 * MAX_QUERY_COUNT :]
        source.is_active, source.excluded_us = False, self.now_us + excluded_duration_us
        source.set_queries(())
        sources.record_timeout(self.replica, source.peer)

    def reject_source(self, source: Source) -> None:
        """It has sent what no correct node sends."""
        self.deactivate_source(source, self.config.max_query_timeout_us)
        source.expired_queries, source.assemblies, source.response_us = (), {}, 0

    def expire_queries(self) -> None:
        state, expired = self.state, []
        for source in self.sources.values():
            if queries := [item for item in source.queries if item.deadline_us <= self.now_us]:
                timeout_us = queries[0].deadline_us - queries[0].sent_us
                self.deactivate_source(source, min(timeout_us, self.config.base_timeout_us))
                expired += queries
        state.listing_failure_count += any(item.is_listing for item in expired)
        if any(item.total_received_bytes == state.window.received_bytes for item in expired):
            state.backoff = min(2 * state.backoff, self.config.max_query_timeout_us)

    def renew_leases(self, items: list[Item]) -> None:
        """A query for no bytes keeps an item from being pruned while the link is busy."""
        if not items or self.now_us < self.state.renewal_us:
            return
        self.state.renewal_us = self.now_us + self.config.max_query_timeout_us // 2
        self.replica.effects += [
            Send(source.peer, item.build_query(0, 0, 0))
            for source in self.sources.values()
            for item in items
            if not item.is_pruned(source.snapshot_height)
        ]

    def probe_source(self) -> Source | None:
        """Try another source once per base timeout, so that slow ones cannot keep all work."""
        if self.now_us < self.state.probe_us:
            return None
        self.state.probe_us = self.now_us + self.config.base_timeout_us
        if len(active := self.list_active()) >= MAX_ACTIVE_COUNT:
            height = self.get_base().height
            worst = max(reversed(active), key=lambda item: item.snapshot_height > height)
            self.deactivate_source(worst, self.config.base_timeout_us)
        return self.activate_source()
