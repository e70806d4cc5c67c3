import os
import shutil

import pytest

from gact.pinning import fingerprints
from gact.pinning.fingerprints import MetadataSnapshot
from tests.advisors.builders import write_files


@pytest.fixture
def root(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    write_files(tmp_path, {"model/weights": "1", "model/lib/a.py": "", "blob": "1"})
    (tmp_path / "model/linked").symlink_to("../blob")
    (tmp_path / "model/current").symlink_to("lib")
    (tmp_path / "model" / os.fsdecode(b"\xff")).touch()
    names = ("model/results/standing.json", "model/results/weights", "checkpoint/weights")
    write_files(tmp_path, dict.fromkeys(names, "1"))
    (tmp_path / "model/latest").symlink_to("../checkpoint")
    (tmp_path / "checkpoint/cycle").symlink_to(".")
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "model/pipe").symlink_to("../pipe")
    return tmp_path / "model"


def compute_digest(path):
    return MetadataSnapshot(str(path)).compute_digest()


def write_with_old_time(path):
    status = path.stat()
    path.write_text("2")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def replace_link(path):
    path.unlink()
    path.symlink_to(".")


@pytest.mark.parametrize(
    ("name", "change_file"),
    [
        ("weights", write_with_old_time),
        ("linked", write_with_old_time),
        ("lib/a.py", os.unlink),
        ("lib/new.py", lambda path: path.touch()),
        ("current", replace_link),
        ("results/weights", write_with_old_time),
        ("latest/weights", write_with_old_time),
    ],
)
def test_change_is_found(root, name, change_file):
    snapshot = MetadataSnapshot(str(root))
    digest = snapshot.compute_digest()
    change_file(root / name)
    assert compute_digest(root) != digest
    assert snapshot.find_change(digest) is not None


def test_restored_file_is_a_change_during_the_run_only(root):
    os.utime(root / "weights", (0, 0))
    snapshot = MetadataSnapshot(str(root))
    digest = snapshot.compute_digest()
    (root / "weights").write_text("1")
    assert snapshot.find_change(digest) == str(root / "weights")
    assert compute_digest(root) == digest


def test_caches_hard_links_and_the_host_do_not_matter(root):
    snapshot = MetadataSnapshot(str(root))
    digest = snapshot.compute_digest()
    root.with_name("link").hardlink_to(root / "weights")
    write_files(root, dict.fromkeys(("lib/__pycache__/a.pyc", ".git/x"), ""))
    assert snapshot.find_change(digest) is None
    other = shutil.copytree(root, root.with_name("b"), symlinks=True, copy_function=shutil.copyfile)
    assert compute_digest(other) == digest


def test_incomplete_snapshot_omits_results_and_linked_directories(root):
    snapshot = MetadataSnapshot(str(root), is_complete=False)
    digest = snapshot.compute_digest()
    write_files(root, {"results/weights": "2", "latest/weights": "2", "out/standing.json": ""})
    assert snapshot.find_change(digest) is None
    assert MetadataSnapshot(str(root), is_complete=False).compute_digest() == digest


@pytest.mark.parametrize(("resolution_ns", "is_cached"), [(0, True), (10**15, False)])
def test_content_is_read_once_unless_it_is_recent(root, monkeypatch, resolution_ns, is_cached):
    monkeypatch.setattr(fingerprints, "_TIMESTAMP_RESOLUTION_NS", resolution_ns)
    digest = compute_digest(root)
    monkeypatch.setattr(fingerprints, "hash_file", lambda path: "read again")
    assert (compute_digest(root) == digest) == is_cached
