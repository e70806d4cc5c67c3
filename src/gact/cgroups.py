"""The limits of this process's control groups and their ancestors, in cgroup versions 1 and 2."""

from collections.abc import Iterator
from contextlib import suppress
from math import ceil
from pathlib import Path


def list_core_limits(root: Path = Path("/")) -> Iterator[int]:
    for directory in _list_cgroup_directories(root, "cpu"):
        for names in (["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"]):
            with suppress(OSError, ValueError):  # the other version's file, or the limit is "max"
                text = " ".join((directory / name).read_text() for name in names)
                quota_us, period_us = map(int, text.split())
                if quota_us > 0:
                    yield ceil(quota_us / period_us)


def list_available_memory_bytes(root: Path = Path("/")) -> Iterator[int]:
    """Yield each limit, less its group's anonymous memory. The page cache can be reclaimed."""
    for directory in _list_cgroup_directories(root, "memory"):
        used_bytes = 0
        with suppress(OSError):
            counters = dict(map(str.split, (directory / "memory.stat").read_text().splitlines()))
            used_bytes = int(counters.get("anon") or counters.get("total_rss") or 0)
        for name in ("memory.max", "memory.high", "memory.limit_in_bytes"):
            with suppress(OSError, ValueError):
                yield max(0, int((directory / name).read_text()) - used_bytes)


def _list_cgroup_directories(root: Path, controller: str) -> Iterator[Path]:
    with suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, name = line.split(":", 2)
            if not controllers or controller in controllers.split(","):
                mount = root / "sys/fs/cgroup" / (controller if controllers else "")
                group = Path(name.lstrip("/"))
                yield from (mount / path for path in (group, *group.parents))
