"""Output is complete, or the exit status says that it is not."""

import os
import subprocess
import sys
from types import SimpleNamespace

from gact.cli import log_rows

COMMAND = """
import resource, sys
from gact.cli import main
resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))
main.app.command("write")(lambda: sys.stdout.buffer.write(bytes(200_000)) and None)
main.main()
"""


def test_partial_write_to_unbuffered_output_is_an_error(tmp_path):
    with (tmp_path / "output").open("wb") as output:
        result = subprocess.run([sys.executable, "-Buc", COMMAND, "write"], stdout=output)
    assert result.returncode == 3


def test_error_keeps_its_exit_status_on_a_full_disk(tmp_path):
    with open("/dev/full", "wb") as log:
        command = [sys.executable, "-m", "gact", "log", os.fspath(tmp_path)]
        assert subprocess.run(command, stdout=log, stderr=log).returncode == 2


def test_log_reports_missing_and_abandoned_heights(monkeypatch, capsys):
    commits = [
        (node, SimpleNamespace(header=SimpleNamespace(height=height)), 0)
        for node, height in [(0, 1), (1, 1), (0, 2), (1, 2), (0, 6), (1, 3), (1, 2), (1, 3)]
    ]
    monkeypatch.setattr(log_rows, "select_commits", lambda *_: commits)
    assert list(log_rows._iterate_commits(SimpleNamespace(segments=()), None)) == commits
    missing, abandoned = capsys.readouterr().err.splitlines()
    assert missing.startswith("warning: node 0: heights 3 to 5 have no row")
    assert abandoned.startswith("warning: node 1: the earlier rows of heights 2 to 3")
