"""The copies of the logs that snapshots have replaced."""

from gact.storage.replaced_logs import keep_replaced_log, list_replaced_logs


def test_latest_logs_and_those_with_a_forgotten_vote_are_kept(tmp_path):
    for snapshot_round in (8, 9, 10, 100, 100):
        (tmp_path / "checkpoint").write_text(f"before {snapshot_round}")
        keep_replaced_log(tmp_path, 3, snapshot_round, has_forgotten_vote=snapshot_round == 8)
    logs = list_replaced_logs(tmp_path, 3)
    contents = [(log.path / "checkpoint").read_text() for log in logs]
    assert contents == ["before 8", "before 10", "before 100"]
    assert [log.has_forgotten_vote for log in logs] == [True, False, False]
