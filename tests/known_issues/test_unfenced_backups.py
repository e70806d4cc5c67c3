import shutil
from contextlib import ExitStack

import pytest

from tests.support.standing import SHORT_ROUNDS, Hosts, run_command

pytestmark = pytest.mark.live


@pytest.mark.xfail(reason="without a fence, a backup equals a current copy byte for byte")
def test_recovery_refuses_old_backups_of_hosts_that_were_never_fenced(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, *SHORT_ROUNDS)
        hosts.start_first_time()
        for node in range(4):
            hosts.run_command(node, "down")
        for node in (1, 2, 3):
            shutil.copytree(hosts.directories[node], tmp_path / f"backups/{node}")
            hosts.run_command(node, "up", "--no-wait")
        run_command(hosts.directories[0], "client", "put", "key", "after the backups")
        for node in (1, 2, 3):
            hosts.run_command(node, "down")
        source = f"--from={tmp_path / 'backups'}"
        run_command(hosts.directories[0], "cluster", "recover", source, expected_status=2)
