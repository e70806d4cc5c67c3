import subprocess
import sys
from contextlib import ExitStack, suppress

import pytest

from gact.runtime.launcher.standing.directory import (
    StandingSettings,
    create_standing_cluster,
    lock_cluster,
    write_settings,
)
from gact.spec.loading import build_experiment

NODE_PROGRAM = """
import sys
from unittest.mock import patch
from gact.runtime.launcher.standing.cluster import ClusterDirectory, NodeJob, run_foreground_node
with patch.object(NodeJob, "prepare_runner", autospec=True) as prepare_runner:
    run_foreground_node(ClusterDirectory(sys.argv[1]), 0)
print(prepare_runner.call_args.args[0].launch.spec.network.bandwidth_mbit_per_s)
"""


@pytest.mark.xfail(reason="journal/bug-node-beside-a-settings-change.md", raises=AssertionError)
def test_foreground_node_uses_the_settings_of_a_running_start(tmp_path):
    path = create_standing_cluster(tmp_path / "cluster", build_experiment({})).path
    spec = build_experiment({"network": {"bandwidth_mbit_per_s": 1}})
    with ExitStack() as locks:
        lock_cluster(path, locks)
        node = subprocess.Popen([sys.executable, "-c", NODE_PROGRAM, path], stdout=subprocess.PIPE)
        with suppress(subprocess.TimeoutExpired):
            node.wait(timeout=15)
        write_settings(path, StandingSettings(spec=spec))
    assert node.communicate(timeout=60)[0].strip() == b"1.0"
