"""Describes a user's program, whatever its role in the experiment."""

import os
from pathlib import Path

from msgspec import Struct


class Program(Struct, frozen=True, kw_only=True):
    """Relative paths start at `directory`. Keys are relative to `table`."""

    table: str  # of the experiment file, for error messages
    directory: str
    scripts: tuple[tuple[str, str], ...] = ()  # (key, path of a Python file)
    argv: tuple[str, ...] = ()  # with `scripts`, only their interpreter
    files: tuple[str, ...] = ()  # copied
    read_paths: tuple[str, ...] = ()  # fingerprinted in place
    parameters: tuple[tuple[str, str], ...] = ()  # (key, text that may be a path)
    variables: tuple[str, ...] = ()  # the search path variables that it inherits
    is_confined: bool = False  # it cannot read other paths

    def locate_path(self, name: str) -> Path:
        return Path(os.path.abspath(os.path.join(self.directory, name)))
