"""Finds the files that make up a program, and their names in its copy."""

import os
import re
from collections.abc import Collection
from functools import cache
from pathlib import Path

from msgspec import Struct, field
from msgspec.structs import replace

from gact.errors import InputError
from gact.pinning.commands import INTERPRETER, find_commands
from gact.pinning.installations import (
    SOURCE_SUFFIXES,
    is_installed_program,
    list_installed_paths,
    list_private_libraries,
    list_programs,
    read_script,
    read_text,
)
from gact.pinning.modules import ModuleSelector, TreeLister
from gact.pinning.packages import (
    OWN_PACKAGE,
    PYTHON_PATH,
    ImportRoot,
    find_distributions,
    find_environment,
    is_installation,
)
from gact.pinning.program import Program
from gact.spec.output_directories import is_output_directory
from gact.system import is_private

FILES_DIRECTORY = "files"
_ABSOLUTE_DIRECTORY = "absolute"
_INLINE_CODE_FLAG = re.compile("-[BEIOPSbdeilqsuvx]*[mc]")  # also after flags without a value


class Sources(Struct, frozen=True, kw_only=True):
    """Every name is relative to the root of the copy."""

    paths_by_name: dict[str, Path]
    working_directory: str = FILES_DIRECTORY
    aliases: dict[str, str] = field(default_factory=dict)  # from original absolute paths to names
    directories: tuple[str, ...] = ()  # those that `files` names, which may be empty
    # By variable: names, and the absolute paths of what stays in place.
    search_paths: dict[str, tuple[str, ...]] | None = None
    in_place_paths: tuple[str, ...] = ()  # other than `read_paths`
    distributions: Collection[str] = ()  # the installed ones that it imports
    commands: tuple[str, ...] = ()  # the installed executables that it starts
    unreferenced_names: Collection[str] = ()
    omitted_paths: tuple[Path, ...] = ()  # private files whose names it contains


def find_sources(program: Program, output_directory: Path | None) -> Sources:
    """Raise InputError if a file is missing, or is listed and is a result or a key."""
    lister = TreeLister(Path(program.directory), output_directory)
    selector = ModuleSelector(lister)
    listed_names = _add_listed_files(program, lister, selector)
    commands = _add_parameters_and_commands(program, selector)
    environment = find_environment(program)
    entries = {name: _parse_search_path(program, name) for name in program.variables}
    python_paths = list(map(program.locate_path, entries.pop(PYTHON_PATH, ())))
    installed_paths = list(filter(is_installation, python_paths))
    roots = [ImportRoot(path) for path in python_paths if path not in installed_paths]
    for root in (*roots, *environment.editable_roots):
        if os.access(root.path, os.R_OK):
            selector.add_root(root)
    selector.select_modules()

    root_entries = selector.list_root_entries()
    copied_roots = [path.parent for path in root_entries]
    layout = _Layout(program, listed_names, copied_roots, selector.sources)
    working_directory = layout.get_name(program.locate_path("."))
    search_paths = {
        variable: tuple(os.path.normpath(os.path.join(working_directory, text)) for text in texts)
        for variable, texts in entries.items()
    }
    search_paths[PYTHON_PATH] = tuple(
        str(path) if path in installed_paths else layout.get_name(path)
        for path in dict.fromkeys((*python_paths, *copied_roots))
        if path in installed_paths or path in copied_roots
    )
    in_place_paths = [name for names in search_paths.values() for name in names if name[0] == "/"]
    in_place_paths += map(str, environment.hook_paths if selector.can_import_python() else ())
    in_place_paths += _list_libraries(program, commands.values())
    if not program.is_confined:  # a sandbox shows the copy at the original path
        in_place_paths += _list_hard_coded_files(program, selector.sources)
    installed_names = selector.imported_names - {path.stem for path in root_entries}
    aliased_texts = _list_aliased_texts(program, listed_names, root_entries, selector.sources)
    return Sources(
        paths_by_name={layout.get_name(path): item for path, item in selector.sources.items()},
        working_directory=working_directory,
        aliases={text: layout.get_name(program.locate_path(text)) for text in aliased_texts},
        directories=tuple(
            layout.get_name(path)
            for path in map(program.locate_path, program.files)
            if path.is_dir()
        ),
        search_paths=search_paths,
        in_place_paths=tuple(in_place_paths),
        distributions=find_distributions(environment.site_directories, installed_names),
        commands=tuple(commands),
        unreferenced_names=set(
            map(layout.get_name, selector.sources.keys() - selector.referenced_paths)
        ),
        omitted_paths=tuple(set(selector.omitted_paths).difference(selector.sources.values())),
    )


