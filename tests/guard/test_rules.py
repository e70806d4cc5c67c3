import msgspec
import pytest

from gact.errors import InputError
from gact.spec.comparisons import OPERATORS
from tests.guard.builders import GuardDriver, assert_identical, create_policy

BACKLOG_RULE = {
    "name": "no-small-batches",
    "when": ["hint.batch_limit < 30000", "observation.backlog_count > 5000"],
}


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"timeout_ms": 6000, "batch_limit": 65536}, ()),
        ({"timeout_ms": 800, "batch_limit": 12000}, ()),
        ({"timeout_ms": 6001}, ("timeout-envelope",)),
        ({"batch_limit": 65537}, ("batch-envelope",)),
        ({"timeout_ms": 799, "batch_limit": 12000}, ("timeout-near-round-time",)),
        ({"timeout_ms": 1000, "batch_limit": 65536}, ("timeout-short-for-batch",)),
        ({"batch_limit": 11999}, ("batch-below-load",)),
        ({"leader_order": [2, 2]}, ("leader-order-envelope",)),
        ({"peers": [-1]}, ("peers-envelope",)),
        (
            {"batch_limit": 1, "peers": [7]},
            ("batch-below-load", "batch-envelope", "peers-envelope"),
        ),
        ({"observed_round": 1000}, ("future-round",)),
        ({"observed_round": 1}, ("late",)),
    ],
)
def test_verdict_names_every_matching_rule(fields, expected):
    outcome = GuardDriver().enter_advised_mode().advise_round(**fields)
    assert outcome.hint_decisions[0].rules == expected
    assert (outcome.parameters == outcome.baseline) == bool(expected)


@pytest.mark.parametrize(("delay_ms", "expected"), [(800, ()), (801, ("late",))])
def test_deadline_counts_from_the_observation(delay_ms, expected):
    driver = GuardDriver()
    driver.send_hint(delay_ms)
    assert driver.evaluate().hint_decisions == ()
    assert driver.evaluate(elapsed_ms=450).hint_decisions[0].rules == expected


@pytest.mark.parametrize(("delay_ms", "expected"), [(680, ()), (681, ("late",))])
def test_deadline_excludes_the_wait_for_the_call(delay_ms, expected):
    driver = GuardDriver(advice_deadline_ms=300)
    driver.send_hint(delay_ms, call_delay_ms=380)
    assert driver.evaluate(elapsed_ms=780).hint_decisions[0].rules == expected


def test_full_block_forbids_any_batch_limit_below_the_baseline():
    driver = GuardDriver()
    driver.send_hint(batch_limit=49_999)
    assert driver.evaluate(is_block_full=True).hint_decisions[0].rules == ("batch-below-load",)


@pytest.mark.parametrize(
    ("fields", "backlog_count", "expected"),
    [
        ({"batch_limit": 20000}, 6000, ("no-small-batches",)),
        ({"batch_limit": 20000}, 5000, ()),
        ({}, 6000, ()),
        ({"leader_order": [2, 3]}, 0, ("not-node-3",)),
    ],
)
def test_operator_rule_needs_every_comparison(fields, backlog_count, expected):
    node_rule = {"name": "not-node-3", "when": ["3 in hint.leader_order"]}
    driver = GuardDriver(forbid=[BACKLOG_RULE, node_rule])
    driver.send_hint(**fields)
    assert driver.evaluate(backlog_count=backlog_count).hint_decisions[0].rules == expected


@pytest.mark.parametrize(
    ("comparison", "field", "accepted", "rejected"),
    [
        ("hint.batch_limit > 2 * observation.baseline_batch_limit", "batch_limit", 40000, 40001),
        ("hint.timeout_ms>observation.baseline_timeout_ms*1.5", "timeout_ms", 3000, 3001),
        ("0.1 * hint.timeout_ms >= 300", "timeout_ms", 2999, 3000),
        ("hint.timeout_ms < 3 * observation.previous_round_ms", "timeout_ms", 1200, 1199),
    ],
)
def test_operator_rule_scales_exactly(comparison, field, accepted, rejected):
    driver = GuardDriver(baseline_batch_limit=20000, forbid=[{"name": "a", "when": [comparison]}])
    assert driver.advise_round(**{field: accepted}).hint_decisions[0].rules == ()
    assert driver.advise_round(**{field: rejected}).hint_decisions[0].rules == ("a",)


