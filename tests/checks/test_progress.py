import pytest

from gact.load.link_capacity import is_bandwidth_sufficient
from gact.runtime.sim.experiment import run_sim
from gact.verdict.summary import compute_summary
from tests.runtime.sim.runs import build_spec, run_and_check

# Unguarded advice stops all commits from 10 s to 110 s.
HALTING_TABLES = {
    "duration_s": 125,
    "cluster": {"node_count": 7},
    "network": {"preset": "lan", "round_trip_ms": [[1000]]},  # no header arrives in time
    "guard": {"level": "off"},
    "advisor": {
        "kind": "scripted",
        "phases": [
            {"window_s": [10, 110], "timeout_ms": 50},
            {"window_s": [110, 1000], "timeout_ms": "baseline"},
        ],
    },
}
ROLLING_PAUSES = [
    {"kind": "pause", "nodes": "all", "window_s": [start_s, start_s + 3], "rolling_interval_s": 4}
    for start_s in range(8, 100, 28)
]


def check_halted_run(directory, faults):
    run = run_and_check(directory, **HALTING_TABLES, faults=faults)
    assert run.metrics.max_commit_gap_ms > 90_000
    return run.promises["progress"]


def test_halt_fails_while_the_faulty_node_changes(tmp_path):
    result = check_halted_run(tmp_path, ROLLING_PAUSES)
    assert result.status == "fail"
    assert "no correct node committed for the next" in result.violations[0]


@pytest.mark.parametrize("duration_s", [80, 160])
def test_deadline_of_a_rolling_restart_does_not_grow_with_the_halt(tmp_path, duration_s):
    """Most failed views have a leader that restarts. Unguarded advice ensures the halt."""
    tables = HALTING_TABLES | {"seed": 2, "duration_s": duration_s, "cluster": {"node_count": 4}}
    tables["advisor"] = {"kind": "scripted", "phases": [{"window_s": [1, 1000], "timeout_ms": 50}]}
    restarts = {"nodes": "all", "window_s": [2, 3.2], "rolling_interval_s": 1.6, "period_s": 6.4}
    run = run_and_check(tmp_path, **tables, faults=[restarts])
    assert run.promises["progress"].status == "fail"
    assert run.promises["progress"].violations[0].endswith("the deadline is 67.2 s")


def test_halt_is_undecided_while_a_fault_hits_every_leader(tmp_path):
    faults = [
        {"kind": "partition", "nodes": "leader", "window_s": [step / 4, (step + 1) / 4]}
        for step in range(40, 280)
    ]
    tables = {"cluster": {"leader_schedule": "round-robin"}, "network": {"preset": "wan"}}
    run = run_and_check(tmp_path, duration_s=90, faults=faults, **tables)
    assert run.metrics.max_commit_gap_ms > run.progress_deadline_us / 1000
    assert run.promises["progress"].status == "not_checked"
    assert "more than f different nodes were faulty" in run.promises["progress"].note


def test_fast_enough_links_excuse_no_halt(tmp_path):
    faults = [{"kind": "bandwidth", "nodes": "50%", "bandwidth_mbit_per_s": 1000}]
    assert check_halted_run(tmp_path, faults).status == "fail"


def test_halt_without_a_deadline_does_not_pass(tmp_path):
    result = check_halted_run(tmp_path, [{"kind": "latency", "nodes": "all", "delay_ms": 1}])
    assert result.status == "not_checked"
    assert "no correct node committed for" in result.note


def test_halt_for_lack_of_a_quorum_passes(tmp_path):
    run = run_and_check(tmp_path, duration_s=90, faults=[{"nodes": "0-1", "window_s": [10, 70]}])
    assert run.metrics.max_commit_gap_ms > 60_000
    assert run.promises["progress"].status == "pass"


@pytest.mark.parametrize(
    ("load", "bandwidth_mbit_per_s", "expected"),
    [
        ({"rate_per_s": 20_000}, 1000, True),
        ({"rate_per_s": 20_000}, 100, False),
        (
            {"rate_per_s": 20_000, "bursts": [{"window_s": [5, 6], "rate_multiplier": 9}]},
            1000,
            False,
        ),
        ({"rate_per_s": 500}, 100, True),
        ({"rate_per_s": 500}, 20, False),  # the leader sends a small block to every node
    ],
)
def test_sufficient_bandwidth_relays_the_peak_load(load, bandwidth_mbit_per_s, expected):
    spec = build_spec(cluster={"node_count": 100}, load=load)
    assert is_bandwidth_sufficient(spec, bandwidth_mbit_per_s) == expected


def test_halt_during_faults_is_not_blamed_on_the_load(tmp_path):
    tables = HALTING_TABLES | {"duration_s": 60, "drain_timeout_s": 1, "faults": ROLLING_PAUSES}
    # Outside the halt, these links carry the load, and no round starts late enough for a header.
    tables["network"] = {"preset": "lan", "round_trip_ms": [[240]]}
    tables["cluster"] = {"node_count": 7, "min_round_interval_ms": 50}
    run_sim(build_spec(**tables), tmp_path)
    overload = compute_summary(tmp_path).overload
    assert overload.startswith("halted: during a fault, no node committed for")
    assert "rate_per_s" not in overload
