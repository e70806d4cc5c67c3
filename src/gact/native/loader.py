"""Loads a module of kernels as object code, which a subprocess compiles if it is not cached.

Numba's own cache would cost each process 0.7 s and 130 MB. See journal/native-kernels.md.
"""

import ast
import ctypes
import os
import subprocess
import sys
import tempfile
from concurrent import futures
from contextlib import suppress
from functools import cache
from importlib.util import find_spec
from pathlib import Path
from typing import Any

from blake3 import blake3
from msgspec import Struct, msgpack

from gact.errors import RunError
from gact.native.cache_lock import lock_cache_file
from gact.system import count_available_cores

_CHECKSUM_BYTES = 32
_COMPILER_MODULE = "gact.native.compiler"
_TOOLCHAIN = ("numba", "llvmlite", "numpy")
_METH_FASTCALL = 0x80
_declared_module_names: set[str] = set()


class ObjectCode(Struct, frozen=True):
    symbols: dict[str, str]  # by kernel name
    code: bytes


class _MethodDefinition(ctypes.Structure):
    """CPython's `PyMethodDef`."""

    _fields_ = (
        ("name", ctypes.c_char_p),
        ("address", ctypes.c_void_p),
        ("flags", ctypes.c_int),
        ("docstring", ctypes.c_char_p),
    )


_create_function = ctypes.PYFUNCTYPE(ctypes.py_object, *[ctypes.c_void_p] * 3)(
    ("PyCFunction_NewEx", ctypes.pythonapi)
)


class _LoadedModule:
    """The interpreter caches attribute lookups only in a class without `__getattr__`."""


class KernelModule:
    """Replaces the import of `module_name`. The first access to a kernel loads all of them."""

    def __init__(self, module_name: str) -> None:
        self._module_name = module_name
        _declared_module_names.add(module_name)

    def __getattr__(self, name: str) -> Any:
        if not name.startswith("_"):
            vars(self).update(load_kernels(self._module_name))
            self.__class__ = _LoadedModule  # type: ignore[assignment]
        return object.__getattribute__(self, name)


def load_declared_kernels() -> None:
    """Load the module of each `KernelModule` so far. Uncached ones compile in parallel."""
    names = sorted(_declared_module_names)
    for name in [*names, _COMPILER_MODULE]:
        _collect_sources(name, {})  # concurrent calls of `ast.parse` can raise SystemError
    # Once the main thread has returned, an executor can be neither imported nor given work.
    with suppress(RuntimeError), futures.ThreadPoolExecutor(count_available_cores()) as executor:
        list(executor.map(load_kernels, names))
    for name in names:
        load_kernels(name)
    _declared_module_names.clear()


@cache
def load_kernels(module_name: str) -> dict[str, Any]:
    """Call this before a fork or a deadline: it takes 50 ms, or seconds if it has to compile."""
    from llvmlite import binding as llvm

    engine = llvm.create_mcjit_compiler(llvm.parse_assembly(""), create_target_machine())
    compiled = msgpack.decode(_read_or_compile(module_name), type=ObjectCode)
    engine.add_object_file(llvm.ObjectFileRef.from_data(compiled.code))
    engine.finalize_object()
    kernels = {}
    for name, symbol in compiled.symbols.items():
        address = engine.get_function_address(symbol)
        definition = _MethodDefinition(name.encode(), address, _METH_FASTCALL)
        # A built-in function points into both without owning them, even while it is deallocated.
        # The interpreter's exit frees objects in any order, so this reference is never released.
        ctypes.pythonapi.Py_IncRef(ctypes.py_object((engine, definition)))
        kernels[name] = _create_function(ctypes.addressof(definition), None, None)
    return kernels


def create_target_machine() -> Any:
    from llvmlite import binding as llvm

    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    return llvm.Target.from_default_triple().create_target_machine(
        llvm.get_host_cpu_name(), llvm.get_host_cpu_features().flatten(), opt=3, jit=True
    )


def _read_or_compile(module_name: str) -> bytes:
    path, content = _get_cache_path(module_name), b""
    with suppress(OSError):  # without a writable cache, each process compiles
        if path.exists() and (cached := _read_cache_file(path)):
            return cached
        _announce_compilation()
        path.parent.mkdir(0o700, parents=True, exist_ok=True)
        with lock_cache_file(path):
            if cached := _read_cache_file(path):
                return cached
            content = _run_compiler(module_name)
            # The process that held the lock before may still be running.
            with tempfile.TemporaryDirectory(dir=path.parent) as directory:
                (new_path := Path(directory, path.name)).write_bytes(
                    blake3(content).digest() + content
                )
                new_path.replace(path)
    return content or _run_compiler(module_name)


@cache
def _announce_compilation() -> None:
    """Print once per process, and only to a terminal: a log must not depend on the cache."""
    if sys.stderr is not None and sys.stderr.isatty():
        sys.stderr.write("Compiling for this installation, which can take a minute.\n")


def _read_cache_file(path: Path) -> bytes | None:
    data = path.read_bytes()
    content = data[_CHECKSUM_BYTES:]
    return content if data.startswith(blake3(content).digest()) else None


def _get_cache_path(module_name: str) -> Path:
    """The key covers the toolchain, the CPU, and each source file that can supply a constant."""
    from llvmlite import binding as llvm

    sources: dict[str, bytes] = {}
    for name in (module_name, _COMPILER_MODULE):
        _collect_sources(name, sources)
    target = llvm.get_host_cpu_name(), llvm.get_host_cpu_features().flatten()
    content = [sys.version_info[:2], _list_versions(), target, sorted(sources.items())]
    key = blake3(msgpack.encode(content)).hexdigest(16)
    directory = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    return Path(directory, "gact", f"{module_name}-{key}")


@cache
def _list_versions() -> list[str]:
    from importlib.metadata import version

    return [version(name) for name in _TOOLCHAIN]


def _collect_sources(module_name: str, sources: dict[str, bytes]) -> None:
    """Add the module and all that it imports from its own package, without importing any."""
    package_name, *parts = module_name.split(".")
    spec: Any = find_spec(package_name)
    # A process looks up a thousand names, for which `pathlib` would take 0.3 s.
    base = os.path.join(os.path.dirname(spec.origin), *parts)
    for path in (os.path.join(base, "__init__.py"), f"{base}.py"):
        if module_name not in sources and os.path.isfile(path):
            sources[module_name] = source = Path(path).read_bytes()
            for name in _list_imports(source):
                if name.startswith(f"{package_name}.") and name not in sources:
                    _collect_sources(name, sources)


@cache
def _list_imports(source: bytes) -> list[str]:
    """Return the name of each module that the top level may import. Imports must be absolute."""
    names: list[str] = []
    for node in ast.parse(source).body:
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            names += [f"{node.module}", *[f"{node.module}.{alias.name}" for alias in node.names]]
    return names


def _run_compiler(module_name: str) -> bytes:
    """Any start-up code may write to standard output, so the result has a file of its own."""
    variables = {name: value for name, value in os.environ.items() if not name.startswith("NUMBA_")}
    with tempfile.TemporaryFile() as output:
        result = subprocess.run(
            [sys.executable, "-P", "-m", _COMPILER_MODULE, module_name, str(output.fileno())],
            env=variables | {"PYTHONPATH": os.pathsep.join(sys.path), "NUMBA_DISABLE_JIT": "0"},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            pass_fds=(output.fileno(),),
        )
        output.seek(0)
        content = output.read()
    if result.returncode or not content:
        raise RunError(
            f"compiling {module_name} failed with exit status {result.returncode}:\n"
            + result.stderr.decode(errors="replace")
        )
    return content
