import numpy as np
import pytest

from gact.checks.metrics.latency import Latencies
from gact.load.outcomes import RequestOutcomes


def test_quantiles_match_those_of_the_expanded_commands():
    generator, row_count, end_us = np.random.default_rng(1), 2000, 300_000_000
    counts = generator.integers(20, 200, row_count)
    first_us = np.arange(row_count) * 100_000
    last_us = first_us + generator.integers(0, 100_000, row_count)
    acknowledged_us = last_us + generator.exponential(700_000, row_count).astype(int)
    acknowledged_us[-5:] = -1
    columns = dict.fromkeys(RequestOutcomes.__struct_fields__, np.zeros(row_count, int)) | {
        "command_count": counts,
        "first_scheduled_us": first_us,
        "last_scheduled_us": last_us,
        "acknowledged_us": acknowledged_us,
    }
    latencies = Latencies(RequestOutcomes(**columns), end_us, timeout_us=end_us)
    scheduled_us = np.concatenate(list(map(np.linspace, first_us, last_us, counts)))
    finished_us = np.where(acknowledged_us < 0, end_us, acknowledged_us).repeat(counts)
    expanded_ms, fractions = (finished_us - scheduled_us) / 1000, [0.5, 0.99, 0.999]
    expected_ms = np.quantile(expanded_ms, fractions)
    assert latencies.compute_quantiles_ms(fractions) == pytest.approx(expected_ms, abs=2)

    groups = np.arange(row_count) % 2 * 2
    [medians_ms] = latencies.compute_group_quantiles_ms(groups, 3, [0.5])
    assert np.isnan(medians_ms[1])
    for group in (0, 2):
        expected_ms = np.median(expanded_ms[groups.repeat(counts) == group])
        assert medians_ms[group] == pytest.approx(expected_ms, abs=50)


def build_latencies(rows):
    """A row has a session, a send time, an acknowledgement time (in seconds) and a sequence."""
    sessions, scheduled_s, acknowledged_s, sequences = np.array(rows).T
    ones, scheduled_us = np.ones_like(sessions), scheduled_s * 10**6
    outcomes = RequestOutcomes(
        sessions, ones, ones, scheduled_us, scheduled_us, sequences, acknowledged_s * 10**6, ones
    )
    return Latencies(outcomes, end_us=100 * 10**6, timeout_us=10 * 10**6)


def test_only_a_command_that_was_never_sent_expires():
    latencies = build_latencies([(0, 1, 31, 1), (0, 2, -1, 2), (0, 3, -1, 0), (0, 98, -1, 0)])
    assert latencies.is_expired.tolist() == [False, False, True, False]
    assert latencies.compute_mean_ms() == 1000 * (30 + 98 + 10 + 2) / 4


def test_session_lag_counts_only_the_time_in_which_others_were_served():
    served = [(1, time_s, time_s + 1, 1) for time_s in range(2, 8)]
    stalled = [(1, 8, 50, 1), (0, 1, 51, 1)]
    lags_us = build_latencies(served + stalled).compute_session_lags_us(max_stall_us=10**6)
    # From 3 s to 8 s, one second of the stall, and from 50 s to 51 s.
    assert (lags_us // 10**6).tolist() == [0] * 7 + [7]
