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


def test_mechanism_names_byzantine_nominees_that_held_commands(tmp_path):
    spec = build_experiment(HELD_COMMANDS)
    gact.run_experiment(spec, tmp_path, "sim")
    hint_set = HintSet(fields=("leader_order",), nodes=frozenset(range(31)), window_s=(10, 60))
    advised, control = (Activity(tmp_path / name, hint_set, 60) for name in ("advised", "control"))
    text = " ".join(build_mechanism(spec, advised, control).description)
    assert "The nominee was Byzantine, with behavior = 'censor'" in text
    assert "The leaders held them" in text
    assert "held" not in " ".join(build_mechanism(spec, control, control).description)


def test_leader_that_crashes_during_its_view_is_faulty(tmp_path):
    fault = {"kind": "crash", "nodes": "leader", "window_s": [5.5, 6.5]}
    spec = build_experiment({"duration_s": 12, "load": {"rate_per_s": 100}, "faults": [fault]})
    gact.run_experiment(spec, tmp_path, "sim")
    hint_set = HintSet(fields=("timeout_ms",), nodes=frozenset(range(4)), window_s=(0, 12))
    views = Activity(tmp_path / "control", hint_set, 12).views
    (failed,) = (view for view in views if view.has_failed)
    assert failed.start_s < 5.5
    assert [view for view in views if view.is_leader_faulty] == [failed]
