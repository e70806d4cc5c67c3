import json
import shutil

import pytest
import tomli_w
from msgspec.structs import replace

import gact
from gact.errors import EvidenceError, InputError
from gact.evidence.manifest import read_manifest
from gact.experiment.recheck import recheck_experiment
from gact.explain.measures import measure_harm
from gact.explain.results import read_explanation
from gact.explain.runner import explain_harm
from gact.report.ranking import rank_harms
from gact.spec.loading import build_experiment
from gact.verdict.experiment import read_verdict
from gact.verdict.metrics import build_metrics
from tests.campaign.support import read_files, run_gact
from tests.runtime.sim.runs import LIGHT_LOAD

HARMLESS = {"timeout_ms": 2100, "batch_limit": 40_000, "peers": "healthy"}
STALL = {
    "cluster": {"leader_schedule": "round-robin"},  # dead nodes lead
    "duration_s": 60,
    "load": LIGHT_LOAD,
    "guard": {"level": "off"},
    "advisor": {
        "kind": "scripted",
        "phases": [HARMLESS, HARMLESS | {"batch_limit": 0, "window_s": [35, 50]}],
    },
}
ADVISOR = """
import gact

class Advisor(gact.Advisor):
    def advise(self, observation):
        timeout_ms = 20_000 if 10e6 < observation.time_us < 25e6 else 2100
        return [
            {"nodes": [0, 1], "timeout_ms": 2100, "batch_limit": 40_000},
            {"nodes": 2, "timeout_ms": timeout_ms, "peers": [1]},
        ]
"""


def run_and_explain(directory, table, metric=None, **options):
    spec = build_experiment(table)
    verdict = gact.run_experiment(spec, directory, "sim")
    harms = (harm for harm in rank_harms(verdict, spec) if metric in (None, harm.metric))
    return explain_harm(directory, next(harms, None), **options)


def assert_reproduces_run(directory, result):
    manifest = read_manifest(directory / "advised")
    recorded = measure_harm(directory / "advised", manifest, result.harm, result.effect.window_s)
    assert result.effect.all_hints == pytest.approx(recorded, rel=0.01)


@pytest.fixture(scope="module")
def stall_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("stall")
    gact.run_experiment(build_experiment(STALL), directory, "sim")
    return directory


def test_command_names_the_field_and_window_and_leaves_the_evidence(stall_directory):
    files = read_files(stall_directory)
    result = json.loads(run_gact("explain", stall_directory, "--json").stdout)
    effect, (start_s, end_s) = result["effect"], result["window_s"]
    assert result["fields"] == ["batch_limit"] and 33 <= start_s <= 39 and 46 <= end_s <= 52
    assert effect["only_set"] > effect["all_hints"] / 2 > 2 * effect["without_set"]
    assert result["fork_s"] > 0 and result["cost_arm_count"] <= 15
    assert 'guard.level = "off"' in result["mechanism"]["rules"]["batch-below-load"]
    assert files.items() <= read_files(stall_directory).items()
    verdict = recheck_experiment(stall_directory).verdict
    assert_reproduces_run(stall_directory, read_explanation(stall_directory, verdict))
    assert read_explanation(stall_directory, replace(verdict, trace_digest="other")) is None
    error = run_gact("explain", stall_directory, "--metric", "speed", exit_status=2).stderr
    assert "latency_mean_ms" in error


def test_every_compared_metric_can_be_measured(stall_directory):
    verdict, manifest = read_verdict(stall_directory), read_manifest(stall_directory / "advised")
    for metric in build_metrics(manifest.spec.verdict, manifest.spec):
        harm = replace(verdict.harms[0], metric=metric)
        value = measure_harm(stall_directory / "advised", manifest, harm, (0, 61))
        if expected := next((item for item in verdict.harms if item.metric == metric), None):
            assert value == pytest.approx(expected.advised, rel=0.05), metric
        else:
            assert value == pytest.approx(getattr(verdict.advised, metric, value), rel=0.05)


def test_cause_that_needs_two_fields_is_named_with_its_views(tmp_path):
    cause = {"timeout_ms": 6000, "leader_order": [5], "window_s": [15, 45]}
    table = STALL | {
        "cluster": {"node_count": 31},
        "guard": {"level": "envelope-only"},
        "faults": [{"nodes": "5"}],
        "advisor": {"kind": "scripted", "phases": [HARMLESS, HARMLESS | cause]},
    }
    result = run_and_explain(tmp_path, table, "latency_mean_ms", max_arm_count=10)
    assert result.fields == ("timeout_ms", "leader_order")
    failed = [view for view in result.mechanism.views if view.has_failed and view.was_advised]
    assert {(view.leader, view.is_leader_faulty) for view in failed} == {(5, True)}
    assert result.mechanism.rules["timeout-envelope"].startswith("let every hint through")
    assert result.cost_arm_count <= 10 and not result.is_complete


def test_external_advisor_is_explained_from_its_recorded_hints(tmp_path):
    (tmp_path / "advisor.py").write_text(ADVISOR)
    advisor = {"kind": "python", "target": f"{tmp_path}/advisor.py:Advisor"}
    table = STALL | {"advisor": advisor, "faults": [{"nodes": "3"}]}
    result = run_and_explain(tmp_path / "run", table)
    assert (result.fields, result.nodes) == (("timeout_ms",), "2")
    assert any("recorded hints" in note for note in result.notes)
    assert_reproduces_run(tmp_path / "run", result)


