"""When a node that holds a QC without its block fetches, and what it fetches first.

Most gaps are short, and one query fills them. That needs no download and no exact times, so
simulated nodes share its steps. A *download* fetches the rest from several sources.
"""

from itertools import islice
from operator import attrgetter

from msgspec.structs import replace

from gact.core.effects import Send
from gact.core.environment import NEVER, Register, Slot, Timer
from gact.core.local import get_maximum, get_minimum, read_exact
from gact.replication import conflicts, sources
from gact.replication.messages.sync import SyncQuery
from gact.replication.payloads import lateness
from gact.replication.replica import Replica
from gact.replication.sync import listing, snapshot_transfer
from gact.replication.sync.items import Item
from gact.replication.sync.pool import SourcePool, create_download_state, get_retry_us
from gact.replication.sync.ranges import RangeScheduler
from gact.replication.sync.state import DownloadState
from gact.replication.sync.window import MAX_RANGE_BYTES, MIN_RANGE_BYTES

DOWNLOAD_TIMER = Timer("download")
_MAX_SHORT_GAP_ROUND_COUNT = 8
_SHORT_GAP_BLOCK_COUNT = 4  # its response may have the bytes of this many recent blocks

_DOWNLOAD: Slot[DownloadState | None] = Slot("download", None)
_HAS_DOWNLOAD = Register("has_download")
_SOURCE, _QUERY_TIME = Register("short_gap_source"), Register("short_gap_query_us", NEVER)
_DOWNLOADED_ROUND = Register("downloaded_round", -1)  # of the highest QC, in the last download


def has_download(replica: Replica) -> bool:
    return bool(replica.environment[_HAS_DOWNLOAD])


def is_lagging(replica: Replica) -> bool:
    return replica.tree.tip.round < replica.entry.high_qc.round


def _has_recent_download(replica: Replica) -> bool:
    """Only a download leads a node to another history. Its log has not yet passed the last one."""
    return replica.tree.committed.round <= replica.environment[_DOWNLOADED_ROUND]


