"""The state of one catch-up. A step changes only its own copy."""

from copy import copy

from msgspec import Struct

from gact.replication.messages.sync import SnapshotOffer
from gact.replication.sync.snapshot_transfer import SnapshotTransfer
from gact.replication.sync.source import SyncSource
from gact.replication.sync.window import DownloadWindow


class RateProbe(Struct, frozen=True):
    """An unanswered keepalive that asks for `size_bytes` of padding."""

    peer: int
    query_id: int
    sent_us: int
    size_bytes: int
    previous_latency_us: int  # of the smaller one that `peer` has just answered, or 0


class HeightSample(Struct, frozen=True):
    time_us: int
    qc_round: int  # of the node's highest QC
    max_height: int  # an upper bound for that QC's block, because a failed round adds no block


class DownloadState(Struct, kw_only=True):
    query_id: int
    block_bytes: int  # the expected size
    switch_delay_us: int
    probe_us: int
    keepalive_us: int  # when the next keepalives are due
    poll_us: int = 0  # the same for unresponsive sources
    window: DownloadWindow
    sources: dict[int, SyncSource] = {}
    is_probe_postponed: bool = False  # by a failure since the last probe
    backoff: int = 1  # grows with each timeout
    qc_round: int = 0  # of the node's highest QC
    qc_us: int = 0  # when the download first saw that QC
    block_delay_us: int = 0  # on a slow link, a block is requested only after missing this long
    height_samples: tuple[HeightSample, ...] = ()  # oldest first
    link_sample_us: int = 0  # the time of the last large response, or late proposal on a slow link
    notice_latency_us: int = 0  # the shortest time from a query to its `SyncNotice`
    notice_qc_round: int = 0  # of the highest QC, when the wait for announced blocks began
    is_rate_measured: bool = False  # the rate probes have reached their full size
    rate_probes: tuple[RateProbe, ...] = ()  # oldest first
    rate_probe_us: int = 0  # the earliest time of the next one
    probed_bytes_per_s: int = 0  # of the last answered one
    probed_us: int = 0  # when that rate was set
    carried_bytes: int = 0  # the integral of that rate until `probed_us`
    transfer: SnapshotTransfer | None = None
    newer_offer: SnapshotOffer | None = None
    newer_offer_us: int = 0  # when a source first refused what is being fetched

    def create_copy(self) -> "DownloadState":
        state = copy(self)
        state.sources = {peer: source.create_copy() for peer, source in self.sources.items()}
        state.transfer = self.transfer and self.transfer.create_copy()
        return state
