"""The bulk messages, and a live member's outgoing link. `link_time` has its rules."""

from collections import deque
from collections.abc import Iterator
from typing import Generic, TypeVar

from gact.replication.messages.clients import ReadResults
from gact.replication.messages.payloads import PayloadResponse
from gact.replication.messages.sync import ChunkResponse, SnapshotOffer, SyncResponse
from gact.transport import link_time

BULK_TYPES = frozenset(
    {
        PayloadResponse,
        SyncResponse,
        SnapshotOffer,
        ChunkResponse,
        ReadResults,
    }
)

_Item = TypeVar("_Item")


class EgressLink(Generic[_Item]):
    """The owner calls `pop_departed_items` at `bulk_end_us`, if `bulk_items` has any."""

    def __init__(self) -> None:
        self.control_end_us = self.busy_until_us = self.bulk_end_us = self.bulk_queued_us = 0.0
        self.bulk_items: deque[tuple[float, float, _Item]] = deque()  # start, duration and item

    def queue_bulk_item(self, start_us: float, duration_us: float, item: _Item) -> None:
        link_time.queue_bulk_message(self, start_us, duration_us, not self.bulk_items)
        self.bulk_items.append((start_us, duration_us, item))

    def pop_departed_items(self, now_us: int) -> Iterator[tuple[float, _Item]]:
        """Yield each bulk item that has left the link by `now_us`, after its departure time."""
        while self.bulk_items and (departure_us := self.bulk_end_us) <= now_us:
            _, duration_us, item = self.bulk_items.popleft()
            self.bulk_queued_us -= duration_us
            if self.bulk_items:
                link_time.start_next_bulk_message(self, *self.bulk_items[0][:2])
            yield departure_us, item
