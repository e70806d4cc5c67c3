"""The advisor host process and the nodes' links, over loopback."""

import asyncio
import json
import os
import resource
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from gact.advisors.answers import merge_parts, read_answers
from gact.advisors.hosting.live.link import AdvisorLink
from gact.advisors.hosting.live.server import LinkServer
from gact.advisors.hosting.live.wire import LINK_FILE, LinkSettings
from gact.advisors.status import AdvisorStartError
from gact.errors import InputError
from gact.evidence.packed_lines import unpack_lines
from gact.guard.hints import split_original
from gact.transport.authentication import CHALLENGE_BYTES, answer_challenge
from tests.advisors.builders import (
    NODES,
    create_command,
    create_spec,
    read_status,
    start_advisor_host,
)
from tests.guard.builders import GuardDriver
from tests.runtime.launcher.processes import has_exited, wait_until

ECHO_COMMAND = "while read_call(): send_answer({})"


@pytest.fixture
def start_host(tmp_path, request):
    def start_process(**advisor):
        spec = create_spec(tmp_path, **advisor)
        host = start_advisor_host(spec, tmp_path)
        request.addfinalizer(host.stop)
        return host

    return start_process


async def exchange_rounds(directory, round_count, frame_count=1, kept_count=1):
    """Return the last `kept_count` frames of the last round, each for all nodes."""
    drivers = [GuardDriver(node) for node in NODES]
    queues = [asyncio.Queue() for _ in NODES]
    links = [AdvisorLink(directory, node, queues[node].put_nowait) for node in NODES]
    for _ in range(round_count):
        for driver, link in zip(drivers, links, strict=True):
            link.send_decision(driver.decision)
            driver.evaluate()
        lines = []
        for _ in range(frame_count):
            lines += [await asyncio.wait_for(queue.get(), 60) for queue in queues]
    for link in links:
        link.close()
    return lines[-kept_count * len(NODES) :]


@pytest.mark.parametrize("advisor", [{"kind": "good"}, create_command(ECHO_COMMAND)])
def test_every_node_gets_one_hint_per_round(tmp_path, start_host, advisor):
    host = start_host(**advisor)
    hints = asyncio.run(exchange_rounds(tmp_path, 5))
    host.stop()
    assert {item.hint.observed_round for item in hints} == {5}
    assert [answer.round for answer in read_answers(tmp_path)] == [1, 2, 3, 4, 5]
    assert read_status(tmp_path)["state"] == "ok"
    assert (tmp_path / "advisor" / "stderr.log").read_text() == ""


def test_report_that_precedes_time_zero_of_the_host_is_dated_after_it(tmp_path, request):
    host = start_advisor_host(create_spec(tmp_path, kind="good"), tmp_path, is_released=False)
    request.addfinalizer(host.stop)
    time.sleep(1)

    async def exchange_early_round():
        exchange = asyncio.create_task(exchange_rounds(tmp_path, 1))
        await asyncio.sleep(0.5)
        start_s = time.monotonic()
        host.start_clock()
        await exchange
        return time.monotonic() - start_s

    elapsed_s = asyncio.run(exchange_early_round())
    host.stop()
    assert next(read_answers(tmp_path)).time_us <= elapsed_s * 1e6


