import json

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from gact.guard.hints import (
    MAX_HINT_BYTES,
    TRACED_PREFIX_BYTES,
    Hint,
    ReceivedHint,
    decode_hint,
    encode_omission,
    set_call_delay,
)
from tests.guard.builders import GuardDriver

VALID_LINE = b'{"observed_round":2,"timeout_ms":1200,"batch_limit":20000,"peers":[2,3]}'
JSON_VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.integers(0, 70_000) | st.floats() | st.text(),
    st.lists,
    max_leaves=4,
)
FIELDS = st.sampled_from(["nodes", "timeout_ms", "batch_limit", "leader_order", "peers", "quorum"])
OBJECT_LINES = st.dictionaries(FIELDS, JSON_VALUES, max_size=2).map(
    lambda fields: json.dumps({"observed_round": 2, **fields}).encode()
)
MUTATED_LINES = st.builds(
    lambda index, count, data: VALID_LINE[:index] + data + VALID_LINE[index + count :],
    st.integers(0, len(VALID_LINE)),
    st.integers(0, 3),
    st.binary(max_size=3) | st.sampled_from([b"0", b"-", b"e9", b"\\ud800", b"\xff"]),
)


@pytest.mark.parametrize(
    ("value", "rule"),
    [
        (b"NaN", "malformed"),
        (b"1200.0", "malformed"),
        (b"12e2", "malformed"),
        (b"true", "malformed"),
        (b'"1200"', "malformed"),
        (b"%d" % 2**62, "timeout-envelope"),
        (b"%d" % 2**64, "malformed"),
        (b"-1200", "timeout-envelope"),
        (b"[" * 5000 + b"]" * 5000, "malformed"),
        (b" " * 10_000_000 + b"1200", "size"),
        (b'1200,"quorum":1', "unknown-field"),
        (b'1200,"nodes":"\xff"', "malformed"),
    ],
    ids=lambda value: value if isinstance(value, str) else value[:8].hex(),
)
def test_odd_value_is_rejected_and_traced(value, rule):
    driver = GuardDriver().enter_advised_mode()
    line = b'{"observed_round":21,"timeout_ms":%s}' % value
    driver.send_line(line)
    outcome = driver.evaluate()
    (verdict,) = outcome.hint_decisions
    assert (verdict.verdict, verdict.raw) == ("rejected", line[:TRACED_PREFIX_BYTES])
    assert rule in verdict.rules
    assert outcome.parameters == outcome.baseline


@settings(max_examples=1500)
@given(st.binary() | OBJECT_LINES | MUTATED_LINES)
@example(b'{"observed_round":2,"timeout_ms":4001}')
def test_any_line_is_rejected_or_applied_unchanged_inside_the_envelope(line):
    driver = GuardDriver(success_streak_round_count=1).enter_advised_mode()
    driver.send_line(line)
    outcome = driver.evaluate()
    parameters = outcome.parameters
    assert 500 <= parameters.timeout_ms <= 6000
    assert 1000 <= parameters.batch_limit <= 65536
    if outcome.hint_decisions[0].verdict == "rejected":
        assert parameters == outcome.baseline
    else:
        timeout_ms = json.loads(line).get("timeout_ms")
        timeout_ms = 2000 if timeout_ms is None else timeout_ms
        assert 500 <= timeout_ms <= 6000
        assert parameters.timeout_ms == min(timeout_ms, 4000)  # the baseline plus a full budget
        assert ("cost-budget" in outcome.limits) == (timeout_ms > 4000)
        assert type(parameters.timeout_ms) is type(parameters.batch_limit) is int


def test_retained_bytes_decode_to_the_same_result():
    received = decode_hint(VALID_LINE + b" " * 2 * MAX_HINT_BYTES)
    assert received.error == "size"
    assert decode_hint(received.raw) == received


@pytest.mark.parametrize("call_delay_ms", [0, 378])
def test_host_overwrites_the_call_delay_that_an_advisor_wrote(call_delay_ms):
    received = decode_hint(b'{"observed_round":2,"timeout_ms":900,"call_delay_ms":60000}')
    hint = decode_hint(set_call_delay(received, call_delay_ms).raw).hint
    assert (hint.timeout_ms, hint.call_delay_ms) == (900, call_delay_ms)


def test_line_of_the_maximum_size_is_traced_whole():
    line = b'{"observed_round":2}'.ljust(MAX_HINT_BYTES)
    assert decode_hint(line) == ReceivedHint(line, Hint(2), "")
    assert decode_hint(line).get_traced_bytes() == line
    expected = ReceivedHint(line + b" ", None, "size", "Expected at most 16384 bytes")
    assert decode_hint(line + b"   ") == expected


def test_omission_is_no_decoding_error():
    assert decode_hint(encode_omission(24)) == ReceivedHint(b"\n24", None, "", omitted_count=24)


def test_undecodable_line_has_a_bounded_reason_and_no_call_delay():
    received = decode_hint(b'{"%s":1}' % (b"x" * 500))
    assert received.reason == "Object contains unknown field `".ljust(200, "x")
    assert set_call_delay(received, 5) == received
