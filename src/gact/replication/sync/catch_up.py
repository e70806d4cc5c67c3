"""Starts and ends a node's catch-up. It runs while the node holds a QC without its block."""

from operator import attrgetter

from msgspec.structs import replace

from gact.core.environment import NEVER, Register, Slot, Timer
from gact.replication.messages.blocks import Header
from gact.replication.replica import Replica
from gact.replication.sync import short as sync_short
from gact.replication.sync.download import Download, create_download_state
from gact.replication.sync.pool import SourcePool
from gact.replication.sync.state import DownloadState

DOWNLOAD_TIMER = Timer("download")
_DOWNLOAD: Slot[DownloadState | None] = Slot("download", None)
_HAS_DOWNLOAD = Register("has_download")
_HAS_SUSPENDED_DOWNLOAD = Register("has_suspended_download")


def has_download(replica: Replica) -> bool:
    return bool(replica.environment[_HAS_DOWNLOAD])


def is_lagging(replica: Replica) -> bool:
    return replica.tree.tip.round < replica.entry.high_qc.round


def update_timer(replica: Replica) -> None:
    """Start or stop after the highest QC or the tip has changed."""
    environment = replica.environment
    if not is_lagging(replica):
        _stop_download(replica)
    elif environment[DOWNLOAD_TIMER] == NEVER:
        # The payload may still be in the relay tree.
        relay_tree, header = replica.shared.relay_tree, replica.tree.tip.header
        if relay_tree.has_shared_links:
            header = max(header, replica.pacemaker.header, key=attrgetter("payload_bytes"))
        delay_us = relay_tree.estimate_delay_us(header)
        delay_us = min(delay_us, replica.config.base_timeout_us // 4)
        delay_us += relay_tree.compute_stagger_us(environment.node_id, header)
        environment[DOWNLOAD_TIMER] = environment.now_us + delay_us


def record_proposal(replica: Replica, header: Header) -> None:
    """Measure how long proposals queue, from a verified one that has arrived after its QC."""
    if header.round <= replica.entry.high_qc.round and has_download(replica):
        open_download(replica).pool.record_proposal_delay(header)


def record_relayed_progress(replica: Replica) -> None:
    """A late relay has advanced the tip. On a busy host, a download would duplicate its copies.

    The lag is bounded, because any member can send old proposals slowly.
    """
    is_near = replica.entry.round - replica.tree.tip.round <= sync_short.MAX_SHORT_GAP_ROUND_COUNT
    if is_near and replica.shared.relay_tree.has_shared_links:
        _stop_download(replica)
        update_timer(replica)
    elif has_download(replica):
        open_download(replica).pool.record_late_proposal()


def _stop_download(replica: Replica) -> None:
    environment = replica.environment
    if has_download(replica):
        open_download(replica).suspend_queries()
        environment[_HAS_DOWNLOAD], environment[_HAS_SUSPENDED_DOWNLOAD] = 0, 1
        _expire_suspended_download(replica)
        replica.orphans = replace(replica.orphans, extra_capacity_bytes=0)
    environment[DOWNLOAD_TIMER], environment[sync_short.ATTEMPT_COUNT] = NEVER, 0


def _expire_suspended_download(replica: Replica) -> None:
    """Keep an ended download while the link is slow, so that the next gap resumes it.

    Queued proposals cause a series of gaps there, and a new download would fetch each of them
    from several sources before it had measured the link.
    """
    environment = replica.environment
    if environment[_HAS_SUSPENDED_DOWNLOAD]:
        state = environment.load_slot(_DOWNLOAD)
        if state is None or not SourcePool(replica, state).has_slow_link():
            environment.store_slot(_DOWNLOAD, None)
            environment[_HAS_SUSPENDED_DOWNLOAD] = 0


def open_download(replica: Replica) -> Download:
    """Replace the replica's download by a copy that this step may change, or create one."""
    previous = replica.environment.load_slot(_DOWNLOAD)
    state = create_download_state(replica) if previous is None else previous.create_copy()
    replica.environment.store_slot(_DOWNLOAD, state)
    replica.environment[_HAS_DOWNLOAD], replica.environment[_HAS_SUSPENDED_DOWNLOAD] = 1, 0
    return Download(replica, state)


def handle_timer(replica: Replica) -> None:
    _expire_suspended_download(replica)
    is_new = not has_download(replica) and not replica.environment[_HAS_SUSPENDED_DOWNLOAD]
    if is_new and (deadline_us := sync_short.send_queries(replica)) is not None:
        replica.environment[DOWNLOAD_TIMER] = deadline_us
        return
    download = open_download(replica)
    if is_new and (announced := sync_short.get_announced_query(replica)):
        download.adopt_query(*announced)
    download.pool.expire_sources()
    continue_download(replica, download)


def continue_without_download(replica: Replica) -> None:
    """A response has advanced the tip. If blocks are still missing, ask again at once."""
    sync_short.record_progress(replica)
    replica.environment[DOWNLOAD_TIMER] = replica.environment.now_us


def continue_download(replica: Replica, download: Download) -> None:
    update_timer(replica)
    if has_download(replica):
        download.send_queries()
        replica.environment[DOWNLOAD_TIMER] = download.compute_deadline_us()
