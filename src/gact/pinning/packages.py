"""Finds what a program's Python interpreter can import, without executing it."""

import os
import re
import sys
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from glob import glob
from importlib.metadata import PathDistribution
from pathlib import Path

from blake3 import blake3
from msgspec import Struct, field

from gact.pinning.fingerprints import MetadataSnapshot
from gact.pinning.installations import (
    is_environment,
    list_default_programs,
    list_programs,
    list_site_directories,
    read_text,
)
from gact.pinning.program import Program

PYTHON_PATH = "PYTHONPATH"
SEARCH_PATH_VARIABLES = (PYTHON_PATH, "NODE_PATH", "LD_LIBRARY_PATH")
OWN_PACKAGE = "gact"  # the code digest covers it
# An entry in the table of an import hook: a module's name, then one or more absolute paths.
_HOOK_ENTRY = re.compile(r"""(?:['"]([\w.]+)['"][:,] ?)?['"](/[^'"\n]+)['"]""")
_REQUIREMENT = re.compile(r"([\w.-]+) *(?:\[(.*?)\])?")  # the name, and its extras
_EXTRA_MARKER = re.compile(r"""\bextra *== *['"]([\w.-]+)""")
# An entry of RECORD with a hash, other than the metadata and scripts that installers write.
_PACKAGE_FILE = re.compile(r'(?m)^"?(?!"|(?:\.\./)+bin/|[^/\n]*\.dist-info/)(.*?)"?,(\w+=[\w-]+)')


class ImportRoot(Struct, frozen=True):
    """A directory in which the interpreter looks for modules."""

    path: Path
    only_name: str | None = None  # an import hook exposes only this entry
    shadowed_names: frozenset[str] = frozenset()  # the modules that are found elsewhere first

    def is_visible(self, name: str) -> bool:
        is_shadowed = name.partition(".")[0] in self.shadowed_names
        return self.only_name in (None, name) and not is_shadowed


class PythonEnvironment(Struct):
    site_directories: list[Path]
    editable_roots: list[ImportRoot] = field(default_factory=list)
    hook_paths: list[Path] = field(default_factory=list)  # which only their import hook can import


def find_environment(program: Program) -> PythonEnvironment:
    environment = PythonEnvironment(_find_site_directories(program))
    directories = environment.site_directories
    module_names = {
        path.name.partition(".")[0]
        for item in directories
        for path in item.iterdir()
        if path.suffix not in (".pth", ".egg-link")  # these may have an editable module's name
    }
    shadowed_names = frozenset(module_names | sys.stdlib_module_names)
    for directory in list(directories):
        for path in sorted(directory.glob("*.pth")):
            for line in filter(None, map(str.strip, read_text(path).splitlines())):
                root = Path(os.path.normpath(directory / line))
                if root.name in ("site-packages", "dist-packages") and os.path.isdir(root):
                    directories.append(root)
                elif os.path.isdir(root) and not root.is_relative_to(directory):
                    environment.editable_roots.append(ImportRoot(root, None, shadowed_names))
        for path in sorted(directory.glob("*_editable_*.py")):
            for name, text in _HOOK_ENTRY.findall(read_text(path)):
                _add_hook_entry(environment, name, text.removesuffix("/__init__.py"))
    return environment


def is_installation(path: Path) -> bool:
    """Whether an entry of PYTHONPATH is an archive, a part of Python, or was written by pip."""
    is_part_of_python = any(item.match("lib/python3*") for item in (path, *path.parents))
    return is_part_of_python or path.is_file() or bool(glob("*.dist-info", root_dir=path))


def has_own_package(directory: str) -> bool:
    return os.path.isabs(directory) and os.path.isfile(Path(directory, OWN_PACKAGE, "__init__.py"))


def list_import_roots(program: Program, variables: Mapping[str, str]) -> list[ImportRoot]:
    """Return the absolute entries of PYTHONPATH in `variables`, and the editable installs."""
    entries = filter(os.path.isabs, variables.get(PYTHON_PATH, "").split(os.pathsep))
    return [*map(ImportRoot, map(Path, entries)), *find_environment(program).editable_roots]


def list_own_packages(program: Program, variables: Mapping[str, str]) -> list[Path]:
    """Return the copies of gact on the search paths, which a program uses in place."""
    roots = list_import_roots(program, variables)
    return [path for root in roots for path in list_modules(root, OWN_PACKAGE)]


