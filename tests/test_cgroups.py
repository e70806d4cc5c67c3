import pytest

from gact import system
from gact.cgroups import is_process_frozen, list_available_memory_bytes, list_core_limits

VERSION_2 = {
    "slurm/memory.max": "max",
    "slurm/job_7/memory.max": "8000",
    "slurm/job_7/memory.stat": "anon 1000\nfile 6000",
    "slurm/job_7/cpu.max": "250000 100000",
    "slurm/job_7/step_0/memory.max": "max",
    "slurm/job_7/step_0/cpu.max": "max 100000",
    "slurm/job_8/memory.max": "5",
}
VERSION_1 = {
    "memory/slurm/job_7/memory.limit_in_bytes": "8000",
    "memory/slurm/job_7/memory.stat": "cache 6000\ntotal_rss 1000",
    "memory/slurm/job_7/step_0/memory.limit_in_bytes": "9223372036854771712",
    "cpu/cpu.cfs_quota_us": "-1",
    "cpu/cpu.cfs_period_us": "100000",
    "cpu/slurm/cpu.cfs_quota_us": "300000",
    "cpu/slurm/cpu.cfs_period_us": "100000",
}


@pytest.mark.parametrize(
    ("membership", "files"),
    [
        ("0::/slurm/job_7/step_0", VERSION_2),
        ("4:memory:/slurm/job_7/step_0\n2:cpu,cpuacct:/slurm/job_7\n0::/", VERSION_1),
        ("0::/", {"memory.max": "7000", "cpu.max": "300000 100000"}),
    ],
)
def test_the_lowest_limit_of_any_ancestor_applies(tmp_path, membership, files):
    files = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in (files | {"proc/self/cgroup": membership}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    assert min(list_available_memory_bytes(tmp_path)) == 7000
    assert min(list_core_limits(tmp_path)) == 3


def test_default_worker_count_respects_a_quota(monkeypatch):
    monkeypatch.setattr(system.os, "sched_getaffinity", lambda pid: range(64))
    monkeypatch.setattr(system, "list_core_limits", lambda: iter([8, 2]))
    assert system.count_available_cores() == 2


@pytest.mark.parametrize(
    ("membership", "name", "text", "expected"),
    [
        ("0::/job/node", "job/node/cgroup.events", "populated 1\nfrozen 1", True),
        ("0::/job/node", "job/node/cgroup.events", "populated 1\nfrozen 0", False),
        ("0::/job/node", "job/other/cgroup.events", "populated 1\nfrozen 1", False),
        ("6:freezer:/\n0::/job", "unified/job/cgroup.events", "frozen 1", True),
        ("6:freezer:/job\n0::/", "freezer/job/freezer.state", "FROZEN", True),
        ("6:freezer:/job\n0::/", "freezer/job/freezer.state", "THAWED", False),
    ],
)
def test_frozen_process_is_detected(tmp_path, membership, name, text, expected):
    files = {f"sys/fs/cgroup/{name}": text, "proc/7/cgroup": membership}
    for path, content in files.items():
        (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / path).write_text(content + "\n")
    assert is_process_frozen(7, tmp_path) == expected
    assert not is_process_frozen(8, tmp_path)  # it has exited
