"""A lagging node's outstanding queries to one source, and the window that limits them."""

from msgspec import Struct
from msgspec.structs import replace

HEADER_BYTES = 1 << 10
"""The approximate encoded size of a header with its QC."""

MAX_QUERY_COUNT = 8
MIN_QUERY_BYTES = 32 << 10
MAX_PADDING_BYTES = 512 << 10  # in the response to a keepalive
NO_CHUNK = -1

_MAX_INITIAL_WINDOW_BYTES = 256 << 10
_MAX_WINDOW_BYTES = 8 << 20  # the transport's send queue per peer
_QUERIES_PER_WINDOW = 4
_PEAK_DECAY_BYTES = 2 << 20


def compute_initial_window_bytes(bytes_per_s: int, timeout_us: int) -> int:
    """Return about what a source sends one member within `timeout_us`."""
    size_bytes = bytes_per_s * timeout_us // 4_000_000
    return max(MIN_QUERY_BYTES, min(size_bytes, _MAX_INITIAL_WINDOW_BYTES))


class PendingQuery(Struct, frozen=True):
    """A query for the blocks at `heights`, or for a byte range of one chunk."""

    query_id: int
    sent_us: int
    size_bytes: int
    queued_bytes: int  # requested from all sources before it, and still outstanding at `sent_us`
    received_bytes: int  # from all sources, until `sent_us`
    heights: range = range(0)
    chunk_index: int = NO_CHUNK
    offset: int = 0
    announced_height: int = 0  # of the block in the source's `SyncNotice`
    announced_bytes: int = 0  # that block's size
    expiry_bytes: int = 0  # it is awaited until `DownloadState.carried_bytes` reaches this

    @property
    def start(self) -> tuple[int, int, int]:
        return self.heights.start, self.chunk_index, self.offset


class SyncSource(Struct):
    """The window doubles each round trip until responses queue, and then halves each round trip.

    So it settles near the path's bandwidth-delay product, and shrinks when the current round or
    other lagging nodes fill the source's link.
    """

    peer: int
    window_bytes: int
    is_active: bool = True  # False after a timeout or an invalid response, until a valid one
    is_probed: bool = False  # it gets the next query, before any faster source
    queries: list[PendingQuery] = []  # oldest first
    abandoned_queries: list[PendingQuery] = []  # reassigned, but a late response still counts
    answered_id: int = -1  # the highest query ID in its responses, including those to keepalives
    partial_chunks: dict[int, tuple[bytes, ...]] = {}  # the received ranges, by chunk index
    ended_chunks: set[int] = set()  # a range that reaches the end of these was requested
    failure_count: int = 0  # its timeouts and invalid responses
    latency_us: int = 0  # of the last response with data; 0 before the first
    min_latency_us: int = 0
    peak_latency_us: int = 0  # of its large responses; it decays with each received byte
    response_us: int = 0  # when the last response with data arrived
    next_notice_us: int = 0  # the deadline of the notice that follows an announced response
    tip_height: int = 0  # the source's claim
    snapshot_height: int = 0  # of its last offer; it has pruned what precedes that

    def create_copy(self) -> "SyncSource":
        return replace(
            self,
            queries=self.queries.copy(),
            abandoned_queries=self.abandoned_queries.copy(),
            partial_chunks=self.partial_chunks.copy(),
            ended_chunks=self.ended_chunks.copy(),
        )

    @property
    def query_bytes(self) -> int:
        return max(MIN_QUERY_BYTES, self.window_bytes // _QUERIES_PER_WINDOW)

    @property
    def has_capacity(self) -> bool:
        return (
            len(self.queries) < MAX_QUERY_COUNT
            and sum(query.size_bytes for query in self.queries) < self.window_bytes
        )

    def find_query(self, query_id: int) -> PendingQuery | None:
        queries = self.queries + self.abandoned_queries
        return next((query for query in queries if query.query_id == query_id), None)

    def list_unanswered_block_queries(self) -> list[PendingQuery]:
        """Return those that no later query's response has overtaken, oldest first."""
        queries = self.abandoned_queries + self.queries
        queries = [item for item in queries if item.heights and item.query_id > self.answered_id]
        return sorted(queries, key=lambda query: query.query_id)

    def list_announced_queries(self) -> list[PendingQuery]:
        """Return those whose notice has arrived, but neither their response nor a later one."""
        queries = self.abandoned_queries + self.queries
        return [item for item in queries if item.expiry_bytes and item.query_id > self.answered_id]

    def replace_query(self, query: PendingQuery, replacement: PendingQuery) -> None:
        queries = self.queries if query in self.queries else self.abandoned_queries
        queries[queries.index(query)] = replacement

    def cancel_notices(self, answered: PendingQuery) -> None:
        """Await no response to a retry of the query `answered`, although each gets a notice."""
        self.abandoned_queries = [
            replace(item, announced_bytes=answered.announced_bytes, expiry_bytes=0)
            if item.start == answered.start
            else item
            for item in self.abandoned_queries
        ]

    def remove_query(self, query: PendingQuery) -> None:
        (self.queries if query in self.queries else self.abandoned_queries).remove(query)

    def cancel_chunks(self) -> None:
        self.partial_chunks.clear()
        self.ended_chunks.clear()
        for query in self.queries + self.abandoned_queries:
            if query.chunk_index != NO_CHUNK:
                self.remove_query(query)

    def record_answer(self, query_id: int) -> None:
        self.answered_id = max(self.answered_id, query_id)

    def record_response(self, latency_us: int, size_bytes: int, max_queueing_us: int) -> None:
        self.is_active = True
        self.latency_us = max(1, latency_us)
        self.min_latency_us = min(self.min_latency_us or self.latency_us, self.latency_us)
        decayed_us = self.peak_latency_us * _PEAK_DECAY_BYTES // (_PEAK_DECAY_BYTES + size_bytes)
        self.peak_latency_us = max(decayed_us, latency_us if size_bytes >= MIN_QUERY_BYTES else 0)
        if self.latency_us - self.min_latency_us <= max_queueing_us:
            self.window_bytes = min(self.window_bytes + size_bytes, _MAX_WINDOW_BYTES)
        else:
            self.window_bytes = max(self.window_bytes - size_bytes // 2, MIN_QUERY_BYTES)

    def abandon_queries(self, queries: list[PendingQuery]) -> None:
        self.abandoned_queries = (self.abandoned_queries + queries)[-4 * MAX_QUERY_COUNT :]
        self.queries = [query for query in self.queries if query not in queries]

    def mark_inactive(self) -> None:
        self.is_active = self.is_probed = False
        if self.latency_us:  # otherwise the timeout may have been shorter than the round trip
            self.window_bytes = max(self.window_bytes // 2, MIN_QUERY_BYTES)
        self.abandon_queries(self.queries)
