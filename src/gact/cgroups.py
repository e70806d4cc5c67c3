"""The limits and the freezer state of a process's control groups, in cgroup versions 1 and 2."""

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


def is_process_frozen(pid: int, root: Path = Path("/")) -> bool:
    """A group also reports the freeze of an ancestor."""
    mount = root / "sys/fs/cgroup"
    for controllers, group in _list_groups(root, str(pid), "freezer"):
        paths = [mount / "freezer" / group / "freezer.state"]
        if not controllers:  # beside version 1, version 2 is mounted at unified/
            paths = [mount / name / group / "cgroup.events" for name in ("", "unified")]
        for path in paths if group.parts else ():  # the root group cannot be frozen
            with suppress(OSError):
                if {"frozen 1", "FREEZING", "FROZEN"} & set(path.read_text().splitlines()):
                    return True
    return False


def _list_cgroup_directories(root: Path, controller: str) -> Iterator[Path]:
    for controllers, group in _list_groups(root, "self", controller):
        mount = root / "sys/fs/cgroup" / (controller if controllers else "")
        yield from (mount / path for path in (group, *group.parents))


def _list_groups(root: Path, process: str, controller: str) -> Iterator[tuple[str, Path]]:
    """Yield each group that has `controller`, after its controllers. Version 2 lists none."""
    with suppress(OSError):
        for line in (root / "proc" / process / "cgroup").read_text().splitlines():
            _, controllers, name = line.split(":", 2)
            if not controllers or controller in controllers.split(","):
                yield controllers, Path(name.lstrip("/"))
