"""Tells separate clients how many of them are active, so that their retries fit into a link.

A client cannot distinguish congestion from an outage by itself: it gets no answer in either.
"""

from gact.arrays import IntArray
from gact.core.config import ClusterConfig
from gact.core.environment import Environment, Slot
from gact.core.local import read_exact
from gact.replication.mempool import submit_row
from gact.replication.messages.clients import LoadNotice

MAX_UNANNOUNCED_COUNT = 32
"""The retries of this many sessions need no backoff at the default round interval."""

ACTIVE_US = 60_000_000
"""A session counts for this long after a submit, which exceeds the longest retry interval."""

_SUBMIT_TIMES: Slot[dict[int, int] | None] = Slot("submit_times_us", None)  # by session


def build_load_notices(
    config: ClusterConfig, environment: Environment, submits: IntArray
) -> list[LoadNotice]:
    """Record `submits`, and notify each session whose `known_active_count` is too low."""
    if config.session_count <= MAX_UNANNOUNCED_COUNT:
        return []
    if not len(submits := submits[submits[:, submit_row.GROUP] == 0]):
        return []
    now_us, stored = read_exact(environment.now_us), environment.load_slot(_SUBMIT_TIMES) or {}
    known_counts = dict(submits[:, [submit_row.SESSION, submit_row.KNOWN_ACTIVE_COUNT]].tolist())
    times_us = {key: time_us for key, time_us in stored.items() if now_us - time_us < ACTIVE_US}
    times_us |= dict.fromkeys(known_counts, now_us)
    environment.store_slot(_SUBMIT_TIMES, times_us)
    return [
        LoadNotice(session, min(2 * len(times_us), config.session_count))
        for session, known_count in known_counts.items()
        if len(times_us) > max(known_count, MAX_UNANNOUNCED_COUNT)
    ]
