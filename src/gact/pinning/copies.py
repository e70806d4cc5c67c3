"""The immutable copy of a program's files, which is the only one that runs.

DIGEST/copy.json    the digest of each file, and of what stays in place
DIGEST/files/       the files that have relative paths, and the modules on the search path
DIGEST/absolute/    the files outside that tree
"""

import logging
import shutil
import stat
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import Struct
from msgspec.structs import replace

from gact.durable_files import rename_durably
from gact.errors import InputError, RunError
from gact.evidence.documents import write_document
from gact.pinning.commands import hash_command
from gact.pinning.fingerprints import hash_file
from gact.pinning.index import INDEX_FILE, CopyIndex, read_index, require_installations
from gact.pinning.packages import (
    find_environment,
    hash_local_packages,
    list_package_versions,
)
from gact.pinning.program import Program
from gact.pinning.sources import Sources, add_dependencies
from gact.pinning.upgrades import is_earlier_copy, rebuild_earlier_index
from gact.spec.advisor import COPY_NAME_LENGTH

_logger = logging.getLogger(__name__)


class Pin(Struct, frozen=True):
    """One version of a program, and the files from which its copy is made."""

    index: CopyIndex
    sources: Sources


class Copier:
    """Digests and copies each source file once, however many programs name it."""

    def __init__(self) -> None:
        self._hash_file = cache(hash_file)
        self._fingerprints: dict[tuple[str, bool], str] = {}
        self._hash_command = cache(hash_command)
        self._copied_paths: dict[Path, Path] = {}
        self._complete_roots: set[Path] = set()

    def build_pin(self, program: Program, sources: Sources) -> Pin:
        paths = [*map(str, map(program.locate_path, program.read_paths)), *sources.in_place_paths]
        directories = find_environment(program).site_directories if sources.distributions else []
        versions = list_package_versions(directories)
        index = CopyIndex(
            working_directory=sources.working_directory,
            aliases=sources.aliases,
            file_digests=self._hash_sources(sources),
            search_paths=sources.search_paths,
            in_place_paths=sources.in_place_paths,
            package_versions={
                name: versions.get(name, "") for name in sorted(sources.distributions)
            },
            package_digests=hash_local_packages(directories, sources.distributions),
            command_digests={name: self._hash_command(name) for name in sources.commands},
            has_complete_fingerprints=True,
        )
        for path in paths:
            if (key := (path, path in sources.in_place_paths)) not in self._fingerprints:
                self._fingerprints[key] = index.read_metadata(path).compute_digest()
            index.fingerprints[path] = self._fingerprints[key]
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
        if is_earlier_copy(stored):
            index = rebuild_earlier_index(program, stored, self._hash_sources(sources))
        else:
            sources = add_dependencies(program, root, sources) if program.argv else sources
            index = self.build_pin(program, sources).index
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

    def _hash_sources(self, sources: Sources) -> dict[str, str]:
        return {name: self._hash_file(path) for name, path in sorted(sources.paths_by_name.items())}

    def _write_files(self, root: Path, pin: Pin) -> None:
        root.parent.mkdir(parents=True, exist_ok=True)
        with TemporaryDirectory(prefix=".", dir=root.parent) as staging_name:
            staging_root = Path(staging_name, "copy")
            (staging_root / pin.index.working_directory).mkdir(parents=True)
            for name, source in pin.sources.paths_by_name.items():
                self._copy_file(source, staging_root / name)
            write_document(staging_root / INDEX_FILE, pin.index)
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
        if hash_file(destination) != self._hash_file(source):
            raise InputError(f"{source} changed while it was copied; start again")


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
