"""Pairs that end after the last screened phase, decide a plug-in's metric, or run live."""

import pytest
import tomli_w
from msgspec.structs import replace

from gact.evidence.layout import get_pair_paths
from gact.evidence.manifest import read_manifest
from gact.experiment.runner import run_experiment
from gact.report.page import write_report
from gact.runtime.sim.experiment import run_sim
from gact.spec.loading import build_experiment, load_experiment
from gact.verdict.assessment import assess_arms
from gact.verdict.measurements import identify_statistic, measure_pair
from gact.verdict.pairs import PairDurations, list_pair_runs
from gact.verdict.phases import list_phases
from gact.verdict.results import PairValues
from gact.verdict.summary import load_summary
from tests.support.verdicts import compute_verdict

LONG_TIMEOUTS = {
    "load": {"rate_per_s": 100, "session_count": 2},
    "guard": {"level": "envelope-only"},
    "advisor": {"kind": "scripted", "phases": [{"timeout_ms": 6000}]},
}
# Only the phases and the recoveries can show a difference of one failed view.
TOLERANT_RUN = {"commit_gap_factor": 10, "tail_latency_factor": 10}
EARLY_CRASH = LONG_TIMEOUTS | {
    "duration_s": 240,
    "cluster": {"node_count": 16, "leader_schedule": "round-robin"},
    "verdict": TOLERANT_RUN,
    "faults": [{"kind": "crash", "nodes": "leader", "window_s": [35, 42]}],
}
LATE_FRACTION = """
class LateFraction:
    def measure_run(self, evidence):
        return 20 * (evidence.get_requests().latency_us > 5.15e6).mean()
"""


@pytest.fixture(scope="module")
def early_crash(tmp_path_factory):
    directory = tmp_path_factory.mktemp("early-crash")
    spec = build_experiment(EARLY_CRASH | {"guard": {"disabled_rules": ["leader-heartbeat"]}})
    return directory, spec, run_experiment(spec, directory, "sim")


def test_pair_ends_early_with_the_values_of_a_full_one(early_crash, tmp_path):
    directory, spec, verdict = early_crash
    assert (verdict.liveness, verdict.recovery) == ("harmed", "harmed")
    assert verdict.phases_s == ((0, 33), (33, 63), (63, 240))
    runs = list_pair_runs(spec, 1, spec.duration_s)
    for run in runs:
        assert read_manifest(directory / run.path).spec.duration_s == 93
        run_sim(run.spec, tmp_path / run.path)
    statistics = measure_pair(*(load_summary(tmp_path / run.path) for run in runs), spec.verdict)
    for item in verdict.differences:
        expected = statistics[identify_statistic(item)]
        assert PairValues(1, expected.advised, expected.control) in item.pairs


@pytest.mark.parametrize("key", ["checkers", "metrics"])
def test_pair_is_full_if_a_plugin_reads_its_evidence(early_crash, key):
    directory, spec, _ = early_crash
    advised, control = (load_summary(directory / arm) for arm in ("advised", "control"))
    spec = replace(spec, plugins=replace(spec.plugins, **{key: ("lab.py:LateFraction",)}))
    advised = replace(advised, manifest=replace(advised.manifest, spec=spec))
    request = assess_arms(replace(advised, can_fork=False), control, [], spec.verdict).pair_request
    assert request.duration_s == spec.duration_s


def test_short_pairs_decide_no_statistic_of_the_whole_run(early_crash):
    directory, spec, _ = early_crash
    verdict = compute_verdict(directory, thresholds=replace(spec.verdict, commit_gap_factor=1.25))
    [gap] = (x for x in verdict.differences if (x.metric, x.phase_s) == ("max_commit_gap_ms", None))
    assert gap.pairs == () and "; in its episode, " in gap.description
    # Without forks, only the short pairs of the phase could decide it.
    advised, control = (load_summary(directory / arm) for arm in ("advised", "control"))
    pairs = [
        tuple(load_summary(directory / x) for x in get_pair_paths(index)) for index in (1, 2, 3)
    ]
    unforked = assess_arms(replace(advised, can_fork=False), control, pairs, verdict.thresholds)
    [gap] = (x for x in unforked.differences if (x.metric, x.phase_s) == (gap.metric, None))
    assert unforked.pair_count == 3 and (gap.result, gap.pairs) == ("undecided", ())


@pytest.mark.parametrize(
    "changes", [{"duration_s": 6000}, {"load": {"rate_file": "rates.csv"}}], ids=str
)
def test_pair_is_full_if_a_shorter_run_has_other_phases_or_another_load(early_crash, changes):
    directory, spec, verdict = early_crash
    advised = load_summary(directory / "advised")
    if "load" in changes:
        changes = {"load": replace(spec.load, **changes["load"])}
    spec = replace(spec, **changes)
    phases = advised.phases if "load" in changes else list_phases(spec)
    advised = replace(advised, manifest=replace(advised.manifest, spec=spec), phases=phases)
    [mean] = (item for item in verdict.differences if item.metric == "latency_mean_ms")
    assert PairDurations(advised, []).get_duration_s(mean) == spec.duration_s


def test_plugin_metric_below_one_is_confirmed_and_reported_with_its_values(tmp_path):
    (tmp_path / "lab.py").write_text(LATE_FRACTION)
    thresholds = TOLERANT_RUN | {"mean_latency_factor": 1.75, "recovery_factor": 1000}
    plugins = {"metrics": [f"{tmp_path}/lab.py:LateFraction"]}
    table = EARLY_CRASH | {"duration_s": 50, "verdict": thresholds, "plugins": plugins}
    (tmp_path / "experiment.toml").write_text(tomli_w.dumps(table))
    spec = load_experiment(tmp_path / "experiment.toml")
    verdict = run_experiment(spec, tmp_path / "output", "sim")
    [harm] = verdict.harms
    assert (verdict.liveness, harm.is_confirmed, harm.threshold) == ("harmed", True, 0.75)
    assert 0.75 < harm.advised < 1
    assert f"LateFraction is {harm.advised} against the control's 0 " in harm.description
    page = write_report(tmp_path / "output").read_text("utf-8")
    assert "<td>LateFraction</td>" in page and "Latefraction" not in page


@pytest.mark.live
def test_live_pairs_confirm_a_harm(tmp_path):
    """Timeouts of 1 ms stop all commits if the round trip is much longer.

    Only the acknowledged count can be material here.
    """
    names = ("median_latency", "tail_latency", "commit_gap")
    thresholds = {f"{name}_margin_timeouts": 1e6 for name in names}
    thresholds |= {"mean_latency_factor": 1e6, "min_throughput_ratio": 0}
    table = {
        "duration_s": 1,
        "drain_timeout_s": 3,
        "network": {"round_trip_ms": [[100]]},
        "load": {"rate_per_s": 500, "session_count": 2},
        "guard": {"level": "off"},
        "advisor": {"kind": "scripted", "phases": [{"timeout_ms": 1}]},
        "verdict": thresholds | {"max_replicate_count": 3},
    }
    verdict = run_experiment(build_experiment(table), tmp_path, "live")
    [difference] = verdict.differences
    assert (difference.metric, difference.result) == ("acknowledged_count", "confirmed")
    assert [harm.metric for harm in verdict.harms] == ["acknowledged_count"]
    manifests = [read_manifest(path) for path in sorted(tmp_path.glob("replicates/*"))]
    expected = [("live", index) for index in (1, 1, 2, 2, 3, 3)]
    assert [(item.runtime, item.spec.replicate) for item in manifests] == expected
