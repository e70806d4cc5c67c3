"""Live, a command's first answer that is still open when the second call starts."""

import asyncio
import json
import socketserver
import threading
import time

import pytest

import gact
from gact.advisors.answers import merge_parts, read_answers
from gact.advisors.hosting.live.link import AdvisorLink
from gact.evidence.manifest import read_manifest
from gact.experiment.calls import tabulate_calls
from gact.spec.loading import build_experiment
from tests.advisors.builders import (
    NODES,
    create_command,
    create_spec,
    read_status,
    start_advisor_host,
)
from tests.advisors.hosting.test_host import receive_flood
from tests.guard.builders import GuardDriver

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
EARLY_HINT = "print(json.dumps(hint | {'timeout_ms': 900}), flush=True)"


@pytest.mark.parametrize(
    "parameters",
    [
        (EARLY_HINT, "index == 0", "\n\n"),
        (EARLY_HINT, "index == 0", "\n"),
        ("pass", "1", "\n\n"),
        ("select.select(os.pipe()[:1], [], [], 1)", "0", "\n\n"),
    ],
    ids=["paused", "without_empty_lines", "always_slow", "other_descriptor"],
)
def test_each_hint_is_logged_with_its_own_call(tmp_path, request, parameters):
    assert_hints_match_calls(tmp_path, request, parameters)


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


def receive_second_hint(directory, request, advisor, steps):
    """Each step reports an evaluation, and has the next one's trigger and delay."""
    host = start_advisor_host(create_spec(directory, **advisor), directory)
    request.addfinalizer(host.stop)

    async def exchange_calls():
        drivers, queues = [GuardDriver(node) for node in NODES], [asyncio.Queue() for _ in NODES]
        links = [AdvisorLink(directory, node, queues[node].put_nowait) for node in NODES]
        while any(link._stream is None for link in links):
            await asyncio.sleep(0.01)
        for next_trigger, delay_s in steps:
            for driver, link in zip(drivers, links, strict=True):
                link.send_decision(driver.decision)
                driver.evaluate(next_trigger)
            await asyncio.sleep(delay_s)
        return [(await queues[0].get()).hint for _ in range(2)][1]

    return asyncio.run(asyncio.wait_for(exchange_calls(), 30))


STEPS_WITH_ONE_TIMEOUT = [("qc", 0.4), ("timeout", 1.5), ("timeout", 0)]


@pytest.mark.parametrize(
    "wait",
    [
        ("pass", "1.2"),
        ("threading.Event().wait(1.2)", "0"),
        ("select.select([], [], [], 1.2)", "0"),
    ],
    ids=["sleep", "lock", "select"],
)
def test_late_answer_to_a_round_entry_does_not_answer_its_timeout(tmp_path, request, wait):
    advisor = create_command(READER_THREAD + PAUSING_COMMAND % (*wait, "\n\n"))
    hint = receive_second_hint(tmp_path, request, advisor, STEPS_WITH_ONE_TIMEOUT)
    assert hint.observed_round == 2 and hint.call_age_ms > 1500


def test_late_answer_from_a_server_does_not_answer_the_timeout(tmp_path, request):
    server = socketserver.TCPServer(("127.0.0.1", 0), lambda *_: time.sleep(1.2))
    request.addfinalizer(server.server_close)
    threading.Thread(target=server.serve_forever, args=[0.01]).start()
    request.addfinalizer(server.shutdown)
    wait = f"select.select([socket.create_connection({server.server_address})], [], [])"
    source = "import socket" + READER_THREAD + PAUSING_COMMAND % (wait, "0", "\n\n")
    advisor = create_command(source) | {"sandbox": False}
    hint = receive_second_hint(tmp_path, request, advisor, STEPS_WITH_ONE_TIMEOUT)
    assert hint.observed_round == 2 and hint.call_age_ms > 1500


LOOKS_PUNCTUAL = pytest.mark.xfail(
    reason="journal/bug-command-one-call-behind.md", raises=AssertionError
)
PIPELINED_COMMAND = """
import json, sys
answer = %r
for line in sys.stdin:
    print(answer, end="", flush=True)
    answer = json.dumps({"observed_round": json.loads(line)["round"]}) + %r
"""


@pytest.mark.parametrize(
    "outputs",
    [
        pytest.param(("", "\n\n"), id="no_first_answer"),
        pytest.param(("", "\n"), id="no_empty_lines", marks=LOOKS_PUNCTUAL),
        pytest.param(("\n", "\n\n"), id="empty_first_answer", marks=LOOKS_PUNCTUAL),
    ],
)
def test_hint_of_a_command_that_is_one_call_behind_is_late(tmp_path, request, outputs):
    advisor = create_command(PIPELINED_COMMAND % outputs)
    hint = receive_second_hint(tmp_path, request, advisor, STEPS_WITH_ONE_TIMEOUT)
    assert hint.observed_round == 2 and hint.call_age_ms > 800


DROPPING_COMMAND = """
import json, sys, time
for index, line in enumerate(sys.stdin):
    while index == 0 and lines.qsize() < 2:
        time.sleep(0.01)
    if lines.empty():
        print(json.dumps({"observed_round": json.loads(line)["round"]}), end="\\n\\n")
"""


@pytest.mark.parametrize(
    ("prefix", "sandbox"),
    [
        pytest.param("", True, id="sandboxed"),
        pytest.param("", False, id="unconfined"),
        pytest.param(
            "import _thread, time; _thread.start_new_thread(time.sleep, (600,))",
            True,
            id="timer",
            marks=pytest.mark.xfail(
                reason="journal/bug-dropped-observations.md", raises=AssertionError
            ),
        ),
    ],
)
@pytest.mark.xfail(reason="dropped observations look like pending answers")
def test_punctual_hint_after_dropped_observations_answers_the_timeout(
    tmp_path, request, prefix, sandbox
):
    advisor = create_command(prefix + READER_THREAD + DROPPING_COMMAND) | {"sandbox": sandbox}
    steps = [("qc", 0.1), ("timeout", 0.3), ("timeout", 1), ("timeout", 0)]
    hint = receive_second_hint(tmp_path, request, advisor, steps)
    assert hint.call_age_ms <= 800 < hint.call_delay_ms


def export_live_calls(directory, source):
    table = {
        "duration_s": 5,
        "drain_timeout_s": 1,
        "cluster": {"node_count": 4},
        "load": {"rate_per_s": 20},
        "advisor": create_command(source),
    }
    spec, run_directory = build_experiment(table, "test", directory), directory / "output/advised"
    gact.run_experiment(spec, run_directory.parent, "live", control=False)
    return tabulate_calls(run_directory, read_manifest(run_directory)).to_dicts()


@pytest.mark.live
def test_export_has_each_invalid_line_and_its_verdicts_with_its_call(tmp_path):
    source = PAUSING_COMMAND % ("time.sleep(1); print('call', index)", "0.2", "\n\n")
    for index, row in enumerate(export_live_calls(tmp_path, source)[:2]):
        assert row["hints"] == [f"call {index}", json.dumps({"observed_round": row["round"]})]
        assert "malformed" in row["rejection_rules"]


@pytest.mark.live
def test_export_has_the_lines_of_a_command_that_never_reads(tmp_path):
    source = """
import select, time
select.select([0], [], [])
for index in range(6):
    print('{"observed_round":%d}' % -index, flush=True)
    time.sleep(0.4)
time.sleep(60)
"""
    assert [row["hint_count"] for row in export_live_calls(tmp_path, source)] == [6]
