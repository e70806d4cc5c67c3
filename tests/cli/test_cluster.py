import json
import os
import resource
import shutil
import socket
import subprocess
import urllib.request
from contextlib import ExitStack
from pathlib import Path

import pytest

from gact.runtime.launcher.ports import reserve_ports
from gact.standing.directory import read_settings
from gact.storage.signing_file import read_signing_record
from gact.transport.membership import ClusterDirectory
from tests.runtime.launcher.processes import list_processes, wait_until
from tests.support.standing import (
    GACT,
    SHORT_ROUNDS,
    assign_free_ports,
    kill_nodes,
    query_rows,
    read_rows_by_node,
    read_statuses,
    run_command,
    stop_on_exit,
)

pytestmark = pytest.mark.live


@pytest.fixture
def directory(tmp_path):
    with stop_on_exit(tmp_path / "clüster one") as path:
        yield path
    wait_until(lambda: not list_processes(tmp_path))


def test_value_survives_sigkill_of_every_node(directory):
    run_command(directory, "cluster", "up", "--nodes", "4", *SHORT_ROUNDS)
    run_command(directory, "client", "put", "key", "value")
    kill_nodes(directory, range(4))
    run_command(directory, "cluster", "up")
    assert run_command(directory, "client", "get", "key").strip() == "value"


def test_restored_data_directory_is_detected_and_bad_signing_records_are_rebuilt(directory):
    run_command(directory, "cluster", "up", "--advisor", "none", *SHORT_ROUNDS)
    kill_nodes(directory, range(4))
    backup = shutil.copytree(directory, directory.with_name("backup"))
    run_command(directory, "cluster", "up")
    run_command(directory, "client", "put", "key", "value")
    kill_nodes(directory, range(4))
    shutil.rmtree(directory / "nodes/0")
    shutil.copytree(backup / "nodes/0", directory / "nodes/0")
    shutil.copy(backup / "keys/1.signed", directory / "keys")
    run_command(directory, "cluster", "up")
    for node, damage_record in ((2, lambda path: os.truncate(path, 20)), (3, os.unlink)):
        kill_nodes(directory, [node])
        damage_record(directory / f"keys/{node}.signed")
        run_command(directory, "cluster", "up")
    wait_until(lambda: read_statuses(directory)[0]["is_caught_up"])
    kill_nodes(directory, [1])
    assert run_command(directory, "client", "get", "key").strip() == "value"
    logs = [(directory / f"logs/node-{node}.log").read_text() for node in range(4)]
    assert ["older than the signing record" in log for log in logs] == [True, False, False, False]
    assert "rebuilt the signing record" in logs[1]
    assert ["but no signing record" in log for log in logs] == [False, False, True, True]
    cluster = ClusterDirectory(directory)
    for node in (1, 2, 3):
        old_record, record = (
            read_signing_record(root / f"keys/{node}.signed", cluster.get_disk_identity(node))
            for root in (backup, directory)
        )
        assert record.rounds.get_last_round() > old_record.rounds.get_last_round()


def test_cluster_of_the_first_release_restarts_with_its_data_and_its_trace(directory, tmp_path):
    """Commit 99cec7e wrote the fixture, and its own output of `gact trace` and `gact log`."""
    archive_path = Path(__file__).parent / "fixtures/standing-cluster-v1.tar.xz"
    shutil.unpack_archive(archive_path, tmp_path)
    (tmp_path / "cluster").rename(directory)
    old_rows = {command: query_rows(directory, command) for command in ("trace", "log")}
    for command, rows_by_node in old_rows.items():
        expected = read_rows_by_node((tmp_path / f"{command}.jsonl").read_text())
        names = expected[0][0].keys()
        for rows, expected_rows in zip(rows_by_node, expected, strict=True):
            assert [{name: row[name] for name in names} for row in rows] == expected_rows
    with ExitStack() as stack:
        assign_free_ports(directory, stack)
        run_command(directory, "cluster", "up")
    assert run_command(directory, "client", "get", "early").strip() == "in a snapshot"
    assert run_command(directory, "client", "get", "late").strip() == "in the log"
    for node in range(4):
        # The upgrade has written a complete signing record, so the node has none to rebuild.
        assert (directory / f"logs/node-{node}.log").read_text() == ""
    assert len(list(directory.glob("keys/*.signed"))) == 4
    for command, rows_by_node in old_rows.items():
        for rows, expected_rows in zip(query_rows(directory, command), rows_by_node, strict=True):
            assert rows[: len(expected_rows)] == expected_rows != rows


def test_foreground_node_rejoins_with_an_empty_disk(directory):
    run_command(directory, "cluster", "up", "--advisor", "none", *SHORT_ROUNDS)
    assert "already running" in run_command(directory, "node", "--id", "1", expected_status=3)
    assert "unknown node id 4" in run_command(directory, "node", "--id", "4", expected_status=2)
    error = run_command(directory, "cluster", "up", "--nodes", "7", expected_status=2)
    assert "created with node_count = 4" in error
    run_command(directory, "client", "put", "key", "value")
    kill_nodes(directory, [1])
    shutil.rmtree(read_statuses(directory)[1]["data_directory"])
    with subprocess.Popen([GACT, "node", "--directory", directory, "--id", "1"]) as process:
        try:
            wait_until(lambda: read_statuses(directory)[1]["is_caught_up"])
            rejoined_round = read_statuses(directory)[1]["round"] + 12
            wait_until(lambda: read_statuses(directory)[1]["round"] > rejoined_round)
            kill_nodes(directory, [0])
            assert run_command(directory, "client", "get", "key").strip() == "value"
            run_command(directory, "cluster", "down")
            assert process.wait(30) == 0
        finally:
            process.kill()


