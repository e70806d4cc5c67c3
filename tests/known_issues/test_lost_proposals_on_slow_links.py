import pytest

from gact.spec.loading import build_experiment
from tests.faults.test_catch_up import compute_max_lag_s, record_commit_times


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lost proposal counts as queued")
def test_a_third_of_150_nodes_stay_near_the_tip_behind_links_with_a_load_of_30_percent(tmp_path):
    nodes = {"nodes": "101-149"}
    keys = {"key_count": 8000, "preload_keys": True, "read_fraction": 0}
    tables = {
        "seed": 24,
        "duration_s": 150,
        "cluster": {"node_count": 150, "snapshot_interval_block_count": 32},
        "network": {"preset": "lan"},
        "load": {"rate_per_s": 150, "command_size_bytes": 1000, "session_count": 4, **keys},
        "advisor": {"kind": "none"},
        "faults": [
            {"kind": "crash", "window_s": [3, 50], "restart_disk": "empty", **nodes},
            {"kind": "bandwidth", "direction": "both", "bandwidth_mbit_per_s": 4, **nodes},
        ],
    }
    times_s = record_commit_times(build_experiment(tables), tmp_path)
    # The store needs 23 s on the free bandwidth, and the window starts after three times that.
    assert compute_max_lag_s(times_s, range(101, 150), 120, 135) < 15
