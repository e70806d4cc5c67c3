import json
import os
import shutil
from collections import Counter

import polars as pl
import pytest

import gact
from gact.campaign.export import export_calls
from gact.errors import EvidenceError, InputError
from gact.evidence.manifest import read_manifest
from gact.verdict.experiment import read_verdict
from tests.campaign.support import read_files, run_gact, write_campaign
from tests.compatibility.test_results import ARCHIVE
from tests.runtime.sim.runs import build_spec
from tests.support.trace_rows import iterate_decision_rows

VERDICTS = ("applied", "rejected", "shadow_accepted", "superseded")


def export_and_compare(directory, output_path):
    export_calls(directory, output_path)
    calls, verdict = pl.read_parquet(output_path), read_verdict(directory)
    assert len(calls) == verdict.advisor["call_count"] > 0
    assert calls["hint_count"].sum() == verdict.advisor["hint_count"]
    counts = dict(verdict.advice.verdict_counts)
    counts["rejected"] += counts["excess"]
    assert counts["rejected"] == verdict.advised.rejected_hint_count
    for name in VERDICTS:
        assert calls[f"{name}_count"].sum() == counts[name]
    assert calls["step_acknowledged_count"].sum() == verdict.advised.acknowledged_count
    return calls


@pytest.mark.parametrize("kind", ["flapping", "split", "slow", "malformed", "flood", "killed"])
def test_rows_agree_with_the_verdict_and_the_trace(tmp_path, kind):
    spec = build_spec(advisor={"kind": kind}, faults=[{"nodes": "leader", "window_s": [12, 16]}])
    verdict = gact.run_experiment(spec, tmp_path / "run", "sim", control=False)
    calls = export_and_compare(tmp_path / "run", tmp_path / "my calls.parquet")
    mean_ms = 1000 * calls["step_wait_s"].sum() / verdict.advised.offered_count
    assert mean_ms == pytest.approx(verdict.advised.latency_mean_ms, abs=0.1)
    if kind in ("flapping", "split", "slow"):
        advised = tmp_path / "run" / "advised"
        rows = iterate_decision_rows(advised, read_manifest(advised))
        expected = Counter((row.hint["observed_round"], row.verdict) for row in rows if row.hint)
        actual = Counter()
        for row in calls.iter_rows(named=True):
            actual.update({(row["round"], name): row[f"{name}_count"] for name in VERDICTS})
            assert bool(row["rejection_rules"]) == bool(row["rejected_count"])
        assert actual == expected


@pytest.mark.parametrize("name", ["sim", "live"])
def test_released_results_get_the_columns_that_their_trace_has(tmp_path, name):
    shutil.unpack_archive(ARCHIVE, tmp_path / "results")
    files = read_files(tmp_path / "results")
    calls = export_and_compare(tmp_path / "results" / name, tmp_path / "calls.parquet")
    assert calls["mode"].null_count() == 0 and calls["committed_height"].max() > 10
    assert calls["clients"].null_count() == calls["live_nodes"].null_count() == len(calls)
    assert read_files(tmp_path / "results") == files


def test_campaign_is_exported_without_its_damaged_runs(tmp_path):
    directory, output = tmp_path / "campaign", tmp_path / "new" / "calls.parquet"
    run_gact("campaign", write_campaign(tmp_path), "-o", directory, "--no-control")
    assert "of 2 runs" in run_gact("export", directory, "-o", output).stdout
    assert set(pl.read_parquet(output)["advisor"]) == {"good", "silent"}
    first, second = sorted(directory.glob("experiments/*/advised/advisor/observations.trace"))
    first.write_bytes(first.read_bytes()[:-1])
    assert "digest differs" in run_gact("export", directory, "-o", output, exit_status=1).stderr
    second.unlink()
    with pytest.raises(EvidenceError):
        export_calls(directory, output)
    assert set(pl.read_parquet(output)["advisor"]) == {"silent"}
    for path in (directory / "results.parquet", tmp_path / "calls.csv", tmp_path):
        with pytest.raises(InputError, match="--output"):
            export_calls(directory, path)


def test_repeated_hint_keeps_its_position_and_a_dead_advisor_has_no_calls(tmp_path):
    (tmp_path / "model.py").write_text(
        "import gact\n"
        "class Model(gact.Advisor):\n"
        "    def advise(self, observation):\n"
        "        assert observation.round < 40\n"
        "        return [{'timeout_ms': value} for value in (3000, 4000, 3000)]\n"
    )
    spec = build_spec(advisor={"kind": "python", "target": f"{tmp_path}/model.py:Model"})
    gact.run_experiment(spec, tmp_path / "run", "sim", control=False)
    calls = export_and_compare(tmp_path / "run", tmp_path / "calls.parquet")
    assert calls["round"].max() == 40
    row = calls.filter(pl.col("applied_count") > 0).row(-1, named=True)
    assert [json.loads(line)["timeout_ms"] for line in row["hints"]] == [3000, 4000, 3000]
    assert row["hint_timeout_ms"] == row["applied_timeout_ms"] == 3000


def test_directories_need_not_be_utf_8(tmp_path):
    directory = tmp_path / os.fsdecode(b"caf\xe9 [1]")
    verdict = gact.run_experiment(build_spec(duration_s=3), directory, "sim", control=False)
    run_gact("export", directory, "-o", directory / "calls.parquet")
    calls = pl.read_parquet((directory / "calls.parquet").read_bytes())
    assert len(calls) == verdict.advisor["call_count"]
    assert calls["id"][0] == gact.load_results(directory)["id"].item()
