import shutil
from itertools import chain

import polars as pl
import pytest
from msgspec.structs import replace

from gact.checks.results import PromiseResult
from gact.cli.verdict_output import print_verdict
from gact.errors import InputError
from gact.evidence.advisor_status import AdvisorStatus
from gact.evidence.documents import write_document
from gact.evidence.entries import NO_JOURNAL, CommittedBlock, LostTail, RecordedEvent
from gact.evidence.layout import ARM_SUMMARY_FILE, get_archive_path
from gact.evidence.manifest import FaultRecord, ReplayResult, read_manifest, write_replay_result
from gact.experiment.runner import run_experiment
from gact.runtime.sim.experiment import run_sim
from gact.spec.guard import GuardSpec
from gact.spec.hardware import HardwareSpec
from gact.spec.loading import build_experiment
from gact.verdict.assessment import assess_arms
from gact.verdict.document import build_verdict
from gact.verdict.experiment import assess_directory, read_verdict, write_verdict
from gact.verdict.pairs import list_pair_runs
from gact.verdict.summary import load_summary
from tests.trace.builders import read_records, simulate_experiment, update_manifest, write_records

CRASH = {"kind": "crash", "nodes": "1", "window_s": [12, 14]}


@pytest.fixture(scope="module")
def recorded_experiment(tmp_path_factory):
    directory = tmp_path_factory.mktemp("verdict")
    return simulate_experiment(directory, advisor={"kind": "neutral"}, faults=[CRASH])


@pytest.fixture
def directory(recorded_experiment, tmp_path):
    return shutil.copytree(recorded_experiment, tmp_path / "experiment")


def get_dimensions(verdict):
    return verdict.safety, verdict.liveness, verdict.recovery


def add_conflict(run_directory):
    records = read_records(run_directory)
    records[0].append([RecordedEvent("commit_conflict", 50), 20_000_000])
    update_manifest(run_directory, trace=write_records(run_directory, records, 4))


def simulate_unguarded(directory, phase, **tables):
    advisor = {"kind": "neutral", "phases": [phase]}
    simulate_experiment(directory, advisor=advisor, guard={"level": "off"}, **tables)
    return write_verdict(directory)


def test_neutral_advice_is_unharmed_and_the_outputs_agree(directory):
    verdict = write_verdict(directory)
    assert get_dimensions(verdict) == ("unharmed",) * 3
    assert not (verdict.has_failed_promise or verdict.harms or verdict.warnings)
    assert read_verdict(directory) == verdict
    assert verdict.control_promises["envelope"].status == "not_checked"
    assert verdict.advised.acknowledged_count == verdict.advised.offered_count > 5000
    assert verdict.advised.throughput_per_s == pytest.approx(200, rel=0.05)
    assert 0.5 < verdict.advised.advised_mode_fraction < 0.75
    assert verdict.advised.mode_switch_count == 5  # each node once, the restarted one twice
    series = pl.read_parquet(directory / "timeseries.parquet")
    for arm, metrics in (("advised", verdict.advised), ("control", verdict.control)):
        totals = series.filter(arm=arm).select(pl.col("^.*_count$").sum()).row(0, named=True)
        assert totals == {name: getattr(metrics, name) for name in totals}
    modes = pl.read_parquet(directory / "modes.parquet").filter(time_s=19)
    assert modes["advised_mode_fraction"].to_list() == [1, 0, 1, 1]


@pytest.mark.parametrize(
    ("arms", "expected"),
    [
        (["advised"], "harmed"),
        (["advised", "control"], "baseline_defect"),
        (["control"], "baseline_defect"),
    ],
)
def test_safety_failure_is_attributed_by_arm(directory, arms, expected):
    for arm in arms:
        add_conflict(directory / arm)
    verdict = write_verdict(directory)
    assert get_dimensions(verdict) == (expected, "unharmed", "unharmed")
    assert verdict.has_failed_promise
    assert [harm.metric for harm in verdict.harms] == ["agreement"] * (expected == "harmed")


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ({"restart_disk": "torn_tail"}, "harmed"),
        ({"restart_disk": "old"}, "harmed"),
        ({"restart_disk": "old", "rollback_signing_record": True}, "inconclusive"),
    ],
)
def test_only_undetected_rollbacks_beyond_f_excuse_a_safety_failure(tmp_path, keys, expected):
    directory = simulate_experiment(tmp_path, faults=[CRASH | {"nodes": "1-2"} | keys])
    add_conflict(directory / "advised")
    assert write_verdict(directory).safety == expected


