import gc

import pytest

from gact.evidence.entries import Observation, SentVote
from gact.replication.blocks import BlockValidator
from gact.replication.messages.blocks import Proposal
from gact.runtime.sim.experiment import open_simulation, run_sim
from gact.runtime.sim.kernel.machine import Kernel
from gact.trace.archive import ArchiveRecorder
from tests.runtime.sim.runs import FAULTS, LIGHT_LOAD, build_spec, format_fault, run_and_check


class EventRecorder(ArchiveRecorder):
    def __init__(self, run_directory):
        super().__init__(run_directory, node_count=4)
        self.recovered_states, self.observations, self.votes = {}, [], []

    def record_start(self, node, time_us, recovered):
        self.recovered_states[node] = recovered

    def record_rows(self, entries, rows):
        for key, value in rows.tolist():
            index, node = divmod(key, 1 << 32)
            if isinstance(entry := entries[index], Observation):
                self.observations.append((node, value, entry))
            elif isinstance(entry, SentVote):
                self.votes.append((node, entry.round))


def record_events(run_directory, end_s, **tables):
    recorder = EventRecorder(run_directory)
    with open_simulation(build_spec(**tables), run_directory, recorder) as simulation:
        simulation.run_until(round(end_s * 1e6))
    return recorder


@pytest.mark.parametrize("fault", FAULTS, ids=format_fault)
def test_fault_delays_commits_and_breaks_no_promise(tmp_path, fault):
    run = run_and_check(
        tmp_path,
        cluster={"snapshot_interval_block_count": 8},
        faults=[{"window_s": [6.1, 11], **fault}],
    )
    statuses = {name: result.status for name, result in run.promises.items()}
    unchecked = ["replay"] if run.metrics.applied_hint_count else ["replay", "budget"]
    assert statuses == dict.fromkeys(statuses, "pass") | dict.fromkeys(unchecked, "not_checked")
    assert run.metrics.acknowledged_count == run.metrics.offered_count
    assert run.metrics.max_commit_gap_ms > 1_000


@pytest.mark.parametrize(("kind", "expected_rounds"), [("crash", [3]), ("power_loss", [])])
def test_interrupted_fsync_releases_no_vote(tmp_path, kind, expected_rounds):
    leader = record_events(tmp_path / "first", 0.1).observations[0][2].leader
    node = (leader + 1) % 4
    faults = [
        {"kind": "slow_disk", "nodes": str(node), "delay_ms": 5_000, "window_s": [0.6, 2]},
        {"kind": kind, "nodes": str(node), "window_s": [1.5, 2]},
    ]
    recorder = record_events(tmp_path / "second", 2.1, faults=faults)
    records = recorder.recovered_states[node].records
    rounds = [record.header.round for record in records if isinstance(record, Proposal)]
    assert rounds == [1, 2, *expected_rounds]
    assert [vote for vote in recorder.votes if vote[0] == node] == [(node, 1), (node, 2)]


def test_fsync_that_spans_a_fault_transition_releases_its_vote(tmp_path):
    fault = {"kind": "slow_disk", "nodes": "all", "delay_ms": 300, "window_s": [0, 0.45]}
    assert record_events(tmp_path / "before", 0.45, faults=[fault]).votes == []
    votes = record_events(tmp_path / "after", 0.7, faults=[fault]).votes
    assert {(node, 1) for node in range(4)} <= set(votes)


