"""Starts and ends a node's catch-up. It runs while the node holds a QC without its block.

Most gaps are one block, which the node first asks for by its digest. Only if that fails, or the
gap is longer, does it start a download.
"""

from operator import attrgetter

from msgspec.structs import replace

from gact.consensus import sources
from gact.consensus.effects import Send
from gact.consensus.messages import PayloadQuery, QuorumCertificate
from gact.consensus.replica import Replica
from gact.consensus.sync_download import Download, create_download_state
from gact.consensus.sync_pool import get_retry_us
from gact.consensus.sync_state import DownloadState
from gact.core.config import NO_NODE
from gact.core.environment import NEVER, Register, Slot, Timer
from gact.core.local import read_exact

_MAX_RELAYED_LAG_ROUND_COUNT = 8

DOWNLOAD_TIMER = Timer("download")
_DOWNLOAD: Slot[DownloadState | None] = Slot("download", None)
_HAS_DOWNLOAD = Register("has_download")
_BLOCK_ROUND = Register("asked_block_round")  # of the last block that was asked for by its digest
_BLOCK_SOURCE = Register("asked_block_source", NO_NODE)  # until it answers
_BLOCK_QUERY_TIME = Register("asked_block_us")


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
        delay_us = relay_tree.estimate_delay_us(header.payload_bytes)
        delay_us = min(delay_us, replica.config.base_timeout_us // 4)
        delay_us += relay_tree.compute_stagger_us(environment.node_id, header)
        environment[DOWNLOAD_TIMER] = environment.now_us + delay_us


def record_relayed_progress(replica: Replica) -> None:
    """A late relay has advanced the tip. On a busy host, a download would duplicate its copies.

    The lag is bounded, because any member can send old proposals slowly.
    """
    is_near = replica.entry.round - replica.tree.tip.round <= _MAX_RELAYED_LAG_ROUND_COUNT
    if is_near and replica.shared.relay_tree.has_shared_links:
        _stop_download(replica)
        update_timer(replica)


def _stop_download(replica: Replica) -> None:
    environment = replica.environment
    if has_download(replica):
        environment.store_slot(_DOWNLOAD, None)
        environment[_HAS_DOWNLOAD] = 0
        replica.orphans = replace(replica.orphans, extra_capacity_bytes=0)
    environment[DOWNLOAD_TIMER], environment[_BLOCK_SOURCE] = NEVER, NO_NODE


def open_download(replica: Replica) -> Download:
    """Replace the replica's download by a copy that this step may change, or create one."""
    previous = replica.environment.load_slot(_DOWNLOAD)
    state = create_download_state(replica) if previous is None else previous.create_copy()
    replica.environment.store_slot(_DOWNLOAD, state)
    replica.environment[_HAS_DOWNLOAD] = 1
    return Download(replica, state)


def handle_timer(replica: Replica) -> None:
    environment, qc = replica.environment, _find_single_gap(replica)
    if qc is not None and not has_download(replica) and environment[_BLOCK_ROUND] < qc.round:
        _request_block(replica, qc)
        return
    download = open_download(replica)
    if (source := read_exact(environment[_BLOCK_SOURCE])) != NO_NODE:
        environment[_BLOCK_SOURCE] = NO_NODE
        download.pool.record_earlier_timeout(source)
    download.pool.expire_sources()
    continue_download(replica, download)


def record_fetched_block(replica: Replica, round_number: int) -> None:
    """Account for a valid `PayloadResponse`."""
    environment = replica.environment
    if (
        is_lagging(replica)
        and environment[_BLOCK_ROUND] == round_number
        and environment[_BLOCK_SOURCE] == environment.sender
    ):
        environment[_BLOCK_SOURCE] = NO_NODE
        delay_us = environment.now_us - environment[_BLOCK_QUERY_TIME]
        sources.record_delay(replica, environment.sender, delay_us)


def _find_single_gap(replica: Replica) -> QuorumCertificate | None:
    """Return the QC of the block after the tip, if the latest header shows a gap that short."""
    tip, header, high_qc = replica.tree.tip, replica.pacemaker.header, replica.entry.high_qc
    if replica.shared.relay_tree.has_shared_links:
        return None  # a download prefers the node's own host
    if header.height == tip.height + 2 and header.parent_qc.round > tip.round:
        return header.parent_qc
    is_next = header.height == tip.height + 1 and header.round == high_qc.round
    return high_qc if is_next or high_qc.round == tip.round + 1 else None


def _request_block(replica: Replica, qc: QuorumCertificate) -> None:
    environment = replica.environment
    source = environment[_BLOCK_SOURCE] = sources.select_source(replica, 0)
    environment[_BLOCK_ROUND], environment[_BLOCK_QUERY_TIME] = qc.round, environment.now_us
    replica.effects.append(Send(source, PayloadQuery(qc.round, qc.block_digest)))
    timeout_us = get_retry_us(replica.config) + 2 * sources.estimate_delay_us(replica)
    environment[DOWNLOAD_TIMER] = environment.now_us + timeout_us


def continue_download(replica: Replica, download: Download) -> None:
    update_timer(replica)
    if has_download(replica):
        download.send_queries()
        replica.environment[DOWNLOAD_TIMER] = download.pool.compute_deadline_us()
