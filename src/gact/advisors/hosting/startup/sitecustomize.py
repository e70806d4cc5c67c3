"""Seeds the global generators of `random`, NumPy and PyTorch, each when it is imported.

Any Python 3 interpreter that an advisor starts imports this file by its name.
"""

from __future__ import annotations

import os
import sys

TYPE_CHECKING = False  # importing `typing` would slow every interpreter's start
if TYPE_CHECKING:
    from collections.abc import Callable
    from importlib.machinery import ModuleSpec
    from types import ModuleType
    from typing import Any

SEED_VARIABLE = "GACT_ADVISOR_SEED"
COUNTER_VARIABLE = "GACT_ADVISOR_COUNTER"  # a file with one byte per started interpreter
_SEED_STRIDE = 0x9E3779B1
_SEEDERS: dict[str, Callable[[Any, int], object]] = {
    "random": lambda module, seed: module.seed(seed),
    "numpy.random": lambda module, seed: module.seed(seed % 2**32),
    "torch": lambda module, seed: module.manual_seed(seed % 2**64),
}


class _SeedingFinder:
    def __init__(self, seed: int) -> None:
        self._seed = seed

    def find_spec(self, name: str, path: Any, target: Any = None) -> ModuleSpec | None:
        if name not in _SEEDERS:
            return None
        for finder in sys.meta_path:
            is_usable = finder is not self and hasattr(finder, "find_spec")
            spec = finder.find_spec(name, path, target) if is_usable else None
            if spec is not None:
                if spec.loader is not None:
                    loader: Any = _SeedingLoader(spec, self._seed)
                    spec.loader = loader
                return spec
        return None


class _SeedingLoader:
    """It stands in for the module's loader until the module is executed."""

    def __init__(self, spec: ModuleSpec, seed: int) -> None:
        self._loader: Any = spec.loader
        self._spec, self._seed = spec, seed

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def exec_module(self, module: ModuleType) -> None:
        module.__loader__ = self._spec.loader = self._loader
        self._loader.exec_module(module)
        _SEEDERS[self._spec.name](module, self._seed)


def seed_generators(seed: int) -> None:
    # This file can be imported under two names, so the classes are compared by name.
    sys.meta_path[:] = [
        finder for finder in sys.meta_path if type(finder).__name__ != _SeedingFinder.__name__
    ]
    for name, seed_module in _SEEDERS.items():
        if name in sys.modules:
            seed_module(sys.modules[name], seed)
    sys.meta_path.insert(0, _SeedingFinder(seed))


def _select_process_seed() -> int:
    """With one seed, workers or a process per call would all draw the same values."""
    with open(os.environ[COUNTER_VARIABLE], "ab", buffering=0) as file:
        file.write(b".")
        return int(os.environ[SEED_VARIABLE]) + _SEED_STRIDE * (file.tell() - 1)


def _import_shadowed_module() -> None:
    """Import the `sitecustomize` of the interpreter or of the advisor, if there is one."""
    sys.path[:] = [item for item in sys.path if item != os.path.dirname(__file__)]
    this_module = sys.modules.pop(__name__)
    try:
        __import__(__name__)
    except ImportError as error:
        sys.modules[__name__] = this_module
        if error.name != __name__:
            raise


if __name__ == "sitecustomize":
    try:
        seed_generators(_select_process_seed())
    finally:
        _import_shadowed_module()
