"""Harms of known size. Each is a real fault of an advised run that its manifest does not list."""

import shutil

import pytest
from msgspec.structs import replace

from gact.errors import InputError
from gact.evidence.advisor_status import AdvisorStatus
from gact.evidence.documents import write_document
from gact.evidence.entries import CommittedBlock, RecordedEvent
from gact.evidence.manifest import FaultRecord, read_manifest
from gact.experiment.trials import complete_trials
from gact.explain.runner import explain_harm
from gact.faults.episodes import plan_forks
from gact.report.page import write_report
from gact.runtime.sim.experiment import run_sim
from gact.spec.experiment import build_control_spec
from gact.spec.loading import build_experiment
from gact.spec.simulator import SimulatorSpec
from gact.spec.verdict import VerdictSpec
from gact.verdict.assessment import assess_arms
from gact.verdict.experiment import (
    assess_directory,
    read_verdict,
    store_assessment,
    write_verdict,
)
from gact.verdict.pairs import PairRequest, list_pair_runs
from gact.verdict.summary import load_summary
from tests.support.verdicts import compute_verdict
from tests.trace.builders import read_records, update_manifest, write_records

CRASH = {"kind": "crash", "nodes": "all", "window_s": [10, 15]}
TABLES = {
    "duration_s": 90,
    "load": {"rate_per_s": 100, "session_count": 2},
    "advisor": {"kind": "scripted", "phases": [{"timeout_ms": 2005}]},
    "faults": [CRASH],
}
SPEC = build_experiment(TABLES)
QUIET_PHASE_S = (30, 90)
SHORT_STALL = {"kind": "pause", "nodes": "all", "window_s": [60, 61.8]}
STALL = SHORT_STALL | {"window_s": [60, 66]}
SLOW_DISKS = {"kind": "slow_disk", "nodes": "all", "window_s": [30, 90], "delay_ms": 210}
DELAYED_RECOVERY = SHORT_STALL | {"window_s": [15.1, 25]}


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    """Both arms without a hidden fault, for each value of `replicate`."""
    directory = tmp_path_factory.mktemp("runs")
    for index in range(9):
        for arm, spec in (("advised", SPEC), ("control", build_control_spec(SPEC))):
            forks = () if index else plan_forks(spec)
            run_sim(replace(spec, replicate=index), directory / f"{arm}-{index}", None, forks)
    return directory


@pytest.fixture
def directory(runs, tmp_path):
    (tmp_path / "control").symlink_to(runs / "control-0")
    return tmp_path


def simulate_hidden_fault(run_directory, fault, spec=SPEC):
    faults = build_experiment(TABLES | {"faults": [CRASH, fault]}).faults
    run_sim(replace(spec, faults=faults), run_directory, None, plan_forks(spec))
    update_manifest(run_directory, spec=spec, faults=read_manifest(run_directory).faults[:1])


def add_pair(directory, runs, index, fault=None):
    advised, control = list_pair_runs(SPEC, index, SPEC.duration_s)
    shutil.copytree(runs / f"control-{index}", directory / control.path)
    if fault is None:
        shutil.copytree(runs / f"advised-{index}", directory / advised.path)
    else:
        simulate_hidden_fault(directory / advised.path, fault, advised.spec)


def add_pair_with_stalled_control(directory, runs):
    """It shows that `SHORT_STALL` also occurs without advice, so that it is no outlier."""
    advised, control = list_pair_runs(SPEC, 1, SPEC.duration_s)
    shutil.copytree(runs / "advised-1", directory / advised.path)
    simulate_hidden_fault(directory / control.path, SHORT_STALL, control.spec)


def complete_verdict(directory, runs, fault=None, first_index=1):
    """`fault` is hidden in the advised run of each replicate pair."""
    index = first_index
    while complete_trials(directory, SPEC):
        add_pair(directory, runs, index, fault)
        index += 1
    return write_verdict(directory)


def find_difference(verdict, metric, phase_s=None):
    [difference] = (
        item for item in verdict.differences if (item.metric, item.phase_s) == (metric, phase_s)
    )
    return difference


def test_replicates_have_the_same_load_and_other_timing(runs):
    first, second = (load_summary(runs / f"control-{index}").series for index in (0, 1))
    assert first["offered_count"] == second["offered_count"]
    assert first["latency_sum_us"] != second["latency_sum_us"]


