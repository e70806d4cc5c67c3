from itertools import chain

import pytest
from msgspec.structs import replace

from gact.errors import InputError
from gact.faults.windows import iterate_single_behaviors, iterate_single_faults
from gact.spec.experiment import build_control_spec
from gact.spec.loading import build_experiment

SEEDS = range(1, 31)


def build_spec(seed=1, node_count=31, **tables):
    cluster = {"node_count": node_count}
    return build_experiment({"seed": seed, "duration_s": 100, "cluster": cluster, **tables})


def count_max_faulty(spec):
    schedule = spec.draw_schedule()
    windows = [(*item.window_s, item.nodes or (object(),)) for item in schedule.faults]
    windows += [(item.windows_s[0][0], 1e9, item.nodes) for item in schedule.byzantine]
    return max(
        len({*chain(*(nodes for start_s, end_s, nodes in windows if start_s <= time_s < end_s))})
        for time_s, _, _ in windows
    )


@pytest.mark.parametrize(
    ("text", "expected_count"),
    [("random:20%", 6), ("random:f", 10), ("random:f+1", 11), ("random:7", 7), ("0-4,random:3", 8)],
)
def test_random_set_has_its_size_and_varies_with_the_seed(text, expected_count):
    draws = [build_spec(seed).resolve_nodes(text) for seed in SEEDS]
    assert {len(set(nodes)) for nodes in draws} == {expected_count}
    assert len(set(draws)) > 25
    assert len({*chain(*draws)}) > 28


@pytest.mark.parametrize(
    "text", ["random:32", "all,random:1", "random:f-11", "random:", "random:x"]
)
def test_invalid_random_set_is_refused(text):
    with pytest.raises(InputError, match=r"faults\[0\].nodes"):
        build_spec(faults=[{"nodes": text}])


def test_arms_and_replicates_get_the_same_draw():
    fault = {"nodes": "random:f", "window_s": [5, 8], "start_jitter_s": 20, "period_s": 30}
    spec = build_spec(faults=[fault], advisor={"kind": "good"})
    assert spec.draw_schedule() == build_control_spec(replace(spec, replicate=3)).draw_schedule()
    assert spec.draw_schedule().faults[:2] == replace(spec, duration_s=50).draw_schedule().faults
    assert spec.draw_schedule() != replace(spec, seed=2).draw_schedule()


def test_draw_is_pinned():
    """Stored runs are judged by the nodes that their seed gave."""
    fault = {"nodes": "random:3", "window_s": [5, 8], "start_jitter_s": 20}
    [occurrence] = build_spec(faults=[fault]).draw_schedule().faults
    assert (occurrence.nodes, occurrence.window_s[0]) == ((5, 21, 28), 21.298586)


def test_recurring_fault_draws_each_period_anew():
    fault = {"nodes": "random:1", "window_s": [0, 0.5], "period_s": 1, "start_jitter_s": 0.25}
    occurrences = build_spec(faults=[fault]).draw_schedule().faults
    assert len(occurrences) == 100
    assert len({item.nodes for item in occurrences}) > 25
    for index, (start_s, end_s) in enumerate(item.window_s for item in occurrences):
        assert index < start_s < index + 0.25
        assert end_s - start_s == pytest.approx(0.5)


def test_probability_selects_that_share_of_the_windows():
    keys = {"window_s": [0, 0.05], "period_s": 0.1, "probability": 0.1}
    schedule = build_spec(faults=[keys], byzantine=[keys]).draw_schedule()
    assert 70 < len(schedule.faults) < 130
    assert 70 < len(schedule.byzantine[0].windows_s) < 130


@pytest.mark.parametrize(
    "tables",
    [
        {"byzantine": [{"nodes": "random:f", "window_s": [t, t + 5]} for t in (10, 30, 50)]},
        {"byzantine": [{"nodes": "random:8"}], "faults": [{"nodes": "random:5"}]},
        {"faults": [{"nodes": "random:f"}, {"nodes": "0-4", "window_s": [50, 60]}]},
        {"faults": [{"nodes": "random:1", "window_s": [0, 20], "period_s": 1}]},
        {"faults": [{"nodes": "random:9"}, {"nodes": "random:9"}, {"nodes": "leader"}]},
        {"faults": [{"nodes": "random:8"}, {"nodes": "random:8"}, *[{"nodes": "leader"}] * 2]},
        {
            "faults": [
                {"nodes": "0-8"},
                {"nodes": "leader", "window_s": [0, 6], "period_s": 10, "start_jitter_s": 10},
            ]
        },
        {"faults": [{"nodes": "f"}, {"nodes": "random:4", "rolling_interval_s": 2}]},
        {
            "faults": [
                {"nodes": "f", "window_s": [10, 20], "start_jitter_s": 40},
                {"nodes": "last:f", "window_s": [25, 35], "start_jitter_s": 40},
            ]
        },
        {
            "faults": [
                {"nodes": nodes, "window_s": [0, 5], "period_s": 10, "probability": 0.7}
                for nodes in ("f", "last:f")
            ]
        },
    ],
)
def test_draws_exceed_f_only_on_request(tables):
    assert max(count_max_faulty(build_spec(seed, **tables)) for seed in SEEDS) <= 10
    allowed = {key: [x | {"may_exceed_f": True} for x in items] for key, items in tables.items()}
    assert max(count_max_faulty(build_spec(seed, **allowed)) for seed in SEEDS) > 10


