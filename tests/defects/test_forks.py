"""The defects of the protocols, injected only into a fork."""

import pytest

from gact.checks.forks import check_fork
from gact.checks.run import check_run
from gact.evidence.forks import list_fork_directories
from gact.replication import block_tree
from gact.runtime.sim import forks
from gact.runtime.sim.experiment import run_sim
from gact.spec.loading import build_experiment
from gact.spec.simulator import ForksSpec
from tests.defects import test_consensus, test_simplex
from tests.defects.experiments import LIGHT

ORIGINAL_CERTIFY_BLOCK = block_tree.certify_block
SIMPLEX = {"protocol": "simplex", "leader_schedule": "round-robin"}
CASES = test_consensus.CASES | {
    f"simplex-{name}": (inject_defect, table | {"cluster": SIMPLEX}, *expected)
    for name, (inject_defect, table, *expected) in test_simplex.CASES.items()
}
# Their checkers need what each node had synced before the fork.
EXEMPT_NAMES = {"simplex-finalize-before-fsync", "simplex-vote-before-fsync"}


@pytest.mark.parametrize("name", sorted(CASES.keys() - EXEMPT_NAMES))
def test_defect_fails_its_promise_in_a_fork(name, tmp_path, monkeypatch):
    inject_defect, table, promise, expected_message = CASES[name]
    spec, run_episode = build_experiment(LIGHT | table | {"duration_s": 14}), forks.run_fork_episode

    def run_defective_episode(simulation, spec, episode, fork_id):
        if fork_id.draw_index:
            inject_defect(monkeypatch)
        return run_episode(simulation, spec, episode, fork_id)

    def certify_block(*arguments):
        """A simulation binds this function before it forks."""
        current = block_tree.certify_block
        return (ORIGINAL_CERTIFY_BLOCK if current is certify_block else current)(*arguments)

    monkeypatch.setattr(block_tree, "certify_block", certify_block)
    monkeypatch.setattr(forks, "run_fork_episode", run_defective_episode)
    run_sim(spec, tmp_path, None, [ForksSpec(start_s=1, count=2)])
    times_us = check_run(tmp_path).commit_times_us.tolist()
    correct, defective = (check_fork(x, times_us).promises for x in list_fork_directories(tmp_path))
    assert [result.violations for result in correct.values() if result.violations] == []
    assert expected_message in "\n".join(defective[promise].violations)
