"""With many sessions, some requests are served at once while the backlog of the others grows."""

from types import SimpleNamespace

import numpy as np
import pytest

from gact.spec.loading import build_experiment
from gact.verdict.overload import describe_overload


@pytest.mark.parametrize(("delayed_fraction", "is_overloaded"), [(0.8, True), (0.2, False)])
def test_backlog_of_most_requests_is_an_overload(delayed_fraction, is_overloaded):
    scheduled_us = np.arange(1000) * 120_000
    is_delayed = np.arange(1000) % 10 < 10 * delayed_fraction
    latencies = SimpleNamespace(
        outcomes=SimpleNamespace(command_count=np.ones(1000, int)),
        scheduled_us=scheduled_us,
        finished_us=scheduled_us + 1_000_000 + is_delayed * scheduled_us // 6,
        is_acknowledged=np.ones(1000, bool),
        is_expired=np.zeros(1000, bool),
    )
    spec = build_experiment({"duration_s": 120})
    run = SimpleNamespace(
        unanswered_get_counts=[],
        manifest=SimpleNamespace(spec=spec, end_us=latencies.finished_us.max(), faults=[]),
        latencies=latencies,
        commit_times_us=np.sort(latencies.finished_us),
        client_outages=[],
    )
    text = describe_overload(run, [])
    assert ("backlog grew" in text and "load.session_count" in text) == is_overloaded
