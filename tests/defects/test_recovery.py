"""Defects in restarts, snapshots and elections, and acknowledgements at the end of a run."""

from pathlib import Path

from msgspec.structs import replace

from gact.checks.run import check_run
from gact.experiment.runtimes import execute_run
from gact.replication.schedule import LeaderSchedule
from gact.replication.sync import snapshot_transfer
from gact.runtime.sim import simulation
from gact.spec.loading import load_experiment
from gact.storage import recovery
from gact.storage.store import NodeStore
from tests.defects import injected
from tests.defects.experiments import inject_fault, script_advice

CASES = Path(__file__).parent / "cases"


def check_case(directory, name, **overrides):
    execute_run(load_experiment(CASES / f"{name}.toml", overrides), directory, "sim", None, None)
    return check_run(directory)


def list_violations(run):
    return [message for result in run.promises.values() for message in result.violations]


def test_rollback_does_not_excuse_a_lost_sync_at_the_next_restart(tmp_path, monkeypatch):
    assert list_violations(check_case(tmp_path / "correct", "rollback-excuses-next-restart")) == []
    monkeypatch.setattr(NodeStore, "sync_log", lambda store: None)
    run = check_case(tmp_path / "defective", "rollback-excuses-next-restart")
    assert run.promises["durability"].first_violation_us >= 27_000_000


def test_run_ends_only_when_a_correct_node_has_every_acknowledged_command(tmp_path):
    run = check_case(tmp_path, "run-ends-before-last-commit")
    durability = run.promises["durability"]
    assert (durability.status, durability.note) == ("pass", "")
    assert durability.checked_count == run.metrics.acknowledged_count > 19_000


def test_acknowledgements_beyond_the_log_are_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(simulation, "are_caught_up", lambda *arguments: True)
    runs = (
        check_case(tmp_path / str(seed), "run-ends-before-last-commit", seed=seed)
        for seed in range(1, 20)
    )
    run = next(run for run in runs if run.promises["durability"].note)
    count = run.metrics.acknowledged_count - run.promises["durability"].checked_count
    assert run.promises["durability"].note.startswith(f"{count:,} acknowledged commands are not")


def install_corrupt_snapshot(patch):
    original = snapshot_transfer.build_checkpoint

    def build_checkpoint(pool):
        if (checkpoint := original(pool)) is None:
            return None
        *chunks, last = checkpoint.snapshot.chunks
        snapshot = replace(checkpoint.snapshot, chunks=(*chunks, last[::-1]))
        return replace(checkpoint, snapshot=snapshot)

    patch.setattr(snapshot_transfer, "build_checkpoint", build_checkpoint)


def test_installed_corrupt_snapshot_fails_agreement_and_durability(tmp_path, monkeypatch):
    assert list_violations(check_case(tmp_path / "correct", "corrupt-snapshot-unnoticed")) == []
    install_corrupt_snapshot(monkeypatch)
    promises = check_case(tmp_path / "defective", "corrupt-snapshot-unnoticed").promises
    assert "different commands or execution digests" in promises["agreement"].violations[0]
    assert "no fault changed its disk" in promises["durability"].violations[0]


def elect_with_one_endorsement(patch):
    def get_elected_nominee(schedule, certificates):
        return certificates.high_qc.nominee if certificates.entry_tc is None else -1

    patch.setattr(LeaderSchedule, "get_elected_nominee", get_elected_nominee)


def ignore_signing_record(patch):
    original = recovery.recover_directory
    patch.setattr(
        "gact.storage.store.recover_directory",
        lambda directory, identity, signed, **options: original(
            directory, identity, type(signed)(), **options
        ),
    )


def test_vote_soon_after_a_restart_fails_agreement(assert_detection):
    fault = inject_fault("crash", "3")
    assert_detection(injected.vote_at_once_after_restart, fault, "agreement", "to abstain through")


def test_leader_without_a_majority_fails_envelope(assert_detection):
    table = {"cluster": {"node_count": 7}, "duration_s": 40}
    table |= script_advice({"nodes": "0-2", "leader_order": [5, 6]})
    assert_detection(elect_with_one_endorsement, table, "envelope", "a majority is 4")


def test_undetected_old_disk_fails_durability(assert_detection):
    fault = inject_fault("crash", "3", (14, 15), restart_disk="old")
    assert_detection(ignore_signing_record, fault, "durability", "restarted with voted_round")
