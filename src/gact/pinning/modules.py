"""Selects the modules that a program can import, without executing it.

A module is *referenced* if the program, or a referenced module, contains its name. The others are
selected too, because a name can be computed, or be inside a pickle.
"""

import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from gact.pinning.fingerprints import IGNORED_NAMES
from gact.pinning.installations import SOURCE_SUFFIXES, is_environment, read_script
from gact.pinning.packages import OWN_PACKAGE, ImportRoot
from gact.spec.output_directories import is_output_directory
from gact.system import is_private

_PYTHON_SUFFIXES = {".py", ".so", ".egg-info"}
_JAVASCRIPT_SUFFIXES = {".js", ".mjs", ".cjs", ".ts", ".node", ".wasm"}
_MODULE_SUFFIXES = SOURCE_SUFFIXES | _PYTHON_SUFFIXES | _JAVASCRIPT_SUFFIXES
_JAVASCRIPT_NAMES = ("node_modules", "package.json")
_IMPORT = re.compile(
    r"""(?m)(?:^|[;:'"])[ \t]*(?:from\s+(\w+)[\w.]*\s+import\b|import\s+([\w., ]+))"""
)
LOADED_MODULE = re.compile(
    r"""(?:(?<![\w-])-[a-zA-Z]?m|import_module\(|__import__\()[\s'",]*(\w+)"""
)


class _Candidate(NamedTuple):
    path: Path  # as the program sees it
    source: Path
    suffix: str  # that of its language; "" for a directory that may be a namespace package
    root: ImportRoot | None  # None: it is found beside a script


class TreeLister:
    """Omits results, keys, environments and caches."""

    def __init__(self, directory: Path, output_directory: Path | None) -> None:
        self._directory = directory.resolve()
        self._output_directory = output_directory and output_directory.resolve()

    def list_tree(
        self, path: Path, omitted: list[Path], ancestors: tuple[Path, ...] = ()
    ) -> Iterator[Path]:
        """The private files and directories below `path` are appended to `omitted` instead."""
        if path.is_file():
            yield path
        elif (real_path := path.resolve()) not in ancestors:
            for entry in self.list_entries(path):
                if is_private(entry):
                    omitted.append(entry)
                else:
                    yield from self.list_tree(entry, omitted, (*ancestors, real_path))

    def list_entries(self, directory: Path) -> Iterator[Path]:
        is_output = self._is_output(directory.resolve())
        for path in sorted(directory.iterdir()):
            if path.is_symlink() and (not os.path.exists(path) or self.is_inside_output(path)):
                continue
            if path.is_file() or (
                path.is_dir()
                and not is_output
                and path.name not in IGNORED_NAMES
                and not is_environment(path)
                and not self._is_output(path.resolve())
            ):
                yield path

    def is_inside_output(self, path: Path) -> bool:
        """A program that is itself stored in an output directory may use the files beside it."""
        path, directory = path.resolve(), self._directory
        output = next(filter(self._is_output, (path, *path.parents)), None)
        if output is None:
            return False
        if output == directory:
            return path.parent != directory or not _get_language_suffix(path)
        return not (directory.is_relative_to(output) and path.is_relative_to(directory))

    def _is_output(self, directory: Path) -> bool:
        return directory == self._output_directory or is_output_directory(directory)


