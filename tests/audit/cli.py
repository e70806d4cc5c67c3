"""The audit's only access to nodes: the `gact` command line."""

import json
import subprocess
import sys


def run_gact(*arguments, allowed_statuses=(0,), python=sys.executable):
    command = [python, "-m", "gact", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, start_new_session=True)
    if result.returncode not in allowed_statuses:
        raise RuntimeError(f"gact {arguments} exited with {result.returncode}: {result.stderr}")
    return result


def read_rows(command, directory, python=sys.executable):
    """Return the rows of `gact trace` or `gact log`."""
    output = run_gact(command, directory, "--format", "jsonl", python=python).stdout
    return [json.loads(line) for line in output.split("\n") if line]


def read_specification(directory):
    return json.loads((directory / "standing.json").read_text())["spec"]
