"""How one node's guard calls a plug-in's rule and baseline."""

import pytest
from msgspec.structs import replace

from gact.errors import RunError
from gact.guard.plugins import add_plugins
from tests.guard.builders import Guard, GuardDriver, create_policy
from tests.plugins.test_plugins import RULE, build_spec

BASELINE = """
class Baseline:
    initial_state = 0
    def advance_state(self, state, facts):
        return state + 1
    def get_parameters(self, state, default):
        return {result}
"""


def create_driver(directory, code, table, **keys):
    driver, plugins = GuardDriver(), build_spec(directory, code, table).plugins
    driver.guard = Guard(add_plugins(create_policy(**keys), plugins), 0)
    driver.guard.evaluate(replace(driver.observation, trigger="start"))
    return driver


def load_rule(directory, result, state="state", header="", **keys):
    code = header + RULE.format(result=result, state=state)
    return create_driver(directory, code, {"rules": ["lab.py:Rule"]}, **keys)


def load_baseline(directory, result):
    return create_driver(directory, BASELINE.format(result=result), {"baseline": "lab.py:Baseline"})


def list_rules(driver, count, **fields):
    return [driver.advise_round(**fields).hint_decisions[0].rules for _ in range(count)]


def test_rule_keeps_its_state_and_rejects_under_its_class_name(tmp_path):
    result = "(state, hint.peers, facts.round, baseline.timeout_ms) == (6000, (1,), 4, 2000)"
    driver = load_rule(tmp_path, result, state="state + parameters.timeout_ms")
    assert list_rules(driver, 4, peers=[1]) == [(), (), ("Rule",), ()]


def test_backlog_is_clamped_to_twice_the_range_of_the_batch_limit(tmp_path):
    driver = load_rule(tmp_path, "False", state="facts.backlog_count")
    for backlog_count, expected in ((0, 2000), (2001, 2001), (10**6, 100_000)):
        driver.evaluate(backlog_count=backlog_count)
        assert driver.guard.state.rule_states[-1] == expected


def test_variables_are_compared_throughout_a_run(tmp_path):
    driver = load_rule(tmp_path, "facts.round > 20 and SEEN.append(1)", header="SEEN = []")
    with pytest.raises(RunError, match="it has changed"):
        list_rules(driver, 36)


@pytest.mark.parametrize("result", ["1 // 0", "numpy.ones(2)"])
def test_rule_that_raises_rejects(tmp_path, result):
    driver = load_rule(tmp_path, result, header="import numpy")
    expected = ("Rule", "rule-error", "timeout-envelope")
    assert list_rules(driver, 1, timeout_ms=6001) == [expected]


def test_rule_needs_the_full_guard(tmp_path):
    assert list_rules(load_rule(tmp_path, "True", level="envelope-only"), 1) == [()]


@pytest.mark.parametrize(
    ("header", "result", "state", "message"),
    [
        ("N = iter(range(9))", "next(N)", "state", "is impure: is_forbidden returned False, and"),
        ("SEEN = []", "SEEN.append(hint)", "state", "is impure: it has changed"),
        ("", "setattr(self, 'last', hint)", "state", "is impure: it has changed"),
        ("", "False", "[state]", "is impure: advance_state returned the mutable"),
        ("import numpy", "False", "numpy.ones(2)", "is impure: advance_state returned the mutable"),
        ("", "False", "1 // 0", "raised ZeroDivisionError.* in advance_state"),
    ],
)
def test_faulty_rule_is_named_within_16_rounds(tmp_path, header, result, state, message):
    with pytest.raises(RunError, match=f"'lab.py:Rule' {message}"):
        list_rules(load_rule(tmp_path, result, state, header), 16)


@pytest.mark.parametrize(
    ("result", "expected"),
    [
        ("{}", (2160, 50000, 2 << 20)),
        ("{'timeout_ms': default.timeout_ms + state}", (2162, 50000, 2 << 20)),
        ("dict(timeout_ms=1, batch_limit=1, window_bytes=1)", (500, 1000, 2048)),
        ("dict(timeout_ms=9**9, batch_limit=9**9, window_bytes=9**9)", (6000, 50000, 8 << 20)),
    ],
)
def test_baseline_replaces_the_builtin_values_inside_their_ranges(tmp_path, result, expected):
    baseline = load_baseline(tmp_path, result).evaluate("tc").baseline
    assert (baseline.timeout_ms, baseline.batch_limit, baseline.window_bytes) == expected


@pytest.mark.parametrize("result", ["(1000, 5000)", "{'nominee': 1}", "{'timeout_ms': 999.5}"])
def test_baseline_with_an_invalid_result_is_named(tmp_path, result):
    with pytest.raises(RunError, match=r"'lab\.py:Baseline' returned .* any of timeout_ms, batch"):
        load_baseline(tmp_path, result)
