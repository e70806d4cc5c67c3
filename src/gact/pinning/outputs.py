"""Recognizes the directories that gact wrote, which are never part of a program."""

import os
from collections.abc import Container
from pathlib import Path

from gact.evidence.layout import ADVISED_DIRECTORY, MANIFEST_FILE, TRACE_DIRECTORY

LOCK_FILE = ".lock"
# An output directory has all names of one of these sets.
_OUTPUT_MARKERS = (
    (LOCK_FILE, "identity.json"),
    (LOCK_FILE, "campaign.json"),
    (LOCK_FILE, "trials.parquet"),
    ("campaign.json", "experiments"),
    (ADVISED_DIRECTORY, f"{ADVISED_DIRECTORY}/{TRACE_DIRECTORY}"),
    (MANIFEST_FILE, TRACE_DIRECTORY),
    ("cluster.json", "keys"),
    ("standing.json",),
)


def is_output_directory(directory: str | Path, entry_names: Container[str] | None = None) -> bool:
    """`entry_names`, the directory's listing, saves system calls."""
    return any(
        all(os.path.exists(os.path.join(directory, name)) for name in names)
        for names in _OUTPUT_MARKERS
        if entry_names is None or names[0] in entry_names
    )
