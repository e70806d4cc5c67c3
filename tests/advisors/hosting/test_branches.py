"""A child of the simulating process calls a copy of the advisor, and leaves the original alone."""

import json
import os
from contextlib import closing

import pytest

from tests.advisors.builders import GuardGroup, create_command, read_status
from tests.advisors.hosting.test_sandbox import mechanisms, require_mechanisms  # noqa: F401
from tests.runtime.launcher.processes import wait_until

MODEL = """
import os, random, tempfile, threading, time, gact, numpy

def draw_values(generators):
    return [int(item.random() * 2**40) for item in generators]

class Model(gact.Advisor):
    def setup(self, context):
        self.generators = random.Random(99), numpy.random.default_rng(1), random, numpy.random
        self.call_count, self.pid = 0, os.getpid()
        exec(context.options.get("in_setup", ""))
        self.in_branch = context.options.get("in_branch", "")
        self.in_call = context.options.get("in_call", "")

    def advise(self, observation):
        self.call_count += 1
        exec(self.in_call)
        exec(self.in_branch if os.getpid() != self.pid else "")
        return {"peers": [self.call_count, *draw_values(self.generators)]}
"""


def start_group(directory, target="model.py:Model", **keys):
    (directory / "model.py").write_text(MODEL)
    return GuardGroup(directory, kind="python", target=target, **keys)


def list_next_peers(group):
    """The second round evaluates the first one's hint."""
    group.run_round()
    return [json.loads(item.raw)["peers"] for item in group.run_round()[0].hint_decisions]


def run_branch(group, directory, seed):
    """Return the peers of the branch's first hint, and its advisor's state."""
    path = directory / "result.json"
    with group.advisor.source.open_branch(seed) as enter_branch:
        if (pid := os.fork()) == 0:
            try:
                group.advisor.redirect_evidence(directory)
                enter_branch()
                peers = list_next_peers(group)
                path.write_text(json.dumps([peers, group.advisor.source.process.status.state]))
            finally:
                os._exit(0)
        os.waitpid(pid, 0)
    return json.loads(path.read_text())


def list_unbranched_peers(directory, **keys):
    directory.mkdir()
    group = start_group(directory, **keys)
    with closing(group.advisor):
        list_next_peers(group)
        return list_next_peers(group)


def test_branch_continues_the_state_with_fresh_draws(tmp_path):
    group = start_group(tmp_path)
    with closing(group.advisor):
        assert group.advisor.source.can_branch
        list_next_peers(group)
        first, repeated, other = (
            run_branch(group, tmp_path / str(index), seed)[0][0]
            for index, seed in enumerate((5, 5, 6))
        )
        (original,) = list_next_peers(group)
    assert first == repeated and first[0] == other[0] == original[0] == 3
    assert len({*first[1:], *other[1:], *original[1:]}) == 12
    assert [original] == list_unbranched_peers(tmp_path / "unbranched")


@pytest.mark.usefixtures("mechanisms")
@pytest.mark.parametrize(
    ("statement", "state"), [("1 / 0", "crashed"), ("time.sleep(600)", "unresponsive")]
)
def test_failure_of_a_branch_leaves_the_original_running(tmp_path, statement, state):
    group = start_group(tmp_path, response_timeout_s=2, options={"in_branch": statement})
    with closing(group.advisor):
        list_next_peers(group)
        assert run_branch(group, tmp_path / "branch", 5) == [[], state]
        assert list_next_peers(group)[0][0] == 3


@pytest.mark.parametrize(
    "keys",
    [
        {"options": {"in_setup": "threading.Timer(600, print).start()"}},
        {"options": {"in_setup": "os.fork() or time.sleep(600)"}},
        {"options": {"in_setup": "self.file = open(__file__)"}},
        {"options": {"in_setup": "tempfile.mkdtemp()"}},
        {"allow_network": True},
        {"sandbox": False},
    ],
)
def test_advisor_whose_copy_would_share_state_cannot_branch(tmp_path, keys):
    with closing(start_group(tmp_path, **keys).advisor) as advisor:
        assert not advisor.source.can_branch


def test_command_cannot_branch(tmp_path):
    keys = create_command("""print('{"ready": true, "can_branch": true}')""", is_ready=False)
    with closing(GuardGroup(tmp_path, **keys).advisor) as advisor:
        assert not advisor.source.can_branch


@pytest.mark.parametrize(
    "statement",
    [
        "self.file = open(__file__)",
        "self.directory = tempfile.TemporaryDirectory()",
        "import mmap; self.memory = mmap.mmap(-1, 8)",
    ],
)
def test_advisor_cannot_branch_after_a_call_that_creates_shared_state(tmp_path, statement):
    group = start_group(tmp_path, options={"in_call": statement})
    with closing(group.advisor):
        assert group.advisor.source.can_branch
        list_next_peers(group)
        assert not group.advisor.source.can_branch
        assert list_next_peers(group)[0][0] == 3


def test_failing_branch_runs_no_exit_handler(tmp_path):
    options = {"in_setup": "import atexit; atexit.register(print, 'exit' + ' handler')"}
    group = start_group(tmp_path, options=options | {"in_branch": "1 / 0"})
    with closing(group.advisor):
        assert run_branch(group, tmp_path / "branch", 5) == [[], "crashed"]
        assert "exit handler" not in (tmp_path / "advisor/stderr.log").read_text()


@pytest.mark.usefixtures("mechanisms")
def test_branch_leaves_no_file_or_process_to_the_original(tmp_path):
    options = {
        "in_branch": "tempfile.mkstemp(dir=tempfile.mkdtemp()); os.fork() or time.sleep(600)",
        "in_call": "assert os.getpid() != self.pid or len(os.listdir(os.environ['TMPDIR'])) == 1",
    }
    group = start_group(tmp_path, options=options)
    with closing(group.advisor):
        process = group.advisor.source.process
        original_processes = process.session.list_processes()
        assert run_branch(group, tmp_path / "branch", 5)[1] == "ok"
        assert list_next_peers(group)[0][0] == 1 and group.advisor.source.can_branch
        wait_until(lambda: process.session.list_processes() == original_processes)


def test_branch_has_a_memory_limit_of_its_own(tmp_path):
    options = {
        "in_setup": "self.weights = numpy.ones(240 << 20, 'u1')",
        "in_branch": "self.weights[::4096] += 1; time.sleep(0.3)",
    }
    group = start_group(tmp_path, options=options, max_memory_bytes=400 << 20)
    with closing(group.advisor):
        assert run_branch(group, tmp_path / "branch", 5)[1] == "ok"
        assert list_next_peers(group)[0][0] == 1


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("1 / 0", "exited with status 1: 'ZeroDivisionError"),
        ("os.kill(os.getpid(), 9)", "exited with signal 9"),
        (
            "os.fork(); os.fork(); self.weights = numpy.ones(120 << 20, 'u1'); time.sleep(600)",
            "exceeded advisor.max_memory_bytes",
        ),
    ],
    ids=["exception", "signal", "memory"],
)
def test_failed_branch_names_its_cause_and_ends_alone(tmp_path, statement, expected):
    require_mechanisms("namespaces")
    group = start_group(tmp_path, options={"in_branch": statement}, max_memory_bytes=400 << 20)
    with closing(group.advisor):
        assert run_branch(group, tmp_path / "branch", 5) == [[], "crashed"]
        assert list_next_peers(group)[0][0] == 1
    assert read_status(tmp_path / "branch")["message"].startswith(f"the advisor's copy {expected}")
