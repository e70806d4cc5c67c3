"""The immutable copy of a program's files, which is the only one that runs.

DIGEST/copy.json    the digest of each file, and of what stays in place
DIGEST/files/       the files that have relative paths, and the modules on the search path
DIGEST/absolute/    the files outside that tree
"""

import logging
import os
import shutil
import stat
from collections.abc import Collection, Iterator, Sequence
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

import msgspec
from blake3 import blake3
from msgspec import Struct, field
from msgspec.structs import replace

from gact.durable_files import rename_durably
from gact.errors import InputError, RunError
from gact.evidence.documents import Document, read_document, write_document
from gact.pinning.commands import hash_command
from gact.pinning.fingerprints import MetadataSnapshot, fingerprint_files, hash_file
from gact.pinning.packages import (
    find_environment,
    hash_local_packages,
    list_package_versions,
)
from gact.pinning.program import Program
from gact.pinning.sources import FILES_DIRECTORY, Sources, add_dependencies
from gact.spec.advisor import COPY_NAME_LENGTH

_INDEX_FILE = "copy.json"
_logger = logging.getLogger(__name__)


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


class Pin(Struct, frozen=True):
    """One version of a program, and the files from which its copy is made."""

    index: CopyIndex
    sources: Sources


class Copier:
    """Digests and copies each source file once, however many programs name it."""

    def __init__(self) -> None:
        self._file_digests: dict[Path, str] = {}
        self._fingerprints: dict[tuple[str, bool], str] = {}
        self._hash_command = cache(hash_command)
        self._copied_paths: dict[Path, Path] = {}
        self._complete_roots: set[Path] = set()

    def build_pin(
        self, program: Program, sources: Sources, has_complete_fingerprints: bool = True
    ) -> Pin:
        for path in set(sources.paths_by_name.values()).difference(self._file_digests):
            self._file_digests[path] = hash_file(path)
        paths = [*map(str, map(program.locate_path, program.read_paths)), *sources.in_place_paths]
        # Results may be written below a search path, such as ".".
        keys = [
            (path, has_complete_fingerprints and path not in sources.in_place_paths)
            for path in paths
        ]
        for key in set(keys).difference(self._fingerprints):
            self._fingerprints[key] = MetadataSnapshot(*key).compute_digest()
        directories = find_environment(program).site_directories if sources.distributions else []
        versions = list_package_versions(directories)
        index = CopyIndex(
            working_directory=sources.working_directory,
            aliases=sources.aliases,
            file_digests={
                name: self._file_digests[path]
                for name, path in sorted(sources.paths_by_name.items())
            },
            search_paths=sources.search_paths,
            in_place_paths=sources.in_place_paths,
            fingerprints={key[0]: self._fingerprints[key] for key in keys},
            package_versions={
                name: versions.get(name, "") for name in sorted(sources.distributions)
            },
            package_digests=hash_local_packages(directories, sources.distributions),
            command_digests={name: self._hash_command(name) for name in sources.commands},
            has_complete_fingerprints=has_complete_fingerprints,
        )
        return Pin(index, sources)

    def open_copy(self, program: Program, root: Path, digest: str) -> Pin:
        """Return a pin whose source is the copy at `root`.

        Raise InputError if its files, or those that it uses in place, have changed.
        """
        stored = read_index(root)
        directories = find_environment(program).site_directories
        require_installations(program.table, stored, directories)
        sources = Sources(
            paths_by_name=_list_files(root),
            working_directory=stored.working_directory,
            aliases=stored.aliases,
            directories=tuple(str(path.relative_to(root)) for path in root.glob("*/**/")),
            search_paths=stored.search_paths,
            in_place_paths=stored.in_place_paths,
            distributions=set(stored.package_versions),
            commands=tuple(stored.command_digests),
        )
        if stored.has_complete_fingerprints and program.argv:  # an earlier format keeps its digest
            sources = add_dependencies(program, root, sources)
        index = self.build_pin(program, sources, stored.has_complete_fingerprints).index
        if not stored.has_complete_fingerprints:
            index = replace(index, package_digests={})  # format 2 has none
        changed_paths = [
            path
            for path, item in index.fingerprints.items()
            if stored.fingerprints.get(path, item) != item
        ]
        if replace(stored, file_digests=index.file_digests).compute_digest() != digest:
            changed_paths.append(str(root))
        for path in changed_paths:
            raise InputError(
                f"{program.table}.digest = {digest!r}: the files in {path} have changed; "
                f"restore them, or remove {program.table}.digest to run them as a new version"
            )
        return Pin(index, sources)

    def write_copy(self, pin: Pin, parent_directory: Path) -> Path:
        """Return the root of the copy. An existing copy is verified or repaired."""
        root = parent_directory / pin.index.compute_digest()[:COPY_NAME_LENGTH]
        if root not in self._complete_roots:
            try:
                if _is_intact(root, pin.index):
                    for name, source in pin.sources.paths_by_name.items():
                        _copy_mode(source, root / name)
                else:
                    self._write_files(root, pin)
            except OSError as error:
                raise RunError(f"{root}: cannot copy the files: {error}") from error
            self._complete_roots.add(root)
            for name, source in pin.sources.paths_by_name.items():
                self._copied_paths[source] = root / name
            for path in sorted(pin.sources.omitted_paths):
                _logger.warning(
                    "warning: %r is not copied, because only its owner may read it; "
                    "if it is needed, list the file itself in `files`, or run `chmod g+r`",
                    str(path),
                )
        for name in pin.sources.directories:
            (root / name).mkdir(parents=True, exist_ok=True)
        return root

    def _write_files(self, root: Path, pin: Pin) -> None:
        root.parent.mkdir(parents=True, exist_ok=True)
        with TemporaryDirectory(prefix=".", dir=root.parent) as staging_name:
            staging_root = Path(staging_name, "copy")
            (staging_root / pin.index.working_directory).mkdir(parents=True)
            for name, source in pin.sources.paths_by_name.items():
                self._copy_file(source, staging_root / name)
            write_document(staging_root / _INDEX_FILE, pin.index)
            shutil.rmtree(root, ignore_errors=True)
            rename_durably(staging_root, root)

    def _copy_file(self, source: Path, destination: Path) -> None:
        destination.parent.mkdir(parents=True, exist_ok=True)
        if source in self._copied_paths:
            try:
                destination.hardlink_to(self._copied_paths[source])
            except OSError:  # the file system has no hard links
                shutil.copy(self._copied_paths[source], destination)
            return
        shutil.copyfile(source, destination)
        _copy_mode(source, destination)
        if hash_file(destination) != self._file_digests[source]:
            raise InputError(f"{source} changed while it was copied; start again")