@pytest.mark.parametrize("line_count", [40, 200, 3000])
def test_lines_beyond_the_limit_reach_each_node_in_paced_records(tmp_path, start_host, line_count):
    source = f"""
while read_call():
    send_answer(*({{"observed_round": -index}} for index in range({line_count})))
"""
    start_host(**create_command(source))

    async def exchange_calls():
        drivers, queues = [GuardDriver(node) for node in NODES], [asyncio.Queue() for _ in NODES]
        links = [AdvisorLink(tmp_path, node, queues[node].put_nowait) for node in NODES]
        for _ in range(3):
            start_s = time.monotonic()
            for driver, link in zip(drivers, links, strict=True):
                link.send_decision(driver.decision)
                driver.evaluate()
            await receive_lines(queues, start_s)

    async def receive_lines(queues, start_s):
        for queue in queues:
            received, packed_bytes = [(await queue.get()).raw for _ in range(16)], 0
            while len(received) < line_count:
                packed = (await queue.get()).raw.split(b"\n", 2)[2]
                received += unpack_lines(packed)
                packed_bytes += len(packed)
            assert [json.loads(line)["observed_round"] for line in received] == [
                -index for index in range(line_count)
            ]
            assert packed_bytes <= 8200 * (1 + (time.monotonic() - start_s) // 0.399)

    asyncio.run(asyncio.wait_for(exchange_calls(), 60))


async def receive_flood(directory, line_count):
    """Report a round every 0.4 s until node 0 has `line_count` lines. Return its frames."""
    drivers, frames = [GuardDriver(node) for node in NODES], [[] for _ in NODES]
    links = [AdvisorLink(directory, node, frames[node].append) for node in NODES]
    async with asyncio.timeout(60):
        while sum(item.omitted_count or 1 for item in frames[0]) < line_count:
            for driver, link in zip(drivers, links, strict=True):
                link.send_decision(driver.decision)
                driver.evaluate()
            await asyncio.sleep(0.4)
    return frames[0]


FIRST_CALL_FLOOD = """
read_call()
for index in range(%d):
    print(str(index).ljust(110, "."), end=%r)
while True:
    send_answer()
    read_call()
"""


def test_empty_lines_in_a_flood_cause_no_further_frames(tmp_path, start_host):
    start_host(**create_command(FIRST_CALL_FLOOD % (120, "\n\n")))
    assert len(asyncio.run(receive_flood(tmp_path, 120))) <= 40


def test_throttled_first_answer_stays_with_its_call(tmp_path, start_host):
    host = start_host(**create_command(FIRST_CALL_FLOOD % (3000, "\n")))
    asyncio.run(receive_flood(tmp_path, 3000))
    host.stop()
    answers = merge_parts(read_answers(tmp_path))
    assert [len(answer.lines) for answer in answers if answer.lines] == [3000]


def test_node_gets_a_padded_hint_only_in_compact_form(tmp_path, start_host, monkeypatch):
    """The first of the two lines spends the call's budget for whole hints."""
    hint = {"observed_round": 1, "nodes": "f," * 5000 + "all"}
    start_host(**create_command(f"while read_call(): send_answer({hint}, {hint} | dict(peers=[]))"))
    monkeypatch.delattr("gact.spec.node_sets.resolve_node_set")
    assert {item.hint.nodes for item in asyncio.run(exchange_rounds(tmp_path, 1, 2))} == {"0-6"}


@pytest.mark.parametrize(("length", "error"), [(300, "malformed"), (20_000, "size")])
def test_line_whose_prefix_is_a_hint_keeps_its_error(tmp_path, start_host, length, error):
    source = (
        f"""read_call(); print('{{"observed_round":1}}'.ljust({length}) + '?'); send_answer()"""
    )
    start_host(**create_command(source))
    frames = asyncio.run(exchange_rounds(tmp_path, 1))
    results = {(len(split_original(item.raw)[0]), item.hint, item.error) for item in frames}
    assert results == {(256, None, error)}


READER_THREAD = """
import queue, threading, time, types
lines = queue.Queue()
threading.Thread(target=list, args=[map(lines.put, sys.stdin)], daemon=True).start()
sys.stdin = types.SimpleNamespace(readline=lines.get)
"""
POLLING_LOOP = """
import select, time
while True:
    while not select.select([0], [], [], 0)[0]:
        time.sleep(0.01)
    read_call()
    send_answer({})
"""


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        pytest.param(ECHO_COMMAND, [False, False], id="punctual"),
        pytest.param(POLLING_LOOP, [False, False], id="polling"),
        pytest.param("read_call(); read_call(); send_answer({})", [False], id="dropping"),
        pytest.param(
            READER_THREAD + "read_call(); time.sleep(2.2); send_answer({})\n" + ECHO_COMMAND,
            [True, False],
            id="slow",
        ),
        pytest.param(
            "read_call(); read_call(); send_answer({}, index=0); input()", [True], id="behind"
        ),
        pytest.param(
            "read_call(); send_answer({}); read_call(); send_answer({}, index=0); send_answer({})",
            [False, True, False],
            id="repeating",
        ),
    ],
)
def test_hint_is_dated_from_its_own_call(tmp_path, start_host, source, expected):
    start_host(response_timeout_s=1.2, **create_command(source))
    hints = asyncio.run(receive_hints_around_timeout(tmp_path, len(expected)))
    assert [hint.call_age_ms > 800 for hint in hints] == expected
    assert all(hint.call_age_ms >= 1400 for hint in hints if hint.call_age_ms > 800)


