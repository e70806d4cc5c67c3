import tracemalloc

import pytest
from msgspec.structs import replace

from gact.checks.run import check_run
from gact.runtime.sim import spilling
from gact.runtime.sim.experiment import SimRun
from tests.runtime.sim.runs import LIGHT_LOAD, build_spec, compute_digest


@pytest.mark.parametrize("kind", ["power_loss", "pause", "partition"])
def test_nodes_at_different_heights_hold_little_memory_and_recover_unchanged(
    tmp_path, monkeypatch, kind
):
    """The state and the log between two snapshots each have about 1.5 MB."""
    spec = build_spec(
        duration_s=50,
        cluster={"node_count": 31, "snapshot_interval_bytes": 1 << 20},
        load=LIGHT_LOAD
        | {"rate_per_s": 40, "command_size_bytes": 30_000, "key_count": 50, "read_fraction": 0},
        faults=[
            {"kind": kind, "nodes": str(node), "window_s": [4 + 4 * node, 46]} for node in range(10)
        ],
    )
    expected_digest = compute_digest(spec, tmp_path / "resident")
    monkeypatch.setattr(spilling, "MAX_RESIDENT_BYTES", 0)
    run, sizes_bytes = SimRun(spec, tmp_path / "spilled"), []
    tracemalloc.start()
    try:
        for time_us in (20_000_001, 44_000_001):
            run.simulation.run_until(time_us)
            sizes_bytes.append(tracemalloc.get_traced_memory()[0])
    finally:
        tracemalloc.stop()
    assert sizes_bytes[1] - sizes_bytes[0] < 5 << 20  # six more nodes hold about 20 MB
    for item in (run.fork(tmp_path / "fork"), run):
        assert item.run_to_end().trace.digest == expected_digest


def test_snapshot_that_many_nodes_have_fetched_is_spilled_once(tmp_path, monkeypatch):
    load = {"rate_per_s": 40, "command_size_bytes": 30_000, "key_count": 50, "read_fraction": 0}
    spec = build_spec(
        duration_s=40,
        cluster={"node_count": 31, "snapshot_interval_bytes": 4 << 20},
        load=LIGHT_LOAD | load,
        faults=[
            {"kind": "partition", "nodes": "0-9", "window_s": window_s}
            for window_s in ([1, 14], [16, 39])
        ],
    )
    monkeypatch.setattr(spilling, "MAX_RESIDENT_BYTES", 0)
    stored, store_bytes = [], spilling._SpillFile.store_bytes
    monkeypatch.setattr(
        spilling._SpillFile,
        "store_bytes",
        lambda file, data: stored.append(data) or store_bytes(file, data),
    )
    SimRun(spec, tmp_path).simulation.run_until(38_000_000)
    large_chunks = [data for data in stored if len(data) > 100_000]
    assert 0 < len(large_chunks) == len(set(large_chunks))


def test_old_read_results_take_no_memory_and_change_nothing(tmp_path):
    """Gets return 50 MB in all, and no snapshot is taken."""
    load = {"rate_per_s": 42, "command_size_bytes": 30_000, "key_count": 2, "read_fraction": 0.95}
    fault = {"kind": "partition", "nodes": "1", "window_s": [10, 45]}
    spec = build_spec(
        duration_s=50, cluster={"node_count": 31}, load=LIGHT_LOAD | load, faults=[fault]
    )
    run = SimRun(spec, tmp_path / "run")
    run.simulation.run_until(2_000_000)
    tracemalloc.start()
    try:
        run.simulation.run_until(44_000_001)
        size_bytes = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert size_bytes < 15 << 20
    unshared_spec = replace(spec, simulator=replace(spec.simulator, memoize=False))
    assert run.run_to_end().trace.digest == compute_digest(unshared_spec, tmp_path / "unshared")
    assert check_run(tmp_path / "run").promises["validity"].status == "pass"


def test_read_results_may_be_in_transit_for_many_blocks(tmp_path):
    load = {"rate_per_s": 2000, "command_size_bytes": 2000, "key_count": 10, "read_fraction": 0.95}
    spec = build_spec(
        duration_s=200,
        cluster={"node_count": 4},
        network={"bandwidth_mbit_per_s": 20, "ingress_mbit_per_s": 20},
        load=load | {"session_count": 1},
    )
    SimRun(spec, tmp_path).run_to_end()
    assert check_run(tmp_path).promises["validity"].status == "pass"


def test_gets_from_spilled_snapshots_leave_the_run_unchanged(tmp_path, monkeypatch):
    load = {"rate_per_s": 200, "command_size_bytes": 30_000, "key_count": 50, "read_fraction": 0.85}
    spec = build_spec(
        duration_s=50,
        cluster={"node_count": 31, "snapshot_interval_bytes": 1 << 20},
        load=LIGHT_LOAD | load,
        faults=[
            {"kind": "power_loss", "nodes": str(node), "window_s": [4 + 4 * node, 46]}
            for node in range(10)
        ],
    )
    expected_digest = compute_digest(spec, tmp_path / "resident")
    monkeypatch.setattr(spilling, "MAX_RESIDENT_BYTES", 0)
    run = SimRun(spec, tmp_path / "spilled")
    run.simulation.run_until(44_000_001)
    for item in (run.fork(tmp_path / "fork"), run):
        assert item.run_to_end().trace.digest == expected_digest
