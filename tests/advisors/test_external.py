import json
import math
import shutil
import venv
from collections import Counter
from functools import partial
from itertools import chain, repeat
from pathlib import Path
from unittest.mock import Mock

import pytest

from gact.advisors.answers import merge_parts, read_answers
from gact.advisors.hosting import blocking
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

create_unready_command = partial(create_command, is_ready=False)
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


def test_command_addresses_node_sets_in_lines_with_crlf(tmp_path):
    source = """
sys.stdout.reconfigure(newline="\\r\\n")
while read_call():
    send_answer(*({"nodes": nodes} for nodes in (1, [2], "3-4", 9)))
    print()
"""
    outcomes = GuardGroup(tmp_path, **create_command(source)).run_and_close(3)[-1]
    assert [len(item.hint_decisions) for item in outcomes] == [1, 2, 2, 2, 2, 1, 1]
    assert {item.hint_decisions[-1].rules for item in outcomes} == {("malformed",)}


def test_measured_latency_makes_a_slow_answer_late(tmp_path, monkeypatch):
    # The clock is read at the start and at the end of each call. The second call takes 0.85 s.
    readings_s = chain([0, 0, 0], repeat(0.85))
    monkeypatch.setattr(blocking, "time", Mock(monotonic=readings_s.__next__))
    source = "while read_call(): send_answer({})"
    rounds = GuardGroup(tmp_path, latency="measured", **create_command(source)).run_and_close(12)
    hint_decisions = [item for outcomes in rounds for item in outcomes[0].hint_decisions]
    assert [item.rules for item in hint_decisions[:2]] == [(), ("late",)]


@pytest.mark.parametrize(
    ("keys", "state", "message"),
    [
        (create_command("read_call(); send_answer(); input(); 1 / 0"), "crashed", "ZeroDivision"),
        (create_command("import os; input(); os.kill(os.getpid(), 9)"), "crashed", "signal 9"),
        (create_command("while True: print('garbage')"), "ok", "'not an answer: garbage'"),
        (
            create_command("while input(): print('{}\\n')") | {"response_timeout_s": 0.1},
            "unresponsive",
            'expected one flushed line of JSON, {"call_id"',
        ),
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
        ("{'timeout_ms': float('nan')}", ": nan}"),
        ("{'nodes': chr(0xD800)}", "got `str`"),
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
        (create_unready_command("import absent_model"), "absent_model"),
        (create_unready_command("print('usage: model'); exit(2)"), "status 2"),
        (create_unready_command("print('Loading\\n'); import absent_model"), "absent_model"),
        (
            create_unready_command("print('layer\\n' * 999, end=''); import absent_model"),
            "absent_model",
        ),
        (
            create_unready_command("import time; print('Loading'); time.sleep(600)")
            | {"setup_timeout_s": 1},
            "setup_timeout",
        ),
        (
            create_unready_command("import time; time.sleep(600)") | {"setup_timeout_s": 0.1},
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


SLOW_COMMAND = """
import time
while call := read_call():
    time.sleep(2 * float(sys.argv[1]) * (call["round"] == 2))
    send_answer(*({"timeout_ms": 1000 + index} for index in range(call["round"] % 3)))
"""
SLOW_JAVASCRIPT = """
console.log(JSON.stringify({ ready: true }));
require("node:readline").createInterface({ input: process.stdin }).on("line", async (line) => {
  const { round, call_id } = JSON.parse(line);
  if (round == 2) await new Promise((wake) => setTimeout(wake, process.argv[1] * 2000));
  const hints = Array.from({ length: round % 3 }, (_, index) => ({ timeout_ms: 1000 + index }));
  console.log(JSON.stringify({ call_id, hints }));
});
"""


@pytest.mark.parametrize(
    "argv",
    [
        ["env", *create_command(SLOW_COMMAND)["argv"]],
        pytest.param(
            ["node", "-e", SLOW_JAVASCRIPT],
            marks=pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js"),
        ),
    ],
)
def test_wall_time_changes_only_the_reported_response_times(tmp_path, argv):
    results = []
    for delay_s in ("0", "0.45"):
        group = GuardGroup(tmp_path, kind="command", argv=[*argv, delay_s])
        results.append((group.run_and_close(9), list(read_answers(tmp_path))))
    assert results[0] == results[1]
    assert [len(answer.lines) for answer in results[1][1]] == [1, 2, 0] * 3
    status = read_status(tmp_path)
    assert status["latency_max_ms"] <= 1 < 900 <= status["response_max_ms"]


@pytest.mark.parametrize("sandbox", [True, False])
def test_hash_seed_is_fixed(tmp_path, monkeypatch, sandbox):
    keys = create_command("read_call(); send_answer(hash('text')); input()")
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
import threading
while read_call():
    threading.Timer(0.1, send_answer, [0]).start()
"""
    GuardGroup(tmp_path, **create_command(source)).run_and_close(3)
    assert [answer.lines for answer in read_answers(tmp_path)] == [[b"0"]] * 3


def test_option_of_nan_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"advisor\.options\.limits\[1\] = nan"):
        create_spec(tmp_path, options={"limits": [1, math.nan]})


@pytest.mark.parametrize("line_count", [40, 5000])
def test_every_line_is_traced_and_stays_in_its_own_answer(tmp_path, line_count):
    source = f"""
for _ in range(3):
    send_answer(*[dict(observed_round=read_call()["round"])] * {line_count})
while read_call(): send_answer()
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