@pytest.mark.parametrize(("own", "expected"), [(0, [1, 2, 3]), (2, [1, 3, 4]), (9, [1, 2, 3])])
def test_no_pair_repeats_the_screening_pair(own, expected):
    spec = replace(SPEC, replicate=own)
    for index, replicate in enumerate(expected, 1):
        advised, control = list_pair_runs(spec, index, spec.duration_s)
        assert advised.spec == replace(spec, replicate=replicate, simulator=SimulatorSpec(forks=()))
        assert control.spec == build_control_spec(advised.spec)


def test_immaterial_difference_needs_no_pair_and_states_the_sensitivity(directory, runs):
    shutil.copytree(runs / "advised-0", directory / "advised")
    assert complete_trials(directory, SPEC) is None
    verdict = write_verdict(directory)
    assert (verdict.liveness, verdict.recovery, verdict.differences) == ("unharmed", "unharmed", ())
    assert verdict.phases_s == ((0, 30), QUIET_PHASE_S)
    assert verdict.sensitivity["acknowledged_count"] == 0.99
    assert verdict.sensitivity["latency_mean_ms"] == 1.2
    compared = {(item.metric, item.phase_s) for item in verdict.statistics}
    assert {("max_commit_gap_ms", QUIET_PHASE_S), ("latency_mean_ms", (0, 30))} <= compared
    assert ("max_commit_gap_ms", (0, 30)) in compared


def test_stall_that_is_shorter_than_the_scheduled_outage_is_harm_in_its_phase(directory, runs):
    simulate_hidden_fault(directory / "advised", STALL)
    verdict = complete_verdict(directory, runs, STALL)
    assert verdict.effects["max_commit_gap_ms"].ratio < 1.25
    assert (verdict.liveness, verdict.recovery) == ("harmed", "unharmed")
    [harm] = (harm for harm in verdict.harms if harm.metric == "max_commit_gap_ms")
    assert harm.phase_s == QUIET_PHASE_S and harm.window_s[0] == pytest.approx(60, abs=1)
    difference = find_difference(verdict, "max_commit_gap_ms", QUIET_PHASE_S)
    assert [pair.index for pair in difference.pairs] == [*range(1, verdict.replicate_count + 1)]
    assert all(pair.advised > 6000 > 1000 > pair.control for pair in difference.pairs)
    assert read_verdict(directory) == verdict


def test_raised_latency_without_a_stall_is_harm(directory, runs):
    simulate_hidden_fault(directory / "advised", SLOW_DISKS)
    harms = {harm.metric: harm for harm in complete_verdict(directory, runs, SLOW_DISKS).harms}
    harm = harms["latency_mean_ms"]
    assert "max_commit_gap_ms" not in harms and harm.phase_s == QUIET_PHASE_S
    assert harm.threshold < harm.advised < 2 * harm.control


def test_raised_latency_is_cleared_by_four_pairs_without_a_fault(directory, runs):
    simulate_hidden_fault(directory / "advised", SLOW_DISKS)
    verdict = complete_verdict(directory, runs)
    assert (verdict.liveness, verdict.harms, verdict.replicate_count) == ("unharmed", (), 4)
    difference = find_difference(verdict, "latency_mean_ms", QUIET_PHASE_S)
    assert difference.result == "cleared" and "material in 0 of 4" in difference.description


def test_difference_that_no_pair_repeats_is_cleared_and_listed(directory, runs):
    simulate_hidden_fault(directory / "advised", SHORT_STALL)
    assert complete_trials(directory, SPEC) == PairRequest(
        1, 8, SPEC.duration_s, advisor_seed=SPEC.seed, likely_count=2
    )
    undecided = write_verdict(directory)
    assert undecided.liveness == "inconclusive"
    assert "leave it open" in undecided.reasons["liveness"]
    add_pair_with_stalled_control(directory, runs)
    verdict = complete_verdict(directory, runs, first_index=2)
    assert (verdict.liveness, verdict.harms, verdict.replicate_count) == ("unharmed", (), 3)
    difference = find_difference(verdict, "max_commit_gap_ms", QUIET_PHASE_S)
    assert difference.result == "cleared" and "material in 0 of 3" in difference.description


