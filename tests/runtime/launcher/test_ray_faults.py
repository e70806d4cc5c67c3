"""The load process runs on the runner, which shares no directory with Ray's hosts."""

import pytest

from gact.faults.schedule import FaultSchedule
from gact.transport.fault_tracker import FaultTracker
from tests.runtime.launcher.runs import build_fast_spec


@pytest.mark.parametrize("fault", [{"kind": "partition"}, {"kind": "latency", "delay_ms": 500}])
def test_load_process_learns_the_selected_leader(tmp_path, fault):
    pytest.importorskip("ray")
    from gact.runtime.launcher.ray_hosts import RayHosts

    spec = build_fast_spec(10, faults=[fault | {"nodes": "leader", "window_s": [1, 5]}])
    (tmp_path / "cluster").mkdir()
    hosts = RayHosts.__new__(RayHosts)  # its constructor needs a Ray cluster
    hosts._run_directory, hosts._hosts = tmp_path, []
    hosts.apply_transition(FaultSchedule(spec).pop_transition(lambda: 2))
    (active,) = FaultTracker(spec, tmp_path / "cluster").get_conditions(2_000_000).faults
    assert active.nodes == (2,)
