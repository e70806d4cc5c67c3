"""An explored schedule in which baseline leaders have waits, but no sampled command."""

from gact.checks.run import check_run
from gact.runtime.sim.experiment import SimRun
from gact.spec.loading import build_experiment

SCHEDULE = {
    "seed": 638711080,
    "duration_s": 12.0,
    "drain_timeout_s": 600.0,
    "byzantine": [
        {"behavior": "selective-send", "nodes": "3"},
        {"behavior": "equivocate", "nodes": "3"},
    ],
    "cluster": {"base_timeout_ms": 1000, "direct_broadcast_bytes": 1048576},
    "network": {"round_trip_ms": [[773.0]], "jitter_ms": 15.46, "bandwidth_mbit_per_s": 30.0},
    "load": {
        "rate_per_s": 2818.752688172043,
        "command_size_bytes": 186,
        "key_count": 4,
        "read_fraction": 0.4,
        "session_count": 2,
        "client_count": 2,
        "run_interval_ms": 400,
        "timeout_ms": 1000000,
        "bursts": [{"window_s": [10.0, 11.0], "rate_multiplier": 1.0}],
    },
    "guard": {"success_streak_round_count": 2},
    "advisor": {"kind": "scripted", "phases": [{"behavior": "advise", "leader_order": "faulty"}]},
    "faults": [
        {"kind": "power_loss", "nodes": "leader", "window_s": [8.003, 8.569]},
        {"kind": "full_disk", "nodes": "leader", "window_s": [5.843, 7.365]},
        {"kind": "power_loss", "nodes": "leader", "window_s": [0.877, 1.539]},
        {"kind": "partition", "window_s": [7.222, 8.428], "groups": ["0-1", "2"]},
        {"kind": "slow_disk", "nodes": "1,3", "window_s": [8.941, 9.987], "delay_ms": 300.0},
        {"kind": "latency", "window_s": [3.202, 5.799], "delay_ms": 50.0},
    ],
}


def test_guard_and_checker_agree_on_the_budget(tmp_path):
    SimRun(build_experiment(SCHEDULE, "test"), tmp_path).run_to_end()
    assert check_run(tmp_path).promises["budget"].status == "pass"
