import shutil
from pathlib import Path

import pytest

from gact.checks.run import check_run
from gact.cli.verdict_output import print_verdict
from gact.verdict.experiment import read_verdict, write_verdict
from tests.trace.builders import read_records, simulate_experiment, update_manifest, write_records


def test_ends_of_a_byzantine_window_and_of_each_burst_are_recoveries(tmp_path):
    bursts = [
        {"window_s": [4, 6], "period_s": 12, "rate_multiplier": 30},
        {"window_s": [1, 2], "rate_multiplier": 0.5},
    ]
    load = {"rate_per_s": 200, "session_count": 2, "bursts": bursts}
    guard = {"baseline_batch_limit": 1000}
    tables = {"load": load, "guard": guard, "advisor": {"kind": "neutral"}}
    simulate_experiment(tmp_path, byzantine=[{"window_s": [21, 25]}], **tables)
    verdict = write_verdict(tmp_path)
    silent, first, second = recoveries = verdict.recoveries["control"]
    assert [(item.table, item.kind, item.end_s) for item in recoveries] == [
        ("byzantine", "silent", 25),
        ("load.bursts", "burst", 6),
        ("load.bursts", "burst", 18),
    ]
    # 12,000 commands arrive in 2 s, and 2,500 commit per second.
    assert [first.drain_ms, second.drain_ms] == pytest.approx([3500, 3500], abs=1500)
    assert silent.has_caught_up and first.catch_up_ms < 1000
    assert verdict.recovery == "unharmed"


def test_times_that_never_ended_are_shown_as_such(tmp_path, capsys):
    faults = [{"kind": "crash", "nodes": "all", "window_s": [5, 9.9]}]
    simulate_experiment(tmp_path, duration_s=10, drain_timeout_s=0, faults=faults)
    verdict = write_verdict(tmp_path)
    [recovery] = verdict.recoveries["advised"]
    assert (recovery.first_commit_ms, recovery.catch_up_ms, recovery.drain_ms) == (None,) * 3
    assert list(recovery.lower_bounds_ms.values()) == [100] * 4
    assert verdict.advised.is_commit_gap_open and verdict.recovery == "not_checked"
    print_verdict(verdict, ())
    rows = [row for row in capsys.readouterr().out.splitlines() if "never ended" in row]
    assert "max_commit_gap_ms" in rows[0] and any("catch_up_ms" in row for row in rows)


@pytest.mark.parametrize("kind", ["crash", "pause", "partition"])
def test_lag_leaves_out_the_fault_and_does_not_depend_on_the_segments(tmp_path, kind):
    simulate_experiment(tmp_path, False, faults=[{"kind": kind, "window_s": [10, 22]}])
    directory = tmp_path / "advised"
    run = check_run(directory)
    assert 0 < run.metrics.max_node_lag_ms < 3000 and not run.metrics.is_node_lag_open
    trace = write_records(directory, read_records(directory), 4, window_us=1_000_000)
    update_manifest(directory, trace=trace)
    split_run = check_run(directory)
    assert split_run.metrics.max_node_lag_ms == run.metrics.max_node_lag_ms
    assert split_run.recoveries == run.recoveries


def test_verdict_of_format_version_1_opens_and_prints(tmp_path, capsys):
    shutil.copy(Path(__file__).with_name("version-1.json"), tmp_path / "verdict.json")
    verdict = read_verdict(tmp_path)
    ended, unended = verdict.recoveries["advised"]
    assert (ended.catch_up_ms, unended.catch_up_ms) == (608.34, None)
    assert unended.lower_bounds_ms == {"first_commit_ms": 1000, "catch_up_ms": 1000}
    assert verdict.advised.latency_mean_ms is None and not verdict.sensitivity
    print_verdict(verdict, ())
    assert "liveness: unharmed" in capsys.readouterr().out
