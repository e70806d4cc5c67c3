import pytest

import gact
from gact.spec.loading import build_experiment
from tests.runtime.sim.runs import LIGHT_LOAD


@pytest.mark.parametrize("start_s", [10, 10.2, 10.25, 10.3])
def test_commit_in_flight_does_not_end_a_failover_without_a_quorum(tmp_path, start_s):
    table = {
        "duration_s": 25,
        "cluster": {"node_count": 8},
        "network": {"preset": "wan"},
        "load": LIGHT_LOAD,
        "faults": [{"kind": "partition", "groups": ["0-3", "4-7"], "window_s": [start_s, 20]}],
    }
    verdict = gact.run_experiment(build_experiment(table), tmp_path, "sim", control=False)
    (recovery,) = verdict.recoveries["advised"]
    assert recovery.failover_ms == recovery.first_commit_ms > 0
