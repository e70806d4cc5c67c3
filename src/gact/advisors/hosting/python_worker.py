"""The process of a Python advisor: `python_worker.py FILE:CLASS`.

It runs as a script under the advisor's interpreter, which need not have gact installed.
"""

from __future__ import annotations

import importlib.util
import os
import sys
from pathlib import Path
from types import ModuleType
from typing import Any

_READ_BYTES = 1 << 18


def import_file(name: str, path: Path) -> ModuleType:
    module_spec = importlib.util.spec_from_file_location(name, path)
    if module_spec is None or module_spec.loader is None:
        raise ImportError(f"{path} is not a Python file")
    module = sys.modules[name] = importlib.util.module_from_spec(module_spec)
    module_spec.loader.exec_module(module)
    return module


def start_worker(target: str) -> None:
    # The advisor's own output goes to standard error, so that it cannot be taken for an answer.
    output = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    file_name, _, class_name = target.rpartition(":")
    path, worker_path = Path(file_name).resolve(), Path(__file__).resolve()
    sys.path[:] = [
        str(path.parent),
        *(item for item in sys.path if item != str(worker_path.parent)),
    ]
    import_file("gact", worker_path.parents[2] / "__init__.py")
    from gact.advisors.hosting.worker_calls import serve_advisor

    def load_class() -> Any:
        module_name = "gact_advisor" if path.stem in sys.modules else path.stem
        return getattr(import_file(module_name, path), class_name)

    serve_advisor(load_class, os.fdopen(0, "rb", _READ_BYTES, closefd=False), output)


if __name__ == "__main__":
    start_worker(sys.argv[1])
