"""Opens what a release stored with every command, and compares it with the release's own output.

A case directory holds `result/`, `campaign/` or `cluster/`, and that output in `expected.json`.
"""

import json
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

from tests.support.standing import GACT, assign_free_ports, run_command, stop_on_exit

ROW_COMMANDS = ("trace", "log")
STORED_KEY, STORED_VALUE = "key", "stored by a release"


def unpack_release(release, directory):
    archive_path = Path(__file__).with_name("fixtures") / f"generated-{release}.tar.xz"
    shutil.unpack_archive(archive_path, directory)


def run_gact(*arguments, allowed_statuses=(0,)):
    result = subprocess.run([GACT, *map(str, arguments)], capture_output=True, text=True)
    message = f"{arguments} exited with {result.returncode}: {result.stderr[-1500:]}"
    assert result.returncode in allowed_statuses and "Traceback" not in result.stderr, message
    return result


def compare_rows(directory, expected):
    for command in ROW_COMMANDS:
        rows = map(json.loads, run_gact(command, directory, "--format=jsonl").stdout.splitlines())
        for row, expected_row in zip(rows, expected[command], strict=True):
            assert row.items() >= expected_row.items(), (command, row, expected_row)


def export_result(directory, output_path):
    """A result without an advisor has no calls, so `gact export` must refuse it."""
    spec = json.loads((directory / "advised/manifest.json").read_bytes())["spec"]
    has_advisor = spec["advisor"]["kind"] != "none"
    statuses = [0 if has_advisor else 2]
    result = run_gact("export", directory, "--output", output_path, allowed_statuses=statuses)
    assert output_path.exists() == has_advisor
    assert has_advisor or 'advisor.kind is "none"' in result.stderr


def open_result(case, expected):
    directory = case / "result"
    compare_rows(directory, expected)
    stored = (directory / "verdict.json").read_bytes()
    result = run_gact("check", directory, allowed_statuses=[expected["check_status"]])
    assert "this is the stored verdict" in result.stdout
    assert (directory / "verdict.json").read_bytes() == stored
    run_gact("check", directory, "--set=verdict.window_s=5", allowed_statuses=[4])
    run_gact("report", directory)
    run_gact("compare", directory, directory)
    export_result(directory, case / "calls.parquet")
    # These execute the stored run again, so they may name the version that they need.
    result = run_gact("replay", directory, allowed_statuses=(0, 4))
    assert ("replay needs gact" in result.stderr) == bool(result.returncode)
    run_gact("explain", directory, allowed_statuses=(0, 4))


def open_campaign(case, expected):
    for command in ("status", "report"):
        run_gact(command, case / "campaign")
    run_gact("compare", case / "campaign", case / "campaign")
    for verdict_path in case.glob("campaign/experiments/*/verdict.json"):
        result = run_gact("check", verdict_path.parent, allowed_statuses=(0, 1))
        assert f"liveness: {json.loads(verdict_path.read_text())['liveness']}" in result.stdout


def open_cluster(case, expected):
    compare_rows(directory := case / "cluster", expected)
    with ExitStack() as stack:
        assign_free_ports(directory, stack)
        stack.enter_context(stop_on_exit(directory))
        run_command(directory, "cluster", "status")
        for options in ([], ["--set=network.bandwidth_mbit_per_s=900"]):
            run_command(directory, "cluster", "up", *options)
            assert run_command(directory, "client", "get", STORED_KEY) == STORED_VALUE + "\n"
            run_command(directory, "cluster", "down")
    for command in ROW_COMMANDS:
        run_gact(command, directory)


def open_case(case):
    expected = json.loads((case / "expected.json").read_text())
    openers = {"result": open_result, "campaign": open_campaign, "cluster": open_cluster}
    openers[expected["kind"]](case, expected)