def add_dependencies(program: Program, root: Path, copy: Sources) -> Sources:
    """Add what `program` uses in place, if it runs the copy at `root`.

    Its entry point, arguments and parameters may have been overridden since the copy was made.
    Raise InputError if it imports a module of an editable install that the copy lacks.
    """
    directory = root / copy.working_directory
    selector = ModuleSelector(TreeLister(directory, None))
    copied_paths = set(copy.paths_by_name.values())

    def locate_copy(text: str) -> Path:
        name = translate_path(text, copy.aliases)
        return Path(os.path.normpath(root / name if name else directory / text))

    names = [name for _, name in program.scripts] or _list_arguments(program)
    paths = {name: path for name in names if (path := locate_copy(name)) in copied_paths}
    _add_entry_points(program, selector, directory, names, paths)
    commands = {
        name: path
        for name, path in _add_parameters_and_commands(program, selector).items()
        if locate_copy(os.path.relpath(path, program.directory)) not in copied_paths
        and not translate_path(name, copy.aliases)
    }
    for name in (copy.search_paths or {}).get(PYTHON_PATH, ()):
        if not os.path.isabs(name) and (root / name).is_dir():
            selector.add_root(ImportRoot(root / name))
    selector.select_modules()
    imported_names = selector.imported_names - {path.stem for path in selector.list_root_entries()}
    environment = find_environment(program)
    copied_names = {Path(part).stem for name in copy.paths_by_name for part in Path(name).parts}
    for name in sorted(imported_names - copied_names - {OWN_PACKAGE}):
        for item in environment.editable_roots if selector.can_import_python() else ():
            for entry, module in ((name, f"{name}/__init__.py"), (f"{name}.py",) * 2):
                is_module = item.is_visible(entry) and os.path.isfile(item.path / module)
                if is_module and not is_private(item.path / entry):
                    raise InputError(
                        f"the {program.table} imports {item.path / entry}, which is not in its "
                        f"copy at {root}; set {program.table}.directory to use other files"
                    )
    libraries = _list_libraries(program, commands.values())
    distributions = find_distributions(environment.site_directories, imported_names)
    return replace(
        copy,
        in_place_paths=(*copy.in_place_paths, *sorted({*libraries} - {*copy.in_place_paths})),
        distributions=distributions.union(copy.distributions),
        commands=(*copy.commands, *commands),
    )


def _add_parameters_and_commands(program: Program, selector: ModuleSelector) -> dict[str, Path]:
    """Return the installed executables that the program starts."""
    for _, text in program.parameters:
        selector.add_text(text)
        if match := re.fullmatch(r"(\w+)[\w.:]*", text):  # it may be loaded by this name
            selector.imported_names.add(match[1])
    commands = find_commands(program, selector.shell_scripts, selector.sources)
    for path in commands.values():
        selector.add_text(read_script(path))
    return commands


def _list_libraries(program: Program, command_paths: Collection[Path]) -> list[str]:
    started_paths = list_programs(program.argv, Path(program.directory))
    return [
        str(library)
        for path in command_paths
        if path in started_paths or not program.is_confined  # a sandbox exposes no others
        for library in list_private_libraries(path)
    ]


def list_path_parameters(program: Program) -> list[tuple[str, str]]:
    """Return the keys and values of the parameters and arguments that name an existing path."""
    arguments = [(f"argv[{index}]", _remove_flag(item)) for index, item in enumerate(program.argv)]
    return [
        (key, text)
        for key, text in (*program.parameters, *arguments[1:])
        if text and os.path.exists(program.locate_path(os.path.expanduser(text)))
    ]


