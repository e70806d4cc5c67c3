from contextlib import closing
from itertools import count

from gact.runtime.live.status import ProcessStatus, StatusWriter, read_status


def test_reader_gets_the_last_complete_status_or_none(tmp_path):
    assert read_status(tmp_path, 3) is None
    status = ProcessStatus(1234, 9, 2, 7, "advised", True, 5)
    with closing(StatusWriter(tmp_path, 3)) as writer:
        assert read_status(tmp_path, 3) is None
        writer.write_status(status._replace(mode="baseline"))
        writer.write_status(status)
    assert read_status(tmp_path, 3)._replace(progress_time_ns=0) == status
    path = tmp_path / "status" / "3"
    path.write_bytes(path.read_bytes().replace(b"advised", b"baseled"))
    assert read_status(tmp_path, 3) is None


def test_progress_is_a_commit_or_a_round_while_the_node_catches_up(tmp_path, monkeypatch):
    monkeypatch.setattr("time.time_ns", count(1).__next__)
    times_ns = []
    with closing(StatusWriter(tmp_path, 0)) as writer:
        for round_number, height, is_caught_up in [(1, 0, 0), (2, 0, 0), (3, 1, 1), (9, 1, 1)]:
            writer.write_status(ProcessStatus(1, round_number, 0, height, "", is_caught_up, 0))
            times_ns.append(read_status(tmp_path, 0).progress_time_ns)
    assert times_ns == [1, 2, 3, 3]
