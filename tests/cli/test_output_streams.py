"""Output is complete, or the exit status says that it is not."""

import os
import subprocess
import sys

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
