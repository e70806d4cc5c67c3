"""The first attempts to fill a gap of a few rounds, which need no download and no exact times.

Most gaps are that short. The nodes that have one send equal queries and get equal responses, so
simulated nodes share these steps.
"""

from gact.core.effects import Send
from gact.core.environment import Register
from gact.core.local import flag_different, get_minimum, read_exact, select_value
from gact.replication import sources
from gact.replication.messages.blocks import Header
from gact.replication.messages.sync import SyncQuery
from gact.replication.replica import Replica
from gact.replication.sync.pool import get_retry_us
from gact.replication.sync.source import PendingQuery
from gact.replication.sync.window import MEMBER_RATE_DIVISOR

MAX_SHORT_GAP_ROUND_COUNT = 8
_MAX_ATTEMPT_COUNT = 2
_MAX_RESPONSE_BYTES = 2 << 20

ATTEMPT_COUNT = Register("short_sync_attempt_count")  # since the tip last advanced
_SOURCES = [Register(f"short_sync_source_{index}") for index in range(_MAX_ATTEMPT_COUNT)]
_QUERY_TIME = Register("short_sync_query_us")
# The sender, height and size of the last `SyncNotice` since the first attempt.
_NOTICE_SENDER = Register("short_sync_notice_sender")
_NOTICE_HEIGHT = Register("short_sync_notice_height")
_NOTICE_BYTES = Register("short_sync_notice_bytes")  # 0 without one


def send_queries(replica: Replica) -> int | None:
    """Ask one more source than last time. Return the deadline, or None if a download is due."""
    environment, config, tree = replica.environment, replica.config, replica.tree
    count = int(environment[ATTEMPT_COUNT])
    for register in _SOURCES[:count]:
        sources.record_timeout(replica, environment[register])
    if not count:
        environment[_NOTICE_BYTES] = 0
    if (
        count == _MAX_ATTEMPT_COUNT
        or environment[_NOTICE_BYTES]  # only a download can tell whether that block is in transit
        or replica.entry.high_qc.round - tree.tip.round > MAX_SHORT_GAP_ROUND_COUNT
        or replica.shared.relay_tree.has_shared_links  # a download prefers the node's own host
    ):
        return None
    retry_us = get_retry_us(config)
    max_bytes = config.egress_bytes_per_s * retry_us // (MEMBER_RATE_DIVISOR * 1_000_000)
    query = SyncQuery(
        replica.entry.certificates,
        tree.tip.digest,
        tree.committed.height,
        max_bytes=min(max_bytes, _MAX_RESPONSE_BYTES),
    )
    for attempt, register in enumerate(_SOURCES[: count + 1], count):
        source = environment[register] = sources.select_source(replica, attempt)
        replica.effects.append(Send(source, query))
    environment[ATTEMPT_COUNT], environment[_QUERY_TIME] = count + 1, environment.now_us
    # The estimate may stem from a pause. A late response counts even after a download has started.
    delay_us = get_minimum(2 * sources.estimate_delay_us(replica), config.base_timeout_us)
    return environment.now_us + (count + 1) * retry_us + delay_us


def record_notice(replica: Replica, header: Header) -> None:
    """Keep the certified `header` of a notice, if its sender got the last attempt's query."""
    environment = replica.environment
    sender = environment.sender
    values = {
        _NOTICE_SENDER: sender,
        _NOTICE_HEIGHT: header.height,
        _NOTICE_BYTES: header.payload_bytes,
    }
    for source in _SOURCES[: int(environment[ATTEMPT_COUNT])]:
        is_other = flag_different(sender, environment[source])
        for register, value in values.items():
            environment[register] = select_value(is_other, environment[register], value)


def get_announced_query(replica: Replica) -> tuple[int, PendingQuery] | None:
    """Return the source and the query whose announced response a new download takes over."""
    environment, first_height = replica.environment, replica.tree.tip.height + 1
    if not environment[ATTEMPT_COUNT] or not environment[_NOTICE_BYTES]:
        return None
    peer, height, size_bytes, sent_us = (
        read_exact(environment[register])
        for register in (_NOTICE_SENDER, _NOTICE_HEIGHT, _NOTICE_BYTES, _QUERY_TIME)
    )
    heights = range(first_height, height + 1)
    return (peer, PendingQuery(0, sent_us, size_bytes, 0, 0, heights)) if heights else None


def record_progress(replica: Replica) -> None:
    """A response has advanced the tip."""
    environment = replica.environment
    if environment[ATTEMPT_COUNT] == 1:  # after a retry, the query that it answers is unknown
        delay_us = environment.now_us - environment[_QUERY_TIME]
        sources.record_delay(replica, environment.sender, delay_us)
    environment[ATTEMPT_COUNT] = 0
