"""No test runs most benchmarks and examples, so a rename could break one unnoticed."""

import ast
import pkgutil
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]


@pytest.mark.parametrize("directory", ["benchmarks", "examples"])
def test_every_imported_name_exists(directory):
    names = {
        f"{node.module}.{alias.name}": path
        for path in (ROOT / directory).rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.ImportFrom) and (node.module or "").partition(".")[0] == "gact"
        for alias in node.names
    }
    assert names
    for name, path in names.items():
        try:
            pkgutil.resolve_name(name)
        except (AttributeError, ImportError) as error:
            pytest.fail(f"{path} imports {name}: {error}")
