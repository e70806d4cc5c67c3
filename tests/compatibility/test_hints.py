"""Hints that a release traced keep their rows and their verdicts. Never regenerate the fixture.

Commit c901cd1 wrote the archive, which also holds its inputs, with these commands:

    gact run base.toml -o sim --runtime sim
    gact trace sim --format jsonl > sim.trace.jsonl

Its advisor sends the key `call_age_ms`, which was unknown, then 12 hints at once, and then stops.
The copy of the source code in sim/source is left out.
"""

import json
import shutil
from pathlib import Path

from gact.experiment.recheck import recheck_experiment
from tests.campaign.support import run_gact
from tests.compatibility.opening import export_result

ARCHIVE = Path(__file__).with_name("fixtures") / "hints-c901cd1.tar.xz"


def test_old_run_keeps_its_verdict(tmp_path):
    shutil.unpack_archive(ARCHIVE, tmp_path)
    recheck = recheck_experiment(tmp_path / "sim")
    for name in ("envelope", "fallback", "trace"):
        assert recheck.verdict.promises[name] == recheck.stored.promises[name]
        assert recheck.verdict.promises[name].status == "pass"


def test_every_reading_command_opens_the_old_run(tmp_path):
    shutil.unpack_archive(ARCHIVE, tmp_path)
    directory = tmp_path / "sim"
    assert len(run_gact("log", directory, "--format=jsonl").stdout.splitlines()) > 10
    run_gact("report", directory)
    run_gact("compare", directory, directory)
    export_result(directory, tmp_path / "calls.parquet")


def test_old_rows_keep_every_value(tmp_path):
    shutil.unpack_archive(ARCHIVE, tmp_path)
    lines = run_gact("trace", tmp_path / "sim", "--format", "jsonl").stdout.splitlines()
    expected_lines = (tmp_path / "sim.trace.jsonl").read_text().splitlines()
    assert len(expected_lines) > 100
    for line, expected_line in zip(lines, expected_lines, strict=True):
        assert json.loads(line).items() >= json.loads(expected_line).items()
