"""The command protocol in the simulator: the ready line, call ids, and all other lines."""

import pytest

from gact.advisors.answers import read_answers
from gact.advisors.hosting import external
from gact.advisors.status import AdvisorStartError
from gact.errors import InputError
from tests.advisors.builders import NODES, GuardGroup, create_command, read_status


def list_rules_at_timeout(directory, source):
    """Return the rules that node 0 applies to each hint that follows the call of a timeout."""
    group = GuardGroup(directory, sandbox=False, **create_command(source))
    try:
        group.run_round()
        for time_us in (2_400_000, 2_800_000):
            outcomes = [group.evaluate_node(node, time_us, trigger="timeout") for node in NODES]
    finally:
        group.advisor.close()
    return [item.rules for item in outcomes[0].hint_decisions]


@pytest.mark.parametrize(
    "statement",
    [
        "send_answer({}); read_call()",
        "time.sleep(0.3); send_answer({}); read_call()",
        "read_call(); send_answer({}, index=0)",
        "threading.Timer(0.1, lambda: send_answer({}, index=0)).run(); read_call()",
        "send_answer({'call_age_ms': 0}); read_call()",
    ],
)
def test_answer_to_an_earlier_call_of_the_same_round_is_late(tmp_path, statement):
    source = f"""
import os, threading, time
os.fork() or time.sleep(600)
read_call()
send_answer()
{statement}
send_answer({{}})
while read_call(): send_answer()
"""
    assert list_rules_at_timeout(tmp_path, source) == [("late",), ()]
    assert [answer.late_call_ids for answer in read_answers(tmp_path)][:2] == [{}, {0: 0}]


def test_answer_to_an_earlier_call_is_late_within_the_deadline_too(tmp_path):
    source = (
        "read_call(); send_answer()\nwhile read_call(): send_answer({}, index=-2); send_answer()"
    )
    rounds = GuardGroup(tmp_path, **create_command(source)).run_and_close(5)
    assert [item.rules for outcomes in rounds for item in outcomes[0].hint_decisions] == [
        ("late",)
    ] * 3


def test_advisor_that_is_one_call_behind_hangs_and_has_no_hint_applied(tmp_path):
    keys = create_command("read_call()\nwhile read_call(): send_answer({}, index=-2)")
    rounds = GuardGroup(tmp_path, response_timeout_s=0.2, **keys).run_and_close(5)
    assert not any(outcome.hint_decisions for outcomes in rounds for outcome in outcomes)
    assert read_status(tmp_path)["state"] == "unresponsive"


@pytest.mark.parametrize(
    "line",
    [
        b'{"observed_round": 1}',
        b'{"call_id": 1, "hints": [{}]}',
        b'{"call_id": -1, "hints": [{}]}',
        b'{"call_id": "0", "hints": [{}]}',
        b'{"call_id": 0, "hints": {}}',
        b'{"call_id": 0}',
        b'{"ready": true}',
        b"\xff",
        pytest.param(b'{"call_id": 0, "hints": ' + b"[" * 30_000, id="nested"),
    ],
)
def test_any_other_line_is_a_traced_malformed_hint_and_ends_no_call(tmp_path, line):
    source = f"read_call(); sys.stdout.buffer.write({line + b'%c' % 10!r}); send_answer({{}})"
    keys = create_command(source + "\nwhile read_call(): send_answer()")
    stray, hint = GuardGroup(tmp_path, **keys).run_and_close(2)[1][0].hint_decisions
    assert stray.rules in (("malformed",), ("size",)) and line[:100] in stray.raw
    assert (hint.raw, hint.rules) == (b'{"observed_round":1}', ())


def test_line_without_an_end_is_split_at_the_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(external, "MAX_LINE_BYTES", 100)
    keys = create_command("read_call(); print('x' * 250); send_answer(); input()")
    GuardGroup(tmp_path, **keys).run_and_close(1)
    assert [line.count(b"x") for line in next(read_answers(tmp_path)).lines] == [100, 100, 50]


def test_banner_is_traced_and_the_version_is_recorded(tmp_path):
    source = """
print("Loading\\n")
print('\\ufeff{"ready": true, "version": "v7"}')
while read_call(): print(json.dumps({"call_id": calls[-1]["call_id"], "hints": None}))
"""
    GuardGroup(tmp_path, **create_command(source, is_ready=False)).run_and_close(2)
    assert [item.lines for item in read_answers(tmp_path)] == [[b"not an answer: Loading"], []]
    assert (read_status(tmp_path)["state"], read_status(tmp_path)["version"]) == ("ok", "v7")


def test_flood_before_the_ready_line_is_a_failed_start(tmp_path):
    with pytest.raises(AdvisorStartError, match="bytes before its ready line"):
        GuardGroup(tmp_path, **create_command("while True: print('x' * 999)", is_ready=False))


@pytest.mark.parametrize(
    ("source", "setup_timeout_s"),
    [
        ("while input(): print('{\"observed_round\": 1}\\n')", 2),
        ("while True: print('{\"observed_round\": 1}')", 600),
    ],
)
def test_old_protocol_is_exit_status_2_and_names_the_edit(tmp_path, source, setup_timeout_s):
    keys = create_command(source, is_ready=False)
    with pytest.raises(InputError, match=r'{"ready": true}.*{"call_id"') as error:
        GuardGroup(tmp_path, setup_timeout_s=setup_timeout_s, **keys)
    assert error.value.exit_status == 2


def test_stray_lines_do_not_extend_the_response_timeout(tmp_path):
    """Each part of 1,024 lines comes within the timeout, but three parts exceed it."""
    source = "import time\nread_call()\nwhile True: print('retrying\\n' * 1024); time.sleep(0.4)"
    GuardGroup(tmp_path, response_timeout_s=1, **create_command(source)).run_and_close(10)
    assert read_status(tmp_path)["state"] == "unresponsive"
