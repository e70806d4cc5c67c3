"""The common window of a catch-up's sources, at a base timeout of 2 s."""

import pytest

from gact.replication.sync.source import PendingQuery
from gact.replication.sync.window import DownloadWindow

MEBIBYTE = 1 << 20
WINDOW = DownloadWindow(16 * MEBIBYTE, 2_000_000, round_trip_us=1000, fastest_bytes_per_s=10**9)
QUERY = PendingQuery(1, 0, MEBIBYTE, queued_bytes=0, received_bytes=0)


def test_timely_response_adds_its_size():
    window = WINDOW.add_response(QUERY, MEBIBYTE, 400_000)
    assert window.size_bytes == pytest.approx(WINDOW.size_bytes + MEBIBYTE, rel=0.01)


def test_late_response_sets_the_rate_of_all_sources_during_its_query():
    window = WINDOW.add_response(QUERY, MEBIBYTE, 400_000).add_response(QUERY, MEBIBYTE, 1_000_000)
    assert window.bytes_per_s == 2 * MEBIBYTE


def test_responses_that_slow_sources_explain_are_not_late():
    window = DownloadWindow(MEBIBYTE, 2_000_000, round_trip_us=1000)
    assert window.add_response(QUERY, MEBIBYTE, 2_000_000).bytes_per_s > MEBIBYTE


@pytest.mark.parametrize(
    ("window", "queued_bytes", "expected_divisor"),
    [
        (WINDOW, 8 * MEBIBYTE, 4),
        (WINDOW, MEBIBYTE, 1),
        (WINDOW.add_response(QUERY, 1, 1000), 8 * MEBIBYTE, 1),
        (DownloadWindow(16 * MEBIBYTE, 2_000_000), 8 * MEBIBYTE, 1),
    ],
    ids=["congested", "window-not-filled", "other-sources-deliver", "round-trip-unknown"],
)
def test_timeout_lowers_the_rate_only_after_silence(window, queued_bytes, expected_divisor):
    rate = window.add_timeout(QUERY, queued_bytes).bytes_per_s
    assert rate == window.bytes_per_s // expected_divisor
