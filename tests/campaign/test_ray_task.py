import tarfile
import weakref
from concurrent.futures import Future

import pytest

from gact.campaign.ray_task import pack_archive, unpack_archive


def test_archive_is_unpacked_by_a_python_without_extraction_filters(tmp_path, monkeypatch):
    extract_all = tarfile.TarFile.extractall
    monkeypatch.setattr(tarfile.TarFile, "extractall", lambda self, path: extract_all(self, path))
    monkeypatch.delattr(tarfile, "data_filter", raising=False)
    (tmp_path / "advisor").write_text("content")
    (tmp_path / "advisor").chmod(0o755)
    unpack_archive(pack_archive({"copy/advisor": tmp_path / "advisor"}), tmp_path)
    assert (tmp_path / "copy/advisor").read_text() == "content"
    assert (tmp_path / "copy/advisor").stat().st_mode & 0o777 == 0o755


def test_outputs_are_freed_without_a_garbage_collection(tmp_path):
    pytest.importorskip("ray")
    from gact.campaign.ray_backend import _RayExecution

    submission = Future()
    transfer = weakref.ref(_RayExecution(None, tmp_path, None, 0, submission).transfer)
    assert transfer() is not None
    del submission
    assert transfer() is None
