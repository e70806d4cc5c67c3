import pytest

from gact.search.shortening import shorten_scenario
from gact.spec.loading import build_experiment


def build_scenario(multipliers):
    bursts = [
        {"window_s": [20 + index, 25 + index], "rate_multiplier": multiplier}
        for index, multiplier in enumerate(multipliers)
    ]
    return build_experiment({"duration_s": 200, "load": {"rate_per_s": 0.5, "bursts": bursts}})


@pytest.mark.parametrize("multipliers", [(40, 40), (1000, 1000, 3), (1000, 1000, 0)])
def test_overlapping_bursts_keep_their_rates_within_the_limit_of_one_burst(multipliers):
    spec = build_scenario(multipliers)
    shortened = shorten_scenario(spec, 90)
    assert shortened.duration_s < spec.duration_s
    assert max(burst.rate_multiplier for burst in shortened.load.bursts) <= 1000
    assert shortened.load.list_rate_segments(shortened.duration_s)[1] == pytest.approx(
        spec.load.list_rate_segments(spec.duration_s)[1]
    )
