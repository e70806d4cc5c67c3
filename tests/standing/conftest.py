from contextlib import ExitStack

import pytest

from tests.runtime.launcher.processes import list_processes
from tests.support.standing import invoke_command


@pytest.fixture
def stack(tmp_path):
    """Holds port reservations, and stops the nodes of an `up` that should have been refused."""
    with ExitStack() as stack:
        yield stack
        for path in tmp_path.glob("*/locks/node-*.lock"):
            if list_processes(directory := path.parents[1]):
                invoke_command(directory, "down")
