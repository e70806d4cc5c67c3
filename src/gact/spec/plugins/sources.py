"""Reads the code of the plug-ins, and of the user's modules that it imports, without running it."""

import ast
import sys
import sysconfig
from collections.abc import Iterable, Iterator
from importlib.machinery import ModuleSpec, PathFinder
from importlib.util import decode_source, find_spec, resolve_name
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from gact.errors import InputError
from gact.spec.plugins.table import PluginSource, PluginsSpec
from gact.system import is_private

MAX_SOURCE_BYTES = 1 << 20
_LIBRARY_PATH_NAMES = ("stdlib", "platstdlib", "purelib", "platlib")


class _Location(NamedTuple):
    path: Path | None  # None: a namespace package
    directories: list[str]  # of its submodules


def embed_sources(
    plugins: PluginsSpec, source: str, base_directory: Path
) -> tuple[PluginsSpec, list[Path]]:
    """Return `plugins` with the current code, and the files that it was read from."""
    collector = _Collector(base_directory)
    for target in plugins.list_targets():
        try:
            collector.add_target(target.rpartition(":")[0])
            collector.check_private_files(plugins.list_targets())
        except (OSError, SyntaxError, ValueError, ImportError) as error:
            raise InputError(f"{source}: the plug-in {target!r} cannot be read: {error}") from None
    sources = tuple(item for _, item in sorted(collector.sources.items()))
    return replace(plugins, sources=sources), list(collector.paths.values())


class _Collector:
    def __init__(self, base_directory: Path) -> None:
        self.sources: dict[str, PluginSource] = {}
        self._base_directory = base_directory
        self.paths: dict[str, Path] = {}
        self._locations: dict[str, _Location] = {}  # of the top-level modules

    def add_target(self, module: str) -> None:
        if module.endswith(".py"):
            path = self._base_directory / module
            self._add_file(module, path, path.parent)
            return
        if location := _find_module(module.partition(".")[0], self._base_directory):
            self._add_module(module, location, self._base_directory)
        if module not in self.paths:
            raise ImportError(f"there is no Python source of the module {module}")

    def check_private_files(self, targets: Iterable[str]) -> None:
        """The text is stored in results and reports, so a private file must be named itself."""
        modules = [target.rpartition(":")[0] for target in targets]
        for module, path in self.paths.items():
            is_named = any(f"{item}.".startswith(f"{module}.") for item in modules)
            if not is_named and is_private(path):
                raise ValueError(
                    f"it imports {path}, which only its owner may read, and whose text would be "
                    "stored in the results; run `chmod g+r` on it to allow that"
                )

    def _add_module(self, module: str, location: _Location | None, directory: Path) -> None:
        """Add `module` and its packages, as far as they exist."""
        name, *parts = module.split(".")
        if location:
            self._locations.setdefault(name, location)
        while location:
            if location.path:
                self._add_file(name, location.path, directory)
            else:
                self.sources.setdefault(name, PluginSource(module=name, text="", is_package=True))
            if not parts:
                return
            name += f".{parts[0]}"
            location = _convert_spec(PathFinder.find_spec(parts.pop(0), location.directories))

    def _add_file(self, module: str, path: Path, directory: Path) -> None:
        """`directory` is where its absolute imports are searched first."""
        if self.paths.setdefault(module, path).resolve() != path.resolve():
            raise ImportError(f"{module} is both {self.paths[module]} and {path}")
        if module in self.sources:
            return
        text, is_package = decode_source(path.read_bytes()), path.name == "__init__.py"
        source = PluginSource(module=module, text=text, is_package=is_package)
        if "__file__" in text:  # otherwise the digest does not depend on the location
            source = replace(source, path=str(path.resolve()))
        self.sources[module] = source
        if sum(len(item.text) for item in self.sources.values()) > MAX_SOURCE_BYTES:
            raise ValueError(f"with {path}, the code exceeds {MAX_SOURCE_BYTES} bytes")
        package = module if is_package else module.removesuffix(".py").rpartition(".")[0]
        for name in _iterate_imports(ast.parse(text, str(path)), package):
            top = name.partition(".")[0]
            location = self._locations.get(top) or _find_module(top, directory)
            if location and (top in self.sources or not _is_library(top, location)):
                self._add_module(name, location, directory)


def _iterate_imports(tree: ast.AST, package: str) -> Iterator[str]:
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            module = resolve_name("." * node.level + (node.module or ""), package)
            yield from (f"{module}.{alias.name}" for alias in node.names)


def _find_module(name: str, directory: Path) -> _Location | None:
    """Find a top-level module. As in Python, a namespace package is the last choice."""
    PathFinder.invalidate_caches()
    spec = PathFinder.find_spec(name, [str(directory)])
    if spec is not None and spec.origin is not None:
        return _convert_spec(spec)
    local = _convert_spec(spec)
    try:
        spec = find_spec(name)
    except ValueError:
        return None
    location = _convert_spec(spec)
    if local and (spec is None or (location and not location.path)):
        return _Location(None, local.directories + (location.directories if location else []))
    return location


def _convert_spec(spec: ModuleSpec | None) -> _Location | None:
    """Return None for a module without Python source."""
    if spec is None:
        return None
    directories = list(spec.submodule_search_locations or ())
    if spec.origin is None:
        return _Location(None, directories) if directories else None
    return _Location(Path(spec.origin), directories) if spec.origin.endswith(".py") else None


def _is_library(name: str, location: _Location) -> bool:
    return (
        name in sys.stdlib_module_names
        or name == __name__.partition(".")[0]
        or any(
            "site-packages" in path.parts
            or any(path.is_relative_to(sysconfig.get_path(key)) for key in _LIBRARY_PATH_NAMES)
            for path in ([location.path] if location.path else map(Path, location.directories))
        )
    )
