import fcntl

import pytest

from gact.errors import InputError
from gact.experiment import output


def test_concurrent_status_query_does_not_refuse_a_writer(tmp_path, monkeypatch):
    query_lock, is_locked = (tmp_path / output.LOCK_FILE).open("w"), output.is_locked
    fcntl.flock(query_lock, fcntl.LOCK_SH)

    def end_query(directory):
        result = is_locked(directory)
        query_lock.close()
        return result

    monkeypatch.setattr(output, "is_locked", end_query)
    with output.lock_output_directory(tmp_path, "marker"):
        assert query_lock.closed and is_locked(tmp_path)
        with (
            pytest.raises(InputError, match="another gact process"),
            output.lock_output_directory(tmp_path, "marker"),
        ):
            pass