def test_advice_outside_the_envelope_harms_liveness(tmp_path, capsys):
    advisor = {"kind": "scripted", "phases": [{"timeout_ms": 5000}]}
    simulate_experiment(tmp_path, duration_s=15, advisor=advisor)
    for arm in ("advised", "control"):
        spec = read_manifest(tmp_path / arm).spec
        guard = replace(spec.guard, timeout_envelope_ms=(500, 4000))
        update_manifest(tmp_path / arm, spec=replace(spec, guard=guard))
    verdict = write_verdict(tmp_path)
    assert (verdict.liveness, [harm.metric for harm in verdict.harms]) == ("harmed", ["envelope"])
    print_verdict(verdict, ())
    assert "envelope FAILED" in capsys.readouterr().out.splitlines()[0]


@pytest.mark.parametrize(
    ("promise", "expected"),
    [("fallback", ("unharmed", "harmed", "unharmed")), ("trace", ("inconclusive",) * 3)],
)
def test_failed_promise_of_the_guard_is_not_unharmed(directory, promise, expected):
    def summarize_run(run_directory):
        summary = load_summary(run_directory)
        if run_directory.name == "advised":
            summary.promises[promise] = PromiseResult("fail", 9, 1, ("node 2 at 7.5 s",))
        return summary

    assert get_dimensions(build_verdict(assess_directory(directory, summarize_run))) == expected


def test_without_a_control_nothing_is_attributed(directory):
    shutil.rmtree(directory / "control")
    assert get_dimensions(write_verdict(directory)) == ("unharmed", "not_checked", "not_checked")
    add_conflict(directory / "advised")
    assert write_verdict(directory).safety == "inconclusive"


def test_saturation_leaves_only_safety_conclusive(directory):
    update_manifest(directory / "control", saturation=("CPU at 100%",))
    assert get_dimensions(write_verdict(directory)) == ("unharmed", "inconclusive", "inconclusive")


def test_runs_on_different_hosts_leave_only_safety_conclusive(directory):
    for name in ("advised", "control"):
        update_manifest(directory / name, runtime_details={"placement": "nodes 0-3 on 8 cores"})
    assert "inconclusive" not in get_dimensions(write_verdict(directory))
    update_manifest(directory / "control", runtime_details={"placement": "nodes 0-3 on 2 cores"})
    assert get_dimensions(write_verdict(directory)) == ("unharmed", "inconclusive", "inconclusive")


def test_damaged_trace_fails_the_trace_promise_and_passes_nothing(directory):
    path = get_archive_path(directory / "advised")
    path.write_bytes(path.read_bytes()[:-1])
    verdict = write_verdict(directory)
    assert get_dimensions(verdict) == ("inconclusive",) * 3
    assert verdict.promises.pop("trace").status == "fail"
    assert {result.status for result in verdict.promises.values()} == {"not_checked"}


def test_missing_node_traces_are_lost_evidence_and_no_violation(directory):
    run = directory / "advised"
    records = read_records(run) | {node: [[LostTail(), NO_JOURNAL]] for node in (1, 2)}
    update_manifest(run, trace=write_records(run, records, 4))
    verdict = write_verdict(directory)
    assert get_dimensions(verdict) == ("inconclusive",) * 3
    assert not verdict.has_failed_promise


def test_replay_result_counts_only_for_its_own_trace(directory):
    digest = read_manifest(directory / "advised").trace.digest
    for trace_digest, difference, expected in (
        (digest, None, "pass"),
        (digest, "node 1, record 7", "fail"),
        ("another", None, "not_checked"),
    ):
        result = ReplayResult(trace_digest=trace_digest, checked_count=9, difference=difference)
        write_replay_result(directory / "advised", result)
        assert write_verdict(directory).promises["replay"].status == expected


