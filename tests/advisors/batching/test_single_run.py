"""A `gact.BatchAdvisor` in one run, which starts a model server of its own."""

import asyncio
import json
import os
import signal
from ast import literal_eval
from contextlib import closing
from pathlib import Path

import psutil
import pytest

import gact
from gact.advisors.answers import read_answers
from gact.advisors.hosting.batching import session
from gact.advisors.status import AdvisorStartError
from gact.core.parameters import encode_peer_delay
from gact.errors import InputError
from gact.evidence.manifest import read_manifest
from gact.experiment.advisor_trials import complete_advisor
from gact.runtime.sim.replay import replay_sim
from gact.spec.loading import build_experiment
from tests.advisors.builders import NODES, GuardGroup, create_spec, read_status, start_advisor_host
from tests.advisors.hosting.test_branches import run_branch
from tests.advisors.hosting.test_host import exchange_rounds, receive_flood
from tests.runtime.launcher.processes import wait_until

SOURCE = Path(__file__).with_name("models.py").read_text()


def create_keys(directory, name="Counter", source=SOURCE, **keys):
    directory.mkdir(exist_ok=True)
    (directory / "models.py").write_text(source)
    return {"kind": "python", "target": f"models.py:{name}", **keys}


def list_hints(directory):
    return [json.loads(line) for answer in read_answers(directory) for line in answer.lines]


def run_rounds(directory, round_count, **keys):
    GuardGroup(directory, **create_keys(directory, **keys)).run_and_close(round_count)
    return list_hints(directory)


def test_state_advances_and_only_it_follows_the_seed(tmp_path):
    first = run_rounds(tmp_path / "first", 4, seed=1, options={"size": 1})
    padded = run_rounds(tmp_path / "padded", 4, seed=1, max_batch_size=5, options={"size": 5})
    other = run_rounds(tmp_path / "other", 4, seed=2)
    timeouts_ms = [hint["timeout_ms"] for hint in first]
    assert timeouts_ms == list(range(timeouts_ms[0], timeouts_ms[0] + 4))
    assert padded == first != other
    assert [hint["timeout_ms"] for hint in other] == timeouts_ms
    status = read_status(tmp_path / "first")
    assert (status["state"], status["version"], status["is_sandboxed"]) == ("ok", "v1", True)


def test_arrays_have_the_values_of_the_lists_and_a_row_for_an_absent_node(tmp_path):
    observations = []
    for name in ("Echo", "SingleEcho"):
        group = GuardGroup(tmp_path / name, **create_keys(tmp_path / name, name))
        with closing(group.advisor):
            group.run_round(NODES[1:])
            group.run_round(NODES[1:], backlog_count=9, peer_delays=(encode_peer_delay(3, 1500),))
        log = (tmp_path / name / "advisor/stderr.log").read_text()
        observations.append(literal_eval(log.splitlines()[-1]))
    arrays, lists = (item.pop("nodes") for item in observations)
    assert observations[0] == observations[1]
    assert (arrays["round"][0], arrays["last_verdict"][0]) == (-1, None)
    delays = arrays["peer_delays_us"]
    assert delays[1][0] == [3, 1500] and delays[0] == [[-1, -1]] * 4
    arrays["peer_delays_us"] = [[pair for pair in row if pair != [-1, -1]] for row in delays]
    assert {name: column[1:] for name, column in arrays.items()} == lists


@pytest.mark.parametrize(
    ("defect", "state", "message"),
    [
        ("1 / 0", "crashed", "ZeroDivisionError"),
        ("time.sleep(600)", "unresponsive", "advisor.response_timeout_s = 0.5"),
    ],
)
def test_failure_is_reported(tmp_path, defect, state, message):
    options = {"bad_seed": 1, "defect": defect}
    assert len(run_rounds(tmp_path, 5, options=options, response_timeout_s=0.5)) == 2
    assert read_status(tmp_path)["state"] == state and message in read_status(tmp_path)["message"]


