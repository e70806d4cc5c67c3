import pytest

from gact.confirm.cases import iterate_cases
from gact.confirm.comparison import decide_status
from gact.confirm.hosts import LiveCapacity
from gact.confirm.results import MeasuredPair
from gact.confirm.scaling import iterate_sizes, scale_cluster
from gact.spec.loading import build_experiment

TABLE = {
    "duration_s": 600,
    "cluster": {"node_count": 150},
    "advisor": {
        "kind": "scripted",
        "phases": [
            {"timeout_ms": 900, "window_s": [10, 20]},
            {"leader_order": list(range(100, 120)), "nodes": "0-74", "window_s": [290, 330]},
        ],
    },
    "byzantine": [{"nodes": "100-119", "window_s": [300, 400]}],
    "faults": [
        {"nodes": "3", "window_s": [305, 308]},
        {"nodes": "random:20", "window_s": [500, 510]},
        {"kind": "partition", "groups": ["0-39", "40-149"], "window_s": [50, 60]},
    ],
}


def test_smaller_cluster_keeps_the_shares_and_the_overlaps_of_its_node_sets():
    spec = scale_cluster(build_experiment(TABLE), 31)
    assert spec.list_byzantine_nodes() == spec.advisor.phases[1].leader_order == (20, 21, 22, 23)
    assert [fault.nodes for fault in spec.faults[:2]] == ["3", "random:4"]
    assert spec.faults[2].groups == ("0-7", "8-29")
    assert spec.advisor.phases[1].nodes == "0-14"


def test_no_size_has_more_than_f_byzantine_nodes():
    spec = build_experiment({"cluster": {"node_count": 1000}, "byzantine": [{"nodes": "1-997/3"}]})
    sizes = list(iterate_sizes(spec))
    assert all(0 < len(x.list_byzantine_nodes()) <= x.cluster.get_f() for x in sizes)
    assert (sizes[0], sizes[-1].cluster.node_count) == (spec, 4)
    assert sizes[-1].load.rate_per_s < spec.load.rate_per_s


def test_draws_move_the_faults_the_advice_and_the_window_together():
    first, *_, last = iterate_cases(build_experiment(TABLE), (296, 310))
    assert (first.excerpt_s, last.excerpt_s) == ((284, 314), (0, 314))
    draws = [first.build_draw(index) for index in range(8)]
    for spec, window_s in draws:
        start_s = spec.byzantine[0].window_s[0]
        assert [x.window_s[0] - start_s for x in spec.advisor.phases] == pytest.approx([-10])
        assert [x.window_s[0] - start_s for x in spec.faults] == pytest.approx([5])
        assert start_s - 5 < window_s[0] <= start_s - 4
        assert spec.duration_s == pytest.approx(start_s + 14)
    assert len({spec.compute_timing_seed() for spec, _ in draws}) == len(draws)
    assert len({spec.duration_s for spec, _ in draws}) == len(draws)


@pytest.mark.parametrize("resource", LiveCapacity._fields)
def test_each_resource_limits_the_live_runs(resource):
    spec, capacity = build_experiment(TABLE), LiveCapacity(64, 1e12, 1e12, 1e10)
    assert capacity.count_runs(spec) > 1
    assert capacity._replace(**{resource: getattr(capacity, resource) / 200}).count_runs(spec) == 0


@pytest.mark.parametrize(
    ("signs", "loss_fraction", "expected"),
    [
        ("+", 1, "inconclusive"),
        ("++", 0.2, "confirmed"),
        ("++-", 1, "inconclusive"),
        ("0+0+", 1, "confirmed"),
        ("0", 1, "inconclusive"),
        ("0-", 1, "rejected"),
        ("000+", 1, "inconclusive"),
        ("00", 0.5, "inconclusive"),
        ("0000", 0.5, "rejected"),
        ("0000", 0.2, "inconclusive"),
    ],
)
def test_status_of_the_live_pairs(signs, loss_fraction, expected):
    pairs = [MeasuredPair(advised=0, control=0, is_loss=x == "+", is_gain=x == "-") for x in signs]
    assert decide_status(pairs, loss_fraction) == expected
