"""Decides whether a block that a source has announced can still be in transit.

A block is never split, and a sent copy cannot be cancelled. Silence does not tell a slow link of
this node from a failed source, so the node measures the link with padded keepalives to other
peers. It awaits the block until those connections could have carried it twice.
"""

from msgspec.structs import replace

from gact.core.effects import Send
from gact.core.local import read_exact
from gact.replication import sources
from gact.replication.messages.sync import ChunkQuery, ChunkResponse
from gact.replication.replica import Replica
from gact.replication.sync.source import MAX_PADDING_BYTES, NO_CHUNK, PendingQuery, SyncSource
from gact.replication.sync.state import DownloadState, RateProbe

_SIZE_FACTOR = 2  # connections get unequal shares of the link
_MIN_PROBE_BYTES = 8 << 10
_LARGE_PROBE_BYTES = 256 << 10
_MAX_RATE_FACTOR = 16
_PROBE_SIZE_DIVISOR = 4  # of the largest awaited block
_MAX_EARLY_COPY_COUNT = 3
_MAX_PROBE_COUNT = 8
_MAX_SELECTION_COUNT = 4
_MAX_TIMEOUT_COUNT = 20


class TransitMonitor:
    """Operates on `state` during one step."""

    def __init__(self, replica: Replica, state: DownloadState, retry_us: int) -> None:
        self._replica = replica
        self._state = state
        self._retry_us = retry_us
        self._now_us = read_exact(replica.environment.now_us)

    def record_notice(
        self, source: SyncSource, query: PendingQuery, height: int, size_bytes: int
    ) -> None:
        """The response to `query` has a block of `size_bytes` at `height`."""
        state = self._state
        is_stale = self._now_us >= state.probed_us + self._replica.config.max_query_timeout_us
        if not self._list_awaited():
            state.notice_qc_round = self._replica.entry.high_qc.round
            if is_stale:
                self._set_rate(0)
                state.rate_probes = ()
        latency_us = min(self._now_us - query.sent_us, self._replica.config.max_query_timeout_us)
        state.notice_latency_us = min(state.notice_latency_us or latency_us, latency_us)
        announced = replace(
            query,
            announced_height=max(height, query.heights.start),  # the tip may be abandoned
            announced_bytes=size_bytes,
            expiry_bytes=self._estimate_carried_bytes() + _SIZE_FACTOR * size_bytes,
        )
        source.replace_query(query, announced)

    def list_awaited_heights(self) -> list[int]:
        """Include a source's later queries, whose notices are queued behind the announced block."""
        state, senders = self._state, self._list_senders()
        # The first measurement takes several round trips. If the cluster advances meanwhile, a
        # few copies cost less than a wait for a source that withholds the block.
        is_advancing = self._replica.entry.high_qc.round > state.notice_qc_round
        if is_advancing and not state.is_rate_measured and len(senders) < _MAX_EARLY_COPY_COUNT:
            return []
        return [
            height
            for source in senders
            for query in source.list_unanswered_block_queries()
            for height in query.heights
        ]

    def send_probe(self) -> None:
        """Measure the link if an awaited response is late. A silent peer is soon replaced."""
        state, now_us = self._state, self._now_us
        timeout_us = self._replica.config.max_query_timeout_us
        pending = [query for source in state.sources.values() for query in source.queries]
        is_late = any(
            query not in pending or now_us >= query.sent_us + timeout_us
            for query in self._list_awaited()
        )
        if is_late and now_us >= state.rate_probe_us:
            for probe in state.rate_probes[-1:]:
                sources.record_timeout(self._replica, probe.peer)
            self._send_probe(self._select_peer(), previous_latency_us=0)

    def record_probe(self, sender: int, response: ChunkResponse) -> None:
        state, key = self._state, (sender, response.query_id)
        probe = next(
            (item for item in state.rate_probes if key == (item.peer, item.query_id)), None
        )
        if probe is None:
            return
        # An earlier probe that this one has overtaken would measure its peer, not the link.
        state.rate_probes = state.rate_probes[state.rate_probes.index(probe) + 1 :]
        latency_us = transfer_us = self._now_us - probe.sent_us
        if probe.size_bytes >= _LARGE_PROBE_BYTES:  # enough to subtract the round trip reliably
            transfer_us = max(
                latency_us - probe.previous_latency_us, latency_us // _MAX_RATE_FACTOR
            )
        bytes_per_s = probe.size_bytes * 1_000_000 // max(1, transfer_us)
        is_lower_bound = latency_us < 2 * self._retry_us  # mostly the round trip
        self._set_rate(max(bytes_per_s, state.probed_bytes_per_s if is_lower_bound else 0))
        # The round trip limits a small probe's rate, so a larger one follows at once.
        if 2 * self._compute_probe_bytes() >= 3 * probe.size_bytes:
            self._send_probe(sender, latency_us)
            return
        state.is_rate_measured = True
        # The interval starts short, because a faulty peer can answer slowly.
        start_us = min((query.sent_us for query in self._list_awaited()), default=self._now_us)
        interval_us = min(self._now_us - start_us, self._replica.config.max_query_timeout_us)
        state.rate_probe_us = self._now_us + interval_us

    def record_response(self, query: PendingQuery, size_bytes: int) -> None:
        """A prompt response is also a sample, which a slow source cannot lower."""
        latency_us = max(1, self._now_us - query.sent_us)
        bytes_per_s = size_bytes * 1_000_000 // latency_us
        is_prompt = query.announced_bytes and 2 * latency_us < self._replica.config.base_timeout_us
        if is_prompt and bytes_per_s > self._state.probed_bytes_per_s:
            self._set_rate(bytes_per_s)

    def _send_probe(self, peer: int, previous_latency_us: int) -> None:
        state, now_us = self._state, self._now_us
        timeout_us = self._replica.config.max_query_timeout_us
        size_bytes = self._compute_probe_bytes()
        if not previous_latency_us:
            size_bytes = min(size_bytes, _LARGE_PROBE_BYTES // 2)
        probe = RateProbe(peer, state.query_id, now_us, size_bytes, previous_latency_us)
        state.query_id += 1
        state.rate_probes = (*state.rate_probes, probe)[-_MAX_PROBE_COUNT:]
        delay_us = self._retry_us << max(0, len(state.rate_probes) - _MAX_PROBE_COUNT // 2)
        if state.probed_bytes_per_s:
            delay_us += 2 * probe.size_bytes * 1_000_000 // state.probed_bytes_per_s
        state.rate_probe_us = now_us + min(delay_us, timeout_us)
        query = ChunkQuery(0, NO_CHUNK, 0, probe.size_bytes, probe.query_id)
        self._replica.effects.append(Send(peer, query))

    def _list_awaited(self) -> list[PendingQuery]:
        carried_bytes, tip_height = self._estimate_carried_bytes(), self._replica.tree.tip.height
        oldest_us = self._now_us - _MAX_TIMEOUT_COUNT * self._replica.config.max_query_timeout_us
        return [
            query
            for source in self._state.sources.values()
            for query in source.list_announced_queries()
            if query.expiry_bytes > carried_bytes
            and query.sent_us > oldest_us
            and query.announced_height > tip_height
        ]

    def _select_peer(self) -> int:
        """Prefer a peer whose answer would not queue behind an awaited block or another probe."""
        busy = [source.peer for source in self._list_senders()]
        busy += [probe.peer for probe in self._state.rate_probes]
        for attempt in range(_MAX_SELECTION_COUNT):
            peer = read_exact(sources.select_source(self._replica, attempt))
            if peer not in busy:
                break
        return peer

    def _list_senders(self) -> list[SyncSource]:
        awaited = self._list_awaited()
        return [
            source
            for source in self._state.sources.values()
            if self._now_us < source.next_notice_us
            or any(query in awaited for query in source.list_announced_queries())
        ]

    def _compute_probe_bytes(self) -> int:
        state = self._state
        duration_us = self._replica.config.base_timeout_us // 2 + 2 * state.notice_latency_us
        size_bytes = state.probed_bytes_per_s * duration_us // 1_000_000
        block_bytes = max((query.announced_bytes for query in self._list_awaited()), default=0)
        max_bytes = min(block_bytes // _PROBE_SIZE_DIVISOR, MAX_PADDING_BYTES)
        return max(_MIN_PROBE_BYTES, min(size_bytes, max_bytes))

    def _set_rate(self, bytes_per_s: int) -> None:
        state = self._state
        state.carried_bytes = self._estimate_carried_bytes()
        state.probed_bytes_per_s, state.probed_us = bytes_per_s, self._now_us

    def _estimate_carried_bytes(self) -> int:
        state = self._state
        elapsed_us = self._now_us - state.probed_us
        return state.carried_bytes + state.probed_bytes_per_s * elapsed_us // 1_000_000
