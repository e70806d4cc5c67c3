"""Tells separate clients how many of them are active, so that their retries fit into a link.

A client cannot distinguish congestion from an outage by itself: it gets no answer in either.
"""

from msgspec import Struct

from gact.arrays import IntArray
from gact.consensus.mempool import submit_row
from gact.consensus.messages import LOAD_NOTICE_LIFETIME_US, LoadNotice
from gact.core.config import ClusterConfig
from gact.core.environment import Environment, Slot
from gact.core.local import read_exact

MAX_UNANNOUNCED_COUNT = 32
"""The retries of this many sessions need no backoff at the default round interval."""

ACTIVE_US = 60_000_000
"""A session counts for this long after a submit, which exceeds the longest retry interval."""


class _Activity(Struct, frozen=True):
    submit_us: int = 0
    notice_us: int = 0
    announced_count: int = 0


_ACTIVITIES: Slot[dict[int, _Activity] | None] = Slot("session_activities", None)


def build_load_notices(
    config: ClusterConfig, environment: Environment, submits: IntArray
) -> list[LoadNotice]:
    """Record `submits`. A notice is renewed before it expires, or once its bound is exceeded."""
    if config.session_count <= MAX_UNANNOUNCED_COUNT:
        return []
    sessions = submits[submits[:, submit_row.GROUP] == 0, submit_row.SESSION].tolist()
    if not sessions:
        return []
    now_us, stored = read_exact(environment.now_us), environment.load_slot(_ACTIVITIES) or {}
    activities = dict.fromkeys(sessions, _Activity())
    activities |= {key: item for key, item in stored.items() if now_us - item.submit_us < ACTIVE_US}
    active_count, notices = len(activities), []
    for session in sessions:
        notice_us, count = activities[session].notice_us, activities[session].announced_count
        is_due = active_count > count or now_us - notice_us > LOAD_NOTICE_LIFETIME_US // 2
        if is_due and active_count > MAX_UNANNOUNCED_COUNT:
            notice_us, count = now_us, min(2 * active_count, config.session_count)
            notices.append(LoadNotice(session, count))
        activities[session] = _Activity(now_us, notice_us, count)
    environment.store_slot(_ACTIVITIES, activities)
    return notices
