"""`gact examples`."""

import shutil
from importlib import import_module
from pathlib import Path
from typing import Annotated

import typer

from gact.errors import InputError
from gact.report.formatting import escape_line


def copy_examples(
    directory: Annotated[Path, typer.Argument(help="A new or empty directory.")] = Path("examples"),
) -> None:
    """Copy the bundled experiments, campaigns and advisors."""
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise InputError(f"{directory}: already exists; expected a new or empty directory")
    source = next(iter(import_module("gact_examples").__path__))
    ignore = shutil.ignore_patterns("__pycache__")
    shutil.copytree(source, directory, ignore=ignore, dirs_exist_ok=True)
    print(escape_line(f"Copied the examples to {directory}"))
