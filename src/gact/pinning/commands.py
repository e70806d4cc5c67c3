"""Identifies the installed executables that a program starts, which run in place."""

import os
import re
import shutil
from collections.abc import Collection, Iterable
from pathlib import Path

from blake3 import blake3

from gact.pinning.installations import get_search_path, is_installed_program, list_programs
from gact.pinning.packages import OWN_PACKAGE
from gact.pinning.program import Program

# These run a model and are not part of it, so they may differ between hosts.
INTERPRETER = re.compile(
    r"(python|pypy|node|nodejs|deno|bun|sh|bash|dash|zsh|ruby|perl|R|Rscript|julia|lua|java|uv)"
    r"[0-9.]*"
)
_LAUNCHER = re.compile(
    rf"{INTERPRETER.pattern}|env|nice|nohup|stdbuf|taskset|timeout|conda|{OWN_PACKAGE}"
)
# Any word may be a command, after an assignment, a keyword or a wrapper.
_SHELL_WORD = re.compile(r"[\w.+/-]+")
_SHELL_COMMENT = re.compile(r"(?m)^[ \t]*#.*")
_SYSTEM_DIRECTORIES = ("/bin", "/sbin", "/usr/bin", "/usr/sbin")


def find_commands(
    program: Program, shell_scripts: Iterable[str], copied_paths: Collection[Path]
) -> dict[str, Path]:
    """Return the executables by their name on PATH, or else by their absolute path.

    The system's utilities count only as `argv[0]` or as its interpreter.
    """
    directory = Path(program.directory)
    main_paths = list_programs(program.argv[:1], directory)
    text = _SHELL_COMMENT.sub("", "\n".join((*program.argv[1:], *shell_scripts)))
    commands = {}
    for name in (*program.argv[:1], *map(str, main_paths[1:]), *_SHELL_WORD.findall(text)):
        command = str(program.locate_path(name)) if "/" in name else name
        path = locate_command(command)
        if path is None or path in copied_paths or _LAUNCHER.fullmatch(path.name):
            continue
        is_reachable = command == name or is_installed_program(name, directory)
        if path in main_paths or (is_reachable and str(path.parent) not in _SYSTEM_DIRECTORIES):
            commands[command] = path
    return commands


def locate_command(command: str) -> Path | None:
    path = shutil.which(command, path=get_search_path())
    return Path(os.path.abspath(path)) if path and os.access(path, os.R_OK) else None


def hash_command(command: str) -> str:
    """Return "" if it is missing. A #! line is omitted, because installers rewrite it per host."""
    if (path := locate_command(command)) is None:
        return ""
    return blake3(re.sub(rb"\A#!.*", b"", path.read_bytes(), count=1)).hexdigest()