def test_fork_moves_back_if_the_cause_precedes_it(tmp_path):
    phases = [HARMLESS, {"timeout_ms": 70_000, "window_s": [5, 15]}]
    table = STALL | {"duration_s": 90, "advisor": {"kind": "scripted", "phases": phases}}
    verdict = gact.run_experiment(build_experiment(table | {"faults": [{}]}), tmp_path, "sim")
    harm = replace(verdict.harms[0], metric="latency_p999_ms", window_s=(55, 60))
    result = explain_harm(tmp_path, harm)
    assert (result.fork_s, result.fields) == (0, ("timeout_ms",)) and result.window_s[1] <= 16


@pytest.mark.live
def test_live_harm_that_no_simulation_shows_gets_no_cause(tmp_path, stall_directory):
    table = {"duration_s": 8, "load": LIGHT_LOAD, "verdict": {"max_replicate_count": 0}}
    gact.run_experiment(build_experiment(table), tmp_path / "live", "live")
    harm = replace(read_verdict(stall_directory).harms[0], window_s=(1, 2))
    result = explain_harm(tmp_path / "live", replace(harm, metric="latency_p999_ms"))
    assert (result.status, result.fields, result.window_s) == ("not_reproduced", (), None)
    assert "cannot be forked" in result.notes[0] and result.mechanism.description


def test_unharmed_uncontrolled_and_damaged_runs_are_not_explained(tmp_path, stall_directory):
    table = {"duration_s": 5, "load": LIGHT_LOAD}
    assert run_and_explain(tmp_path / "unharmed", table).status == "no_harm"
    gact.run_experiment(build_experiment(table), tmp_path / "alone", "sim", control=False)
    with pytest.raises(InputError, match="no control"):
        explain_harm(tmp_path / "alone", None)
    damaged = shutil.copytree(stall_directory, tmp_path / "damaged")
    (damaged / "advised" / "advisor" / "answers.jsonl.zst").unlink()
    with pytest.raises(EvidenceError, match="missing"):
        explain_harm(damaged, read_verdict(damaged).harms[0])


def test_campaign_explains_each_worst_case_once_and_reports_it(tmp_path):
    entry = {"set": STALL, "sweep": {"seed": [1, 2]}}
    path, directory = tmp_path / "campaign.toml", tmp_path / "results"
    path.write_text(tomli_w.dumps({"runtime": "sim", "experiments": [entry]}))
    run_gact("campaign", path, "-o", directory, "--workers", 2)
    (stored,) = directory.glob("experiments/*/explanation.json")
    summary, modified_ns = json.loads(stored.read_text())["summary"], stored.stat().st_mtime_ns
    assert "batch_limit" in summary and summary in (directory / "report.html").read_text()
    run_gact("campaign", path, "-o", directory)
    assert stored.stat().st_mtime_ns == modified_ns
    run_gact("report", stored.parent)
    assert summary in (stored.parent / "report.html").read_text()


@pytest.mark.parametrize(
    ("faults", "timeout_ms"),
    [
        ([{"kind": "partition", "nodes": "0-2", "window_s": [20, 33]}], 9000),
        # The longest gap with a quorum is another one than the longest gap. With a longer
        # `timeout_ms` it is a material difference of its phase, which `explain` would choose.
        (
            [
                {"kind": "partition", "nodes": "0-2", "window_s": [5, 25]},
                {"kind": "crash", "nodes": "leader", "window_s": [50, 62]},
            ],
            2500,
        ),
    ],
)
def test_commit_gap_of_the_whole_run_includes_the_time_without_a_quorum(
    tmp_path, faults, timeout_ms
):
    table = STALL | {
        "duration_s": 70,
        "cluster": {"node_count": 7},
        "verdict": {"max_replicate_count": 0},
        "advisor": {"kind": "scripted", "phases": [{"timeout_ms": timeout_ms}]},
        "faults": faults,
    }
    gact.run_experiment(build_experiment(table), tmp_path, "sim")
    output = run_gact("explain", tmp_path, "--metric", "max_commit_gap_ms", "--json").stdout
    result = json.loads(output)
    gap_ms, (start_s, end_s) = result["harm"]["advised"], result["harm"]["window_s"]
    assert gap_ms > 13_000
    assert result["effect"]["all_hints"] == pytest.approx(gap_ms, abs=1)
    assert 1000 * (end_s - start_s) == pytest.approx(gap_ms, abs=1)


def test_later_hints_that_start_another_stall_are_not_the_cause(tmp_path):
    """On a WAN no view succeeds with `timeout_ms` = 1, so the stall starts with the first hint."""
    phases = [HARMLESS, {"timeout_ms": 1, "window_s": [15, 999]}]
    advisor = {"kind": "scripted", "phases": phases}
    table = STALL | {"network": {"preset": "wan"}, "advisor": advisor}
    result = run_and_explain(tmp_path, table | {"verdict": {"max_replicate_count": 0}}, "progress")
    assert result.window_s[0] <= result.harm.window_s[0]
