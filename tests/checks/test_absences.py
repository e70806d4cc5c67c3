from tests.runtime.sim.runs import LIGHT_LOAD, run_and_check


def test_snapshot_of_a_rejoining_node_shows_no_absent_session(tmp_path):
    """Its anchor has no counts, and the other nodes had nominees at the same height."""
    crash = {"kind": "crash", "nodes": "6", "restart_disk": "empty"}
    run = run_and_check(
        tmp_path,
        duration_s=60,
        cluster={"node_count": 7, "snapshot_interval_block_count": 9},
        load=LIGHT_LOAD,
        guard={"success_streak_round_count": 2},
        advisor={"kind": "scripted", "phases": [{"leader_order": [0, 1, 2, 3, 4, 5]}]},
        faults=[crash | {"window_s": [start_s, start_s + 11]} for start_s in (2, 20, 39)],
    )
    assert run.promises["envelope"].status == "pass"
