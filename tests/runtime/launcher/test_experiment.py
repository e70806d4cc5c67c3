import os
import signal
import sys
from pathlib import Path
from typing import get_args

import psutil
import pytest

from gact.evidence.manifest import read_manifest
from gact.runtime.launcher.experiment import run_live
from gact.runtime.launcher.process_locks import find_process
from gact.spec.faults import Behavior
from tests.runtime.launcher.processes import has_exited, wait_until
from tests.runtime.launcher.runs import (
    assert_promises_pass,
    build_fast_spec,
    list_event_nodes,
    list_starts,
)

pytestmark = pytest.mark.live


def run_faults(directory, duration_s, faults, **tables):
    """Return the manifest, and the number of processes that each node had."""
    spec = build_fast_spec(duration_s, faults=faults, **tables)
    pids = [set() for _ in range(spec.cluster.node_count)]

    def collect_pids(_fraction):
        for node, node_pids in enumerate(pids):
            node_pids.add(find_process(directory / "cluster", f"node {node}"))

    run_live(spec, directory, collect_pids)
    manifest = read_manifest(directory)
    assert manifest.runtime_details["warnings"] == []
    assert not (directory / "cluster/nodes").exists()
    assert_promises_pass(directory)
    return manifest, [len(node_pids - {None}) for node_pids in pids]


def test_each_fault_kind_is_injected(tmp_path):
    kinds = ["pause", "partition", "latency", "packet_loss", "bandwidth", "slow_disk"]
    faults = [
        {"kind": kind, "nodes": "leader", "window_s": [1 + index, 2 + index]}
        for index, kind in enumerate(kinds)
    ]
    faults += [
        {"kind": "full_disk", "nodes": "1", "window_s": [6, 8]},
        {"kind": "power_loss", "nodes": "all", "window_s": [9, 9.5], "restart_disk": "torn_tail"},
    ]
    manifest, process_counts = run_faults(tmp_path, 11, faults)
    assert [record.kind for record in manifest.faults] == [fault["kind"] for fault in faults]
    assert process_counts == [2, 3, 2, 2]
    assert "truncated" in (tmp_path / "logs/node-0.log").read_text()


@pytest.mark.parametrize("restart_disk", ["old", "empty", "damaged"])
def test_node_rejoins_with_a_bad_disk(tmp_path, restart_disk):
    fault = {"kind": "crash", "nodes": "2", "window_s": [2, 3], "restart_disk": restart_disk}
    _, process_counts = run_faults(tmp_path, 5, [fault | {"rollback_s": 1}])
    assert process_counts == [1, 1, 2, 1]
    assert list_starts(tmp_path, 2)[1].disk_status == restart_disk
    assert list_event_nodes(tmp_path, "rejoined") == [2]


def test_promises_hold_through_each_byzantine_behavior(tmp_path):
    byzantine = [
        {"behavior": behavior, "nodes": "1", "window_s": [2 * index, 2 * index + 2]}
        for index, behavior in enumerate(get_args(Behavior))
    ]
    _, process_counts = run_faults(tmp_path, 2 * len(byzantine), [], byzantine=byzantine)
    assert process_counts == [1, 1, 1, 1]


def test_unscheduled_exit_is_recorded(tmp_path):
    def kill_node(fraction):
        if fraction > 0.3 and (pid := find_process(tmp_path / "cluster", "node 3")):
            os.kill(pid, signal.SIGKILL)

    run_live(build_fast_spec(2), tmp_path, kill_node)
    manifest = read_manifest(tmp_path)
    assert [(fault.index, fault.nodes) for fault in manifest.faults] == [(-1, (3,))]
    assert "node 3 was killed by signal 9" in manifest.runtime_details["warnings"][0]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_runner(tmp_path, signal_number):
    (tmp_path / "spec.toml").write_text('load.rate_per_s = 100\nfaults = [{kind = "pause"}]')
    command = [Path(sys.executable).with_name("gact"), "run", "spec.toml", "--output", "run"]
    with psutil.Popen([*command, "--no-control"], cwd=tmp_path) as runner:
        try:
            pid = wait_until(lambda: find_process(tmp_path / "run/advised/cluster", "node 0"))
            wait_until(lambda: psutil.Process(pid).status() == psutil.STATUS_STOPPED)
            descendants = runner.children(recursive=True)
        finally:
            runner.send_signal(signal_number)
    assert len(descendants) >= 6
    wait_until(lambda: all(map(has_exited, descendants)))