def find_copy_root(directory: str, digest: str) -> Path | None:
    """Return the self-contained directory of the copy that contains the working `directory`."""
    return next(
        (
            path
            for path in Path(directory).parents
            if path.name == digest[:COPY_NAME_LENGTH] or os.path.isfile(path / _INDEX_FILE)
        ),
        None,
    )


def read_index(root: Path) -> CopyIndex:
    if not (root / _INDEX_FILE).is_file():
        raise InputError(f"{root}: expected a copy of a program's files, with its {_INDEX_FILE}")
    return read_document(root / _INDEX_FILE, CopyIndex)


def fingerprint_copy(root: Path, index: CopyIndex) -> str:
    """Return the digest that a snapshot of the intact copy has."""
    return fingerprint_files(index.file_digests | {_INDEX_FILE: hash_file(root / _INDEX_FILE)})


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


def _list_files(root: Path) -> dict[str, Path]:
    return {
        str(path.relative_to(root)): path
        for path in root.glob("*/**/*")
        if path.is_file() and "__pycache__" not in path.parts
    }


def _is_intact(root: Path, index: CopyIndex) -> bool:
    try:
        digests = {name: hash_file(path) for name, path in _list_files(root).items()}
        # An index of an earlier format can have the same digest, and its program may be running.
        has_same_digest = read_index(root).compute_digest() == index.compute_digest()
        return has_same_digest and digests == index.file_digests
    except (InputError, OSError):
        return False


def _copy_mode(source: Path, destination: Path) -> None:
    """Other users never get to write the copy."""
    mode = source.stat().st_mode & 0o755 | stat.S_IRUSR
    if stat.S_IMODE(destination.stat().st_mode) != mode:
        destination.chmod(mode)