def list_modules(root: ImportRoot, pattern: str) -> list[Path]:
    return [
        path
        for path in root.path.glob(pattern)
        if path.suffix in (".py", ".so")
        or os.path.isfile(path / "__init__.py")
        or root.path.name == "src"
        or is_installation(root.path)
    ]


def list_package_versions(directories: Sequence[Path]) -> dict[str, str]:
    """Return the version of each installed distribution. Earlier directories take precedence."""
    return dict(sorted(map(_parse_name, _map_metadata(directories).values())))


def find_distributions(directories: Sequence[Path], module_names: Collection[str]) -> set[str]:
    """Return the distributions that provide these top-level modules, and those they require."""
    paths = _map_metadata(directories if module_names else ())
    paths.pop(OWN_PACKAGE, None)
    names = []
    for name, path in paths.items():
        listing = read_text(path / "top_level.txt") or read_text(path / "RECORD")
        if any(item in module_names for item in set(re.findall(r"(?m)^\w+", listing))):
            names.append(name)
    pending = [(name, "") for name in names]
    for name, extra in pending:  # grows by the requirements
        for item in _iterate_requirements(paths[name], extra):
            # Editable ones are copied.
            if item not in pending and item[0] in paths and not _is_editable(paths[item[0]]):
                pending.append(item)
    return {name for name, _ in pending}


def _iterate_requirements(metadata_path: Path, extra: str) -> Iterator[tuple[str, str]]:
    """Yield the (name, extra) pairs that `extra` requires. "" stands for no extra."""
    requirements: list[str] = []
    with suppress(OSError, TypeError, ValueError):  # the metadata is missing or malformed
        requirements = PathDistribution(metadata_path).requires or []
    for text in requirements:
        conditions = list(map(_normalize_name, _EXTRA_MARKER.findall(text))) or [""]
        if extra in conditions and (match := _REQUIREMENT.match(text)):
            for item in ("", *re.findall(r"[\w.-]+", match[2] or "")):
                yield _normalize_name(match[1]), _normalize_name(item)


def hash_local_packages(directories: Sequence[Path], names: Collection[str]) -> dict[str, str]:
    """Digest those that were installed from a directory or a URL, whose version proves nothing."""
    return {
        name: _hash_entries(path.parent, entries)
        for name, path in _map_metadata(directories if names else ()).items()
        if name in names
        and os.path.exists(path / "direct_url.json")
        and not _is_editable(path)
        and (entries := _PACKAGE_FILE.findall(read_text(path / "RECORD")))
    }


def _hash_entries(site_directory: Path, entries: Collection[tuple[str, str]]) -> str:
    """Digest the (name, hash) entries of RECORD, and the current content of their files."""
    snapshot = MetadataSnapshot(str(site_directory), names=[f"/{name}" for name, _ in entries])
    lines = [*sorted(map(",".join, entries)), snapshot.compute_digest()]
    return blake3("\n".join(lines).encode()).hexdigest()


def _find_site_directories(program: Program) -> list[Path]:
    """A wrapper's interpreter is unknown: it is in `read_paths`, or else any default one."""
    environments = filter(is_environment, map(program.locate_path, program.read_paths))
    for programs in (
        list_programs(program.argv, Path(program.directory)),
        [path / "bin" / "python" for path in environments],
        list_default_programs(),
    ):
        if directories := [item for path in programs for item in list_site_directories(path)]:
            return list(dict.fromkeys(directories))
    return []


def _add_hook_entry(environment: PythonEnvironment, name: str, text: str) -> None:
    path = Path(text if os.path.exists(text) else f"{text}.py")
    if name == path.name.removesuffix(".py"):
        environment.editable_roots.append(ImportRoot(path.parent, path.name))
    elif os.path.exists(path) and not any(
        path.is_relative_to(root.path / root.only_name)
        for root in environment.editable_roots
        if root.only_name
    ):
        environment.hook_paths.append(path)


def _is_editable(metadata_path: Path) -> bool:
    return bool(re.search(r'"editable": *true', read_text(metadata_path / "direct_url.json")))


def _map_metadata(directories: Sequence[Path]) -> dict[str, Path]:
    paths = [path for item in reversed(directories) for path in sorted(item.glob("*-*.*-info"))]
    return {_parse_name(path)[0]: path for path in paths}


def _parse_name(metadata_path: Path) -> tuple[str, str]:
    name, version = metadata_path.stem.split("-")[:2]
    return _normalize_name(name), version


def _normalize_name(name: str) -> str:
    return re.sub(r"[_.]+", "-", name).lower()