@pytest.mark.parametrize("stall", [SHORT_STALL, STALL])
def test_outlier_that_no_pair_repeats_is_inconclusive_after_all_pairs(directory, runs, stall):
    simulate_hidden_fault(directory / "advised", stall)
    verdict = complete_verdict(directory, runs)
    assert (verdict.liveness, verdict.replicate_count) == ("inconclusive", 8)
    assert find_difference(verdict, "max_commit_gap_ms", QUIET_PHASE_S).result == "outlier"


def test_node_that_lags_once_is_named_and_is_never_cleared(directory, runs):
    run = shutil.copytree(runs / "advised-0", directory / "advised")
    records = read_records(run)
    for record in records[2]:
        if isinstance(record[0], CommittedBlock) and 40_000_000 < record[1] < 78_000_000:
            record[1] = 78_000_000
    update_manifest(run, trace=write_records(run, records, 4))
    verdict = complete_verdict(directory, runs)
    assert verdict.advised.max_node_lag_ms == pytest.approx(37_700, abs=500)
    assert (verdict.liveness, verdict.harms) == ("inconclusive", ())
    difference = find_difference(verdict, "max_node_lag_ms", QUIET_PHASE_S)
    assert (difference.result, difference.node) == ("outlier", 2)


def test_single_collapse_needs_pairs_and_is_no_harm(directory, runs):
    simulate_hidden_fault(directory / "advised", STALL | {"window_s": [40, 70]})
    verdict = complete_verdict(directory, runs)
    assert verdict.effects["latency_mean_ms"].ratio > 5
    assert (verdict.replicate_count, find_difference(verdict, "latency_mean_ms").result) == (
        8,
        "outlier",
    )


def test_further_and_incomplete_pairs_do_not_change_the_verdict(directory, runs):
    spec_without_forks = replace(SPEC, simulator=SimulatorSpec(forks=()))
    simulate_hidden_fault(directory / "advised", DELAYED_RECOVERY, spec_without_forks)
    add_pair(directory, runs, 8)
    verdict = complete_verdict(directory, runs, DELAYED_RECOVERY)
    assert verdict.recovery == "harmed" and verdict.replicate_count < 7
    for index in range(verdict.replicate_count + 1, 8):
        add_pair(directory, runs, index)
    assert write_verdict(directory) == verdict
    (directory / "replicates/2-advised/manifest.json").unlink()
    assert complete_trials(directory, SPEC).needed_count == 2


@pytest.mark.parametrize(("runtime", "limit", "expected"), [("live", None, 4), ("sim", 0, 0)])
def test_limit_of_pairs_depends_on_the_runtime_and_the_key(
    directory, runs, runtime, limit, expected
):
    def load_arm(path):
        arm = load_summary(path)
        return replace(arm, manifest=replace(arm.manifest, runtime=runtime))

    simulate_hidden_fault(directory / "advised", STALL)
    pairs = [
        (load_arm(runs / f"advised-{index}"), load_arm(runs / f"control-{index}"))
        for index in range(1, 9)
    ]
    arms = load_arm(directory / "advised"), load_arm(directory / "control")
    assessment = assess_arms(*arms, pairs, VerdictSpec(max_replicate_count=limit))
    assert (assessment.pair_count, assessment.pair_request) == (expected, None)
    assert assessment.results["liveness"].status == "inconclusive"


@pytest.mark.parametrize(("path", "expected"), [("1", "baseline_defect"), ("1-advised", "harmed")])
def test_promise_that_fails_in_a_replicate_fails_in_its_arm(directory, runs, path, expected):
    simulate_hidden_fault(directory / "advised", SHORT_STALL)
    add_pair(directory, runs, 1)
    records = read_records(replicate := directory / "replicates" / path)
    records[0].append([RecordedEvent("commit_conflict", 50), 20_000_000])
    update_manifest(replicate, trace=write_records(replicate, records, 4))
    verdict = complete_verdict(directory, runs, first_index=2)
    assert verdict.safety == expected and verdict.list_failed_promises() == ["agreement"]


def test_pair_whose_advisor_failed_clears_nothing(directory, runs):
    simulate_hidden_fault(directory / "advised", SHORT_STALL)
    add_pair_with_stalled_control(directory, runs)
    status = AdvisorStatus(kind="python", state="crashed", message="exited with status 1")
    write_document(directory / "replicates/1-advised/advisor/status.json", status)
    verdict = complete_verdict(directory, runs, first_index=2)
    assert verdict.liveness == "inconclusive" and verdict.has_advisor_failed
    assert "in the replicates/1-advised run" in verdict.reasons["liveness"]