@pytest.mark.parametrize(
    ("result", "message"),
    [
        ("[{}]", "expected it to return a tuple"),
        ("[{}], []", "expected it to return a tuple"),
        ("[{}], [bytes(17 << 20)]", "exceeds 16 MiB"),
        ("[{}], [lambda: 1]", "pickle"),
    ],
)
def test_wrong_result_is_named(tmp_path, result, message):
    source = f"{SOURCE}\nCounter.advise_batch = lambda *_: ({result})"
    run_rounds(tmp_path, 2, source=source)
    assert message in read_status(tmp_path)["message"]


@pytest.mark.parametrize("method", ["setup", "create_state"])
def test_failed_start_is_exit_status_3(tmp_path, method):
    with pytest.raises(AdvisorStartError, match="ZeroDivisionError"):
        run_rounds(tmp_path, 1, source=f"{SOURCE}\nCounter.{method} = lambda *_: 1 / 0")


def test_batch_size_needs_a_batch_advisor(tmp_path):
    with pytest.raises(InputError, match=r"is no gact\.BatchAdvisor"):
        run_rounds(tmp_path, 1, name="SingleEcho", max_batch_size=2)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("victim", ["replica", "server"])
def test_lost_call_is_repeated_with_the_same_result(tmp_path, monkeypatch, victim, signal_number):
    monkeypatch.setattr(session, "SILENCE_TIMEOUT_S", 3)
    monkeypatch.setattr("gact.advisors.hosting.batching.connection._STOP_TIMEOUT_S", 1)
    group = GuardGroup(tmp_path, **create_keys(tmp_path, response_timeout_s=2))
    group.run_round()
    processes = group.advisor.source.process.session.list_processes()
    os.kill(processes[-1].pid if victim == "replica" else processes[0].ppid(), signal_number)
    group.run_and_close(3)
    assert read_status(tmp_path)["state"] == "ok"
    assert list_hints(tmp_path) == run_rounds(tmp_path / "undisturbed", 4)


def test_branch_copies_the_state_and_redraws_its_generators(tmp_path):
    source = f"{SOURCE}\nCounter.build_hint = lambda _, state, __: dict(peers=[state['count'], state['generator'].integers(2**40)])"  # noqa: E501
    group = GuardGroup(tmp_path, **create_keys(tmp_path, source=source))
    group.run_round()
    first, repeated, other = (
        run_branch(group, tmp_path / str(index), seed)[0][0] for index, seed in enumerate((5, 5, 6))
    )
    group.run_and_close(1)
    assert list_hints(tmp_path) == run_rounds(tmp_path / "unbranched", 2, source=source)
    original = list_hints(tmp_path)[1]["peers"]
    assert first == repeated and first[0] == other[0] == original[0] == 2
    assert len({first[1], other[1], original[1]}) == 3


@pytest.mark.parametrize(
    ("name", "expected"),
    [("Counter", True), ("PositionDependent", False), ("GloballyRandom", False)],
)
def test_model_that_depends_on_its_batch_is_marked_and_still_replays(tmp_path, name, expected):
    advisor = create_keys(tmp_path, name, max_batch_size=4)
    table = {"duration_s": 4, "cluster": {"node_count": 4}, "load": {"rate_per_s": 20}}
    spec = build_experiment(table | {"advisor": advisor}, "test", tmp_path)
    verdict = gact.run_experiment(spec, tmp_path / "output", "sim", control=False)
    assert read_manifest(tmp_path / "output/advised").spec.advisor.is_repeatable is expected
    assert any("not repeatable" in text for text in verdict.warnings) is not expected
    assert replay_sim(tmp_path / "output/advised").difference is None


def test_live_host_serves_the_same_hints(tmp_path):
    host = start_advisor_host(create_spec(tmp_path, **create_keys(tmp_path)), tmp_path)
    try:
        asyncio.run(exchange_rounds(tmp_path, 4))
    finally:
        host.stop()
    assert list_hints(tmp_path) == run_rounds(tmp_path / "sim", 4)


