import shutil
from contextlib import ExitStack

import pytest

from tests.support.standing import SHORT_ROUNDS, Hosts, run_command

pytestmark = pytest.mark.live


@pytest.mark.xfail(reason="no file that `recover` reads has changed since the copies were current")
def test_recovery_refuses_copies_whose_cancellation_no_surviving_host_has_seen(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, *SHORT_ROUNDS)
        hosts.start_first_time()
        for node in range(4):
            hosts.run_command(node, "down", "--fence")
        for node in (1, 2, 3):
            shutil.copytree(hosts.directories[node], tmp_path / f"copies/{node}")
            hosts.run_command(node, "up", "--unfence", "--no-wait")
        run_command(hosts.directories[0], "client", "put", "key", "after the copies")
        for node in (1, 2, 3):
            hosts.run_command(node, "down", "--fence")
        source = f"--from={tmp_path / 'copies'}"
        run_command(hosts.directories[0], "cluster", "recover", source, expected_status=2)
