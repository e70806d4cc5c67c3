import json
import math
import shutil
import sys
import venv
from collections import Counter
from itertools import chain, repeat
from pathlib import Path
from unittest.mock import Mock

import pytest

from gact.advisors.answers import merge_parts, read_answers
from gact.advisors.hosting import blocking, external
from gact.advisors.hosting.copies import AdvisorCopier
from gact.advisors.hosting.trial import try_advisor
from gact.advisors.status import AdvisorStartError
from gact.errors import InputError
from gact.evidence.advisor_status import AdvisorStatus
from gact.evidence.packed_lines import unpack_lines
from tests.advisors.builders import (
    GuardGroup,
    create_command,
    create_spec,
    read_status,
    write_files,
)

EXAMPLES = Path(__file__).parents[2] / "examples" / "advisors"
RANDOM_ADVISOR = """
import os, gact
class RandomAdvisor(gact.Advisor):
    def setup(self, context):
        self.base_ms = context.options.base_ms
    def advise(self, observation):
        print("debug output")
        return [{"timeout_ms": self.base_ms + os.urandom(1)[0]}]
"""


def test_random_advisor_in_a_bare_interpreter_replays_after_its_deletion(tmp_path):
    venv.create(tmp_path / "other env", symlinks=True)
    (tmp_path / "my advisor.py").write_text(RANDOM_ADVISOR)
    keys = {
        "kind": "python",
        "target": "my advisor.py:RandomAdvisor",
        "python": "other env/bin/python",
        "options": {"base_ms": 1000},
    }
    rounds = GuardGroup(tmp_path, **keys).run_and_close(40)
    assert len({outcomes[0].parameters.timeout_ms for outcomes in rounds}) > 5
    assert "debug output" in (tmp_path / "advisor" / "stderr.log").read_text()
    (tmp_path / "my advisor.py").unlink()
    assert GuardGroup(tmp_path, is_replay=True, **keys).run_and_close(40) == rounds


@pytest.mark.parametrize(
    "keys",
    [
        {"kind": "python", "target": "simple.py:SimpleAdvisor"},
        {"kind": "python", "target": "bandit.py:BanditAdvisor"},
        pytest.param(
            {"kind": "command", "argv": ["node", "simple.js"]},
            marks=pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js"),
        ),
    ],
)
def test_example_advisor_reaches_advised_mode(tmp_path, keys):
    outcome = GuardGroup(tmp_path, **keys | {"directory": str(EXAMPLES)}).run_and_close(22)[-1][0]
    assert outcome.parameters.timeout_ms < 2000
    assert outcome.parameters.nominee >= 0


def test_command_without_empty_lines_addresses_node_sets(tmp_path):
    source = """
import json, sys
for line in sys.stdin:
    hints = [{"observed_round": json.loads(line)["round"], "nodes": n} for n in (1, [2], "3-4", 9)]
    sys.stdout.write("".join(json.dumps(hint) + "\\r\\n" for hint in hints))
"""
    outcomes = GuardGroup(tmp_path, **create_command(source)).run_and_close(3)[-1]
    assert [len(item.hint_decisions) for item in outcomes] == [1, 2, 2, 2, 2, 1, 1]
    assert {item.hint_decisions[-1].rules for item in outcomes} == {("malformed",)}


def test_measured_latency_makes_a_slow_answer_late(tmp_path, monkeypatch):
    # The clock is read at the start and at the end of each call. The second call takes 0.85 s.
    readings_s = chain([0, 0, 0], repeat(0.85))
    monkeypatch.setattr(blocking, "time", Mock(monotonic=readings_s.__next__))
    source = """
import json, sys, time
for line in sys.stdin:
    round_number = json.loads(line)["round"]
    print(json.dumps({"observed_round": round_number}), end="\\n\\n")
"""
    rounds = GuardGroup(tmp_path, latency="measured", **create_command(source)).run_and_close(12)
    hint_decisions = [item for outcomes in rounds for item in outcomes[0].hint_decisions]
    assert [item.rules for item in hint_decisions[:2]] == [(), ("late",)]