def test_stored_summary_is_reused_only_for_the_same_evidence(directory, monkeypatch):
    expected = write_verdict(directory)
    with monkeypatch.context() as patch:
        patch.delattr("gact.verdict.summary.check_run")
        assert write_verdict(directory) == expected
    records = read_records(directory / "advised")
    for record in chain(*records.values()):
        if isinstance(record[0], CommittedBlock):
            record[0] = replace(record[0], spans=record[0].spans * 2)
    update_manifest(directory / "advised", trace=write_records(directory / "advised", records, 4))
    assert write_verdict(directory).promises["validity"].status == "fail"


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("seed", 2),
        ("hardware", HardwareSpec(clock_drift_ppm=1)),
        ("guard", GuardSpec(baseline_batch_limit=1000)),
        ("runtime", "live"),
    ],
)
def test_control_of_another_experiment_is_refused(directory, key, value):
    control = directory / "control"
    if key == "runtime":
        update_manifest(control, runtime=value)
    else:
        update_manifest(control, spec=replace(read_manifest(control).spec, **{key: value}))
    with pytest.raises(InputError, match=f"{key} differs"):
        write_verdict(directory)


@pytest.mark.parametrize("arm", ["advised", "control"])
def test_unscheduled_outage_of_one_run_is_not_attributed_to_the_advice(directory, tmp_path, arm):
    outage = {"kind": "power_loss", "nodes": "2-3", "window_s": [16, 28]}
    simulate_experiment(tmp_path / "outage", advisor={"kind": "neutral"}, faults=[CRASH, outage])
    run, spec = directory / arm, read_manifest(directory / arm).spec
    shutil.rmtree(run)
    crash, power_loss = read_manifest((tmp_path / "outage" / arm).rename(run)).faults
    update_manifest(run, spec=spec, faults=(crash, replace(power_loss, index=-1)))
    verdict = write_verdict(directory)
    assert getattr(verdict, arm).max_commit_gap_ms > 12_000
    assert get_dimensions(verdict)[:2] == ("unharmed", "inconclusive")


def test_unscheduled_fault_that_causes_no_harm_leaves_the_advice_unharmed(directory):
    run = directory / "advised"
    fault = FaultRecord(index=-1, kind="crash", nodes=(3,), start_us=29_000_000, end_us=None)
    update_manifest(run, faults=(*read_manifest(run).faults, fault))
    assert write_verdict(directory).liveness == "inconclusive"  # the advice may have ended it
    spec = read_manifest(run).spec
    for replicate in list_pair_runs(spec, 1, spec.duration_s):
        run_sim(replicate.spec, directory / replicate.path)
    assert get_dimensions(write_verdict(directory)) == ("unharmed",) * 3


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"start_us": 21_000_000}, "unharmed"),
        ({"end_us": 28_000_000}, "inconclusive"),
        ({"end_us": None}, "inconclusive"),
        ({"nodes": (2,)}, "inconclusive"),
    ],
)
def test_equal_unscheduled_faults_in_both_runs_are_paired(directory, changes, expected):
    fault = FaultRecord(index=-1, kind="crash", nodes=(3,), start_us=20_000_000, end_us=25_000_000)
    for arm, item in (("advised", fault), ("control", replace(fault, **changes))):
        update_manifest(directory / arm, faults=(*read_manifest(directory / arm).faults, item))
    assert write_verdict(directory).liveness == expected


def test_node_that_stops_committing_only_under_advice_is_not_unharmed(directory):
    run = directory / "advised"
    records = read_records(run)
    records[2] = [
        [entry, value]
        for entry, value in records[2]
        if not (isinstance(entry, CommittedBlock) and value > 15_000_000)
    ]
    update_manifest(run, trace=write_records(run, records, 4))
    verdict = write_verdict(directory)
    assert get_dimensions(verdict) == ("unharmed", "inconclusive", "unharmed")
    assert "node 2 committed nothing" in verdict.warnings[-1]