def require_pinned_parameters(program: Program, sources: Sources) -> None:
    """Refuse a parameter that names a file which is neither copied nor fingerprinted.

    A program that loads such a file only if it exists would silently run without it.
    """
    for key, text in list_path_parameters(program):
        path = program.locate_path(os.path.expanduser(text))
        if path.is_dir():
            is_writable = os.path.isabs(text) and not program.is_confined  # such as one for logs
            if is_writable or is_output_directory(path) or not os.access(path, os.R_OK):
                continue
            if not any(path.iterdir()):
                continue
        elif not path.is_file():
            continue
        if not _is_pinned(program, sources, text):
            raise InputError(
                f"{program.table}.{key} = {text!r} names {path}, which is not among the copied "
                f"files; expected it in {program.table}.files or, by its absolute path, in "
                f"{program.table}.read_paths. Pass any other path in an environment variable"
            )


def _is_pinned(program: Program, sources: Sources, text: str) -> bool:
    directory = Path(program.directory)
    name = translate_path(text, sources.aliases) or os.path.join(sources.working_directory, text)
    if any(Path(item).is_relative_to(os.path.normpath(name)) for item in sources.paths_by_name):
        return True
    if not os.path.isabs(text):  # the working directory is in the copy
        return "/" in text and is_installed_program(text, directory)
    readable_paths = [
        *map(program.locate_path, (*program.read_paths, *sources.in_place_paths)),
        *list_installed_paths(program.argv, directory),
    ]
    return any(Path(text).resolve().is_relative_to(path.resolve()) for path in readable_paths)


def translate_path(text: str, aliases: dict[str, str]) -> str | None:
    """Return the counterpart of an absolute path that is, or is inside, a key of `aliases`."""
    if text in aliases or not os.path.isabs(text):
        return aliases.get(text)
    path = Path(os.path.normpath(text))
    for original, name in aliases.items():
        if path.is_relative_to(parent := os.path.normpath(original)):
            return str(name / path.relative_to(parent))
    return None


def _list_hard_coded_files(program: Program, files: Collection[Path]) -> list[str]:
    """Return the listed files whose absolute path, or whose directory's, is in the code."""
    text = "\n".join(
        read_text(path) if path.suffix in SOURCE_SUFFIXES else read_script(path)
        for path in (files if program.files else ())
    )

    @cache
    def is_mentioned(path: Path) -> bool:
        pattern = rf"(?<![\w./}}]){re.escape(str(path))}/?(?![\w./-])"
        return path.name != "" and str(path) in text and bool(re.search(pattern, text))

    return [
        str(path)
        for root in map(program.locate_path, program.files)
        for path in sorted(item for item in files if item.is_relative_to(root))
        if any(map(is_mentioned, (path, *path.parents[: len(path.parts) - len(root.parts) + 1])))
    ]


def _list_aliased_texts(
    program: Program, listed_names: list[str], root_entries: list[Path], files: Collection[Path]
) -> list[str]:
    """Return the absolute paths by which the program may open something that is copied."""
    listed_paths = list(map(program.locate_path, listed_names))
    read_paths = list(map(program.locate_path, program.read_paths))
    texts = listed_names + [
        text
        for _, text in list_path_parameters(program)
        if (path := program.locate_path(text)) in files
        or any(map(path.is_relative_to, listed_paths))
    ]
    # The copy of a namespace package lacks its data, so it must not hide one of `read_paths`.
    return list(filter(os.path.isabs, texts)) + [
        str(path)
        for path in root_entries
        if not any(path.is_relative_to(item) or item.is_relative_to(path) for item in read_paths)
    ]


def _add_listed_files(program: Program, lister: TreeLister, selector: ModuleSelector) -> list[str]:
    """Return the paths of the added files and directories, as the specification spells them."""
    listed = (*program.scripts, *(("files", name) for name in program.files))
    for key, name in listed:
        path, assignment = program.locate_path(name), f"{program.table}.{key} = {name!r}"
        if lister.is_inside_output(path):
            raise InputError(
                f"{assignment}: {path} is in an output or cluster directory, which is never "
                "copied; expected a path outside it"
            )
        if not (path.is_file() or (key == "files" and path.is_dir())):
            raise InputError(f"{assignment}: expected a file at {path}")
        if key == "files":
            for item in lister.list_tree(path, selector.omitted_paths):
                selector.add_file(item, item)
        else:
            selector.add_script(path)
    names = [name for _, name in listed]
    return names if program.scripts else names + _add_arguments(program, lister, selector)


