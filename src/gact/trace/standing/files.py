"""The files of one node's trace. Their names are its index, so a query opens only what it needs.

trace/node-N/INDEX.evaluations-A-B.rounds-C-D.seconds-E-F.part   sealed; B is exclusive
trace/node-N/INDEX.evaluations-A.journal                         open, or about to be sealed
trace/node-N/removed.json                                        what retention has removed
trace/node-N.end                                                 see `end_marker`
trace/level.json                                                 see `EarlierLevel`
"""

import os
import re
from pathlib import Path

from msgspec import Struct

from gact.evidence.documents import Document, read_document, write_document
from gact.evidence.layout import TRACE_DIRECTORY, get_journal_path

REMOVAL_FILE = "removed.json"
_LEVEL_FILE = "level.json"
_NAME = re.compile(
    r"(\d+)\.evaluations-(\d+)"
    r"(?:\.journal|-(\d+)\.rounds-(\d+)-(\d+)\.seconds-(-?\d+)-(-?\d+)\.part)"
)


class Journal(Struct, frozen=True, gc=False):
    index: int
    first_evaluation_index: int

    def format_name(self) -> str:
        return f"{self.index:08d}.evaluations-{self.first_evaluation_index}.journal"


class Part(Struct, frozen=True, gc=False):
    """The compressed form of the journal with the same index. It never changes."""

    index: int
    first_evaluation_index: int
    end_evaluation_index: int
    rounds: tuple[int, int]  # the minimum and the maximum
    times_s: tuple[int, int]  # rounded outward

    def format_name(self) -> str:
        return "{:08d}.evaluations-{}-{}.rounds-{}-{}.seconds-{}-{}.part".format(
            self.index,
            self.first_evaluation_index,
            self.end_evaluation_index,
            *self.rounds,
            *self.times_s,
        )


class Removal(Document, kw_only=True):
    """Written before the parts are deleted. They are always the oldest ones."""

    part_count: int = 0
    evaluation_count: int = 0
    last_round: int = 0
    retention_bytes: int = 0


class EarlierLevel(Document, kw_only=True):
    """The `guard.level` of the evaluations of trace formats 2 to 4, which do not store it."""

    guard_level: str


def read_earlier_level(cluster_directory: Path, current_level: str) -> str:
    path = cluster_directory / TRACE_DIRECTORY / _LEVEL_FILE
    return read_document(path, EarlierLevel).guard_level if path.exists() else current_level


def preserve_earlier_level(cluster_directory: Path, current_level: str) -> None:
    """Call this before the stored `guard.level` changes."""
    path = cluster_directory / TRACE_DIRECTORY / _LEVEL_FILE
    if path.parent.is_dir() and not path.exists():
        write_document(path, EarlierLevel(guard_level=current_level))


def get_node_directory(cluster_directory: Path, node: int) -> Path:
    return get_journal_path(cluster_directory, node).with_suffix("")


def list_files(node_directory: Path) -> list[Journal | Part]:
    """Return one file per index, in order. A part replaces its journal."""
    if not node_directory.is_dir():
        return []
    files: dict[int, Journal | Part] = {}
    # One listing can miss both names of a journal that is sealed meanwhile.
    for name in {*os.listdir(node_directory), *os.listdir(node_directory)}:
        file = parse_name(name)
        if file is not None and (isinstance(file, Part) or file.index not in files):
            files[file.index] = file
    return [files[index] for index in sorted(files)]


def parse_name(name: str) -> Journal | Part | None:
    if (match := _NAME.fullmatch(name)) is None:
        return None
    if match[3] is None:
        return Journal(int(match[1]), int(match[2]))
    index, first, end, first_round, last_round, first_s, last_s = map(int, match.groups())
    return Part(index, first, end, (first_round, last_round), (first_s, last_s))


def list_unindexed_journals(cluster_directory: Path, node: int) -> list[Path]:
    """Return the journals of trace format 2, oldest first. The node's next start moves them."""
    path = get_journal_path(cluster_directory, node)
    return [item for item in (path.with_suffix(".previous"), path) if item.exists()]


def read_removal(node_directory: Path) -> Removal:
    path = node_directory / REMOVAL_FILE
    return read_document(path, Removal) if path.exists() else Removal()