def test_punctual_answer_to_a_timeout_is_exempt_from_the_wait_for_it(tmp_path, start_host):
    start_host(**create_command(ECHO_COMMAND), latency={"p50_ms": 50, "p99_ms": 50, "p999_ms": 50})
    hint = asyncio.run(receive_hints_around_timeout(tmp_path, 2))[1]
    assert hint.call_age_ms <= 800 < hint.call_delay_ms


def test_slow_answers_are_logged_with_their_own_calls(tmp_path, start_host):
    source = READER_THREAD + "while read_call(): time.sleep(0.6); send_answer({}, {})"
    host = start_host(**create_command(source))
    asyncio.run(receive_flood(tmp_path, 4))
    host.stop()
    answers = list(read_answers(tmp_path))[:2]
    assert [[json.loads(line)["observed_round"] for line in item.lines] for item in answers] == [
        [item.round] * 2 for item in answers
    ]
    assert min(item.latency_us for item in answers) >= 600_000


def test_old_protocol_is_bad_input(start_host):
    with pytest.raises(InputError, match="without a ready line"):
        start_host(setup_timeout_s=2, **create_command("input()", is_ready=False))


async def receive_hints_around_timeout(directory, hint_count):
    """Report a round's entry, and its timeout 1.5 s later. Return node 0's first hints."""
    drivers, queues = [GuardDriver(node) for node in NODES], [asyncio.Queue() for _ in NODES]
    links = [AdvisorLink(directory, node, queues[node].put_nowait) for node in NODES]
    while any(link._stream is None for link in links):
        await asyncio.sleep(0.01)
    for delay_s in (1.5, 0):
        for driver, link in zip(drivers, links, strict=True):
            link.send_decision(driver.decision)
            driver.evaluate("timeout")
        await asyncio.sleep(delay_s)
    return [(await asyncio.wait_for(queues[0].get(), 60)).hint for _ in range(hint_count)]


def test_response_time_excludes_the_modelled_latency(tmp_path, start_host):
    latency = {"p50_ms": 1000, "p99_ms": 1000, "p999_ms": 1000}
    host = start_host(**create_command(ECHO_COMMAND), latency=latency)
    asyncio.run(exchange_rounds(tmp_path, 3))
    host.stop()
    status = read_status(tmp_path)
    assert status["response_p50_ms"] < 900 < status["latency_p50_ms"]


@pytest.mark.parametrize("advisor", [{"kind": "neutral"}, create_command(ECHO_COMMAND)])
def test_latency_of_a_waiting_call_counts_from_its_start(tmp_path, start_host, advisor):
    host = start_host(**advisor, latency={"p50_ms": 300, "p99_ms": 300, "p999_ms": 300})

    async def measure_two_calls_s():
        drivers, queue = [GuardDriver(node) for node in NODES], asyncio.Queue()
        links = [AdvisorLink(tmp_path, node, queue.put_nowait) for node in NODES]
        while any(link._stream is None for link in links):
            await asyncio.sleep(0.01)
        start_s = time.monotonic()
        for _ in range(2):
            for driver, link in zip(drivers, links, strict=True):
                link.send_decision(driver.decision)
                driver.evaluate()
        for _ in range(2 * len(NODES)):
            await asyncio.wait_for(queue.get(), 60)
        return time.monotonic() - start_s

    duration_s = asyncio.run(measure_two_calls_s())
    host.stop()
    assert duration_s + 0.01 > sum(answer.latency_us for answer in read_answers(tmp_path)) / 1e6


def test_link_connects_to_a_host_that_starts_later(tmp_path, start_host):
    async def connect_link():
        link = AdvisorLink(tmp_path, 0, print)
        await asyncio.sleep(0)
        (tmp_path / "hidden").rename(tmp_path / LINK_FILE)
        async with asyncio.timeout(30):
            while link._stream is None:
                await asyncio.sleep(0.01)

    start_host(kind="good")
    (tmp_path / LINK_FILE).rename(tmp_path / "hidden")
    asyncio.run(connect_link())


