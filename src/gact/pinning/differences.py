"""Describes how a program has changed since it was copied."""

import os
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import NamedTuple

from gact.pinning.copies import Pin
from gact.pinning.index import CopyIndex, read_index
from gact.pinning.sources import FILES_DIRECTORY


class Difference(NamedTuple):
    description: str
    is_relevant: bool  # it is an edit of the program, and not of a file that lies beside it


def iterate_differences(root: Path, pin: Pin) -> Iterator[Difference]:
    """Compare a program's current files with its earlier copy at `root`."""
    stored, current = read_index(root), pin.index
    old_names = _map_relative_names(stored, stored.file_digests)
    for key, name in _map_relative_names(current, current.file_digests).items():
        source, old_name = pin.sources.paths_by_name[name], old_names.pop(key, None)
        if old_name is None:
            yield Difference(f"{source} is new", False)
        elif stored.file_digests[old_name] != current.file_digests[name]:
            is_referenced = name not in pin.sources.unreferenced_names
            yield Difference(f"{source} differs from {root / old_name}", is_referenced)
    for old_name in old_names.values():
        yield Difference(f"the original of {root / old_name} is missing", False)
    for path, fingerprint in stored.fingerprints.items():
        if current.fingerprints.get(path, fingerprint) != fingerprint:
            yield Difference(f"the files in {path} have changed", True)
    for name, version in stored.package_versions.items():
        if current.package_versions.get(name) != version:
            yield Difference(f"the package {name} is no longer version {version}", True)
    digests = current.package_digests | current.command_digests
    for name, digest in (stored.package_digests | stored.command_digests).items():
        if digests.get(name) != digest:
            yield Difference(f"the installation of {name} has changed", True)


def _map_relative_names(index: CopyIndex, names: Collection[str]) -> dict[str, str]:
    """The keys do not depend on which directory is the base of the copy."""
    return {
        os.path.relpath(name, index.working_directory)
        if name.startswith(FILES_DIRECTORY)
        else f"/{name}": name
        for name in names
    }
