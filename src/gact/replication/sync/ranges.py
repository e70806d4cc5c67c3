"""Assigns the ranges of the missing items to the sources, and assembles their answers."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from gact.core.effects import Send
from gact.replication import chain
from gact.replication.messages.sync import ChunkResponse
from gact.replication.sync.items import Assembly, Item, Payload, remove_keys
from gact.replication.sync.pool import MAX_ACTIVE_COUNT, SourcePool
from gact.replication.sync.state import Query, Source
from gact.replication.sync.window import MIN_RANGE_BYTES

_TAKEOVER_SPEEDUP = 2
_MAX_REFUSAL_COUNT = 512  # remembered per source
_INITIAL_SOURCE_COUNT = 4  # each gives a quarter of its link, and needs its own slow start


class RangeScheduler:
    """An item has one source, unless an idle one would deliver all of it much sooner."""

    def __init__(self, pool: SourcePool, items: Mapping[bytes, Item]) -> None:
        """`items` are by digest, the most urgent first."""
        self._pool, self._items = pool, items
        self._owners: dict[bytes, Source] = {}  # the source that will complete the item first
        self._active = pool.list_active()
        for source in self._active:
            for digest in source.assemblies:
                item = items.get(digest)
                if item and source.may_hold(item, pool.now_us):
                    self._claim_item(source, item, speedup=1)

    def fill_window(self) -> None:
        """Idle and new sources come first, because a path may limit each connection's rate."""
        for source in self._active:
            if not source.queries and self._has_free_range():
                self.request_range(source)
        is_limited = any(  # by a connection's rate
            not source.window.is_starting or source.round_trip_us > 3 * self._pool.retry_us // 2
            for source in self._active
        )
        max_count = MAX_ACTIVE_COUNT if is_limited else _INITIAL_SOURCE_COUNT
        while (
            len(self._active) < max_count
            and len(self._owners) < len(self._items)
            and self._has_free_range()
            and (new_source := self._pool.activate_source())
        ):
            self._active.append(new_source)
            self.request_range(new_source)
        for source in self._active:
            while source.has_capacity and self._has_free_range() and self.request_range(source):
                pass

    def request_range(self, source: Source, is_probe: bool = False) -> bool:
        """Return whether `source` got a query. A probe gets one even if it duplicates a range."""
        for digest in source.assemblies:
            if self._owners.get(digest) is source and self.send_query(source, self._items[digest]):
                return True
        for digest, item in self._items.items():
            if digest not in self._owners and source.may_hold(item, self._pool.now_us):
                self._owners[digest] = source
                return self.send_query(source, item)
        for item in () if source.queries else self._items.values():
            if source.may_hold(item, self._pool.now_us) and (
                is_probe or self._claim_item(source, item, _TAKEOVER_SPEEDUP)
            ):
                return self.send_query(source, item)
        return False

    def _has_free_range(self) -> bool:
        return self._pool.count_free_bytes() >= MIN_RANGE_BYTES

    def _claim_item(self, source: Source, item: Item, speedup: int) -> bool:
        owner = self._owners.get(item.digest)
        if is_sooner := owner is None or (
            speedup * source.estimate_completion_us(item) < owner.estimate_completion_us(item)
        ):
            self._owners[item.digest] = source
        return is_sooner

    def send_query(self, source: Source, item: Item) -> bool:
        """Return False if all ranges of `item` are requested from `source`."""
        assembly = _open_assembly(self._pool, source, item)
        pending = [query for query in source.queries if query.subject == item]
        offset = assembly.find_unrequested_offset(
            {each.offset: each.size_bytes for each in pending}
        )
        if offset >= assembly.total_bytes or (pending and not assembly.parts):  # size unknown yet
            return False
        size_bytes = requested_bytes = self._pool.compute_range_bytes(source)
        if offset + size_bytes >= assembly.total_bytes:  # which may be only an estimate
            size_bytes = assembly.total_bytes - offset
            requested_bytes = min(size_bytes + MIN_RANGE_BYTES, item.max_bytes - offset)
        query_id = self._pool.add_query(source, item, offset, size_bytes)
        self._pool.replica.effects.append(
            Send(source.peer, item.build_query(offset, requested_bytes, query_id))
        )
        return True


