from itertools import permutations
from random import Random

import polars as pl
import pytest

from tests.audit import history_checks
from tests.audit.history import (
    ABSENT,
    CALL,
    CORRUPT,
    FIRST_UNIQUE_KEY,
    OK,
    OPEN,
    RETURN,
    WITHDRAWN,
    decode_value,
    encode_value,
    get_first_id,
    load_history,
)


def build_put(start_ns, end_ns, **fields):
    return {"is_put": True, "start_ns": start_ns, "end_ns": end_ns, "result": 0, **fields}


def build_get(start_ns, end_ns, result, **fields):
    return {"is_put": False, "start_ns": start_ns, "end_ns": end_ns, "result": result, **fields}


def build_history(*calls):
    """A call's id is its index. By default it has its own client."""
    defaults = ({"id": index, "client": index, "key": 0, "status": OK} for index in range(99))
    return pl.DataFrame([row | call for row, call in zip(defaults, calls, strict=False)])


def is_accepted(history):
    checks = (
        history_checks.check_read_values,
        history_checks.check_linearizability,
        history_checks.check_session_order,
    )
    return not any(check(history).violations for check in checks)


ANOMALIES = {
    "lost put": [build_put(0, 1), build_get(2, 3, ABSENT)],
    "stale read": [build_put(0, 1), build_put(2, 3), build_get(4, 5, 0)],
    "put executed twice": [
        build_put(0, 9),
        build_put(0, 9),
        build_get(1, 2, 0),
        build_get(3, 4, 1),
        build_get(5, 6, 0),
    ],
    "read from the future": [build_put(2, 3), build_get(0, 1, 0)],
    "altered value": [build_put(0, 3), build_get(1, 2, CORRUPT)],
    "value of another key": [build_put(0, 1, key=1), build_get(2, 3, 0)],
    "withdrawn put took effect": [build_put(0, 1, status=WITHDRAWN), build_get(2, 3, 0)],
    "timed-out put overtook a later call": [
        build_put(0, 1, status=OPEN),
        build_put(2, 3, client=0),
        build_get(4, 5, 0),
    ],
}


@pytest.mark.parametrize("anomaly", ANOMALIES)
def test_anomaly_is_rejected(anomaly):
    assert not is_accepted(build_history(*ANOMALIES[anomaly]))


def is_legal_order(order):
    value, latest_start_ns = ABSENT, -1
    for call in order:
        if call["status"] == OK and call["end_ns"] < latest_start_ns:
            return False
        latest_start_ns = max(latest_start_ns, call["start_ns"])
        if call["is_put"]:
            value = call["id"]
        elif call["result"] != value:
            return False
    return True


def test_zone_test_equals_a_search_of_all_orders():
    generator, outcomes = Random(1), []
    for _ in range(400):
        times = [sorted(generator.choices(range(10), k=2)) for _ in range(6)]
        history = build_history(
            *(build_put(*pair, status=generator.choice([OK, OK, OPEN])) for pair in times[:3]),
            *(build_get(*pair, generator.choice([ABSENT, 0, 1, 2])) for pair in times[3:]),
        )
        outcomes.append(any(map(is_legal_order, permutations(history.to_dicts()))))
        assert is_accepted(history) == outcomes[-1], history
    assert 80 < sum(outcomes) < 320


@pytest.mark.parametrize(("result", "expected"), [(1, True), (0, False), (ABSENT, False)])
def test_session_order_covers_concurrent_calls(result, expected):
    puts = [build_put(0, 9, client=0)] * 2
    history = build_history(*puts, build_get(0, 9, result, client=0))
    assert history_checks.check_session_order(history).has_passed == expected


@pytest.mark.parametrize(
    ("final_get", "expected"),
    [
        (build_get(3, 4, 0), True),
        (build_get(3, 4, ABSENT), False),
        (build_get(3, 4, 0, status=OPEN), False),
        (build_get(1, 4, 0), False),
    ],
)
def test_each_acknowledged_key_needs_a_final_value(final_get, expected):
    history = build_history(build_put(0, 2), final_get)
    assert history_checks.check_loss(history).has_passed == expected


def test_command_count_detects_loss_and_duplication():
    history = build_history(
        *(build_put(0, 1, status=status) for status in (OK, OPEN, WITHDRAWN)), build_get(2, 3, 0)
    )
    results = [history_checks.check_command_count(history, count, 400) for count in range(1, 5)]
    assert [result.has_passed for result in results] == [False, True, True, False]


def test_acknowledged_put_on_too_few_disks_fails():
    history = build_history(build_put(0, 1, key=FIRST_UNIQUE_KEY))
    scans = [(2, [{0}, {0}, {7}])]
    assert history_checks.check_disk_copies(history, scans, 2).has_passed
    assert history_checks.check_disk_copies(history, scans, 3).violations
    assert not history_checks.check_disk_copies(history, [], 2).has_passed


def test_client_without_an_answer_is_starved():
    history = build_history(build_put(0, 1), build_put(0, 5 * 10**9, status=OPEN))
    assert history_checks.check_starvation(history, 6).has_passed
    assert history_checks.check_starvation(history, 4).violations


def test_client_restart_does_not_end_a_starvation():
    calls = [build_put(i * 10**9, i * 10**9, status=OPEN, client=4 * i) for i in range(6)]
    assert history_checks.check_starvation(build_history(*calls), 4).violations


def test_each_changed_byte_of_a_value_is_detected():
    value = encode_value(3, 7, (54, 54))
    assert (decode_value(3, value, (54, 54)), decode_value(4, value, (54, 54))) == (7, CORRUPT)
    for index in range(len(value)):
        changed = value[:index] + bytes([value[index] ^ 1]) + value[index + 1 :]
        assert decode_value(3, changed, (54, 54)) == CORRUPT


def test_call_of_a_killed_client_is_open(tmp_path):
    first_id = get_first_id(0)
    calls = CALL.pack(first_id, 0, 1, 5) + CALL.pack(first_id + 1, 0, 1, 5)
    (tmp_path / "0.calls").write_bytes(calls)
    (tmp_path / "0.returns").write_bytes(RETURN.pack(first_id, OK, 0, 6) + b"torn")
    assert load_history(tmp_path)["status"].to_list() == [OK, OPEN]