def test_copied_directory_runs_on_two_hosts_with_metrics(directory, tmp_path):
    with ExitStack() as stack:
        ports = reserve_ports("127.0.0.1", None, 5, stack)
        settings = ['live.hosts=["127.0.0.1", "127.0.0.2"]', f"live.base_port={ports[0]}"]
        options = [f"--set={setting}" for setting in (*settings, f"live.metrics_port={ports[4]}")]
        run_command(directory, "cluster", "create", "--advisor", "neutral", *options, *SHORT_ROUNDS)
        copy = shutil.copytree(directory, tmp_path / "copy")
        stack.callback(run_command, copy, "cluster", "down")
        run_command(copy, "cluster", "up", "--host", "127.0.0.2", "--no-wait", "--first-start")
        run_command(directory, "cluster", "up", "--host", "127.0.0.1", "--first-start")
        run_command(directory, "client", "put", "key", "value")
        assert run_command(copy, "client", "get", "key").strip() == "value"
        assert [status["node"] for status in read_statuses(copy) if status["pid"]] == [2, 3]
        assert read_statuses(copy)[0]["halt"] is None
        wait_until(lambda: "advised" in [status["mode"] for status in read_statuses(copy)])
        kill_nodes(directory, [1])
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{ports[4]}/metrics") as response:
            lines = response.read().decode().splitlines()
    metrics = dict(line.split() for line in lines if not line.startswith("#"))
    assert (metrics['gact_node_up{node="0"}'], metrics['gact_node_up{node="1"}']) == ("1.0", "0.0")
    assert float(metrics['gact_node_committed_height{node="0"}']) > 0


def test_port_in_use_is_reported(directory):
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        error = run_command(
            directory, "cluster", "up", f"--set=live.base_port={port}", expected_status=3
        )
    assert f"port {port} on 127.0.0.1 is in use" in error


def test_low_descriptor_limit_is_reported(directory):
    def limit_descriptors():
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))

    error = run_command(
        directory,
        "cluster",
        "up",
        "--nodes",
        "150",
        expected_status=3,
        preexec_fn=limit_descriptors,
    )
    assert "too few file descriptors" in error


def test_directory_with_other_files_is_not_used(directory):
    directory.mkdir()
    (directory / "notes.txt").write_text("notes")
    assert "new or empty" in run_command(directory, "cluster", "up", expected_status=2)
    assert os.listdir(directory) == ["notes.txt"]


def test_substituted_share_key_is_refused(directory):
    run_command(directory, "cluster", "create")
    membership = json.loads((directory / "cluster.json").read_text())
    membership["public_keys"][1]["share_key"] = membership["public_keys"][0]["share_key"]
    (directory / "cluster.json").write_text(json.dumps(membership))
    assert "possession_proof" in run_command(directory, "cluster", "up", expected_status=2)


def test_advisor_is_tried_first_and_its_copy_moves_with_the_directory(directory, tmp_path):
    script = tmp_path / "advisor.py"
    options = ["--advisor", "python", f'--set=advisor.target="{script}:Advisor"']
    script.write_text("raise SystemExit('no model')")
    error = run_command(directory, "cluster", "create", *options, expected_status=3)
    assert "no model" in error and not directory.exists()
    script.write_text("import gact\nclass Advisor(gact.Advisor):\n    def advise(self, _): pass")
    run_command(tmp_path / "original", "cluster", "create", *options)
    (tmp_path / "original").rename(directory)
    advisor = read_settings(ClusterDirectory(directory)).spec.advisor
    assert Path(advisor.directory).is_relative_to(directory)
    assert [path.read_text() for path in directory.rglob("advisor.py")] == [script.read_text()]


def test_crashed_advisor_and_changed_copy_are_reported(directory, tmp_path):
    def read_warnings(*arguments):
        command = [GACT, "cluster", *arguments, "--directory", directory]
        return subprocess.run(command, capture_output=True, text=True, check=True).stderr

    script = tmp_path / "advisor.py"
    script.write_text("import gact\nclass Advisor(gact.Advisor):\n    def advise(self, _): 1 / 0")
    options = ["--advisor", "python", f'--set=advisor.target="{script}:Advisor"', *SHORT_ROUNDS]
    run_command(directory, "cluster", "create", "--nodes", "4", *options)
    read_warnings("up", "--first-start")
    wait_until(lambda: "ZeroDivisionError" in read_warnings("status"))
    read_warnings("down")
    next(directory.rglob("advisor.py")).write_text(script.read_text() + "\n")
    assert "have changed" in read_warnings("up")
    wait_until(lambda: "not those that were pinned" in read_warnings("status"))  # it did not run