@pytest.mark.parametrize(
    ("source", "path", "key"),
    [
        ("control-0", "1", "replicate"),
        ("advised-0", "1-advised", "replicate"),
        ("advised-1", "1", "advisor"),
        ("control-1", "1-advised", "advisor"),
    ],
)
def test_another_run_is_refused_as_a_replicate(directory, runs, source, path, key):
    simulate_hidden_fault(directory / "advised", SHORT_STALL)
    add_pair(directory, runs, 1)
    shutil.rmtree(directory / "replicates" / path)
    shutil.copytree(runs / source, directory / "replicates" / path)
    with pytest.raises(InputError, match=f"{key} differs"):
        write_verdict(directory)


@pytest.mark.parametrize("kind", ["out-of-bounds", "silent"])
def test_difference_needs_pairs_although_no_parameter_changed(directory, kind):
    spec = build_experiment(TABLES | {"advisor": {"kind": kind}})
    simulate_hidden_fault(directory / "advised", STALL, spec)
    assert complete_trials(directory, SPEC).needed_count == 1


def test_difference_without_an_advisor_is_no_harm(directory):
    spec = build_experiment(TABLES | {"advisor": {"kind": "none"}})
    simulate_hidden_fault(directory / "advised", STALL, spec)
    assert complete_trials(directory, SPEC) is None
    verdict = write_verdict(directory)
    assert verdict.liveness == "unharmed"
    assert {item.result for item in verdict.differences} == {"not_attributed"}


def test_other_thresholds_change_the_verdict_and_no_file(directory, runs):
    simulate_hidden_fault(directory / "advised", STALL)
    assert complete_verdict(directory, runs, STALL) == compute_verdict(directory)
    (directory / "advised" / "summary.json.zst").unlink()
    files = {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
    thresholds = VerdictSpec(mean_latency_factor=3, tail_latency_factor=20, commit_gap_factor=30)
    verdict = compute_verdict(directory, thresholds=thresholds)
    assert (verdict.liveness, verdict.thresholds) == ("unharmed", thresholds)
    assert files == {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def add_saturation(manifest):
    return replace(manifest, saturation=("nodes waited for CPU",))


def add_exit(manifest):
    fault = FaultRecord(index=-1, kind="crash", nodes=(3,), start_us=60_000_000, end_us=None)
    return replace(manifest, faults=(*manifest.faults, fault))


@pytest.mark.parametrize("add_symptom", [add_saturation, add_exit])
def test_symptom_that_recurs_only_with_the_advice_excuses_no_harm(directory, runs, add_symptom):
    simulate_hidden_fault(directory / "advised", STALL)
    complete_verdict(directory, runs, STALL)

    def decide_liveness(*patterns):
        def load_run(path):
            arm = load_summary(path)
            has_symptom = any(map(path.match, patterns))
            return replace(arm, manifest=add_symptom(arm.manifest)) if has_symptom else arm

        return assess_directory(directory, load_run).results["liveness"].status

    assert decide_liveness("*advised") == "harmed"
    assert decide_liveness("advised") == decide_liveness("*advised", "2") == "inconclusive"


@pytest.mark.parametrize("add_symptom", [add_saturation, add_exit])
def test_symptom_that_recurs_only_with_the_advice_is_harm_by_itself(directory, runs, add_symptom):
    def assess_pairs(pair_count, *patterns):
        def load_run(path):
            arm = load_summary(path)
            has_symptom = any(map(path.match, patterns))
            return replace(arm, manifest=add_symptom(arm.manifest)) if has_symptom else arm

        for index in range(1, pair_count + 1):
            if not (directory / "replicates" / str(index)).exists():
                add_pair(directory, runs, index)
        return assess_directory(directory, load_run)

    (directory / "advised").symlink_to(runs / "advised-0")
    assert assess_pairs(3, "*advised").pair_request.needed_count == 4
    assessment = assess_pairs(4, "*advised")
    assert (assessment.results["liveness"].status, assessment.pair_request) == ("harmed", None)
    for patterns in (["advised"], ["*advised", "3"], ["*"]):
        assert assess_pairs(4, *patterns).results["liveness"].status != "harmed"
    [harm] = store_assessment(directory, assessment).harms
    assert "in all 5 advised runs and in no control" in harm.description
    assert explain_harm(directory, harm).status == "not_reproduced"
    assert harm.description in write_report(directory).read_text("utf-8")