def test_operator_rule_reads_the_baseline_of_the_same_evaluation():
    rule = {"name": "a", "when": ["hint.timeout_ms < observation.baseline_timeout_ms"]}
    driver = GuardDriver(forbid=[rule]).enter_advised_mode(timeout_ms=2000)
    driver.send_hint(timeout_ms=2000)
    outcome = driver.evaluate("tc")
    assert (outcome.baseline.timeout_ms, outcome.hint_decisions[0].rules) == (2160, ("a",))


@pytest.mark.parametrize(
    ("comparison", "message"),
    [
        ("hint.timeout_ms < 2 * observation.previous_round_us", "also exists with _ms"),
        ("hint.batch_limit < observation.block_bytes", "compares commands with bytes"),
        ("hint.timeout_ms in hint.peers", "compares milliseconds with node ids"),
        ("2 * observation.node in hint.peers", "cannot be scaled"),
        ("hint.timeout_ms * hint.timeout_ms > 1", "is not a positive number"),
        ("1 < 0 * hint.timeout_ms", "is not a positive number"),
        ("hint.timeout_ms < 2 * observation.baseline_timeout_ms", "the baseline values"),
    ],
)
def test_invalid_comparison_is_refused(comparison, message):
    with pytest.raises((InputError, msgspec.ValidationError), match=message):
        create_policy(forbid=[{"name": "a", "when": [comparison]}])


@pytest.mark.parametrize("fields", [{"backlog_count": 6000}, {"is_block_full": True}])
def test_held_hint_is_rechecked(fields):
    driver = GuardDriver(forbid=[BACKLOG_RULE]).enter_advised_mode(batch_limit=20000)
    outcome = driver.evaluate(**fields)
    assert (outcome.mode, outcome.limits) == ("advised", ("held-hint-forbidden",))
    assert outcome.parameters == outcome.baseline


def test_rule_that_raises_rejects(monkeypatch):
    driver = GuardDriver(forbid=[BACKLOG_RULE])
    monkeypatch.setitem(OPERATORS, "<", None)
    outcome = driver.advise_round(batch_limit=40000)
    assert outcome.hint_decisions[0].rules == ("no-small-batches", "rule-error")


@pytest.mark.parametrize(
    "keys", [{"disabled_rules": ["batch-below-load"]}, {"level": "envelope-only"}]
)
def test_ablation_keeps_the_envelope(keys):
    driver = GuardDriver(**keys).enter_advised_mode()
    assert driver.advise_round(batch_limit=1000).parameters.batch_limit == 1000
    assert driver.advise_round(batch_limit=999).hint_decisions[0].rules == ("batch-envelope",)


def test_guard_off_applies_at_once_and_never_falls_back():
    driver = GuardDriver(level="off")
    driver.advise_round(timeout_ms=1)
    assert {driver.evaluate().parameters.timeout_ms for _ in range(10)} == {1}


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"timeout_envelope_ms": [500, 1500]}, "excludes the baseline value"),
        ({"baseline_batch_limit": 70000}, "excludes the baseline value"),
        ({"forbid": [{"name": "a", "when": ["hint.timeout_ms < 3000"]}]}, "the baseline values"),
        ({"disabled_rules": ["timeout-envelope"]}, "disabled_rules has"),
        ({"forbid": [{"name": "late", "when": ["1 < 2"]}]}, "another rule has this name"),
        ({"forbid": [{"name": "a", "when": ["len(hint.peers) < 2"]}]}, "expected one comparison"),
        ({"forbid": [{"name": "a", "when": ["hint.__class__ < 2"]}]}, "is not an integer"),
    ],
)
def test_invalid_policy_is_refused(keys, message):
    with pytest.raises((InputError, msgspec.ValidationError), match=message):
        create_policy(**keys)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"timeout_ms": 1, "batch_limit": 0, "peers": [0, 2**31 - 1], "observed_round": 9}, ()),
        ({"timeout_ms": 0}, ("malformed",)),
        ({"batch_limit": -1}, ("malformed",)),
        ({"peers": [-1]}, ("malformed",)),
        ({"leader_order": [2**31]}, ("malformed",)),
    ],
)
def test_guard_off_rejects_only_values_that_consensus_cannot_represent(fields, expected):
    driver = GuardDriver(level="off", max_hint_count=1)
    driver.send_hint(**fields)
    outcome = driver.advise_round(**fields)
    assert [item.rules for item in outcome.hint_decisions] == [expected] * 2
    assert outcome.excess_count == 0
    assert outcome.mode == ("baseline" if expected else "advised")