def _open_assembly(pool: SourcePool, source: Source, item: Item) -> Assembly:
    """Return what `source` has sent of `item`, or else continue what another source has sent."""
    assembly = source.assemblies.get(item.digest) or Assembly(item.expected_bytes)
    for other in pool.sources.values() if pool.state.may_mix else ():
        longer = other.assemblies.get(item.digest, assembly)
        if longer.received_bytes > assembly.received_bytes + source.queued_bytes:
            assembly = replace(longer, later_parts={}, is_mixed=True, has_claim=False)
    source.assemblies = {**source.assemblies, item.digest: assembly}
    return assembly


def record_range(pool: SourcePool, source: Source, response: ChunkResponse) -> None:
    """Add the range to its assembly, and store the item if that is complete."""
    query, data = source.find_query(response.query_id), response.chunk
    if query is None or not isinstance(item := query.subject, Item):
        return
    if not response.total_bytes:
        _record_refusal(pool, source, query, item)
        return
    remaining_bytes = max(response.total_bytes - query.offset, 0)
    max_bytes = min(query.size_bytes + MIN_RANGE_BYTES, remaining_bytes)
    has_legal_size = min(query.size_bytes, remaining_bytes) <= len(data) <= max_bytes
    # A source that always lacked one more byte would seem to finish first, and keep the item.
    assembly = source.assemblies.get(item.digest)
    is_changed = assembly and assembly.has_claim and assembly.total_bytes != response.total_bytes
    if is_changed or not has_legal_size or response.total_bytes > item.max_bytes:
        pool.reject_source(source)
        return
    pool.record_response(source, query, len(data))
    if assembly is None:
        return
    assembly = assembly.add_range(query.offset, data, response.total_bytes)
    source.assemblies = {**source.assemblies, item.digest: assembly}
    if assembly.missing_bytes > 0:
        return
    is_stored = _store_item(pool, item, assembly.parts)
    if is_stored or assembly.is_mixed:
        pool.state.may_mix &= is_stored
        pool.remove_assemblies((item.digest,))
    else:
        pool.reject_source(source)


def _store_item(pool: SourcePool, item: Item, parts: Sequence[bytes]) -> bool:
    """Return False if `parts` do not match the item's digest."""
    replica, state, shared = pool.replica, pool.state, pool.replica.shared
    if isinstance(item, Payload):
        proposal = shared.piece_coder.join_ranges(item.header, parts, replica.effects)
        if proposal is None or not shared.validator.has_matching_payload(proposal):
            return False
        chain.add_certified_proposal(replica, proposal, item.qc)
        chain.link_orphans(replica)
        state.payloads = remove_keys(state.payloads, (item.digest,))
    elif (chunk := shared.verify_chunk(item.digest, _join_parts(parts))) is None:
        return False
    else:
        state.chunks = {**state.chunks, item.digest: chunk}
        state.missing_chunks = remove_keys(state.missing_chunks, (item.digest,))
    return True


def _join_parts(parts: Sequence[bytes]) -> bytes:
    """Simulated nodes get views of a source's chunk, and keep that chunk instead of a copy."""
    joined, viewed = b"".join(parts), getattr(parts[0], "obj", None) if parts else None
    return viewed if isinstance(viewed, bytes) and viewed == joined else joined


def _record_refusal(pool: SourcePool, source: Source, query: Query, item: Item) -> None:
    """The source lags too, or the block is abandoned. The next listing starts from the tip.

    Any member can list an abandoned block again, so only its first refusal excludes the source.
    """
    timeout_us = pool.config.base_timeout_us
    if item.digest in source.refusals:
        source.remove_queries([query])
    else:
        pool.deactivate_source(source, timeout_us // 2)
        source.expired_queries = ()
    source.assemblies = remove_keys(source.assemblies, (item.digest,))
    if not isinstance(item, Payload):
        return
    earlier = list(source.refusals.items())[1 - _MAX_REFUSAL_COUNT :]
    source.refusals = dict([*earlier, (item.digest, pool.now_us + timeout_us)])
    pool.state.has_refused_payload = True
    if not any(item.digest in other.assemblies for other in pool.list_active()):
        pool.state.payloads = remove_keys(pool.state.payloads, (item.digest,))
        pool.state.listing_failure_count += 1
