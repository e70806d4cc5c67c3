"""The index of a program's copy: the digests of its files, and of what it uses in place."""

import os
from collections.abc import Sequence
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec import field

from gact.errors import InputError
from gact.evidence.documents import Document, read_document
from gact.pinning.commands import hash_command
from gact.pinning.fingerprints import MetadataSnapshot, fingerprint_files, hash_file
from gact.pinning.packages import hash_local_packages, list_package_versions
from gact.spec.advisor import COPY_NAME_LENGTH

INDEX_FILE = "copy.json"


class CopyIndex(Document, kw_only=True):
    format_version: int = 3
    working_directory: str
    aliases: dict[str, str]
    file_digests: dict[str, str]
    # See `Sources`. None in format 1, whose programs import from their search paths in place.
    search_paths: dict[str, tuple[str, ...]] | None = None
    in_place_paths: tuple[str, ...] = ()
    fingerprints: dict[str, str] = field(default_factory=dict)  # of those and of `read_paths`
    package_versions: dict[str, str] = field(default_factory=dict)  # of the imported ones
    package_digests: dict[str, str] = field(default_factory=dict)  # see `hash_local_packages`
    command_digests: dict[str, str] = field(default_factory=dict)  # see `find_commands`
    has_complete_fingerprints: bool = False  # of `read_paths`; from format 3 on

    def compute_digest(self) -> str:
        """Empty parts are omitted, so a copy of an earlier format keeps its digest."""
        search_paths = {key: names for key, names in (self.search_paths or {}).items() if names}
        parts = (search_paths, self.fingerprints, self.package_versions)
        content = (self.working_directory, self.aliases, self.file_digests)
        digests = (self.package_digests, self.command_digests)
        values = content + parts * any(parts) + digests * any(digests)
        encoded = msgspec.json.encode(values, order="deterministic")
        return blake3(encoded).hexdigest()

    def read_metadata(self, path: str) -> MetadataSnapshot:
        """Results may be written below a search path, such as ".", so its snapshot omits them."""
        is_complete = self.has_complete_fingerprints and path not in self.in_place_paths
        return MetadataSnapshot(path, is_complete)


def find_copy_root(directory: str, digest: str) -> Path | None:
    """Return the self-contained directory of the copy that contains the working `directory`."""
    return next(
        (
            path
            for path in Path(directory).parents
            if path.name == digest[:COPY_NAME_LENGTH] or os.path.isfile(path / INDEX_FILE)
        ),
        None,
    )


def read_index(root: Path) -> CopyIndex:
    if not (root / INDEX_FILE).is_file():
        raise InputError(f"{root}: expected a copy of a program's files, with its {INDEX_FILE}")
    return read_document(root / INDEX_FILE, CopyIndex)


def fingerprint_copy(root: Path, index: CopyIndex) -> str:
    """Return the digest that a snapshot of the intact copy has."""
    return fingerprint_files(index.file_digests | {INDEX_FILE: hash_file(root / INDEX_FILE)})


def require_installations(table: str, index: CopyIndex, site_directories: Sequence[Path]) -> None:
    """Raise InputError if a pinned package or command is not installed as it was."""
    versions = list_package_versions(site_directories)
    digests = hash_local_packages(site_directories, index.package_digests)
    causes = [
        f"the package {name} has version {versions.get(name, '')!r}; expected {expected!r}"
        for name, expected in index.package_versions.items()
        if versions.get(name, "") != expected
    ]
    causes += [
        f"the package {name} was reinstalled with other files, or edited; expected the same"
        for name, expected in index.package_digests.items()
        if digests.get(name) != expected
    ]
    causes += [
        f"the program {name} has changed or is missing; expected the same"
        for name, expected in index.command_digests.items()
        if hash_command(name) != expected
    ]
    for cause in causes:
        raise InputError(
            f"{cause}, as when the {table} was pinned. Install that version, or start again from "
            f"the original experiment file, or remove {table}.digest to run a new version"
        )