@pytest.mark.parametrize(
    ("keys", "state", "message"),
    [
        (create_command("input(); print(); input(); 1 / 0"), "crashed", "ZeroDivisionError"),
        (create_command("import os; input(); os.kill(os.getpid(), 9)"), "crashed", "signal 9"),
        (create_command("while True: print('garbage')"), "ok", "starts with 'garbage'"),
        (create_command("while True: input()"), "unresponsive", "never answered"),
        (create_command("print('Loaded')\nwhile True: input()"), "unresponsive", "never answered"),
        (
            create_command("import time; input(); time.sleep(600)") | {"response_timeout_s": 0.1},
            "unresponsive",
            "advisor.response_timeout_s = 0.1",
        ),
    ],
)
def test_failure_is_reported_and_leaves_the_baseline_in_force(tmp_path, keys, state, message):
    outcomes = GuardGroup(tmp_path, **keys).run_and_close(25)[-1]
    assert {item.mode for item in outcomes} == {"baseline"}
    assert read_status(tmp_path)["state"] == state
    assert AdvisorStatus(**read_status(tmp_path)).has_failed == (state != "ok")
    assert message in read_status(tmp_path)["message"]


@pytest.mark.parametrize(
    ("expression", "message"),
    [
        ("{'timeout_ms': 1200.0}", "got `float` - at `$.timeout_ms`"),
        ("{'timeout': 1200}", "unknown field `timeout`"),
        ("observation.latency_ms", "AttributeError: no field"),
        ("1500", "advise() returned 1500"),
    ],
)
def test_mistake_in_a_python_advisor_is_named(tmp_path, expression, message):
    source = (
        f"import gact\nclass A(gact.Advisor):\n def advise(self, observation): return {expression}"
    )
    (tmp_path / "a.py").write_text(source)
    GuardGroup(tmp_path, kind="python", target="a.py:A").run_and_close(2)
    assert message in read_status(tmp_path)["message"]


@pytest.mark.parametrize("sandbox", [True, False])
@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"kind": "command", "argv": ["./absent"]}, "No such file"),
        ({"kind": "python", "target": "a.py:A"}, "absent_model"),
        (create_command("import absent_model"), "absent_model"),
        (create_command("print('usage: model'); exit(2)"), "status 2"),
        (create_command("print('Loading\\n'); import absent_model"), "absent_model"),
        (create_command("print('layer\\n' * 999, end=''); import absent_model"), "absent_model"),
        (
            create_command("import time; print('Loading'); time.sleep(600)")
            | {"setup_timeout_s": 1},
            "setup_timeout",
        ),
        (
            create_command("import time; time.sleep(600)") | {"setup_timeout_s": 0.1},
            "setup_timeout",
        ),
    ],
)
def test_advisor_that_never_starts_is_exit_status_3(tmp_path, keys, message, sandbox):
    (tmp_path / "a.py").write_text("import absent_model")
    with pytest.raises(AdvisorStartError, match=message) as error:
        GuardGroup(tmp_path, sandbox=sandbox, **keys)
    assert error.value.exit_status == 3
    with pytest.raises(AdvisorStartError, match=message):
        try_advisor(create_spec(tmp_path, sandbox=sandbox, **keys))


@pytest.mark.parametrize(
    ("first_line", "mode", "message"),
    [
        ("#!/usr/bin/env python3\r", 0o755, "has CRLF"),
        ("\ufeff#!/usr/bin/env python3", 0o755, "has a byte-order mark"),
        ("#!/usr/bin/env python3", 0o644, "is not executable"),
    ],
)
def test_script_that_the_kernel_cannot_execute_is_explained(tmp_path, first_line, mode, message):
    (tmp_path / "a.py").write_bytes(f"{first_line}\nprint(input())\n".encode())
    (tmp_path / "a.py").chmod(mode)
    with pytest.raises(AdvisorStartError, match=message):
        GuardGroup(tmp_path, kind="command", argv=["./a.py"])


def test_empty_line_in_a_banner_does_not_require_one_after_each_answer(tmp_path):
    source = "print('Loaded\\n')\nwhile input(): print('{}')"
    GuardGroup(tmp_path, **create_command(source)).run_and_close(2)
    assert read_status(tmp_path)["state"] == "ok"
    assert [answer.lines for answer in read_answers(tmp_path)] == [[b"Loaded", b"{}"], [b"{}"]]


SLOW_COMMAND = """
import json, sys, time
delay_s, terminator = float(sys.argv[1]), sys.argv[2]
for line in sys.stdin:
    round_number = json.loads(line)["round"]
    for index in range(round_number % 3):
        time.sleep(delay_s * (round_number == 2))
        print(json.dumps({"observed_round": round_number, "timeout_ms": 1000 + index}))
    print(end=terminator)
"""
SLOW_JAVASCRIPT = """
const [delayS, terminator] = process.argv.slice(1);
require("node:readline").createInterface({ input: process.stdin }).on("line", async (line) => {
  const { round } = JSON.parse(line);
  for (let index = 0; index < round % 3; index++) {
    if (round == 2 && index == 0) await new Promise((wake) => setTimeout(wake, delayS * 2000));
    console.log(JSON.stringify({ observed_round: round, timeout_ms: 1000 + index }));
  }
  process.stdout.write(terminator);
});
"""


