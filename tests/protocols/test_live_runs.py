import pytest

from gact.errors import InputError
from gact.runtime.launcher.experiment import run_live
from gact.runtime.replay.experiment import replay_run
from gact.standing.creation import create_standing_cluster
from tests.runtime.launcher.runs import assert_promises_pass, build_fast_spec, list_event_nodes


@pytest.mark.live
def test_run_with_advice_and_restarts_keeps_the_promises_and_replays(tmp_path, protocol):
    cluster = {"min_round_interval_ms": 100, "base_timeout_ms": 800, "protocol": protocol}
    spec = build_fast_spec(
        8,
        cluster=cluster | {"snapshot_interval_block_count": 8},
        advisor={"kind": "good"},
        guard={"success_streak_round_count": 3},
        faults=[
            {"kind": "power_loss", "nodes": "all", "window_s": [1.5, 2]},
            {"nodes": "1", "window_s": [4.5, 5], "restart_disk": "empty"},
        ],
    )
    run_live(spec, tmp_path)
    assert_promises_pass(tmp_path)
    assert 1 in list_event_nodes(tmp_path, "snapshot_installed")
    assert replay_run(tmp_path).difference is None


def test_standing_cluster_refuses_simplex(tmp_path):
    spec = build_fast_spec(1, cluster={"protocol": "simplex"})
    with pytest.raises(InputError, match='a standing cluster runs only "jolteon"'):
        create_standing_cluster(tmp_path / "cluster", spec)
    assert not (tmp_path / "cluster").exists()