def test_paused_node_does_nothing_and_then_reads_its_input(tmp_path):
    recorder = record_events(
        tmp_path, 3.2, faults=[{"kind": "pause", "nodes": "0", "window_s": [1, 3]}]
    )
    seconds = {time_us // 10**6 for node, time_us, _ in recorder.observations if node == 0}
    assert seconds == {0, 3}


def test_pause_from_time_zero_is_no_restart(tmp_path):
    def measure_recovery_ms(start_s):
        fault = {"kind": "pause", "nodes": "f+1", "window_s": [start_s, 5]}
        run = run_and_check(tmp_path / str(start_s), duration_s=14, faults=[fault])
        assert all(result.status != "fail" for result in run.promises.values())
        return run.recoveries[0].first_commit_ms

    assert measure_recovery_ms(0) == pytest.approx(measure_recovery_ms(0.001), abs=100)


@pytest.mark.parametrize(("pause_s", "expected_us"), [(2.5, 2_300_000), (2.2, 2_199_999)])
def test_restarted_node_starts_after_its_restart_time(tmp_path, pause_s, expected_us):
    faults = [
        {"kind": "crash", "nodes": "0", "window_s": [1, 2]},
        {"kind": "pause", "nodes": "0", "window_s": [pause_s, 3]},
    ]
    recorder = record_events(tmp_path, 2.6, faults=faults, hardware={"cpu": {"restart_ms": 300}})
    times_us = [time_us for node, time_us, _ in recorder.observations if node == 0]
    assert min(time_us for time_us in times_us if time_us > 10**6) == expected_us


@pytest.mark.parametrize("read_fraction", [0, 0.5])
def test_nodes_that_restart_together_share_the_execution_of_their_logs(
    tmp_path, monkeypatch, read_fraction
):
    executions, execute = [], BlockValidator.execute_block

    def count_execution(validator, block, parent):
        executions.append((block.height, parent.origin))
        return execute(validator, block, parent)

    monkeypatch.setattr(BlockValidator, "execute_block", count_execution)
    run_and_check(
        tmp_path,
        duration_s=60,
        load=LIGHT_LOAD | {"read_fraction": read_fraction},
        cluster={"node_count": 16, "snapshot_interval_block_count": 4},
        faults=[{"kind": "power_loss", "nodes": "all", "window_s": [10, 11]}],
    )
    assert max(map(executions.count, executions)) <= (1 if read_fraction else 2)
    # Once before the power loss, and after it once on a restored and once on an executed state.
    # Nodes have three checkpoints, and for 64 blocks each leads to other retained read results.
    heights = [height for height, _ in executions]
    assert max(map(heights.count, heights)) <= (4 if read_fraction else 3)
    assert heights.count(max(heights)) == 1
    assert sum(heights.count(height) > 1 for height in set(heights)) <= 64


def test_finished_run_releases_its_kernel(tmp_path):
    def count_kernels():
        gc.collect()
        return sum(type(item) is Kernel for item in gc.get_objects())

    initial_count = count_kernels()
    run_sim(build_spec(duration_s=5), tmp_path)
    assert count_kernels() <= initial_count


def test_restart_time_delays_recovery(tmp_path):
    hardware = {"cpu": {"restart_ms": 3_000}}
    run = run_and_check(tmp_path, hardware=hardware, faults=[{"window_s": [5, 6]}])
    assert 3_000 < run.recoveries[0].catch_up_ms < 6_000


def test_each_node_reads_its_own_clock(tmp_path):
    recorder = record_events(tmp_path, 12, hardware={"clock_drift_ppm": 100_000})
    times_us = [
        time_us
        for node, time_us, item in recorder.observations
        if item.round == 23 and node != item.leader
    ]
    assert 100_000 < max(times_us) - min(times_us) < 2_000_000


@pytest.mark.parametrize(
    "hardware",
    [
        {"cpu": {"verify_aggregate_us": 150_000}},
        {"cpu": {"sign_share_us": 300_000}},
        {"cpu": {"execute_command_us": 3_000}},
        {"disk": {"bandwidth_mb_per_s": 0.03}},
        {"disk": {"fsync_p50_ms": 150, "fsync_p99_ms": 150, "fsync_p999_ms": 150}},
    ],
    ids=str,
)
def test_modelled_cost_adds_latency(tmp_path, hardware):
    default = run_and_check(tmp_path / "default", duration_s=5).metrics
    slow = run_and_check(tmp_path / "slow", duration_s=5, hardware=hardware).metrics
    assert slow.latency_p50_ms > default.latency_p50_ms + 150
