"""The removal of a field must not make a forbidden hint acceptable."""

from gact.explain.masks import HintFilter, HintSet, Mask
from tests.explain.test_runner import assert_reproduces_run, run_and_explain
from tests.runtime.sim.runs import build_spec

FORBIDDEN = {"timeout_ms": 12_000, "batch_limit": 60_000}
PHASES = [
    {"timeout_ms": 2100},
    FORBIDDEN | {"window_s": [10, 14]},  # the rule accepts it then, and it is harmless
    {"timeout_ms": 2100, "batch_limit": 1000, "window_s": [20, 29]},
    FORBIDDEN | {"window_s": [29, 50]},
]


def test_forbidden_timeout_is_not_named_as_the_cause(tmp_path):
    conditions = ["hint.batch_limit > 50000", "observation.time_ms > 20000"]
    table = {
        "duration_s": 50,
        "load": {"rate_per_s": 5000},
        "faults": [{"kind": "crash", "nodes": "leader", "window_s": [31, 44]}],
        "guard": {
            "timeout_envelope_ms": [500, 12_000],
            "disabled_rules": ["cost-budget", "batch-below-load"],
            "forbid": [{"name": "no-large-batch", "when": conditions}],
        },
        "advisor": {"kind": "scripted", "phases": PHASES},
    }
    result = run_and_explain(tmp_path, table, "latency_mean_ms", max_arm_count=100)
    assert result.fields == ("batch_limit",)
    assert 20 <= result.window_s[0] < result.window_s[1] <= 29
    assert_reproduces_run(tmp_path, result)


def test_selected_line_outside_its_envelope_keeps_its_fields():
    mask = Mask(HintSet(("batch_limit",), frozenset(range(4)), (0, 1)), keeps_set=True)
    lines = [b'{"observed_round":3,"timeout_ms":1,"batch_limit":2000}']
    assert HintFilter(build_spec(), mask, omits_hints=True).filter_lines(0, lines) == lines
