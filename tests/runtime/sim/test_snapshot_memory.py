"""Nodes that recover or download one snapshot together hold one copy of it."""

import tracemalloc

import pytest

from gact.runtime.sim import spilling
from gact.runtime.sim.experiment import SimRun
from tests.runtime.sim.runs import LIGHT_LOAD, build_spec

STATE_BYTES = 10_000_000


def measure_restart_bytes(run_directory, node_count, restart_disk, bandwidth_mbit_per_s):
    """Return how far the allocated memory rises while the first `node_count` nodes catch up."""
    fault = {"nodes": f"0-{node_count - 1}", "window_s": [8, 40], "restart_disk": restart_disk}
    spec = build_spec(
        duration_s=60,
        cluster={"node_count": 31, "snapshot_interval_block_count": 4},
        network={
            "preset": "wan",
            "jitter_ms": 10,
            "bandwidth_mbit_per_s": bandwidth_mbit_per_s,
        },
        load=LIGHT_LOAD
        | {"rate_per_s": 20, "command_size_bytes": 1000, "key_count": 10_000, "preload_keys": True},
        advisor={"kind": "none"},
        faults=[fault],
    )
    run_directory.mkdir()
    simulation = SimRun(spec, run_directory).simulation
    simulation.run_until(39_900_000)
    tracemalloc.start()
    try:
        simulation.run_until(55_000_000)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    statuses = simulation.get_statuses()
    assert all(statuses[node].is_caught_up for node in range(node_count))
    return peak_bytes


@pytest.mark.parametrize(
    "conditions", [("intact", 2500), ("empty", 40)], ids=["spilled-checkpoint", "byte-ranges"]
)
def test_nine_more_restarted_nodes_add_less_than_three_copies(conditions, tmp_path, monkeypatch):
    monkeypatch.setattr(spilling, "MAX_RESIDENT_BYTES", 0)
    single_bytes = measure_restart_bytes(tmp_path / "single", 1, *conditions)
    assert measure_restart_bytes(tmp_path / "ten", 10, *conditions) < single_bytes + 3 * STATE_BYTES
