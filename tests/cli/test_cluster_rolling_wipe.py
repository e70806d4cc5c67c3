"""A rolling wipe as docs/guide/cluster.md describes it."""

import pytest

from tests.support.standing import (
    read_statuses,
    run_command,
    stop_on_exit,
    wipe_nodes,
)

pytestmark = pytest.mark.live


def test_rolling_wipe_that_waits_for_up_keeps_every_value(tmp_path):
    """With the default timing, a rejoin takes longer than `up` waits for an intact node."""
    with stop_on_exit(tmp_path / "cluster") as directory:
        run_command(directory, "cluster", "up", "--advisor=none")
        run_command(directory, "client", "put", "key", "value")
        for node in range(4):
            wipe_nodes(directory, [node])
            run_command(directory, "cluster", "up")
            assert read_statuses(directory)[node]["disk"] == "intact"
        assert run_command(directory, "client", "get", "key") == "value\n"
