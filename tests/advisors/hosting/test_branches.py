"""A child of the simulating process calls a copy of the advisor, and leaves the original alone."""

import json
import os
from contextlib import closing

import pytest

from tests.advisors.builders import GuardGroup, create_command
from tests.advisors.hosting.test_sandbox import mechanisms  # noqa: F401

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

    def advise(self, observation):
        self.call_count += 1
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
