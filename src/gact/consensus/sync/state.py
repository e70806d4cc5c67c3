"""The state of one catch-up. A step changes only its own copy."""

from copy import copy

from msgspec import Struct

from gact.consensus.messages import SnapshotOffer
from gact.consensus.sync.snapshot_transfer import SnapshotTransfer
from gact.consensus.sync.source import SyncSource
from gact.consensus.sync.window import DownloadWindow


class DownloadState(Struct, kw_only=True):
    query_id: int
    block_bytes: int  # the expected size
    switch_delay_us: int
    probe_us: int
    window: DownloadWindow
    sources: dict[int, SyncSource] = {}
    backoff: int = 1  # grows with each timeout
    block_query_us: int = 0  # no block is requested before this time
    large_response_us: int = 0  # when the last response of MIN_QUERY_BYTES or more arrived
    transfer: SnapshotTransfer | None = None
    newer_offer: SnapshotOffer | None = None
    newer_offer_us: int = 0  # when a source first refused what is being fetched

    def create_copy(self) -> "DownloadState":
        state = copy(self)
        state.sources = {peer: source.create_copy() for peer, source in self.sources.items()}
        state.transfer = self.transfer and self.transfer.create_copy()
        return state
