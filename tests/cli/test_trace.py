"""`gact trace`, `gact log` and `gact check` on one recorded experiment."""

import io
import json
import shutil
from collections import Counter

import polars as pl
import pytest
from typer.testing import CliRunner

from gact.cli.main import app
from gact.errors import InputError
from gact.evidence.manifest import read_manifest
from gact.experiment.trials import complete_trials
from gact.verdict.experiment import read_verdict
from tests.compatibility.test_hints import ARCHIVE
from tests.trace.builders import read_records, simulate_experiment, update_manifest, write_records


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = simulate_experiment(
        tmp_path_factory.mktemp("rows [é]"),
        name="[bold]\x1b[2J",
        duration_s=24,
        advisor={"kind": "good", "phases": [{"window_s": [15, 24], "behavior": "malformed"}]},
        faults=[{"kind": "crash", "nodes": "1", "window_s": [11, 13]}],
    )
    run = directory / "advised"
    assert complete_trials(directory, read_manifest(run).spec) is None
    update_manifest(run, trace=write_records(run, read_records(run), 4, window_us=3_000_000))
    return directory


def invoke_command(*arguments):
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0
    return result.stdout_bytes


def read_rows(*arguments):
    return list(map(json.loads, invoke_command(*arguments, "--format", "jsonl").splitlines()))


def test_trace_filters_select_rows_of_the_whole_trace(directory):
    rows = read_rows("trace", directory)
    for arguments, condition in (
        (["--node", 2], lambda row: row["node"] == 2),
        (["--rounds", "22-25"], lambda row: 22 <= row["round"] <= 25),
        (["--rounds", "22"], lambda row: row["round"] == 22),
        (["--time", "9.5-17"], lambda row: 9.5e6 <= row["time_us"] <= 17e6),
        (["--time", "20-"], lambda row: row["time_us"] >= 20e6),
        (["--verdict", "rejected"], lambda row: row["verdict"] == "rejected"),
        (["--verdict", "missing"], lambda row: row["hint"] is None),
    ):
        assert read_rows("trace", directory, *arguments) == list(filter(condition, rows)) != []
    indexes = list(dict.fromkeys(row["evaluation_index"] for row in rows if row["node"] == 1))
    assert indexes == list(range(len(indexes)))
    assert {row["verdict"] for row in read_rows("trace", directory, "--control")} == {"missing"}


def test_parquet_holds_the_same_rows(directory):
    table = pl.read_parquet(io.BytesIO(invoke_command("trace", directory, "--format", "parquet")))
    rows = read_rows("trace", directory)
    for actual, expected in zip(table.to_dicts(), rows, strict=True):
        if isinstance(expected["hint"], dict):
            actual["hint"] = json.loads(actual["hint"])
        assert actual == expected


def test_check_agrees_with_the_trace_and_tables_escape_control_characters(directory):
    output = (invoke_command("check", directory) + invoke_command("trace", directory)).decode()
    assert "[bold]\\x1b[2J" in output
    assert "\\x00" in output
    assert output.replace("\n", "").isprintable()
    applied_rows = read_rows("trace", directory, "--verdict", "applied")
    assert read_verdict(directory).advised.applied_hint_count == len(applied_rows) > 0


def test_log_lists_each_block_and_command_of_a_restarted_node_once(directory):
    blocks = read_rows("log", directory, "--node", 1)
    assert [block["height"] for block in blocks] == list(range(1, len(blocks) + 1))
    commands = read_rows("log", directory, "--node", 1, "--commands")
    command_count = sum(block["command_count"] for block in blocks)
    assert [command["position"] for command in commands] == list(range(command_count))
    assert {command["operation"] for command in commands} == {"get", "put"}


@pytest.mark.parametrize("arguments", [("--node", "4"), ("--time", "9-1"), ("--rounds", "a-b")])
def test_bad_option_is_named_with_its_value(directory, arguments):
    with pytest.raises(InputError, match=" '?".join(arguments)):
        invoke_command("trace", directory, *arguments)


def test_table_has_a_line_for_each_excess_hint(tmp_path):
    directory = simulate_experiment(tmp_path, duration_s=2, advisor={"kind": "flood"})
    _, *lines = invoke_command("trace", directory).decode().splitlines()
    rows = read_rows("trace", directory)
    assert all(row["verdict"] in line.split() for row, line in zip(rows, lines, strict=True))
    row_counts = Counter((row["node"], row["evaluation_index"]) for row in rows if row["hint"])
    assert set(row_counts.values()) == {1000}  # the hints of one call


def test_table_shows_the_count_of_excess_hints(tmp_path):
    shutil.unpack_archive(ARCHIVE, tmp_path)  # only an earlier version counts hints without a row
    directory = tmp_path / "sim"
    header, *lines = invoke_command("trace", directory).decode().splitlines()
    index = header.split().index("excess_count")
    counts = [int(line.split()[index]) for line in lines]
    assert counts == [row["excess_count"] for row in read_rows("trace", directory)]
    assert max(counts) > 0
