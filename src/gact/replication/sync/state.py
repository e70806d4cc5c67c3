"""The state of one download. A step changes only its own copy."""

from collections.abc import Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from gact.replication.messages.blocks import Header
from gact.replication.messages.sync import SnapshotOffer
from gact.replication.shared import SharedChunk
from gact.replication.sync.items import Assembly, Chunk, Item, Payload
from gact.replication.sync.window import MAX_RANGE_BYTES, MIN_RANGE_BYTES, MIN_WINDOW_BYTES, Window

MAX_QUERY_COUNT = 8  # pending at one source


class Query(Struct, frozen=True):
    query_id: int
    subject: Item | Header  # a header: it is a listing of the blocks that follow
    offset: int
    size_bytes: int
    sent_us: int
    deadline_us: int
    total_received_bytes: int  # from all sources, until `sent_us`
    source_received_bytes: int

    @property
    def is_listing(self) -> bool:
        return isinstance(self.subject, Header)


class Source(Struct):
    """Its fields are immutable values, so a shallow copy is independent."""

    peer: int
    window: Window  # only sizes its ranges and ranks it
    is_active: bool = True
    excluded_us: int = 0  # until this time, an inactive source is not selected again
    queries: tuple[Query, ...] = ()  # oldest first
    queued_bytes: int = 0  # of `queries`
    expired_queries: tuple[Query, ...] = ()  # a late response still counts
    assemblies: Mapping[bytes, Assembly] = {}  # by the item's digest
    refusals: Mapping[bytes, int] = {}  # by a refused item's digest: when it may be asked again
    round_trip_us: int = 0  # its shortest response time; 0 before the first
    bytes_per_s: int = 0  # smoothed over its responses; unlike the window, without growth
    response_us: int = 0  # the time of its last data
    listing_id: int = 0  # of its last query for blocks
    snapshot_height: int = 0  # of its last offer; it has pruned what precedes that
    branch: tuple[Header, Header] | None = None  # an abandoned tip, and the block to follow instead

    def set_queries(self, queries: Sequence[Query]) -> None:
        self.queries = tuple(queries)
        self.queued_bytes = sum([query.size_bytes for query in queries])

    @property
    def has_capacity(self) -> bool:
        """In a large window, a further range waits for its full size. That saves queries."""
        free_bytes = self.window.size_bytes - self.queued_bytes
        min_bytes = self.range_bytes if self.range_bytes > MIN_WINDOW_BYTES else MIN_RANGE_BYTES
        return not self.queries or (len(self.queries) < MAX_QUERY_COUNT and free_bytes >= min_bytes)

    @property
    def range_bytes(self) -> int:
        """One is in transit while the query for the next one travels."""
        return max(MIN_RANGE_BYTES, min(self.window.size_bytes // 2, MAX_RANGE_BYTES))

    def may_hold(self, item: Item, now_us: int) -> bool:
        is_refused = now_us < self.refusals.get(item.digest, 0)
        return not (is_refused or item.is_pruned(self.snapshot_height))

    def find_query(self, query_id: int) -> Query | None:
        queries = self.queries + self.expired_queries
        return next((query for query in queries if query.query_id == query_id), None)

    def remove_queries(self, removed: list[Query]) -> None:
        ids = {query.query_id for query in removed}
        self.set_queries([item for item in self.queries if item.query_id not in ids])
        expired = [item for item in self.expired_queries if item.query_id not in ids]
        self.expired_queries = tuple(expired)

    def estimate_completion_us(self, item: Item) -> int:
        assembly = self.assemblies.get(item.digest)
        size_bytes = item.expected_bytes if assembly is None else assembly.missing_bytes
        return self.round_trip_us + self.window.estimate_transfer_us(size_bytes)


class DownloadState(Struct, kw_only=True):
    query_id: int
    window: Window  # limits the pending queries of all sources together
    latency_us: int  # of the last response, or an estimate
    probe_us: int  # when the next source is tried
    renewal_us: int = 0  # of the leases
    sources: dict[int, Source] = {}
    backoff: int = 1  # doubles with each timeout during which nothing arrived
    may_mix: bool = True  # until an item from several sources has failed its digest
    qc_round: int = 0  # of the highest QC
    qc_us: int = 0  # when the download first saw that QC
    listing_failure_count: int = 0  # since the last useful listing
    has_refused_payload: bool = False  # since the last listing: `payloads` may be abandoned
    payloads: Mapping[bytes, Payload] = {}  # listed and missing, by digest, in the order of rounds
    offer: SnapshotOffer | None = None  # of the snapshot that is being fetched
    offer_bytes: int = 0  # what the window had received when that began
    chunks: Mapping[bytes, SharedChunk] = {}  # by digest, so equal chunks are fetched once
    missing_chunks: Mapping[bytes, Chunk] = {}
    newer_offer: SnapshotOffer | None = None
    newer_offer_us: int = 0  # when a source first refused what is being fetched
    switch_count: int = 0  # of the transfers that were given up while a source still delivered

    def create_copy(self) -> "DownloadState":
        return replace(self, sources={peer: replace(item) for peer, item in self.sources.items()})