def update_timer(replica: Replica) -> None:
    """Start or stop after the highest QC or the tip has changed."""
    environment = replica.environment
    if not is_lagging(replica):
        _stop_fetching(replica, NEVER)
        return
    if _has_recent_download(replica):
        conflicts.check_own_vote(replica)
    if environment[DOWNLOAD_TIMER] == NEVER:
        # The payload may still be in the relay tree.
        relay_tree, header = replica.shared.relay_tree, replica.tree.tip.header
        if relay_tree.has_shared_links:
            header = max(header, replica.pacemaker.header, key=attrgetter("payload_bytes"))
        delay_us = min(relay_tree.estimate_delay_us(header), replica.config.base_timeout_us // 4)
        delay_us += relay_tree.compute_stagger_us(environment.node_id, header)
        environment[DOWNLOAD_TIMER] = environment.now_us + delay_us


def _stop_fetching(replica: Replica, deadline_us: int) -> None:
    environment = replica.environment
    if has_download(replica):
        environment.store_slot(_DOWNLOAD, None)
        environment[_HAS_DOWNLOAD] = 0
        replica.orphans = replace(replica.orphans, extra_capacity_bytes=0)
    environment[DOWNLOAD_TIMER], environment[_QUERY_TIME] = deadline_us, NEVER


def record_relayed_progress(replica: Replica) -> None:
    """A late relay has advanced the tip, so a query would duplicate the next one's copy.

    The lag is bounded, because any member can send old proposals slowly.
    """
    environment = replica.environment
    lateness.mark_slow_link(replica, lateness.flag_slow_link(replica))
    if _is_near(replica) and not has_download(replica) and environment[_QUERY_TIME] == NEVER:
        environment[DOWNLOAD_TIMER] = NEVER
        update_timer(replica)


def _is_near(replica: Replica) -> bool:
    return replica.entry.high_qc.round - replica.tree.tip.round <= _MAX_SHORT_GAP_ROUND_COUNT


def handle_timer(replica: Replica) -> None:
    environment = replica.environment
    if lateness.get_overdue_round(replica) <= replica.tree.tip.round:
        _stop_fetching(replica, environment.now_us + replica.config.base_timeout_us // 2)
    elif has_download(replica):
        continue_download(open_download(replica))
    elif environment[_QUERY_TIME] != NEVER:
        sources.record_timeout(replica, environment[_SOURCE])
        pool = open_download(replica)
        pool.state.listing_failure_count += 1
        continue_download(pool)
    elif _is_short_gap(replica):
        _request_short_gap(replica)
    else:
        continue_download(open_download(replica))


def _is_short_gap(replica: Replica) -> bool:
    """The recent blocks must have come in time, which shows that the link carries their size."""
    return (
        _is_near(replica)
        and replica.restart.is_caught_up
        and not replica.shared.relay_tree.has_shared_links  # a download prefers the node's host
        and not _has_recent_download(replica)
        and not lateness.flag_slow_link(replica)
    )


def _request_short_gap(replica: Replica) -> None:
    environment, config, tree = replica.environment, replica.config, replica.tree
    block_bytes = max(block.header.payload_bytes for block in tree.blocks)
    size_bytes = min(MIN_RANGE_BYTES + _SHORT_GAP_BLOCK_COUNT * block_bytes, MAX_RANGE_BYTES)
    query = SyncQuery(
        replica.entry.certificates,
        tree.tip.digest,
        tree.committed.height,
        max_bytes=size_bytes,
        max_payload_bytes=size_bytes,
    )
    source = environment[_SOURCE] = sources.select_source(replica, 0)
    replica.effects.append(Send(source, query))
    environment[_QUERY_TIME] = environment.now_us
    cold_us = replica.shared.relay_tree.planner.estimate_slow_start_us(block_bytes) // 2
    cold_us += config.max_round_trip_us
    delay_us = get_maximum(2 * sources.estimate_delay_us(replica), cold_us)
    delay_us = get_retry_us(config) + get_minimum(delay_us, config.base_timeout_us)
    environment[DOWNLOAD_TIMER] = environment.now_us + delay_us


def is_short_gap_answer(replica: Replica) -> bool:
    """Return whether the sender has the pending query for a short gap."""
    environment = replica.environment
    return bool(environment[_QUERY_TIME] != NEVER and environment.sender == environment[_SOURCE])


def finish_short_gap_query(replica: Replica) -> None:
    """The answer has advanced the tip. If blocks are still missing, ask again at once."""
    environment = replica.environment
    if environment[_QUERY_TIME] == NEVER:
        return  # one of its QCs has ended the lag
    sources.record_delay(replica, environment.sender, environment.now_us - environment[_QUERY_TIME])
    environment[_QUERY_TIME], environment[DOWNLOAD_TIMER] = NEVER, environment.now_us


def open_download(replica: Replica) -> SourcePool:
    """Replace the replica's download by a copy that this step may change, or create one."""
    previous = replica.environment.load_slot(_DOWNLOAD)
    state = create_download_state(replica) if previous is None else previous.create_copy()
    replica.environment.store_slot(_DOWNLOAD, state)
    replica.environment[_HAS_DOWNLOAD] = 1
    return SourcePool(replica, state)


def continue_download(pool: SourcePool) -> None:
    replica, state = pool.replica, pool.state
    update_timer(replica)
    if not has_download(replica):
        return
    if state.qc_round != (qc_round := replica.entry.high_qc.round):
        state.qc_round, state.qc_us = qc_round, pool.now_us
    pool.expire_queries()
    snapshot_transfer.update_transfer(pool)
    conflicts.check_own_vote(replica)
    if state.offer is not None and not conflicts.may_fetch_snapshot(replica, state.offer):
        _stop_fetching(replica, pool.now_us + replica.config.resend_interval_us)
        return
    listing.remove_held_payloads(pool)
    _send_queries(pool)
    # Without a pending query, it awaits proposals or excluded sources.
    deadlines_us = [query.deadline_us for item in pool.sources.values() for query in item.queries]
    deadline_us = min(deadlines_us, default=pool.now_us + pool.retry_us)
    replica.environment[DOWNLOAD_TIMER] = min(deadline_us, state.probe_us)
    replica.environment[_DOWNLOADED_ROUND] = qc_round


def _send_queries(pool: SourcePool) -> None:
    """Blocks precede chunks, because sources prune the blocks that no lease covers.

    Chunks pause while old proposals queue: their many connections would starve a relay's one.
    """
    replica, config, state = pool.replica, pool.config, pool.state
    max_round = read_exact(lateness.get_overdue_round(replica))
    overdue, awaited = listing.split_payloads(pool)
    old_round = state.qc_round - config.max_query_timeout_us // config.round_interval_us
    is_paused = any(item.is_queued and item.header.round <= old_round for item in awaited)
    if is_paused and state.missing_chunks:  # otherwise probes must find when the link is idle
        state.probe_us = pool.now_us + config.base_timeout_us
    probed = pool.probe_source()
    listing.request_listing(pool, max_round, probed is not None)
    if replica.orphans.is_full(config.max_block_bytes):
        del overdue[1:]
    items: dict[bytes, Item] = {
        item.digest: item for item in overdue if item.header.round <= max_round
    }
    scheduler = RangeScheduler(pool, items if is_paused else {**items, **state.missing_chunks})
    if probed is not None and not scheduler.request_range(probed, is_probe=True) and awaited:
        scheduler.send_query(probed, awaited[0])  # this measures whether the link is still busy
    scheduler.fill_window()
    pool.renew_leases([*awaited[:1], *awaited[1:][-1:], *islice(state.missing_chunks.values(), 1)])
