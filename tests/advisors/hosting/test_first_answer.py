"""Live, a command's first answer that is still open when the second call starts."""

import asyncio
import json

import pytest

from gact.advisors.answers import merge_parts, read_answers
from tests.advisors.builders import create_command, create_spec, read_status, start_advisor_host
from tests.advisors.hosting.test_host import receive_flood

PAUSING_COMMAND = """
import json, os, select, sys, time
for index, line in enumerate(sys.stdin):
    hint = {"observed_round": json.loads(line)["round"]}
    %s
    time.sleep(%s)
    print(json.dumps(hint), end=%r, flush=True)
"""
READER_THREAD = """
import queue, sys, threading
lines = queue.Queue()
threading.Thread(target=list, args=[map(lines.put, sys.stdin)], daemon=True).start()
sys.stdin = iter(lines.get, "")
"""
IS_LOGGED_LATE = pytest.mark.xfail(
    reason="journal/bug-paused-first-answer.md", raises=AssertionError
)
EARLY_HINT = "print(json.dumps(hint | {'timeout_ms': 900}), flush=True)"


@pytest.mark.parametrize(
    "parameters",
    [
        pytest.param((EARLY_HINT, "index == 0", "\n\n"), marks=IS_LOGGED_LATE),
        pytest.param((EARLY_HINT, "index == 0", "\n"), marks=IS_LOGGED_LATE),
        pytest.param(("pass", "1", "\n\n"), marks=IS_LOGGED_LATE),
        pytest.param(
            ("select.select(os.pipe()[:1], [], [], 1)", "0", "\n\n"), marks=IS_LOGGED_LATE
        ),
    ],
    ids=["paused", "without_empty_lines", "always_slow", "other_descriptor"],
)
def test_each_hint_is_logged_with_its_own_call(tmp_path, request, parameters):
    assert_hints_match_calls(tmp_path, request, parameters)


@IS_LOGGED_LATE
def test_hints_of_a_command_with_a_reader_thread_are_logged_with_their_calls(tmp_path, request):
    assert_hints_match_calls(tmp_path, request, ("pass", "1", "\n\n"), READER_THREAD)


def assert_hints_match_calls(tmp_path, request, parameters, prefix=""):
    spec = create_spec(tmp_path, **create_command(prefix + PAUSING_COMMAND % parameters))
    host = start_advisor_host(spec, tmp_path)
    request.addfinalizer(host.stop)
    asyncio.run(receive_flood(tmp_path, 4))
    host.stop()
    rounds = [
        (answer.round, json.loads(line)["observed_round"])
        for answer in merge_parts(read_answers(tmp_path))
        for line in answer.lines
    ]
    assert len(rounds) >= 4 and {first for first, second in rounds if second == 1} == {1}
    assert parameters[0] != EARLY_HINT or rounds[:2] == [(1, 1)] * 2
    if parameters[-1] == "\n\n":  # without empty lines, any later call may overlap an answer
        assert all(first == second for first, second in rounds), rounds
    assert read_status(tmp_path)["state"] == "ok"


def test_command_that_skips_its_first_answer_is_called_again(tmp_path, request):
    source = PAUSING_COMMAND % ("if index == 0: time.sleep(1); continue", "0", "\n\n")
    host = start_advisor_host(create_spec(tmp_path, **create_command(source)), tmp_path)
    request.addfinalizer(host.stop)
    asyncio.run(asyncio.wait_for(receive_flood(tmp_path, 4), 30))
    host.stop()
    assert read_status(tmp_path)["call_count"] >= 5