@pytest.mark.parametrize("terminator", ["\n", ""])
@pytest.mark.parametrize(
    "argv",
    [
        ["env", sys.executable, "-u", "-c", SLOW_COMMAND],
        pytest.param(
            ["node", "-e", SLOW_JAVASCRIPT],
            marks=pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js"),
        ),
    ],
)
def test_wall_time_changes_only_the_reported_response_times(tmp_path, argv, terminator):
    results = []
    for delay_s in ("0", "0.45"):
        group = GuardGroup(tmp_path, kind="command", argv=[*argv, delay_s, terminator])
        results.append((group.run_and_close(9), list(read_answers(tmp_path))))
    assert results[0] == results[1]
    assert [len(answer.lines) for answer in results[1][1]] == [1, 2, 0] * 3
    status = read_status(tmp_path)
    assert status["latency_max_ms"] <= 1 < 900 <= status["response_max_ms"]


@pytest.mark.parametrize("sandbox", [True, False])
def test_hash_seed_is_fixed(tmp_path, monkeypatch, sandbox):
    keys = create_command("input(); print(hash('text'), end='\\n\\n'); input()")
    answers = []
    for hash_seed in ("1", "2"):
        monkeypatch.setenv("PYTHONHASHSEED", hash_seed)
        GuardGroup(tmp_path, sandbox=sandbox, **keys).run_and_close(1)
        answers += read_answers(tmp_path)
    assert answers[0].lines == answers[1].lines != []
    warnings = AdvisorStatus(**read_status(tmp_path)).list_warnings()
    assert any("advisor.sandbox = false" in warning for warning in warnings) != sandbox


@pytest.mark.parametrize("sandbox", [True, False])
def test_only_the_copy_of_files_with_absolute_paths_runs(tmp_path, sandbox):
    source = """
import gact, helper
class A(gact.Advisor):
    def setup(self, context):
        assert context.options.limits == [float("inf"), float("-inf")]
        self.offset_ms = int(open(context.options.weights).read())
    def advise(self, observation):
        return {"timeout_ms": helper.TIMEOUT_MS + self.offset_ms}
"""
    model = tmp_path / "mod\u00e8le 1"
    write_files(model, {"a.py": source, "helper.py": "TIMEOUT_MS = 1200", "weights": "34"})
    weights = str(model / "weights")
    keys = {"kind": "python", "target": f"{model}/a.py:A", "files": [weights], "sandbox": sandbox}
    keys["options"] = {"weights": weights, "limits": [math.inf, -math.inf]}
    copy = AdvisorCopier().copy_files(
        create_spec(tmp_path / "run", **keys).advisor, tmp_path / "out"
    )
    write_files(model, dict.fromkeys(["a.py", "helper.py", "weights"], "overwritten"))
    group = GuardGroup(tmp_path / "run", directory=copy.directory, digest=copy.digest, **keys)
    assert group.run_and_close(22)[-1][0].parameters.timeout_ms == 1234


def test_answer_from_a_worker_thread_is_awaited(tmp_path):
    source = """
import sys, threading, time
for line in sys.stdin:
    threading.Thread(target=lambda: time.sleep(0.1) or print("{}\\n")).start()
"""
    GuardGroup(tmp_path, **create_command(source)).run_and_close(3)
    assert [answer.lines for answer in read_answers(tmp_path)] == [[b"{}"]] * 3


def test_option_of_nan_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"advisor\.options\.limits\[1\] = nan"):
        create_spec(tmp_path, options={"limits": [1, math.nan]})


