from collections import defaultdict
from itertools import pairwise
from unittest.mock import Mock

import numpy as np
import pytest

from gact.client import session_row
from gact.client.pacing import MAX_RETRY_US
from gact.client.retry_limiter import RetryLimiter
from tests.support.client_network import LoadNetwork

INTERVAL_US = 1_000_000


def list_retry_gaps_us(session_count, duration_s):
    """Return each session's longest time without a retry, if none is ever acknowledged."""
    rows = np.zeros((session_count, session_row.WIDTH), np.int64)
    rows[:, session_row.RETRY_US] = INTERVAL_US
    limiter = RetryLimiter(Mock(rows=rows, get_head_sequence=lambda session: 0), INTERVAL_US)
    times_us, end_us = defaultdict(list), duration_s * 1_000_000
    for now_us in range(0, end_us, INTERVAL_US // 2):
        for session in limiter.admit_retries(now_us, np.arange(session_count)):
            rows[session, session_row.RETRY_US] = now_us + INTERVAL_US
            times_us[session].append(now_us)
    return [
        max(later - earlier for earlier, later in pairwise([0, *times_us[session], end_us]))
        for session in range(session_count)
    ]


@pytest.mark.parametrize(
    ("session_count", "expected_undelayed_count", "expected_gap_us"),
    [(32, 32, INTERVAL_US), (176, 16, 10 * INTERVAL_US), (2000, 16, MAX_RETRY_US)],
)
def test_some_sessions_retry_on_time_and_none_starves(
    session_count, expected_undelayed_count, expected_gap_us
):
    gaps_us = list_retry_gaps_us(session_count, duration_s=100)
    assert (gaps_us.count(INTERVAL_US), max(gaps_us)) == (expected_undelayed_count, expected_gap_us)


def test_all_sessions_recover_soon_after_an_outage(tmp_path):
    network = LoadNetwork(tmp_path, 3, session_count=384, rate_per_s=300)
    network.run_outage(5)
    start_us = network.now_us
    network.run_until(lambda: network.generator.is_drained, 60)
    assert network.now_us - start_us < 3_000_000  # 1.7 s without a limit
