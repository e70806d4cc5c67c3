"""A simulated node's disk shares the tables of its proposals instead of decoding their frames."""

from typing import get_args

import pytest

from gact.runtime.sim.experiment import SimRun
from gact.spec.faults import RestartDisk
from gact.storage import segments
from tests.runtime.sim.runs import LIGHT_LOAD, build_spec, compute_digest


@pytest.mark.parametrize("restart_disk", get_args(RestartDisk))
def test_decoding_the_frames_changes_no_recovery_and_no_fork(tmp_path, monkeypatch, restart_disk):
    fault = {"kind": "crash", "nodes": "1", "window_s": [5, 8], "restart_disk": restart_disk}
    spec = build_spec(duration_s=14, cluster={"node_count": 4}, load=LIGHT_LOAD, faults=[fault])
    with monkeypatch.context() as patch:
        patch.setattr(segments, "RequestTable", type(None))
        expected_digest = compute_digest(spec, tmp_path / "decoded")
    run = SimRun(spec, tmp_path / "shared")
    run.simulation.run_until(9_000_000)
    for item in (run.fork(tmp_path / "fork"), run):
        assert item.run_to_end().trace.digest == expected_digest