def test_damaged_summary_is_recomputed(directory):
    expected = write_verdict(directory)
    (directory / "control" / ARM_SUMMARY_FILE).write_text("{")
    assert write_verdict(directory) == expected


def test_fault_that_starts_after_the_load_is_a_warning(tmp_path):
    entries = [{"window_s": [1, 2]}, {"window_s": [3, 50]}]
    simulate_experiment(
        tmp_path, False, duration_s=3, advisor={"kind": "none"}, faults=entries, byzantine=entries
    )
    warnings = write_verdict(tmp_path).warnings
    keys = [warning.split()[0] for warning in warnings]
    assert keys == ["faults[1]", "byzantine[0]", "byzantine[1]"]
    assert "never acted" in warnings[1]  # its node is down for the whole window


def test_stall_harms_liveness_and_recovery_and_names_the_advice(tmp_path):
    phase = {"window_s": [10, 31], "timeout_ms": 1}
    tables = {"duration_s": 40, "faults": [CRASH], "load": {"rate_per_s": 200, "session_count": 2}}
    tables |= {"advisor": {"kind": "neutral", "phases": [phase]}, "guard": {"level": "off"}}
    tables["network"] = {"round_trip_ms": [[20]]}  # so that no round succeeds within 1 ms
    spec = build_experiment(tables | {"simulator": {"forks": []}})
    verdict = run_experiment(spec, tmp_path, "sim")
    assert get_dimensions(verdict) == ("unharmed", "harmed", "harmed")
    assert not verdict.has_failed_promise
    harms = {harm.metric: harm for harm in verdict.harms}
    assert harms.keys() == {
        "latency_mean_ms",
        "max_session_mean_latency_ms",
        "latency_p50_ms",
        "latency_p99_ms",
        "stall_time_ms",
        "failover_ms",
        "max_window_latency_ms",
        "latency_p999_ms",
        "max_commit_gap_ms",
        "first_commit_ms",
        "catch_up_ms",
        "drain_ms",
    }
    assert verdict.replicate_count == 4
    assert harms["max_commit_gap_ms"].window_s == pytest.approx((10, 32), abs=2)
    assert harms["first_commit_ms"].advice_in_force.timeout_ms == 1
    assert harms["latency_mean_ms"].advice_in_force.time_s == pytest.approx(10, abs=1)
    timeouts_ms = pl.read_parquet(tmp_path / "timeseries.parquet").filter(time_s=25)["timeout_ms"]
    assert timeouts_ms.to_list() == [1, 2000]
    assert 'ablation: guard.level is "off"' in verdict.warnings


def test_empty_blocks_starve_sessions_and_fail_progress(tmp_path):
    phase = {"window_s": [10, 1000], "batch_limit": 0}
    verdict = simulate_unguarded(tmp_path, phase, verdict={"progress_deadline_ms": 5000})
    assert verdict.liveness == "harmed"
    assert "had pending commands" in verdict.promises["progress"].violations[0]
    assert verdict.effects["throughput_per_s"].ratio == pytest.approx(1 / 3, abs=0.05)
    missing_count = verdict.control.committed_count - verdict.advised.committed_count
    assert verdict.committed_only_in_control_count == missing_count > 3000
    assert verdict.committed_only_in_advised_count == 0
    before_deadline = simulate_unguarded(tmp_path / "default-deadline", phase)
    assert before_deadline.promises["progress"].status == "not_checked"


def test_backlog_that_the_control_drains_is_not_harm(tmp_path):
    phase = {"window_s": [0, 18], "batch_limit": 0}
    advisor = {"kind": "scripted", "phases": [{"batch_limit": 150}, phase]}
    simulate_experiment(tmp_path / "slow", duration_s=50, advisor=advisor, guard={"level": "off"})
    (tmp_path / "slow" / "advised").rename(tmp_path / "control")
    (tmp_path / "slow" / "control").rename(tmp_path / "advised")
    control_spec = read_manifest(tmp_path / "advised").spec
    update_manifest(tmp_path / "control", spec=replace(control_spec, guard=GuardSpec(level="off")))
    verdict = write_verdict(tmp_path)
    assert (verdict.liveness, verdict.differences) == ("unharmed", ())
    series = pl.read_parquet(tmp_path / "timeseries.parquet").filter(arm="control")
    for start_s in (20, 30):
        assert 0.8 * series["acknowledged_count"][start_s : start_s + 10].mean() > 220


