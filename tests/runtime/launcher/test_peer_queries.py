"""The time zero that a starting host adopts from its peers' answers."""

from unittest.mock import AsyncMock, Mock

import pytest

from gact.consensus.messages import TimeZero
from gact.runtime.launcher.standing import peer_queries


@pytest.mark.parametrize(
    ("times_ns", "expected_ns"),
    [
        ([], 0),
        ([150], 150),
        ([2**64 - 1], 200),
        ([-(2**63)], 0),
        ([1, 150], 150),
        ([50, 50, 1], 50),
    ],
)
def test_one_answer_stays_between_the_previous_start_and_now(monkeypatch, times_ns, expected_ns):
    answers = dict(enumerate(map(TimeZero, times_ns), 1))
    monkeypatch.setattr(peer_queries, "find_listening_nodes", Mock(return_value=set(answers)))
    monkeypatch.setattr(peer_queries, "query_peers", AsyncMock(return_value=answers))
    monkeypatch.setattr(peer_queries, "time", Mock(time_ns=lambda: 200))
    cluster = Mock(config=Mock(node_count=4, f=1))
    assert peer_queries.query_time_zero_ns(cluster, [0], 100) == expected_ns
