import os
import subprocess
from pathlib import Path

import pytest

import gact
from gact.search.results import IDENTITY_FILE
from tests.campaign.support import (
    CAMPAIGN,
    GACT,
    find_borderline_experiment,
    read_files,
    run_gact,
    write_campaign,
)


def run_into_closed_pipe(*arguments):
    reader, writer = os.pipe()
    os.close(reader)
    with os.fdopen(writer) as pipe:
        return subprocess.run([*GACT, *arguments], stdout=pipe, stderr=subprocess.PIPE, text=True)


@pytest.fixture(scope="module")
def campaign_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("campaign")
    run_into_closed_pipe("campaign", write_campaign(directory), "--output", directory / "out")
    return directory / "out"


def test_campaign_writes_its_report_although_its_output_is_closed(campaign_directory):
    assert (campaign_directory / "report.html").exists()


@pytest.mark.parametrize("command", ["trace", "check", "status"])
def test_closed_pipe_is_not_reported_as_a_failed_promise(campaign_directory, command):
    result = run_into_closed_pipe(command, min((campaign_directory / "experiments").iterdir()))
    assert (result.returncode, result.stderr) == (141, "")


@pytest.mark.parametrize("command", ["trace", "log", "check", "replay", "shrink"])
def test_command_for_one_experiment_rejects_a_campaign(campaign_directory, command):
    result = run_gact(command, campaign_directory, exit_status=2)
    assert f"expected one experiment, {campaign_directory}/experiments/ID" in result.stderr


@pytest.mark.parametrize("command", ["trace", "explain"])
def test_command_for_a_run_says_how_to_run_the_result_of_a_search(tmp_path, command):
    (tmp_path / IDENTITY_FILE).touch()
    assert f"gact run {tmp_path}/worst.toml" in run_gact(command, tmp_path, exit_status=2).stderr


def test_campaign_command_rejects_an_experiment_file(campaign_directory):
    path = campaign_directory.with_name("base.toml")
    assert "for `gact run`" in run_gact("campaign", path, "--dry-run", exit_status=2).stderr


def test_replay_compares_both_runs_and_ignores_an_earlier_result(campaign_directory, tmp_path):
    path = campaign_directory.with_name("base.toml")
    run_gact("run", path, "--runtime", "sim", "--output", tmp_path)
    assert run_gact("replay", tmp_path).stdout.count("identical") == 2
    archive = tmp_path / "control/trace/nodes.trace"
    archive.write_bytes(archive.read_bytes()[:-1])
    assert "control: differs" in run_gact("replay", tmp_path, exit_status=1).stdout


def test_no_command_summary_is_truncated():
    assert "..." not in run_gact("--help").stdout.partition("Commands:")[2]


def test_client_of_a_stopped_cluster_says_that_it_is_waiting(tmp_path):
    run_gact("cluster", "create", "--nodes", 4, "--directory", tmp_path)
    result = run_gact(
        "client", "--directory", tmp_path, "--timeout-s", 6, "get", "key", exit_status=3
    )
    assert "waiting up to --timeout-s 6" in result.stderr


@pytest.mark.parametrize("redirection", ["2>&-", ">&-", "<&- >&- 2>&-"])
def test_closed_standard_streams_do_not_change_the_exit_status(tmp_path, redirection):
    command = [*GACT, "campaign", write_campaign(tmp_path), "-o", tmp_path / "out"]
    assert subprocess.run(["sh", "-c", f'"$@" {redirection}', "sh", *command]).returncode == 0
    assert (tmp_path / "out/report.html").exists()


def test_newline_in_a_name_adds_no_line(tmp_path):
    name = '"a\\nforged"'
    path = write_campaign(tmp_path, f"name = {name}" + CAMPAIGN + f"name = {name}")
    for arguments in (
        ["campaign", path, "-o", tmp_path / "out"],
        [
            "run",
            tmp_path / "base.toml",
            "--runtime=sim",
            f"--set=name={name}",
            "-o",
            tmp_path / "r",
        ],
    ):
        result = run_gact(*arguments)
        assert "a\\nforged" in result.stdout
        assert "\nforged" not in result.stdout + result.stderr


def test_read_only_campaign_can_be_reported_and_explained(tmp_path):
    def run_command(*arguments):
        # Root ignores permissions unless it gives up that capability.
        prefix = [] if os.geteuid() else ["setpriv", "--bounding-set=-dac_override"]
        environment = os.environ | {"TMPDIR": str(tmp_path)}
        return subprocess.check_output([*prefix, *GACT, *arguments], text=True, env=environment)

    path = write_campaign(tmp_path, 'runtime = "sim"\n[[experiments]]\nfile = "base.toml"')
    (tmp_path / "base.toml").write_text(find_borderline_experiment())
    gact.run_campaign(gact.load_campaign(path), output := tmp_path / "out", 2)
    files = read_files(output)
    subprocess.run(["chmod", "-R", "a-w", output], check=True)
    try:
        report_path = Path(run_command("report", output).removeprefix("Report: ").strip())
        assert "0000-base" in report_path.read_text()
        assert run_command("explain", output).startswith("0000-base: ")
    finally:
        subprocess.run(["chmod", "-R", "u+w", output], check=True)
    assert read_files(output) == files