def test_paused_advisor_answers_after_its_window(tmp_path, start_host):
    host = start_host(kind="neutral", phases=[{"window_s": [0, 0.5], "behavior": "pause"}])
    hints = asyncio.run(exchange_rounds(tmp_path, 3))
    host.stop()
    assert {item.hint.observed_round for item in hints} == {3}
    assert list(read_answers(tmp_path))[1].time_us >= 499_000  # timers have a resolution of 1 ms
    assert read_status(tmp_path)["state"] == "ok"


def test_scripted_hang_is_no_stopped_process(tmp_path, start_host):
    """A stopped process would void the run."""

    async def report_until_hung():
        exchange = asyncio.create_task(exchange_rounds(tmp_path, 1))
        await asyncio.to_thread(wait_until, lambda: read_status(tmp_path)["state"] != "ok")
        exchange.cancel()

    host = start_host(kind="neutral", phases=[{"behavior": "hang"}])
    asyncio.run(report_until_hung())
    process = psutil.Process(host.pid)
    # The host writes its final status before it hangs.
    wait_until(lambda: read_status(tmp_path)["call_count"] and process.status() != "running")
    time.sleep(0.2)
    assert process.status() != psutil.STATUS_STOPPED
    host.stop()
    assert read_status(tmp_path)["state"] == "unresponsive"


def test_advisor_that_never_starts_is_an_error(start_host):
    with pytest.raises(AdvisorStartError, match="absent_model"):
        start_host(**create_command("import absent_model", is_ready=False))


def test_advisor_that_hangs_in_an_answer_is_unresponsive(tmp_path, start_host):
    source = "import time; read_call(); send_answer(0); input(); print('{}'); time.sleep(600)"
    host = start_host(response_timeout_s=1, latency={"p50_ms": 4}, **create_command(source))
    asyncio.run(exchange_rounds(tmp_path, 2))
    host.stop()
    assert read_status(tmp_path)["state"] == "unresponsive"


@pytest.mark.parametrize(("is_recorded", "expected"), [(True, "unresponsive"), (False, "ok")])
def test_slow_answer_is_reported_while_the_advisor_runs(tmp_path, is_recorded, expected):
    source = "import time; read_call(); send_answer(0); read_call(); time.sleep(3)\n"
    source += "while True: send_answer(0); read_call()"
    spec = create_spec(tmp_path, response_timeout_s=1, **create_command(source))

    async def list_states():
        exchange, states = asyncio.create_task(receive_flood(tmp_path, 4)), set()
        while not exchange.done():
            states.add(read_status(tmp_path)["state"])
            await asyncio.sleep(0.05)
        await exchange
        return states

    host = start_advisor_host(spec, tmp_path, is_recorded)
    try:
        assert "unresponsive" in asyncio.run(list_states())
        wait_until(lambda: read_status(tmp_path)["state"] == expected)
    finally:
        host.stop()
    assert read_status(tmp_path)["state"] == expected


def test_throttled_answer_at_the_end_of_a_run_is_no_hang(tmp_path, start_host):
    source = "import os; read_call(); send_answer(0); input()\n"
    source += "print(*(os.urandom(100).hex() for _ in range(5000)), sep='\\n'); input()"
    host = start_host(response_timeout_s=2, **create_command(source))
    asyncio.run(exchange_rounds(tmp_path, 2))
    time.sleep(2.5)
    host.stop()
    assert read_status(tmp_path)["state"] == "ok"


def test_modelled_latency_is_no_response_timeout(tmp_path, start_host):
    latency = dict.fromkeys(["p50_ms", "p99_ms", "p999_ms"], 1500)
    host = start_host(response_timeout_s=1, latency=latency, **create_command(ECHO_COMMAND))
    asyncio.run(exchange_rounds(tmp_path, 2))
    host.stop()
    assert read_status(tmp_path)["state"] == "ok"


