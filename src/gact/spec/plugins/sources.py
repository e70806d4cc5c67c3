"""Reads the code of the plug-ins, and of the user's modules that it imports, without running it."""

import ast
import sys
import sysconfig
from collections.abc import Iterator
from contextlib import suppress
from importlib.machinery import PathFinder
from importlib.util import decode_source, find_spec, resolve_name
from pathlib import Path

from msgspec.structs import replace

from gact.errors import InputError
from gact.spec.plugins.consent import grant_consent
from gact.spec.plugins.table import PluginSource, PluginsSpec

MAX_SOURCE_BYTES = 1 << 20
_LIBRARY_PATH_NAMES = ("stdlib", "platstdlib", "purelib", "platlib")


def embed_sources(plugins: PluginsSpec, source: str, base_directory: Path) -> PluginsSpec:
    """Whoever names a plug-in's file in an experiment file consents to running it."""
    collector = _Collector(base_directory)
    for target in plugins.list_targets():
        try:
            collector.add_target(target.rpartition(":")[0])
        except (OSError, SyntaxError, ValueError, ImportError) as error:
            raise InputError(f"{source}: the plug-in {target!r} cannot be read: {error}") from None
    plugins = replace(plugins, sources=tuple(item for _, item in sorted(collector.sources.items())))
    grant_consent(plugins)
    return plugins


class _Collector:
    def __init__(self, base_directory: Path) -> None:
        self.sources: dict[str, PluginSource] = {}
        self._base_directory = base_directory
        self._paths: dict[str, Path] = {}

    def add_target(self, module: str) -> None:
        if module.endswith(".py"):
            path = self._base_directory / module
            self._add_file(module, path, path.parent)
            return
        path_or_none = _find_module(module.partition(".")[0], self._base_directory)
        if path_or_none is not None:
            self._add_module(module, path_or_none, self._base_directory)
        if module not in self.sources:
            raise ImportError(f"there is no Python source of the module {module}")

    def _add_module(self, module: str, top_path: Path, directory: Path) -> None:
        """Add `module` and its packages, as far as they exist."""
        top, *parts = module.split(".")
        name, path = top, top_path
        self._add_file(name, path, directory)
        for part in parts:
            name += f".{part}"
            spec = PathFinder.find_spec(part, [str(path.parent)])
            if path.name != "__init__.py" or spec is None or not str(spec.origin).endswith(".py"):
                return
            path = Path(str(spec.origin))
            self._add_file(name, path, directory)

    def _add_file(self, module: str, path: Path, directory: Path) -> None:
        """`directory` is where its absolute imports are searched first."""
        if self._paths.setdefault(module, path.resolve()) != path.resolve():
            raise ImportError(f"{module} is both {self._paths[module]} and {path}")
        if module in self.sources:
            return
        text, is_package = decode_source(path.read_bytes()), path.name == "__init__.py"
        self.sources[module] = PluginSource(module=module, text=text, is_package=is_package)
        if sum(len(item.text) for item in self.sources.values()) > MAX_SOURCE_BYTES:
            raise ValueError(f"with {path}, the code exceeds {MAX_SOURCE_BYTES} bytes")
        package = module if is_package else module.removesuffix(".py").rpartition(".")[0]
        for name in _iterate_imports(ast.parse(text, str(path)), package):
            top = name.partition(".")[0]
            top_path = self._paths.get(top) or _find_module(top, directory)
            if top_path is not None and (top in self.sources or not _is_library(top, top_path)):
                self._add_module(name, top_path, directory)


def _iterate_imports(tree: ast.AST, package: str) -> Iterator[str]:
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            module = resolve_name("." * node.level + (node.module or ""), package)
            yield from (f"{module}.{alias.name}" for alias in node.names)


def _find_module(name: str, directory: Path) -> Path | None:
    """Return the source file of a top-level module."""
    PathFinder.invalidate_caches()
    spec = PathFinder.find_spec(name, [str(directory)])
    if spec is None or spec.origin is None:
        with suppress(ValueError):
            spec = find_spec(name)
    return Path(spec.origin) if spec and spec.origin and spec.origin.endswith(".py") else None


def _is_library(name: str, path: Path) -> bool:
    return (
        name in sys.stdlib_module_names
        or name == __name__.partition(".")[0]
        or "site-packages" in path.parts
        or any(path.is_relative_to(sysconfig.get_path(key)) for key in _LIBRARY_PATH_NAMES)
    )