@pytest.mark.parametrize("size", [1, 4])
def test_rolling_fault_hits_each_drawn_node_once(size):
    fault = {"nodes": "0-2,random:20", "window_s": [0, 1], "rolling_interval_s": 2}
    occurrences = build_spec(faults=[fault | {"rolling_node_count": size}]).draw_schedule().faults
    nodes = [node for item in occurrences for node in item.nodes]
    assert len(nodes) == len({0, 1, 2, *nodes}) == 23
    assert {len(item.nodes) for item in occurrences[:-1]} == {size}


def test_adjacent_windows_of_the_leader_count_as_one_node():
    fault = {"nodes": "leader", "window_s": [0, 0.4], "period_s": 0.4, "probability": 1 - 1e-9}
    assert len(build_spec(node_count=4, faults=[fault]).draw_schedule().faults) == 250


def test_fault_on_all_nodes_lifts_no_limit():
    faults = [{"kind": "latency", "nodes": "all"}, {"nodes": "random:f"}, {"nodes": "random:f"}]
    _, first, second = build_spec(faults=faults).draw_schedule().faults
    assert first.nodes == second.nodes


def test_random_groups_are_disjoint():
    fault = {"kind": "partition", "groups": ["random:40%", "random:40%", "0-5"]}
    [groups] = build_spec(faults=[fault]).draw_schedule().fault_groups
    assert list(map(len, groups)) == [12, 12, 6]
    assert len({*chain(*groups)}) == 30


def test_single_entries_give_the_same_schedule_under_any_seed():
    keys = {"nodes": "random:4", "window_s": [5, 8], "start_jitter_s": 9, "period_s": 30}
    spec = build_spec(faults=[keys | {"rolling_interval_s": 4}], byzantine=[keys])
    faults, behaviors = (*iterate_single_faults(spec),), (*iterate_single_behaviors(spec),)
    fixed = replace(spec, seed=9, faults=faults, byzantine=behaviors)
    assert (len(faults), len(behaviors)) == (16, 4)
    assert (*iterate_single_faults(fixed),) == faults
    assert fixed.list_byzantine_nodes() == spec.list_byzantine_nodes()


@pytest.mark.parametrize("table", ["faults", "byzantine"])
def test_too_many_windows_are_refused(table):
    with pytest.raises(InputError, match="more than 100,000 windows"):
        build_spec(duration_s=600_000, **{table: [{"window_s": [0, 1], "period_s": 0.001}]})


@pytest.mark.parametrize(
    ("node_count", "entries"),
    [
        (4, [("random:1", 7, 9), ("random:1", 8, 12), ("2", 9, 12)]),
        (7, [("random:1", 4, 6), ("random:1", 5, 8), ("0,4", 7, 10), ("random:1", 8, 12)]),
        (31, [("random:f", 1, 4), ("random:f", 3, 6), ("random:5", 5, 8), ("last:f", 7, 9)]),
    ],
)
def test_draw_keeps_within_f_beside_a_later_fault_that_it_does_not_overlap(node_count, entries):
    faults = [{"nodes": nodes, "window_s": window_s} for nodes, *window_s in entries]
    for spec in (build_spec(seed, node_count, faults=faults) for seed in SEEDS):
        assert count_max_faulty(spec) == spec.cluster.get_f()
        for item in spec.draw_schedule().faults:
            assert len(item.nodes) == len(spec.resolve_nodes(item.spec.nodes))


@pytest.mark.xfail(strict=True, reason="the draw may take a node that only the first set has")
def test_draw_between_two_fixed_faults_takes_their_common_node():
    entries = [("0,1", 1, 5), ("random:1", 4, 10), ("0,4", 6, 10)]
    faults = [{"nodes": nodes, "window_s": window_s} for nodes, *window_s in entries]
    assert {count_max_faulty(build_spec(seed, 7, faults=faults)) for seed in SEEDS} == {2}