def test_guard_off_applies_a_hint_beyond_the_count_limit():
    driver = GuardDriver(level="off", max_hint_count=1)
    driver.send_hint(timeout_ms=7)
    outcome = driver.advise_round(timeout_ms=9)
    assert [item.verdict for item in outcome.hint_decisions] == ["superseded", "applied"]
    assert outcome.parameters.timeout_ms == 9


@pytest.mark.parametrize(
    ("timeout_ms", "batch_limit", "is_rejected"),
    [
        (2000, 50000, False),
        (1999, 50000, True),
        (2000, 50001, True),
        (1900, 30001, False),
        (1899, 30001, True),
    ],
)
def test_timeout_covers_the_batch_if_it_is_tighter_than_the_baseline(
    timeout_ms, batch_limit, is_rejected
):
    driver = GuardDriver(command_cost_us=50)
    outcome = driver.advise_round(timeout_ms=timeout_ms, batch_limit=batch_limit)
    assert outcome.hint_decisions[0].rules == ("timeout-short-for-batch",) * is_rejected


def test_batch_bound_follows_the_backlog_and_the_last_four_blocks():
    driver = GuardDriver()
    outcomes = [driver.evaluate(backlog_count=30001), driver.evaluate(block_command_count=20001)]
    outcomes += [driver.evaluate("timeout"), *[driver.evaluate() for _ in range(4)]]
    expected = [15000, *[30001] * 5, 12000]
    assert_identical([outcome.min_batch_limit for outcome in outcomes], expected)


@pytest.mark.parametrize(("peers", "expected"), [([0, 6], ()), ([0, 5, 6], ("peers-envelope",))])
def test_list_may_have_its_maximum_length(peers, expected):
    assert (
        GuardDriver(max_peer_count=2).advise_round(peers=peers).hint_decisions[0].rules == expected
    )


def test_rule_that_raises_keeps_the_other_verdicts(monkeypatch):
    driver = GuardDriver(forbid=[{"name": "a", "when": ["3 in hint.peers"]}, BACKLOG_RULE])
    monkeypatch.setitem(OPERATORS, "<", None)
    outcome = driver.advise_round(batch_limit=40000, peers=[3])
    assert outcome.hint_decisions[0].rules == ("a", "no-small-batches", "rule-error")


def test_envelope_that_raises_rejects(monkeypatch):
    monkeypatch.setattr("gact.guard.rules.match_envelopes", None)
    assert GuardDriver().advise_round().hint_decisions[0].rules == ("rule-error",)


def test_builtin_rule_that_raises_rejects(monkeypatch):
    monkeypatch.setattr("gact.guard.builtin_rules.BatchBelowLoad.is_forbidden", None)
    rules = GuardDriver().advise_round().hint_decisions[0].rules
    assert rules == ("batch-below-load", "rule-error")


def test_bounds_are_the_envelopes_minimums_without_the_builtin_rules():
    decision = GuardDriver(level="envelope-only").decision
    assert (decision.min_timeout_ms, decision.outcome.min_batch_limit) == (500, 1000)
