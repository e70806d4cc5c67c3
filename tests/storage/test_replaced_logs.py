"""The copies of the logs that snapshots have replaced."""

from gact.storage.replaced_logs import keep_replaced_log, list_replaced_logs


def test_latest_logs_are_kept(tmp_path):
    for snapshot_round in (8, 9, 10, 100, 100):
        (tmp_path / "checkpoint").write_text(f"before {snapshot_round}")
        keep_replaced_log(tmp_path, 3, snapshot_round)
    contents = [(path / "checkpoint").read_text() for path in list_replaced_logs(tmp_path, 3)]
    assert contents == ["before 10", "before 100"]