class ModuleSelector:
    def __init__(self, lister: TreeLister) -> None:
        self.sources: dict[Path, Path] = {}  # from the paths that the program sees
        self.referenced_paths: set[Path] = set()
        self.imported_names: set[str] = set()  # in the import statements of referenced modules
        self.omitted_paths: list[Path] = []  # private
        self.shell_scripts: list[str] = []  # the text of the referenced ones
        self._lister = lister
        self._root_entries: dict[ImportRoot, list[Path]] = {}
        self._candidates: list[_Candidate] = []
        self._visited: set[tuple[Path, ImportRoot | None]] = set()
        self._words: set[str] = set()
        self._suffixes: set[str] = set()  # of the files that the selected ones can import

    def add_script(self, script: Path) -> None:
        """Interpreters import from the directory of the script's resolved path."""
        self._add_directory(script.parent, script.resolve().parent, None)
        self._suffixes |= _list_importable_suffixes(script.suffix)
        self.add_file(script, script)

    def add_command(self, directory: Path, text: str) -> None:
        """Add a command without a script, such as `python -m model`."""
        self._add_directory(directory, directory, None)
        self._suffixes |= _list_importable_suffixes("")
        self.add_text(text)

    def add_root(self, root: ImportRoot) -> None:
        self._root_entries.setdefault(root, [])
        self._add_directory(root.path, root.path, root)

    def add_text(self, text: str, is_referenced: bool = True) -> None:
        self._words |= _list_words(text)
        if is_referenced:
            for package, modules in _IMPORT.findall(text):
                self.imported_names.update(re.findall(r"(?:^|,)\s*(\w+)", package or modules))
            self.imported_names.update(LOADED_MODULE.findall(text))

    def add_file(self, path: Path, source: Path, is_referenced: bool = True) -> None:
        self.sources[path] = source
        if is_referenced:
            self.referenced_paths.add(path)
        text = ""
        if source.suffix in SOURCE_SUFFIXES and "node_modules" not in source.parts:
            text = source.read_text("utf-8-sig", errors="replace")
        elif not source.suffix and os.access(source, os.X_OK):
            text = read_script(source)
        self.add_text(text, is_referenced)
        if is_referenced and (source.suffix == ".sh" or re.match(r"#!.*sh\b", text)):
            self.shell_scripts.append(text)

    def select_modules(self) -> None:
        """Call it once, after all additions."""
        listed_count = len(self.omitted_paths)
        self._select_candidates(is_referenced=True)
        self.omitted_paths[listed_count:] = filter(
            self._is_named, self.omitted_paths[listed_count:]
        )
        omitted_count = len(self.omitted_paths)
        self._select_candidates(is_referenced=False)
        del self.omitted_paths[omitted_count:]

    def list_root_entries(self) -> list[Path]:
        """Return the selected top-level modules and packages, in the order of their roots."""
        copied_paths = {item for path in self.sources for item in (path, *path.parents)}
        entries = [path for paths in self._root_entries.values() for path in sorted(paths)]
        return [path for path in entries if path in copied_paths]

    def can_import_python(self) -> bool:
        return ".py" in self._suffixes

    def _select_candidates(self, is_referenced: bool) -> None:
        is_selected = self._is_referenced if is_referenced else self._is_importable
        while selected := list(filter(is_selected, self._candidates)):
            self._candidates = [item for item in self._candidates if not is_selected(item)]
            for candidate in selected:
                self._add_candidate(candidate, is_referenced)

    def _add_candidate(self, candidate: _Candidate, is_referenced: bool) -> None:
        path, source, suffix, root = candidate
        if is_private(source):
            self.omitted_paths.append(source)
            return
        if not os.access(source, os.R_OK):
            return
        if root is not None and path.parent == root.path:
            self._root_entries[root].append(path)
        if not suffix:
            self._add_directory(path, source, root)
            return
        if suffix not in self._suffixes:  # a program in another language
            self._suffixes |= _list_importable_suffixes(suffix)
        for item in self._lister.list_tree(source, self.omitted_paths):
            self.add_file(path / item.relative_to(source), item, is_referenced)

    def _add_directory(self, path: Path, source: Path, root: ImportRoot | None) -> None:
        if (source.resolve(), root) in self._visited:
            return
        self._visited.add((source.resolve(), root))
        is_root = root is not None and path == root.path
        for entry in self._lister.list_entries(source):
            suffix = _get_language_suffix(entry)
            if root is not None and is_root:
                if entry.name == OWN_PACKAGE or not root.is_visible(entry.name):
                    continue
                if entry.is_dir() and (root.only_name or path.name == "src"):
                    suffix = suffix or ".py"  # it has nothing but packages
            is_python = suffix in _PYTHON_SUFFIXES
            if (suffix and (is_python or root is None)) or (not suffix and entry.is_dir()):
                self._candidates.append(_Candidate(path / entry.name, entry, suffix, root))

    def _is_referenced(self, candidate: _Candidate) -> bool:
        name = candidate.path.name
        if not self._is_importable(candidate):
            return candidate.root is None and name in self._words
        return name in _JAVASCRIPT_NAMES or self._is_named(candidate.path)

    def _is_importable(self, candidate: _Candidate) -> bool:
        """Any directory can be a namespace package, so only a named one is searched."""
        if candidate.root is not None and not self.can_import_python():
            return False
        if not candidate.suffix:
            return candidate.path.name in self._words
        return candidate.suffix in self._suffixes

    def _is_named(self, path: Path) -> bool:
        return path.name.partition(".")[0] in self._words


def _list_words(text: str) -> set[str]:
    """Return the identifiers and the file names."""
    return {*re.findall(r"[\w-]+", text), *re.findall(r"(?<![\w-])[\w-]+\.\w+\b(?!\.)", text)}


def _get_language_suffix(path: Path) -> str:
    if path.name in _JAVASCRIPT_NAMES:
        return ".js"
    if os.path.isfile(path / "__init__.py"):
        return ".py"
    is_module = path.suffix == ".egg-info" or (path.suffix in _MODULE_SUFFIXES and path.is_file())
    return path.suffix if is_module else ""


def _list_importable_suffixes(suffix: str) -> set[str]:
    """A shell script, or a program in an unknown language, may start any interpreter."""
    for suffixes in (_PYTHON_SUFFIXES, _JAVASCRIPT_SUFFIXES):
        if suffix in suffixes:
            return suffixes
    if suffix == ".sh":
        return _MODULE_SUFFIXES
    return {suffix, ".so"} if suffix in SOURCE_SUFFIXES else _MODULE_SUFFIXES - {".sh"}