@pytest.mark.parametrize("advisor", [{"kind": "good"}, create_command(ECHO_COMMAND)])
def test_advice_continues_while_the_status_cannot_be_written(tmp_path, advisor):
    host = start_advisor_host(create_spec(tmp_path, **advisor), tmp_path, is_recorded=False)
    try:
        resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        hints = asyncio.run(asyncio.wait_for(exchange_rounds(tmp_path, 40), 30))
        resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    finally:
        host.stop()
    assert {item.hint.observed_round for item in hints} == {40}
    assert read_status(tmp_path)["call_count"] == 40


def test_lines_of_an_advisor_that_never_reads_reach_the_nodes_as_malformed(tmp_path, start_host):
    source = "import time\nwhile True: print('{\"observed_round\":0}'); time.sleep(0.05)"
    start_host(response_timeout_s=0.2, **create_command(source))
    assert {item.error for item in asyncio.run(receive_flood(tmp_path, 15))} == {"malformed"}
    assert read_status(tmp_path)["state"] == "unresponsive"


def test_link_drops_reports_when_the_host_stops_reading_or_dies(tmp_path, start_host):
    host = start_host(kind="good")

    async def send_reports():
        link = AdvisorLink(tmp_path, 0, print)
        while (stream := link._stream) is None:
            await asyncio.sleep(0.01)
        os.kill(host.pid, signal.SIGSTOP)
        decision = GuardDriver().decision
        decision = replace(decision, observation=replace(decision.observation, voters=bytes(9000)))
        for _ in range(10_000):
            link.send_decision(decision)
        assert 0 < stream._transport.get_write_buffer_size() < 100_000
        os.kill(host.pid, signal.SIGKILL)
        while link._stream is not None:
            link.send_decision(decision)
            await asyncio.sleep(0.01)
        link.close()

    asyncio.run(send_reports())
    host.stop()
    assert "exited with signal 9" in read_status(tmp_path)["message"]


def test_link_reads_a_bounded_number_of_frames_per_evaluation(tmp_path):
    connected_nodes = []

    async def flood_node():
        link_server, queue = LinkServer(bytes(32), 7, connected_nodes.append), asyncio.Queue()

        def send_flood(decision):
            for _ in range(500):
                link_server.send_hint(0, b"{}")

        handler = partial(link_server.serve_connection, send_flood)
        server = await asyncio.start_server(handler, "127.0.0.1", 0)
        port = server.sockets[0].getsockname()[1]
        settings = LinkSettings(host="127.0.0.1", port=port, secret=bytes(32), max_frame_count=10)
        (tmp_path / LINK_FILE).write_bytes(msgspec.json.encode(settings))
        link = AdvisorLink(tmp_path, 0, queue.put_nowait)
        for _ in range(3):
            link.send_decision(GuardDriver().decision)
            for _ in range(10):
                await queue.get()
            assert not link._has_evaluated.is_set()  # the link reads no more until it is set
            assert queue.empty()
        link.close()
        server.close()

    asyncio.run(flood_node())
    assert connected_nodes == [0]


def test_connection_with_a_wrong_secret_is_closed(tmp_path, start_host):
    start_host(kind="good")
    settings = msgspec.json.decode((tmp_path / LINK_FILE).read_bytes(), type=LinkSettings)

    async def send_wrong_hello():
        reader, writer = await asyncio.open_connection(settings.host, settings.port)
        writer.write(answer_challenge(await reader.readexactly(CHALLENGE_BYTES), bytes(32), 0)[0])
        assert await asyncio.wait_for(reader.read(), 60) == b""
        writer.close()

    asyncio.run(send_wrong_hello())


def test_killed_parent_leaves_no_descendant(tmp_path):
    source = f"""
from pathlib import Path
from tests.advisors.builders import create_command, create_spec, start_advisor_host
directory = Path({str(tmp_path)!r})
advisor = create_command("import time; input(); time.sleep(600)")
host = start_advisor_host(create_spec(directory, **advisor), directory)
print(host.pid, flush=True)
input()
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    root = Path(__file__).parents[3]
    with subprocess.Popen([sys.executable, "-c", source], cwd=root, **pipes) as parent:
        host = psutil.Process(int(parent.stdout.readline()))
        assert host.children()
        descendants = psutil.Process(parent.pid).children(recursive=True)
        parent.kill()
    wait_until(lambda: all(map(has_exited, descendants)))