def test_standing_host_recovers_from_a_hung_replica(tmp_path):
    spec = create_spec(tmp_path, **create_keys(tmp_path, response_timeout_s=1))
    host = start_advisor_host(spec, tmp_path, is_recorded=False)
    try:
        psutil.Process(host.pid).children(recursive=True)[-1].suspend()
        frames = asyncio.run(receive_flood(tmp_path, 2))
    finally:
        host.stop()
    assert frames[0].hint.observed_round > 2
    assert read_status(tmp_path)["state"] == "ok"


def test_live_answer_after_the_timeout_is_late_and_leaves_the_state_unchanged(tmp_path):
    source = f"{SOURCE}\nCounter.build_hint = lambda _, state, __: dict(timeout_ms=state['count'])"
    options = {"bad_seed": 1, "defect": "time.sleep(delays_s.pop() if delays_s else 0)"}
    source = source.replace('"os": os', '"delays_s": DELAYS_S') + "\nDELAYS_S = [3.2]"
    keys = create_keys(tmp_path, source=source, seed=1, options=options)
    host = start_advisor_host(create_spec(tmp_path, **keys), tmp_path)
    try:
        hints = [frame.hint for frame in asyncio.run(receive_flood(tmp_path, 4))[:4]]
    finally:
        host.stop()
    assert [hint.timeout_ms for hint in hints] == [1, 2, 3, 3]
    assert hints[2].call_age_ms > 800 and hints[2].observed_round < hints[3].observed_round


def test_live_replica_that_hangs_after_its_warm_up_is_replaced_sooner(tmp_path):
    host = start_advisor_host(
        create_spec(tmp_path, **create_keys(tmp_path, "HangingInFifthCall")), tmp_path
    )
    try:
        frames = asyncio.run(receive_flood(tmp_path, 5))
    finally:
        host.stop()
    assert [frame.hint.timeout_ms for frame in frames[:5]] == [1, 2, 3, 4, 1]


def test_live_host_reports_a_model_that_does_not_start_again(tmp_path):
    source = f"{SOURCE}\nassert not os.path.exists({str(tmp_path / 'outage')!r})"
    keys = create_keys(tmp_path / "model", source=source, sandbox=False)
    host = start_advisor_host(create_spec(tmp_path / "model", **keys), tmp_path)

    async def report_until_failed():
        exchange = asyncio.create_task(exchange_rounds(tmp_path, 1))
        await asyncio.to_thread(wait_until, lambda: read_status(tmp_path)["state"] == "crashed")
        exchange.cancel()

    try:
        (tmp_path / "outage").touch()
        (server,) = psutil.Process(host.pid).children()
        server.kill()
        asyncio.run(report_until_failed())
    finally:
        host.stop()
    assert "AssertionError" in read_status(tmp_path)["message"]


def test_stored_result_of_the_batch_test_is_tested_again(tmp_path):
    advisor = create_keys(tmp_path, "PositionDependent", max_batch_size=4, is_repeatable=True)
    advisor |= {"latency": {"p50_ms": 1}}
    table = {"duration_s": 2, "load": {"rate_per_s": 20}, "advisor": advisor}
    spec = complete_advisor(build_experiment(table, "test", tmp_path), "sim")
    assert spec.advisor.is_repeatable is False


def test_forks_of_an_episode_call_the_model_and_leave_the_run_unchanged(tmp_path):
    table = {"duration_s": 40, "cluster": {"node_count": 4}, "load": {"rate_per_s": 20}}
    table["faults"] = [{"kind": "crash", "nodes": "1", "window_s": [15, 20]}]
    table["advisor"] = create_keys(tmp_path, latency={"p50_ms": 1})
    spec = build_experiment(table, "test", tmp_path)
    forked = gact.run_experiment(spec, tmp_path / "forked", "sim")
    alone = gact.run_experiment(spec, tmp_path / "alone", "sim", control=False)
    assert forked.trace_digest == alone.trace_digest
    statuses = list(map(read_status, tmp_path.glob("forked/advised/forks/*")))
    assert {status["state"] for status in statuses} == {"ok"}
