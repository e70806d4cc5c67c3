"""`gact.Client` in an `atexit` handler that runs after the exit hook of `weakref`."""

import subprocess
import sys
from pathlib import Path

PROGRAM = """
import atexit, sys
@atexit.register
def use_clients():
    for client in (gact.Client(sys.argv[1], timeout_s=0.1), open_client):
        try:
            with client:
                client.get(b"key")
        except TimeoutError:  # no node is running
            print("closed")
import gact
open_client = gact.Client(sys.argv[1], timeout_s=0.1)
"""


def test_clients_accept_calls_and_close_in_an_exit_handler(tmp_path: Path) -> None:
    directory = tmp_path / "cluster"
    program = Path(sys.executable).with_name("gact")
    arguments = ["cluster", "create", "--nodes", "4", "--directory", str(directory)]
    subprocess.run([program, *arguments], check=True)
    output = subprocess.check_output([sys.executable, "-c", PROGRAM, directory], timeout=20)
    assert output.split() == [b"closed", b"closed"]