def _add_arguments(program: Program, lister: TreeLister, selector: ModuleSelector) -> list[str]:
    arguments, directory = _list_arguments(program), program.locate_path(".")
    paths = {}
    for name in arguments:
        path = program.locate_path(name)
        if os.path.isfile(path) and not lister.is_inside_output(path):
            is_listed = _is_entry_point(program, name) or path in selector.sources
            # `require_pinned_parameters` refuses any other, unless it is in `read_paths`.
            if is_listed or not _has_private_part(path, directory):
                paths[name] = path
    _add_entry_points(program, selector, directory, arguments, paths)
    return list(paths)


def _list_arguments(program: Program) -> list[str]:
    return [
        _remove_flag(item)
        for item in (program.argv if "/" in program.argv[0] else program.argv[1:])
        if not is_installed_program(item, program.locate_path("."))
    ]


def _add_entry_points(
    program: Program,
    selector: ModuleSelector,
    directory: Path,
    arguments: list[str],
    paths: dict[str, Path],
) -> None:
    """`paths` has the files that `arguments` name."""
    has_script = False
    for name, path in paths.items():
        if program.scripts or path.suffix in SOURCE_SUFFIXES or name == program.argv[0]:
            selector.add_script(path)
            has_script = True
        else:
            selector.add_file(path, path)
    text = os.fsencode("\n".join(arguments)).decode(errors="replace")
    if not has_script:
        selector.add_command(directory, text)
    elif not program.scripts:
        selector.add_text(text)


def _has_private_part(path: Path, directory: Path) -> bool:
    """Whether the file is private, or a parent that it does not share with `directory`."""
    path, directory = path.resolve(), directory.resolve()
    parts = (item for item in (path, *path.parents) if not directory.is_relative_to(item))
    return any(map(is_private, parts))


def _is_entry_point(program: Program, name: str) -> bool:
    """Whether `name` is the program, or the first file that an interpreter is given, as code."""
    if name == program.argv[0]:
        return True
    first = program.argv[0]
    is_own = "/" in first and not is_installed_program(first, Path(program.directory))
    if is_own and not INTERPRETER.fullmatch(Path(first).name):
        return False  # its arguments may mean anything
    has_interpreter = False
    for argument in program.argv:
        if INTERPRETER.fullmatch(Path(argument).name):
            has_interpreter = True
        elif has_interpreter and _INLINE_CODE_FLAG.match(argument):
            return False
        elif has_interpreter and os.path.isfile(program.locate_path(argument)):
            return argument == name and Path(name).suffix in SOURCE_SUFFIXES
    return False


class _Layout:
    """Keeps relative paths valid, those with ".." too, and those from a module's own file."""

    def __init__(
        self, program: Program, listed_names: list[str], roots: list[Path], files: Collection[Path]
    ) -> None:
        listed_paths = list(map(program.locate_path, listed_names))
        relative_paths = [
            path
            for text in (*listed_names, *(text for _, text in program.parameters))
            if not os.path.isabs(text)
            and ((path := program.locate_path(text)) in files or path in listed_paths)
        ]
        base = os.path.commonpath([program.locate_path("."), *roots, *relative_paths])
        self._prefixes = {Path(base): FILES_DIRECTORY}
        for path in sorted(listed_paths, key=lambda path: len(path.parts)):
            if not any(map(path.is_relative_to, self._prefixes)):
                self._prefixes[path.parent] = f"{_ABSOLUTE_DIRECTORY}/{len(self._prefixes)}"

    def get_name(self, path: Path) -> str:
        base = next(filter(path.is_relative_to, self._prefixes))
        return str(self._prefixes[base] / path.relative_to(base))


def _parse_search_path(program: Program, variable: str) -> list[str]:
    """A relative entry starts at the program's working directory."""
    value = os.environ.get(variable)
    entries = value.split(os.pathsep) if value else []
    return [entry for entry in entries if os.path.exists(program.locate_path(entry))]


def _remove_flag(argument: str) -> str:
    return re.sub(r"^--?[\w-]+=", "", argument)
