"""`gact.Client` in an `atexit` handler that runs after the exit hook of `weakref`, and later."""

import subprocess
import sys
from pathlib import Path

import pytest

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


@pytest.fixture(scope="module")
def directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("exit") / "cluster"
    program = Path(sys.executable).with_name("gact")
    arguments = ["cluster", "create", "--nodes", "4", "--directory", str(directory)]
    subprocess.run([program, *arguments], check=True)
    return directory


def test_clients_accept_calls_and_close_in_an_exit_handler(directory: Path) -> None:
    output = subprocess.check_output([sys.executable, "-c", PROGRAM, directory], timeout=20)
    assert output.split() == [b"closed", b"closed"]


FINALIZED_PROGRAM = """
import os, sys, threading, gact
from gact.errors import RunError

class Owner:
    def __init__(self):
        self.path, self.client = sys.argv[1], gact.Client(sys.argv[1])
        # A daemon thread of the caller may have stopped while it held the lock.
        threading.Thread(target=self.client._lock.acquire).start()

    def __del__(self, write=os.write, error_type=RunError):
        {statement}
"""
REFUSED_CALL = """try:
            {call}
        except error_type as error:
            write(1, b"refused" if "exiting" in str(error) else b"other error")"""


@pytest.mark.parametrize(
    ("statement", "expected_output"),
    [
        ('self.client.close(); write(1, b"closed")', b"closed"),
        (REFUSED_CALL.format(call='self.client.put(b"key", b"value")'), b"refused"),
        (REFUSED_CALL.format(call="self.client.__class__(self.path)"), b"refused"),
    ],
    ids=["close", "put", "create"],
)
@pytest.mark.parametrize(
    "owner",
    # With a reference to each module, the interpreter first sets their globals to None.
    ["owner = Owner()", "sys.kept = list(sys.modules.values()), Owner()"],
    ids=["global", "after-module-cleanup"],
)
def test_client_does_not_block_interpreter_finalization(
    directory: Path, statement: str, expected_output: bytes, owner: str
) -> None:
    command = [sys.executable, "-c", FINALIZED_PROGRAM.format(statement=statement) + owner]
    result = subprocess.run([*command, directory], capture_output=True, timeout=20, check=True)
    assert (result.stdout, result.stderr) == (expected_output, b"")