@pytest.mark.parametrize("line_count", [40, 5000])
def test_every_line_is_traced_and_stays_in_its_own_answer(tmp_path, line_count):
    source = f"""
import json
for _ in range(3):
    print((json.dumps(dict(observed_round=json.loads(input())["round"])) + "\\n") * {line_count})
while input(): print()
"""
    rounds = GuardGroup(tmp_path, **create_command(source)).run_and_close(20)
    answers = [answer for answer in merge_parts(read_answers(tmp_path)) if answer.lines]
    assert len(answers) == 3
    if line_count == 40:  # within the budgets, so no line waits for a later evaluation
        for outcome in (*rounds[1], *rounds[2], *rounds[3]):
            assert len(outcome.hint_decisions) + outcome.excess_count == line_count
    for outcomes in zip(*rounds, strict=True):
        packs = [unpack_lines(packed) for item in outcomes for packed in item.excess_packs]
        excess_count = sum(item.excess_count for item in outcomes)
        assert sum(map(len, packs)) == excess_count
        lines = [hint.raw for item in outcomes for hint in item.hint_decisions]
        round_counts = Counter(json.loads(line)["observed_round"] for line in chain(lines, *packs))
        assert round_counts == {answer.round: line_count for answer in answers}
    for answer in answers:
        assert answer.lines == [b'{"observed_round": %d}' % answer.round] * line_count
    status = read_status(tmp_path)
    assert status["hint_count"] == 3 * line_count == status["undelivered_count"] + 3 * 16


@pytest.mark.parametrize(
    "statement",
    [
        r"sys.stdout.write('\n' + hint)",
        "print(); time.sleep(0.3); sys.stdout.write(hint)",
        "print(); sum(range(10**7)); print(hint)",
    ],
)
def test_hint_that_precedes_the_observation_of_a_timeout_is_late(tmp_path, statement):
    source = f"""
import json, sys, time
for line in sys.stdin:
    observation = json.loads(line)
    is_entry = observation["trigger"] != "timeout"
    hint = is_entry * ('{{"observed_round": %d}}\\n' % observation["round"])
    {statement}
"""
    group = GuardGroup(tmp_path, **create_command(source))
    try:
        group.run_round()
        for time_us in (2_400_000, 2_800_000):
            outcomes = [group.evaluate_node(node, time_us, trigger="timeout") for node in range(7)]
    finally:
        group.advisor.close()
    assert [item.rules for item in outcomes[0].hint_decisions] == [("late",)]


@pytest.mark.parametrize(
    ("setup", "wait"),
    [
        ("if not os.fork(): time.sleep(600)", "pass"),
        pytest.param(
            "print(json.dumps(dict(observed_round=0)))",
            "while not select.select([0], [], [], 0)[0]: time.sleep(0.01)",
            marks=pytest.mark.xfail(raises=AssertionError, reason="it never blocks on its input"),
        ),
    ],
    ids=["sleeping_child", "polling"],
)
def test_hint_after_an_answer_is_late_if_the_command_is_never_quiescent(tmp_path, setup, wait):
    source = f"""
import json, os, select, time
{setup}
while True:
    {wait}
    observation = json.loads(input())
    print(flush=True)
    time.sleep(0.3)
    if observation["trigger"] != "timeout":
        print(json.dumps(dict(observed_round=observation["round"])), flush=True)
"""
    group = GuardGroup(tmp_path, sandbox=False, response_timeout_s=5, **create_command(source))
    try:
        group.run_round()
        for time_us in (2_400_000, 2_800_000):
            outcomes = [group.evaluate_node(node, time_us, trigger="timeout") for node in range(7)]
    finally:
        group.advisor.close()
    assert [item.rules for item in outcomes[0].hint_decisions] == [("late",)]


def test_command_that_is_never_quiescent_gets_every_call(tmp_path):
    source = """
import json, os, time
if not os.fork(): time.sleep(600)
while True: print(json.dumps(dict(observed_round=json.loads(input())["round"])), end="\\n\\n")
"""
    GuardGroup(tmp_path, sandbox=False, **create_command(source)).run_and_close(5)
    assert [len(answer.lines) for answer in read_answers(tmp_path)] == [1] * 5
    assert read_status(tmp_path)["state"] == "ok"


def test_pause_between_activity_queries_of_the_setup_grows_with_their_duration(monkeypatch):
    """The first query includes the supervisor's start, so one slow query changes nothing."""
    stopwatch = Mock(**{"read_elapsed_s.return_value": 0.0})
    monkeypatch.setattr(external, "Stopwatch", lambda: stopwatch)
    durations_s = [3, 0.001, 0.5, 0.5, 0.5, 0.5]

    def query_input_wait():
        stopwatch.read_elapsed_s.return_value += durations_s.pop(0)
        return not durations_s

    advisor = Mock(is_running=True, _has_started=False, _is_waiting_for_input=query_input_wait)
    advisor.read_lines.return_value = []
    external.ExternalAdvisor._wait_for_setup(advisor, Mock(kind="command", setup_timeout_s=60))
    assert [call.args[0] for call in advisor.read_lines.call_args_list] == pytest.approx(
        [0.02, 0.02, 0.02, 2, 2, 0]
    )
