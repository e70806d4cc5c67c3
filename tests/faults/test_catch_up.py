"""Lagging nodes reach the log's tip and stay there. Lag is measured from commit times."""

import tomllib
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

import pytest

from gact.checks.run import check_run
from gact.evidence.manifest import read_manifest
from gact.runtime.sim.experiment import run_sim
from gact.spec.loading import build_experiment
from tests.support.trace_rows import iterate_commits

CASE_DIRECTORY = Path(__file__).with_name("catch_up_cases")


def load_case(name, **tables):
    return build_experiment(tomllib.loads((CASE_DIRECTORY / f"{name}.toml").read_text()) | tables)


def record_commit_times(spec, run_directory):
    """Return the commit times in seconds, by height and then node."""
    run_directory.mkdir(exist_ok=True)
    run_sim(spec, run_directory)
    times_s = defaultdict(dict)
    for node, block, time_us in iterate_commits(run_directory, read_manifest(run_directory)):
        times_s[block.header.height][node] = time_us / 1e6
    return times_s


def compute_max_lag_s(times_s, nodes, start_s, end_s):
    """Return the longest that one of `nodes` lacked a block first committed in the interval."""
    return max(
        by_node.get(node, float("inf")) - first_s
        for by_node in times_s.values()
        if start_s <= (first_s := min(by_node.values())) < end_s
        for node in nodes
    )


def measure_max_commit_gap_s(spec, run_directory):
    times_s = [min(item.values()) for item in record_commit_times(spec, run_directory).values()]
    return max(end - start for start, end in pairwise(sorted([0, *times_s, spec.duration_s])))


@pytest.mark.parametrize("name", ["distant-node", "overlapping-faults"])
def test_distant_node_reaches_the_tip_and_stays_there(name, tmp_path):
    times_s = record_commit_times(load_case(name, duration_s=90), tmp_path)
    assert compute_max_lag_s(times_s, [3], 70, 88) < 1.5


@pytest.mark.parametrize("seed", [1, 5, 7, 16])
def test_parity_and_repairs_starve_no_node_on_a_declared_slow_link(seed, tmp_path):
    times_s = record_commit_times(load_case("slow-quarter", seed=seed), tmp_path)
    assert compute_max_lag_s(times_s, range(31), 0, 150) < 30


@pytest.mark.parametrize("seed", [2, 3, 4])
def test_node_behind_a_thin_link_catches_up_with_its_spare_bandwidth(seed, tmp_path):
    """Up to 30 MB of chunks and blocks are missing, and 2.75 MB/s of the link are spare."""
    times_s = record_commit_times(load_case("thin-ingress", seed=seed), tmp_path)
    assert compute_max_lag_s(times_s, [3], 115, 120) < 1.5


def test_advised_withholders_do_not_eclipse_a_node(tmp_path):
    specs = {
        "advised": load_case("eclipsed-node"),
        "control": load_case("eclipsed-node", advisor={"kind": "none"}),
    }
    lags_s = {
        arm: compute_max_lag_s(record_commit_times(spec, tmp_path / arm), range(10, 31), 0, 140)
        for arm, spec in specs.items()
    }
    assert lags_s["control"] < 5
    assert lags_s["advised"] < lags_s["control"] + 2


@pytest.mark.parametrize("is_declared", [True, False])
def test_a_third_of_the_nodes_catch_up_on_thin_links_while_commits_continue(is_declared, tmp_path):
    link = {"bandwidth_mbit_per_s": 10}
    faults = [{"kind": "crash", "nodes": "f", "window_s": [150, 151], "restart_disk": "empty"}]
    if not is_declared:
        faults.append({"kind": "bandwidth", "nodes": "all", **link})
    network = {"preset": "wan", **(link if is_declared else {})}
    times_s = record_commit_times(load_case("thin-links", network=network, faults=faults), tmp_path)
    assert compute_max_lag_s(times_s, range(16), 170, 195) < 2
    first_times_s = sorted(min(by_node.values()) for by_node in times_s.values())
    assert max(end_s - start_s for start_s, end_s in pairwise(first_times_s)) < 8


@pytest.mark.parametrize("seed", [2, 69])
def test_withholder_keeps_a_node_on_a_slow_link_under_40_s_behind(seed, tmp_path):
    times_s = record_commit_times(load_case("withholder-slow-link", seed=seed), tmp_path)
    assert compute_max_lag_s(times_s, [3], 25, 130) < 40


def test_a_third_of_150_nodes_stay_near_the_tip_behind_links_with_a_load_of_30_percent(tmp_path):
    times_s = record_commit_times(load_case("slow-third"), tmp_path)
    # The store needs 23 s on the free bandwidth, and the window starts after three times that.
    assert compute_max_lag_s(times_s, range(101, 150), 120, 135) < 15


@pytest.mark.parametrize("seed", [8, 11])
def test_withheld_blocks_halt_commits_for_under_30_s_on_a_long_round_trip(seed, tmp_path):
    """With slow start, a round of such a block would exceed the longest timeout."""
    network = {"regions": ["a"], "round_trip_ms": [[1200]], "congestion_control": "none"}
    spec = load_case("withholder-long-round-trip", seed=seed, network=network)
    assert measure_max_commit_gap_s(spec, tmp_path) < 30


@pytest.mark.parametrize("seed", [8, 13])
def test_request_that_outlasts_the_timeout_commits_once_it_is_proposed_again(seed, tmp_path):
    """Under CUBIC its first transfer takes 8 s. Eight failed views, 80 s, force an empty block."""
    spec = load_case("withholder-long-round-trip", seed=seed)
    assert measure_max_commit_gap_s(spec, tmp_path) < 45


def test_region_that_loses_packets_follows_by_its_late_pieces(tmp_path):
    times_s = record_commit_times(load_case("lossy-region"), tmp_path)
    assert compute_max_lag_s(times_s, range(150), 0, 50) < 15


def test_lag_may_end_while_the_answer_to_a_short_gap_is_stored(tmp_path):
    run_sim(load_case("gap-ends-within-a-response"), tmp_path)
    assert check_run(tmp_path).promises["trace"].status == "pass"
