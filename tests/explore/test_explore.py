import subprocess
import sys
from pathlib import Path
from typing import get_args

from gact.experiment.runner import run_experiment
from gact.experiment.runtimes import execute_run
from gact.explore.findings import run_for_findings
from gact.explore.reductions import count_events, list_reductions
from gact.explore.search import build_schedule, save_schedule, search_schedules
from gact.explore.shrink import format_shrunk_spec, load_shrink_target, shrink_spec
from gact.replication import conflicts
from gact.spec.faults import Behavior, FaultKind, RestartDisk
from gact.spec.loading import build_experiment, load_experiment
from tests.defects import injected


def run_gact(*arguments):
    command = [Path(sys.executable).with_name("gact"), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_schedules_cover_the_fault_model_and_stay_within_it():
    specs = [build_schedule(1, index, {}) for index in range(400)]
    faults = [fault for spec in specs for fault in spec.faults]
    assert {fault.kind for fault in faults} == set(get_args(FaultKind))
    assert {fault.restart_disk for fault in faults} == set(get_args(RestartDisk))
    assert {entry.behavior for spec in specs for entry in spec.byzantine} == set(get_args(Behavior))
    assert {spec.guard.level for spec in specs} == {"full", "envelope-only", "off"}
    for spec in specs:
        untrusted = set(spec.list_byzantine_nodes())
        for fault in spec.faults:
            if fault.restart_disk in ("old", "empty", "damaged"):
                untrusted.update(spec.resolve_nodes(fault.nodes))
        assert len(untrusted) <= spec.cluster.get_f()


def test_shipped_code_has_no_violation(tmp_path):
    result = run_gact("explore", "--count", 300, "--workers", 2, "--output", tmp_path)
    assert (result.returncode, result.stdout) == (0, "300 schedules, 0 with a violation\n")


def test_late_responses_catch_a_node_that_takes_an_anchor_for_directly_committed(monkeypatch):
    specs = (build_schedule(1, index, {}) for index in range(2000))
    specs = (spec for spec in specs if spec.cluster.snapshot_interval_block_count == 10)
    with monkeypatch.context() as patch:
        patch.setattr(conflicts, "_get_proof_round", lambda tree: tree.committed.round)
        spec = next(item for item in specs if "agreement" in run_for_findings(item, False))
    assert run_for_findings(spec, with_harm=False) == {}


def test_injected_defect_is_found_and_shrunk(monkeypatch, tmp_path):
    injected.commit_on_one_chain(monkeypatch)
    index, findings = next(
        (index, findings)
        for index, findings in search_schedules(1, 300, {}, False, worker_count=1)
        if "agreement" in findings and count_events(build_schedule(1, index, {})) >= 6
    )
    directory = save_schedule(build_schedule(1, index, {}), findings, tmp_path)
    reduced = shrink_spec(*load_shrink_target(directory, "agreement"))
    assert count_events(reduced) <= 2
    assert "agreement" in run_for_findings(reduced, with_harm=False)
    for simpler in list_reductions(reduced):
        assert "agreement" not in run_for_findings(simpler, with_harm=False)


def test_harm_is_found_and_shrunk_to_the_hint_field_that_causes_it(tmp_path):
    options = ["--set", "advisor.kind=halve-timeouts", "--set", "guard.level=off"]
    options += ["--set", "duration_s=40", "--max-findings", 1, "--workers", 1]
    # The harm needs no fault, so forks of the drawn faults and further pairs only add cost.
    options += ["--set", "simulator.forks=[]", "--set", "verdict.max_replicate_count=4"]
    explored = run_gact("explore", "--harm", "--count", 20, "--output", tmp_path, *options)
    assert explored.returncode == 0
    assert "0 with a violation, 1 with harm only" in explored.stdout
    (directory,) = tmp_path.iterdir()
    assert run_gact("shrink", directory, "--finding", "agreement").returncode == 2
    assert run_gact("shrink", directory, "--workers", 2).returncode == 0
    reduced = load_experiment(directory / "shrunk.toml")
    (phase,) = reduced.advisor.phases
    assert count_events(reduced) == 1
    assert phase.timeout_ms is not None and phase.batch_limit is None
    assert "harm:liveness" in run_for_findings(reduced, with_harm=True)
    assert "expected a new file" in run_gact("shrink", directory).stderr


def test_shrunk_external_advisor_can_be_moved_with_its_run(tmp_path):
    (tmp_path / "advisor.py").write_text(
        "import gact\n"
        "class SmallBatches(gact.Advisor):\n"
        "    def advise(self, observation):\n"
        "        return {'batch_limit': 40}\n"
    )
    table = {
        "load": {"rate_per_s": 200},
        "guard": {"level": "off"},
        "advisor": {"kind": "python", "target": "advisor.py:SmallBatches"},
    }
    run_experiment(build_experiment(table, base_directory=tmp_path), tmp_path / "run", "sim")
    spec, finding = load_shrink_target(tmp_path / "run", None)
    path = tmp_path / "run/shrunk.toml"
    path.write_text(format_shrunk_spec(spec, path))
    moved = load_experiment(path.parent.rename(tmp_path / "moved") / path.name)
    assert finding in run_for_findings(moved, with_harm=True)


def test_candidates_share_a_control_only_if_it_is_the_same(tmp_path):
    for seed, kind in [(1, "good"), (1, "neutral"), (2, "good")]:
        spec = build_experiment({"seed": seed, "duration_s": 2, "advisor": {"kind": kind}})
        assert run_for_findings(spec, True, "sim", str(tmp_path)) == {}
    assert len(list(tmp_path.iterdir())) == 2


def test_promise_that_fails_only_in_the_control_is_a_finding(monkeypatch):
    def execute_defective_control(spec, *arguments):
        if spec.advisor.kind == "none":
            injected.vote_before_fsync(monkeypatch)
        execute_run(spec, *arguments)

    monkeypatch.setattr("gact.explore.findings.execute_run", execute_defective_control)
    spec = build_experiment({"duration_s": 3, "load": {"rate_per_s": 10}})
    assert run_for_findings(spec, with_harm=True).keys() == {"durability"}


def test_search_that_is_stopped_early_leaves_no_temporary_file(monkeypatch, tmp_path):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr("tempfile.tempdir", None)
    results = search_schedules(1, 100, {}, False, worker_count=2)
    assert next(results) == (0, {})
    results.close()
    assert list(tmp_path.iterdir()) == []


def test_hint_does_not_arrive_between_two_evaluations_of_one_event():
    spec = load_experiment(Path(__file__).with_name("two_evaluations.toml"))
    assert list(run_for_findings(spec, with_harm=False)) == ["progress"]  # the guard is off
