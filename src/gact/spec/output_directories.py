"""Recognizes the directories that gact wrote, which are never part of a program or trusted."""

import os
from collections.abc import Container
from pathlib import Path

LOCK_FILE = ".lock"
STORE_MARKER_FILE = "gact-store.tag"  # in the store that campaigns share
# An output directory has all names of one of these sets.
_OUTPUT_MARKERS = (
    (LOCK_FILE, "identity.json"),
    (LOCK_FILE, "campaign.json"),
    (LOCK_FILE, "trials.parquet"),
    ("search-identity.json",),
    ("search.json", "trials.parquet"),
    ("campaign.json", "experiments"),
    ("advised", "advised/trace"),
    ("manifest.json", "trace"),
    ("cluster.json", "keys"),
    ("standing.json",),
    (STORE_MARKER_FILE,),
)
# A result that is passed on may have lost its traces and its hidden files.
_RESULT_FILES = ("verdict.json", "identity.json", "advised/manifest.json")


def is_output_directory(directory: str | Path, entry_names: Container[str] | None = None) -> bool:
    """`entry_names`, the directory's listing, saves system calls."""
    return any(
        all(os.path.exists(os.path.join(directory, name)) for name in names)
        for names in _OUTPUT_MARKERS
        if entry_names is None or names[0] in entry_names
    )


def is_inside_result(path: Path) -> bool:
    """Whether the file, or the target of that link, is below an output directory."""
    return any(
        is_output_directory(directory)
        or (
            os.path.exists(directory / "experiment.toml")
            and any(os.path.exists(directory / name) for name in _RESULT_FILES)
        )
        for item in (Path(os.path.abspath(path)), path.resolve())
        for directory in item.parents
    )
