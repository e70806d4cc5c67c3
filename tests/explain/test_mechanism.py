import gact
from gact.explain.activity import Activity
from gact.explain.masks import HintSet
from gact.explain.mechanism import build_mechanism
from gact.spec.loading import build_experiment

HELD_COMMANDS = {
    "duration_s": 60,
    "cluster": {"node_count": 31},
    "load": {"rate_per_s": 500, "session_count": 2},
    "guard": {"disabled_rules": ["cost-budget"]},
    "advisor": {"kind": "faulty-leaders"},
    "verdict": {"max_replicate_count": 0},
    "byzantine": [{"behavior": "censor", "nodes": "0-9", "sessions": [0, 1], "delay_ms": 700}],
}
WITHOUT_TRIALS = {"load": {"rate_per_s": 100}, "verdict": {"max_replicate_count": 0}}


def test_mechanism_names_byzantine_nominees_that_held_commands(tmp_path):
    spec = build_experiment(HELD_COMMANDS)
    gact.run_experiment(spec, tmp_path, "sim")
    hint_set = HintSet(fields=("leader_order",), nodes=frozenset(range(31)), window_s=(10, 60))
    advised, control = (Activity(tmp_path / name, hint_set, 60) for name in ("advised", "control"))
    text = " ".join(build_mechanism(spec, advised, control).description)
    assert "The nominee was Byzantine, with behavior = 'censor'" in text
    assert "The leaders held them" in text
    assert "held" not in " ".join(build_mechanism(spec, control, control).description)
    earlier = {"behavior": "slow-leader", "nodes": "0-9", "window_s": [0, 5]}
    spec = build_experiment(HELD_COMMANDS | {"byzantine": [*HELD_COMMANDS["byzantine"], earlier]})
    assert " ".join(build_mechanism(spec, advised, control).description) == text


def test_leader_that_crashes_during_its_view_is_faulty(tmp_path):
    fault = {"kind": "crash", "nodes": "leader", "window_s": [5.5, 6.5]}
    spec = build_experiment(WITHOUT_TRIALS | {"duration_s": 12, "faults": [fault]})
    gact.run_experiment(spec, tmp_path, "sim")
    hint_set = HintSet(fields=("timeout_ms",), nodes=frozenset(range(4)), window_s=(0, 12))
    views = Activity(tmp_path / "control", hint_set, 12).views
    (failed,) = (view for view in views if view.has_failed)
    assert failed.start_s < 5.5
    assert [view for view in views if view.is_leader_faulty] == [failed]


def test_views_do_not_depend_on_the_start_of_the_window(tmp_path):
    """The isolated node evaluates an old view until 16 s."""
    faults = [
        {"kind": "crash", "nodes": "leader", "window_s": [5.5, 6.5]},
        {"kind": "partition", "nodes": "3", "window_s": [10, 16]},
    ]
    spec = build_experiment(WITHOUT_TRIALS | {"duration_s": 20, "faults": faults})
    gact.run_experiment(spec, tmp_path, "sim")

    def list_views(start_s):
        hint_set = HintSet(fields=(), nodes=frozenset(range(4)), window_s=(start_s, 20))
        return Activity(tmp_path / "control", hint_set, 20).views

    all_views = list_views(0)
    assert any(view.has_failed and view.start_s < 7 for view in all_views)
    for start_s in range(1, 20):
        expected = [view for view in all_views if view.start_s + view.duration_ms / 1000 > start_s]
        assert list_views(start_s) == expected


def test_mechanism_covers_the_harm_that_follows_the_hints(tmp_path):
    """The nominee crashes after the set's window, and the set omits all nodes but one."""
    table = {
        "duration_s": 30,
        "cluster": {"node_count": 7},
        "load": {"rate_per_s": 100},
        "faults": [{"kind": "crash", "nodes": "leader", "window_s": [15, 30]}],
        "advisor": {"kind": "good"},
        "verdict": {"max_replicate_count": 0},
    }
    gact.run_experiment(spec := build_experiment(table), tmp_path, "sim")
    hint_set = HintSet(fields=("leader_order",), nodes=frozenset([0]), window_s=(10, 13))
    advised, control = (Activity(tmp_path / x, hint_set, 30, 28) for x in ("advised", "control"))
    mechanism = build_mechanism(spec, advised, control)
    assert any(view.has_failed and view.was_advised for view in mechanism.views)
    assert mechanism.rules["advised-leader-failed"] == "made 6 of the nodes fall back"
    assert "From 10 s to 28 s in the advised run" in " ".join(mechanism.description)
    assert "6 of the nodes timed out" in " ".join(mechanism.description)
