"""Restored data directories, and power losses around the write of the signing record."""

import pytest

from gact.evidence.entries import (
    CommittedBlock,
    RecordedEvent,
    SentProposal,
    SentTimeout,
    SentVote,
    Start,
)
from gact.runtime.sim.experiment import open_simulation
from gact.storage.store import NodeStore
from gact.trace.archive import ArchiveRecorder
from tests.runtime.sim.runs import build_spec, run_and_check
from tests.trace.builders import read_records


def run_fork_attempt(run_directory, seed, rollback_signing_record, heal_s):
    """Nodes 0 to 2 commit without node 3. Then 0 and 1 forget that, and meet 3 without 2."""
    restore = {"kind": "crash", "window_s": [25, 26], "restart_disk": "old", "rollback_s": 22.5}
    return run_and_check(
        run_directory,
        seed=seed,
        duration_s=80,
        byzantine=[{"behavior": "equivocate", "nodes": "0"}],
        faults=[
            {"kind": "partition", "nodes": "3", "window_s": [3, 25.5]},
            {"kind": "partition", "nodes": "2", "window_s": [25, heal_s]},
            restore | {"nodes": "0", "rollback_signing_record": True},
            restore | {"nodes": "1", "rollback_signing_record": rollback_signing_record},
        ],
    )


def list_entries_since_restart(run_directory, node):
    records = read_records(run_directory)[node]
    index = max(index for index, (entry, _) in enumerate(records) if isinstance(entry, Start))
    return records[index:]


@pytest.mark.parametrize("seed", range(3))
def test_restored_node_signs_nothing_until_the_partition_heals(tmp_path, seed):
    run = run_fork_attempt(tmp_path, seed, rollback_signing_record=False, heal_s=55)
    for name in ("agreement", "validity", "durability", "progress"):
        assert run.promises[name].status == "pass", run.promises[name]
    records = list_entries_since_restart(tmp_path, 1)
    assert records[0][0].disk_status == "old"
    index = next(
        index
        for index, (entry, _) in enumerate(records)
        if isinstance(entry, RecordedEvent) and entry.kind in ("rejoined", "caught_up")
    )
    assert records[index][1] > 55e6
    is_signed = [isinstance(entry, SentVote | SentProposal | SentTimeout) for entry, _ in records]
    assert is_signed.index(True) > index


@pytest.mark.parametrize("seed", range(3))
def test_rollback_of_both_beyond_f_forks_the_log(tmp_path, seed):
    run = run_fork_attempt(tmp_path, seed, rollback_signing_record=True, heal_s=1e6)
    assert list_entries_since_restart(tmp_path, 1)[0][0].disk_status == "intact"
    assert run.promises["agreement"].status == "fail"


@pytest.mark.xfail(strict=True, reason="undetectable: journal/bug-whole-directory-rollback.md")
def test_rollback_of_both_beside_f_byzantine_nodes_keeps_agreement(tmp_path):
    run = run_fork_attempt(tmp_path, 0, rollback_signing_record=True, heal_s=1e6)
    assert run.promises["agreement"].status == "pass"


@pytest.mark.parametrize(
    ("node_count", "restored", "current", "lagging"),
    [(4, "0-1", "2", "3"), (34, "0-11", "12-22", "23-33")],
)
def test_rollback_that_a_lagging_node_can_prove_keeps_agreement(
    tmp_path, node_count, restored, current, lagging
):
    """The lagging nodes hold a QC from after the backups. The current nodes return at 55 s."""
    restore = {"restart_disk": "old", "rollback_s": 22.5, "rollback_signing_record": True}
    run = run_and_check(
        tmp_path,
        duration_s=100,
        cluster={"node_count": node_count},
        faults=[
            {"kind": "partition", "nodes": lagging, "window_s": [10, 25.5]},
            {"kind": "partition", "nodes": current, "window_s": [25, 55]},
            {"kind": "crash", "nodes": restored, "window_s": [25, 26], **restore},
        ],
    )
    assert run.promises["agreement"].status == "pass", run.promises["agreement"]
    records = list_entries_since_restart(tmp_path, 0)
    assert any(isinstance(entry, CommittedBlock) and time_us > 90e6 for entry, time_us in records)


def test_run_that_ends_halted_does_not_pass(tmp_path):
    run = run_and_check(
        tmp_path,
        duration_s=40,
        byzantine=[{"behavior": "silent", "nodes": "0", "window_s": [8, 1e6]}],
        faults=[{"kind": "crash", "nodes": "1", "window_s": [8, 9], "restart_disk": "old"}],
    )
    assert run.promises["agreement"].status == "pass"
    assert run.promises["progress"].status != "pass"


def test_power_loss_of_all_nodes_between_the_two_writes_loses_no_disk(tmp_path, monkeypatch):
    findings, recover = [], NodeStore.recover

    def record_findings(store):
        recovered = recover(store)
        findings.extend(store.findings)
        return recovered

    monkeypatch.setattr(NodeStore, "recover", record_findings)
    disk = {"fsync_p50_ms": 100, "fsync_p99_ms": 100, "fsync_p999_ms": 100}
    rebuilt_counts = set()
    for start_ms in range(2000, 2500, 20):
        fault = {"kind": "power_loss", "nodes": "all", "window_s": [start_ms / 1000, 3]}
        spec = build_spec(hardware={"disk": disk}, faults=[fault])
        directory = tmp_path / str(start_ms)
        with open_simulation(spec, directory, ArchiveRecorder(directory, 4)) as simulation:
            simulation.run_until(14_000_000)
            statuses = simulation.get_statuses().values()
        assert set(findings) <= {"rebuilt the signing record from the data directory"}
        assert min(status.committed_height for status in statuses) > 10
        rebuilt_counts.add(len(findings))
        findings.clear()
    assert {0, 4} <= rebuilt_counts


def test_nodes_that_meet_an_abandoned_history_stop_their_peers_and_stay_stopped(tmp_path):
    """Nodes 0 to 3 return to images, and run without nodes 4 and 5, which have a longer log."""
    restore = {"restart_disk": "old", "rollback_s": 57, "rollback_signing_record": True}
    run = run_and_check(
        tmp_path,
        duration_s=110,
        drain_timeout_s=1,
        cluster={"node_count": 6, "snapshot_interval_block_count": 8},
        faults=[
            {"kind": "partition", "nodes": "2-3", "window_s": [3, 60.5]},
            {"kind": "crash", "nodes": "0-3", "window_s": [60, 61], **restore},
            {"kind": "crash", "nodes": "4-5", "window_s": [60, 75]},
            {"kind": "crash", "nodes": "all", "window_s": [90, 91]},
        ],
    )
    assert run.promises["agreement"].status == "fail"
    for node in range(6):
        events = (
            item for item, _ in read_records(tmp_path)[node] if isinstance(item, RecordedEvent)
        )
        assert [event.kind for event in events].count("stopped") == 1
        entries = (entry for entry, _ in list_entries_since_restart(tmp_path, node))
        assert not any(
            isinstance(entry, SentVote | SentProposal | SentTimeout) for entry in entries
        )