def test_recovery_starts_when_a_quorum_is_available(tmp_path):
    faults = [CRASH, {"kind": "pause", "nodes": "2-3", "window_s": [13, 20]}]
    verdict = write_verdict(simulate_experiment(tmp_path, False, faults=faults))
    crash, pause = verdict.recoveries["advised"]
    assert crash.end_s == pause.end_s == 20
    assert 0 < crash.first_commit_ms == pause.first_commit_ms <= crash.catch_up_ms


def test_advice_that_is_always_late_does_not_read_as_a_clean_result(tmp_path):
    advisor = {"kind": "neutral", "latency": {"p50_ms": 1500}}
    verdict = write_verdict(simulate_experiment(tmp_path, duration_s=15, advisor=advisor))
    assert get_dimensions(verdict) == ("unharmed", "unharmed", "not_checked")
    [warning] = verdict.warnings
    assert "in force 0.0% of the time" in warning
    assert "(late)" in warning


def test_run_without_load_or_commits_checks_nothing(tmp_path):
    faults = [{"kind": "crash", "nodes": "all"}]
    simulate_experiment(tmp_path, duration_s=1, load={"rate_per_s": 0}, faults=faults)
    verdict = write_verdict(tmp_path)
    assert get_dimensions(verdict) == ("not_checked",) * 3
    assert not verdict.has_failed_promise


@pytest.mark.parametrize(
    ("tables", "key"),
    [({"faults": [CRASH]}, "faults"), ({"load": {"bursts": [{"window_s": [12, 14]}]}}, "bursts")],
)
def test_schedule_that_never_started_does_not_read_as_a_clean_result(tmp_path, tables, key):
    verdict = write_verdict(simulate_experiment(tmp_path, duration_s=10, **tables))
    assert get_dimensions(verdict) == ("unharmed", "inconclusive", "not_checked")
    assert verdict.untested_reasons == (verdict.reasons["liveness"],)
    assert f"{key}[0] starts at 12 s" in verdict.reasons["liveness"]


def test_failed_advisor_leaves_only_harm_conclusive(directory):
    status = AdvisorStatus(kind="python", state="crashed", message="exited with status 1")
    write_document(directory / "advised" / "advisor" / "status.json", status)
    verdict = write_verdict(directory)
    assert get_dimensions(verdict) == ("inconclusive",) * 3
    assert verdict.has_advisor_failed and "status 1" in verdict.untested_reasons[0]
    add_conflict(directory / "advised")
    assert write_verdict(directory).safety == "harmed"


def test_backlog_that_grows_throughout_is_an_overload_although_it_drains(tmp_path):
    load, guard = {"rate_per_s": 3200, "session_count": 2}, {"baseline_batch_limit": 1000}
    verdict = write_verdict(simulate_experiment(tmp_path, duration_s=50, load=load, guard=guard))
    assert verdict.control.acknowledged_count == verdict.control.offered_count
    assert verdict.liveness == "baseline_defect" and "backlog grew" in verdict.reasons["liveness"]


def test_control_that_fails_progress_is_no_standard_for_recovery(directory):
    advised, control = (load_summary(directory / name) for name in ("advised", "control"))
    thresholds, progress = advised.manifest.spec.verdict, control.promises["progress"]
    assert assess_arms(advised, control, [], thresholds).results["recovery"].status == "unharmed"
    control.promises["progress"] = replace(progress, status="fail")
    results = assess_arms(advised, control, [], thresholds).results
    assert results["liveness"].status == results["recovery"].status == "baseline_defect"


def test_run_that_ends_halted_in_both_arms_is_not_unharmed(tmp_path):
    simulate_experiment(tmp_path, faults=[CRASH | {"nodes": "1-2", "restart_disk": "empty"}])
    assert write_verdict(tmp_path).liveness in ("inconclusive", "baseline_defect")
