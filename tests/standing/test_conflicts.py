"""A node that has stopped at a conflict."""

import shutil
from unittest.mock import patch

import pytest

from gact.errors import RunError
from gact.runtime.live import process
from gact.runtime.live.conflicts import ConflictError
from gact.spec.loading import build_experiment
from gact.standing.cluster import run_foreground_node
from gact.standing.creation import create_standing_cluster
from tests.support.standing import run_process


@pytest.mark.parametrize(("error", "expected_count"), [(ConflictError, 1), (RunError, 2)])
def test_only_a_conflict_keeps_the_node_stopped_until_its_disk_is_replaced(
    tmp_path, error, expected_count
):
    cluster = create_standing_cluster(tmp_path / "cluster", build_experiment({}))
    cluster.get_data_directory(0).mkdir(parents=True)
    with patch.object(process, "run_node", side_effect=error("the evidence")) as run_node:
        for _ in range(2):
            with pytest.raises(error, match="the evidence"):
                run_foreground_node(cluster, 0)
        assert run_node.call_count == expected_count
        warnings = run_process(cluster.path, "cluster", "status").stderr
        assert ("node 0 cannot start" in warnings) == (error is ConflictError)
        assert ("the evidence" in warnings) == (error is ConflictError)
        shutil.rmtree(cluster.get_data_directory(0))
        run_node.side_effect = None
        run_foreground_node(cluster, 0)
        assert run_node.call_count == expected_count + 1
