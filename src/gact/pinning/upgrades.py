"""Verifies and runs a copy of format 1 or 2 under its own rules, on which its digest depends."""

import os
from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from gact.pinning.fingerprints import hash_file
from gact.pinning.index import CopyIndex
from gact.pinning.packages import (
    PYTHON_PATH,
    SEARCH_PATH_VARIABLES,
    find_environment,
    list_import_roots,
    list_modules,
)
from gact.pinning.program import Program


def is_earlier_copy(index: CopyIndex) -> bool:
    return not index.has_complete_fingerprints


def rebuild_earlier_index(
    program: Program, stored: CopyIndex, file_digests: dict[str, str]
) -> CopyIndex:
    """Return `stored` with the current digests. It pins no dependency of an overridden program."""
    paths = [*map(str, map(program.locate_path, program.read_paths)), *stored.in_place_paths]
    fingerprints = {path: stored.read_metadata(path).compute_digest() for path in paths}
    return replace(stored, file_digests=file_digests, fingerprints=fingerprints)


def may_have_added_files(program: Program, root: Path, index: CopyIndex) -> bool:
    """An unconfined program ran in its copy, so only the files of `index` must be unchanged."""
    return (
        is_earlier_copy(index)
        and not program.is_confined
        and all(
            (root / name).is_file() and hash_file(root / name) == digest
            for name, digest in index.file_digests.items()
        )
    )


def list_uncopied_modules(
    program: Program, index: CopyIndex, variables: Mapping[str, str]
) -> list[Path]:
    """A copy of format 1 imports everything on the search paths in `variables` in place."""
    if index.search_paths is not None:
        return []
    entries = [
        Path(entry)
        for name in SEARCH_PATH_VARIABLES
        for entry in variables.get(name, "").split(os.pathsep)
        if name != PYTHON_PATH and os.path.isabs(entry) and os.path.exists(entry)
    ]
    roots = list_import_roots(program, variables)
    modules = [path for root in roots for path in list_modules(root, root.only_name or "*")]
    return [*modules, *entries, *find_environment(program).hook_paths]
