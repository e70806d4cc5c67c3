"""Finds the installed software that a program may read, without executing any of it."""

import os
import shutil
import sys
from collections.abc import Iterator, Sequence
from glob import glob
from pathlib import Path

SOURCE_SUFFIXES = {".py", ".js", ".mjs", ".cjs", ".ts", ".sh", ".rb", ".pl", ".R", ".jl", ".lua"}
_PROGRAM_DIRECTORIES = ("bin", "sbin", "shims")
_LIBRARY_DIRECTORIES = ("lib", "lib32", "lib64", "libexec")
# A prefix is never readable as a whole: it can be a home directory, or hold results (/usr/src).
_PREFIX_ENTRIES = ("bin", "sbin", "share", "include", "pyvenv.cfg", *_LIBRARY_DIRECTORIES)
_SYSTEM_PREFIXES = ("/", "/usr", "/usr/local")
_SYSTEM_PATTERNS = (
    "/etc/ld.so.*",
    "/etc/alternatives",
    "/etc/localtime",
    "/etc/os-release",
    "/etc/python3*",
    "/etc/java*",
    "/etc/R",
    "/etc/ssl/certs",
    "/etc/pki/tls/certs",
    "/etc/pki/ca-trust",
    # Programs tolerate the absence of these, but not Landlock's EACCES.
    "/etc/mime.types",
    "/etc/ssl/openssl.cnf",
    "/etc/pki/tls/openssl.cnf",
    "/etc/pki/tls/openssl.d",
    "/etc/crypto-policies",
    "/sys/devices/system/cpu",
)
_WRAPPED_PROGRAMS = ("python3", "python", "node")  # which a shell script or `env` may start


def is_environment(directory: Path) -> bool:
    """Whether `directory` is a virtual environment or a conda environment."""
    return any(os.path.exists(directory / name) for name in ("pyvenv.cfg", "conda-meta"))


def is_installed_program(name: str, directory: Path) -> bool:
    """Whether the program `name`, relative to `directory`, runs in place and is not copied."""
    path = Path(os.path.normpath(directory / name))
    if path.suffix in SOURCE_SUFFIXES or not shutil.which(path):
        return False
    return any(
        item.parent.name in _PROGRAM_DIRECTORIES
        and (
            is_environment(item.parents[1])
            or (not item.is_relative_to(directory) and _is_installation(item.parents[1]))
        )
        for item in _follow_links(path)
    )


def list_installed_paths(argv: Sequence[str], directory: Path) -> list[Path]:
    """Return the system's libraries and the installations of the programs that `argv` can start."""
    paths = list_system_paths()
    for program in (*list_programs(argv, directory), *list_default_programs()):
        for path in _follow_links(program):
            paths += _list_installation(path)
        paths += list_site_directories(program)
    return [path for path in paths if os.path.exists(path)]


def list_system_paths() -> list[Path]:
    paths = [Path(prefix, name) for prefix in _SYSTEM_PREFIXES for name in _PREFIX_ENTRIES]
    return paths + [Path(name) for pattern in _SYSTEM_PATTERNS for name in glob(pattern)]


def list_programs(argv: Sequence[str], directory: Path) -> list[Path]:
    """Return the programs that `argv` names, and the interpreters in their #! lines."""
    names = [*argv[:1], *(item for item in argv[1:] if is_installed_program(item, directory))]
    programs = []
    for name in names:  # grows by the interpreters of scripts
        command = str(directory / name) if "/" in name else name
        if program := shutil.which(command, path=get_search_path()):
            names += [item for item in _read_shebang(Path(program)) if item not in names]
            programs.append(Path(os.path.abspath(program)))
    return programs


def list_default_programs() -> list[Path]:
    """Return the interpreters that a script can start without any declaration."""
    names = (*_WRAPPED_PROGRAMS, sys.executable)
    return [program for name in names for program in list_programs([name], Path())]


def list_private_libraries(program: Path) -> list[Path]:
    """Return the libraries beside a program that has a prefix of its own, such as `build/`."""
    return [
        entry
        for path in _follow_links(program)
        if path.parent.name in ("bin", "sbin")
        and str(prefix := path.parents[1]) not in _SYSTEM_PREFIXES
        and not is_environment(prefix)
        for name in _LIBRARY_DIRECTORIES
        for entry in sorted(prefix.glob(f"{name}/*"))
        if not entry.name.startswith("python3")  # its packages are pinned by version
    ]


def read_script(path: Path) -> str:
    """Return "" unless the file starts with a #! line."""
    return read_text(path) if _read_shebang(path) else ""


def list_site_directories(program: Path) -> list[Path]:
    """Return the directories of installed packages, if `program` is a Python interpreter."""
    if not program.name.startswith("python"):
        return []
    directories: list[Path] = []
    for path in _follow_links(program):
        prefix = path.parent.parent
        if path.parent.name == "shims":  # pyenv
            version = os.environ.get("PYENV_VERSION") or read_text(prefix / "version")
            prefix = prefix / "versions" / "".join(version.replace(":", " ").split()[:1])
        libraries = sorted(prefix.glob("lib/python3*"))
        # A prefix can have several versions of Python, and the executable's name tells which.
        libraries = [item for item in libraries if item.name == path.resolve().name] or libraries
        configuration = read_text(prefix / "pyvenv.cfg").replace(" ", "").lower()
        is_isolated = "include-system-site-packages=false" in configuration
        for library in libraries:
            if not is_isolated:
                directories.append(Path(get_user_base(), "lib", library.name, "site-packages"))
            directories += [library / "site-packages", library / "dist-packages"]
            if prefix == Path("/usr"):  # Debian
                directories.append(Path("/usr/local/lib", library.name, "dist-packages"))
                directories.append(Path("/usr/lib/python3/dist-packages"))
        if is_isolated:
            break
    return list(filter(os.path.isdir, dict.fromkeys(directories)))


def read_text(path: Path) -> str:
    """Return "" unless `path` is a readable file."""
    is_readable = os.path.isfile(path) and os.access(path, os.R_OK)
    return path.read_text(errors="replace") if is_readable else ""


def get_search_path() -> str:
    """Return a value of PATH that also has the system's programs."""
    return os.pathsep.join([*os.get_exec_path(), os.defpath])


def get_user_base() -> str:
    """Return the prefix of `pip install --user`."""
    return os.environ.get("PYTHONUSERBASE") or os.path.expanduser("~/.local")


def _is_installation(prefix: Path) -> bool:
    return str(prefix) in _SYSTEM_PREFIXES or any(
        os.path.isdir(prefix / name) for name in (*_LIBRARY_DIRECTORIES, "shims")
    )


def _follow_links(path: Path) -> list[Path]:
    chain = [path]
    while os.path.islink(path) and os.path.exists(path):
        path = Path(os.path.normpath(path.parent.resolve() / path.readlink()))
        chain.append(path)
    return chain


def _read_shebang(program: Path) -> list[str]:
    if not os.access(program, os.R_OK):
        return []
    with program.open("rb") as file:
        line = file.readline(256)
    return os.fsdecode(line[2:]).split() if line.startswith(b"#!") else []


def _list_installation(program: Path) -> Iterator[Path]:
    yield program
    if program.parent.name not in _PROGRAM_DIRECTORIES:
        return
    prefix = program.parents[1]
    if program.parent.name == "shims":  # a version manager, such as pyenv
        yield prefix
        return
    names = _PREFIX_ENTRIES if is_environment(prefix) else _LIBRARY_DIRECTORIES
    yield from (prefix / name for name in names)
