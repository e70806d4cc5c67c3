"""The promise `budget` covers any interval, but a node's debts are lost with its disk."""

import pytest

from tests.guard import test_cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the node's disk has its debts")
def test_debt_survives_a_lost_disk(tmp_path):
    test_cluster.test_debt_survives_a_restart_unless_the_disk_is_lost(tmp_path, "empty", True)
