"""A committed get counts as carried only if its value reaches the client."""

import pytest

from gact.verdict.overload import describe_overload
from tests.runtime.sim.runs import run_and_check


def run_gets(directory, command_size_bytes, **load):
    load |= {"read_fraction": 1, "preload_keys": True, "key_count": 100}
    load |= {"session_count": 2, "rate_per_s": 1000, "command_size_bytes": command_size_bytes}
    return run_and_check(directory, duration_s=8, advisor={"kind": "none"}, load=load)


def test_small_gets_are_all_answered(tmp_path):
    run = run_gets(tmp_path, 1000)
    assert (sum(run.unanswered_get_counts), describe_overload(run, [])) == (0, "")


def test_backlog_of_an_outage_is_no_overload(tmp_path):
    load = {"read_fraction": 1, "preload_keys": True, "key_count": 100, "session_count": 1}
    load |= {"rate_per_s": 100, "command_size_bytes": 100_000}
    faults = [{"nodes": "0-1", "window_s": [8, 14]}]
    run = run_and_check(tmp_path, duration_s=30, advisor={"kind": "none"}, load=load, faults=faults)
    assert sum(run.unanswered_get_counts) > 0.05 * run.metrics.offered_count
    assert describe_overload(run, []) == ""


@pytest.fixture(scope="module")
def overloaded_run(tmp_path_factory):
    """A session's results end at 8 MiB per block."""
    return run_gets(tmp_path_factory.mktemp("run"), 100_000)


def test_gets_without_a_value_are_not_carried(overloaded_run):
    result_count = overloaded_run.promises["validity"].checked_count
    result_count -= (committed_count := overloaded_run.metrics.committed_count)
    assert sum(overloaded_run.unanswered_get_counts) == committed_count - result_count > 0
    assert "gets whose value reached no client" in describe_overload(overloaded_run, [])


@pytest.mark.xfail(strict=True, reason="the compared statistics count acknowledgements only")
def test_gets_without_a_value_lower_the_throughput(overloaded_run):
    assert overloaded_run.metrics.throughput_per_s < 800
