"""An experiment that is interrupted among its further trials resumes to the same verdict."""

import shutil

import pytest

import gact
from gact.evidence.forks import list_trial_directories
from gact.spec.loading import build_experiment

TABLES = {
    "duration_s": 40,
    "load": {"rate_per_s": 50, "session_count": 2},
    "guard": {"level": "off"},
    "advisor": {"kind": "scripted", "phases": [{"timeout_ms": 20_000}]},
    "faults": [{"kind": "crash", "nodes": "leader", "window_s": [12, 36]}],
}


def test_interruption_among_the_trials_changes_no_result(tmp_path):
    def interrupt_later_trial(fraction, step):
        arms = (tmp_path / "interrupted" / arm for arm in ("advised", "control"))
        if step == "further trials" and any(map(list_trial_directories, arms)):
            raise KeyboardInterrupt

    spec = build_experiment(TABLES)
    expected = gact.run_experiment(spec, tmp_path / "uninterrupted", "sim")
    with pytest.raises(KeyboardInterrupt):
        gact.run_experiment(
            spec, tmp_path / "interrupted", "sim", report_progress=interrupt_later_trial
        )
    directory = shutil.move(tmp_path / "interrupted", tmp_path / "moved")
    kept = {path: path.read_bytes() for path in directory.glob("*/trials/*/manifest.json")}
    verdict = gact.run_experiment(spec, directory, "sim")
    assert kept and all(path.read_bytes() == data for path, data in kept.items())
    assert verdict.liveness == "harmed" and len(verdict.trial_digests) > len(kept)
    for field in ("differences", "harms", "bounds", "trial_digests"):
        assert getattr(verdict, field) == getattr(expected, field)
