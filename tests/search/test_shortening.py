from bisect import bisect

import pytest

from gact.search.shortening import crop_scenario, cut_excerpt, shorten_scenario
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


SEEDED_TABLE = {
    "duration_s": 1800,
    "cluster": {"node_count": 16},
    "faults": [
        {"nodes": "random:1", "window_s": [10, 13], "period_s": 1},
        {"kind": "latency", "nodes": "leader", "window_s": [0, 0.4], "period_s": 0.4}
        | {"probability": 0.1},
        {"kind": "pause", "follow_leader": True, "window_s": [900, 905], "start_jitter_s": 300},
    ],
}


def test_frequent_faults_keep_their_period_and_do_not_lengthen_a_trial():
    short = shorten_scenario(build_experiment(SEEDED_TABLE), 90)
    assert short.duration_s < 100
    periods = [(fault.kind, fault.period_s, fault.probability) for fault in short.faults]
    assert periods == [("pause", None, 1), ("crash", 1, 1), ("latency", 0.4, 0.1)]


def test_excerpt_has_the_drawn_windows_around_the_selected_entry():
    spec = build_experiment(SEEDED_TABLE)
    excerpt = cut_excerpt(spec, 0.7, 14, 40)
    pause = spec.draw_schedule().faults[-1]
    start_s = pause.window_s[0] - 14
    expected = [
        (item.spec.kind, item.nodes, round(min(item.window_s[1] - start_s, 40), 3))
        for item in spec.draw_schedule().faults
        if item.window_s[1] > start_s and item.window_s[0] < start_s + 40
    ]
    actual = [
        (item.spec.kind, item.nodes, round(min(item.window_s[1], 40), 3))
        for item in excerpt.draw_schedule().faults
    ]
    assert sorted(actual) == sorted(expected)
    assert (excerpt.duration_s, len(actual) > 40) == (40, True)
    assert [fault.window_s for fault in excerpt.faults if fault.follow_leader] == [(14, 19)]


def test_excerpt_plays_its_own_part_of_a_rate_file(tmp_path):
    rows = (f"{second},{900 if 120 <= second < 125 else 100}\n" for second in range(200))
    (tmp_path / "rates.csv").write_text("time_s,rate_per_s\n" + "".join(rows))
    spec = build_experiment({"duration_s": 200, "load": {"rate_file": "rates.csv"}}, "", tmp_path)

    def get_rate(spec, time_s):
        times_s, multipliers = spec.load.list_rate_segments(spec.duration_s)
        return spec.load.rate_per_s * multipliers[bisect(times_s, time_s) - 1]

    excerpt = crop_scenario(spec, 110, 30)
    rates = [get_rate(excerpt, second + 0.5) for second in range(30)]
    assert rates == pytest.approx([get_rate(spec, second + 110.5) for second in range(30)])
    assert max(rates) == pytest.approx(9 * min(rates))
