"""Operates a standing cluster through the command line."""

import asyncio
import json
import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from typer.testing import CliRunner

import gact
from gact.cli.main import app
from gact.errors import GactError
from gact.runtime.launcher.ports import reserve_ports
from tests.runtime.launcher.processes import list_processes, wait_until

GACT = str(Path(sys.executable).with_name("gact"))
SHORT_ROUNDS = ["--set=cluster.min_round_interval_ms=100", "--set=cluster.base_timeout_ms=600"]


@contextmanager
def stop_on_exit(directory):
    try:
        yield directory
    finally:
        if (directory / "cluster.json").exists():
            invoke_command(directory, "down")
        wait_until(lambda: not list_processes(directory))


def run_process(directory, *arguments, expected_status=0, **options):
    index = 2 if arguments[0] == "cluster" else 1
    command = [GACT, *arguments[:index], "--directory", str(directory), *arguments[index:]]
    result = subprocess.run(command, capture_output=True, text=True, timeout=150, **options)
    assert result.returncode == expected_status, result.stderr
    assert "Traceback" not in result.stderr
    return result


def run_command(directory, *arguments, expected_status=0, **options):
    result = run_process(directory, *arguments, expected_status=expected_status, **options)
    return result.stderr if expected_status else result.stdout


def invoke_command(directory, command, *arguments, expected_status=0):
    """Run `gact cluster COMMAND` in this process. Return its error, or else its output."""
    arguments = ["cluster", command, f"--directory={directory}", *map(str, arguments)]
    result = CliRunner().invoke(app, arguments)
    if isinstance(error := result.exception, GactError):
        assert error.exit_status == expected_status, error
        return str(error)
    if error is not None:
        raise error
    assert expected_status == 0, result.stdout
    return result.stdout


def read_statuses(directory, *arguments):
    return json.loads(invoke_command(directory, "status", "--json", *arguments))


def kill_nodes(directory, nodes):
    for status in read_statuses(directory):
        if status["node"] in nodes:
            os.kill(status["pid"], signal.SIGKILL)
    wait_until(lambda: not any(s["pid"] for s in read_statuses(directory) if s["node"] in nodes))


def wipe_nodes(directory, nodes):
    """Kill those of `nodes` that run, and delete their data directories."""
    statuses = read_statuses(directory)
    kill_nodes(directory, [node for node in nodes if statuses[node]["pid"]])
    for node in nodes:
        shutil.rmtree(statuses[node]["data_directory"])


def read_values(directory, keys):
    async def get_all():
        async with gact.AsyncClient(directory) as client:
            return await asyncio.gather(*map(client.get, keys))

    return dict(zip(keys, asyncio.run(get_all()), strict=True))


def read_rows_by_node(text):
    rows = list(map(json.loads, text.splitlines()))
    return [[row for row in rows if row["node"] == node] for node in range(4)]


def query_rows(directory, command):
    arguments = [GACT, command, directory, "--format", "jsonl"]
    return read_rows_by_node(subprocess.run(arguments, capture_output=True, check=True).stdout)


def assign_free_ports(directory, stack):
    """Move a stored cluster to ports that stay reserved until `stack` closes."""
    membership = json.loads((directory / "cluster.json").read_text())
    ports = reserve_ports("127.0.0.1", None, len(membership["endpoints"]), stack)
    membership["endpoints"] = [{"host": "127.0.0.1", "port": port} for port in ports]
    (directory / "cluster.json").write_text(json.dumps(membership))


class Hosts:
    """Four hosts on loopback addresses, each with one node and its own copy of `template`."""

    def __init__(self, root, stack, *options):
        self.addresses = [f"127.0.0.{node + 1}" for node in range(4)]
        self.template = root / "template"
        self.directories = [root / f"host-{node}" for node in range(4)]
        port = reserve_ports("127.0.0.1", None, 4, stack)[0]
        settings = [
            f"--set=live.hosts={json.dumps(self.addresses)}",
            f"--set=live.base_port={port}",
        ]
        invoke_command(self.template, "create", "--advisor=none", *settings, *options)
        for node, directory in enumerate(self.directories):
            self.install_copy(node)
            stack.enter_context(stop_on_exit(directory))

    def install_copy(self, node):
        shutil.rmtree(self.directories[node], ignore_errors=True)
        shutil.copytree(self.template, self.directories[node])

    def run_command(self, node, command, *arguments, **options):
        host = f"--host={self.addresses[node]}"
        return run_process(self.directories[node], "cluster", command, host, *arguments, **options)

    def start_first_time(self):
        """Return once each node has committed with an intact disk."""
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(lambda node: self.run_command(node, "up", "--first-start"), range(4)))

    def read_status(self, node):
        return read_statuses(self.directories[node], f"--host={self.addresses[node]}")[0]

    def delete_fence(self, node):
        """As an operator does who bypasses `up --unfence`."""
        (self.directories[node] / f"keys/{node}.fenced").unlink()

    def replace_host(self, node):
        self.run_command(node, "down")
        self.install_copy(node)
