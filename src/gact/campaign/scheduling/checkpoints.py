"""Limits the disk space of the checkpoints that wait for a campaign's trials."""

from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from gact.evidence.forks import list_checkpoints

_MAX_BYTES, _MAX_FREE_FRACTION = 8 << 30, 0.25


class _StoredCheckpoint(NamedTuple):
    saved_us: int  # since its run's previous one
    size_bytes: int
    path: Path


class CheckpointBudget:
    """A trial whose checkpoint was deleted starts from an earlier one, and has the same result."""

    def __init__(self) -> None:
        self._runs: dict[Path, list[_StoredCheckpoint]] = {}

    def add_run(self, run_directory: Path, free_bytes: int) -> None:
        """Count its current checkpoints, and delete those of any run that save the least time."""
        self._runs[run_directory] = _list_stored_checkpoints(run_directory)
        total_bytes = self._sum_bytes()
        max_bytes = min(_MAX_BYTES, _MAX_FREE_FRACTION * (free_bytes + total_bytes))
        while self._sum_bytes() > max_bytes:
            item, run = min((item, run) for run, items in self._runs.items() for item in items)
            try:
                item.path.unlink(missing_ok=True)
            except OSError:
                del self._runs[run]
            else:
                self._runs[run] = _list_stored_checkpoints(run)

    def remove_run(self, run_directory: Path) -> None:
        self._runs.pop(run_directory, None)

    def _sum_bytes(self) -> int:
        return sum(item.size_bytes for items in self._runs.values() for item in items)


def _list_stored_checkpoints(run_directory: Path) -> list[_StoredCheckpoint]:
    paths, items = list_checkpoints(run_directory), []
    for previous_us, time_us in pairwise([0, *sorted(paths)]):
        with suppress(OSError):  # a finished verdict deletes them
            size_bytes = paths[time_us].stat().st_size
            items.append(_StoredCheckpoint(time_us - previous_us, size_bytes, paths[time_us]))
    return items
