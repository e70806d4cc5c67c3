"""The copies of the logs that snapshots have replaced."""

import errno
import shutil
from unittest.mock import Mock

from gact.storage.replaced_logs import keep_replaced_log, list_replaced_logs


def test_latest_logs_are_kept(tmp_path):
    for snapshot_round in (8, 9, 10, 100, 100):
        (tmp_path / "checkpoint").write_text(f"before {snapshot_round}")
        keep_replaced_log(tmp_path, 3, snapshot_round)
    contents = [(path / "checkpoint").read_text() for path in list_replaced_logs(tmp_path, 3)]
    assert contents == ["before 10", "before 100"]


def test_no_copy_takes_the_space_of_the_next_checkpoint(tmp_path, monkeypatch):
    (tmp_path / "checkpoint").write_bytes(bytes(1000))
    assert keep_replaced_log(tmp_path, 3, 8)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: Mock(free=1900))
    assert not keep_replaced_log(tmp_path, 3, 9)
    assert [path.name for path in tmp_path.rglob("*") if path.is_file()] == ["checkpoint"]


def test_failed_copy_leaves_nothing_and_is_no_error(tmp_path, monkeypatch):
    (tmp_path / "checkpoint").write_bytes(bytes(1000))
    monkeypatch.setattr(shutil, "copy", Mock(side_effect=OSError(errno.ENOSPC, "full")))
    assert not keep_replaced_log(tmp_path, 3, 8)
    assert not list((tmp_path / "replaced").iterdir())
