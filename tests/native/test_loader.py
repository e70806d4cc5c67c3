import ast
import fcntl
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from importlib.metadata import version
from unittest.mock import Mock

import pytest

from gact.errors import RunError
from gact.native import loader

KERNEL_MODULE = "gact.state.kernels"


@pytest.fixture
def run_compiler(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(loader, "_run_compiler", Mock(return_value=b"object code"))
    return loader._run_compiler


@pytest.mark.parametrize("damage", [lambda data: data[:-1], lambda data: b"", bytes.upper])
def test_cache_file_is_reused_until_it_is_damaged(tmp_path, run_compiler, damage):
    for expected_count in (1, 2):
        for _ in range(2):
            assert loader._read_or_compile(KERNEL_MODULE) == b"object code"
        assert run_compiler.call_count == expected_count
        (path,) = (tmp_path / "gact").iterdir()
        path.write_bytes(damage(path.read_bytes()))


@pytest.mark.parametrize("is_terminal", [True, False])
def test_compilation_is_announced_only_on_a_terminal(run_compiler, monkeypatch, is_terminal):
    monkeypatch.setattr(sys, "stderr", Mock(isatty=lambda: is_terminal))
    for _ in range(2):  # the second call reads the cache file
        loader._announce_compilation.cache_clear()
        loader._read_or_compile(KERNEL_MODULE)
    assert sys.stderr.write.call_count == is_terminal


def test_kernels_compile_without_a_writable_cache(tmp_path, run_compiler):
    (tmp_path / "gact").write_text("a file instead of the directory")
    assert loader._read_or_compile(KERNEL_MODULE) == b"object code"


def write_package(directory, monkeypatch, width):
    sources = {
        "__init__": "",
        "limits": f"WIDTH = {width}",
        "layout": "from sample import limits\nWIDTH = limits.WIDTH",
        "kernels": "from sample.layout import WIDTH\n"
        "def scale_value(value: int) -> int: return WIDTH * value",
    }
    (directory / "sample").mkdir(exist_ok=True)
    for name, source in sources.items():
        (directory / "sample" / f"{name}.py").write_text(source)
    monkeypatch.syspath_prepend(directory)


def test_changed_constant_of_an_indirect_import_is_compiled_again(
    tmp_path, monkeypatch, run_compiler
):
    for width in (1, 2, 1):
        write_package(tmp_path, monkeypatch, width)
        loader._read_or_compile("sample.kernels")
    assert run_compiler.call_count == 2


def test_key_covers_each_module_that_the_simulator_kernel_imports():
    name, sources = "gact.runtime.sim.kernel.entry", {}
    script = (
        f"import sys, {name}; print(*[name for name, module in sys.modules.items() "
        "if name.startswith('gact.') and not hasattr(module, '__path__')])"
    )
    loader._collect_sources(name, sources)
    imported = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert "gact.core.environment" in imported
    assert set(imported) <= set(sources)


def test_other_version_of_numba_compiles_again(monkeypatch, run_compiler):
    loader._read_or_compile(KERNEL_MODULE)
    monkeypatch.setattr(loader, "_list_versions", loader._list_versions.__wrapped__)
    monkeypatch.setattr(
        "importlib.metadata.version", lambda name: "0.1" if name == "numba" else version(name)
    )
    loader._read_or_compile(KERNEL_MODULE)
    assert run_compiler.call_count == 2


def test_output_of_start_up_code_does_not_enter_the_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    write_package(tmp_path, monkeypatch, 3)
    (tmp_path / "sitecustomize.py").write_text("print('a banner', flush=True)")
    for _ in range(2):
        assert loader.load_kernels.__wrapped__("sample.kernels")["scale_value"](5) == 15


def test_compiler_failure_names_the_module():
    with pytest.raises(RunError, match="compiling absent_kernels failed"):
        loader._run_compiler("absent_kernels")


def test_calling_a_kernel_does_not_import_numba():
    script = (
        "import sys, numpy; from gact.state.compiled import kernels; row = numpy.zeros(2, int); "
        "print(kernels.fill_slots(row, 1, 1, row, 1, 1), 'numba' in sys.modules)"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "0 False\n"


def test_lock_of_a_suspended_process_delays_only_the_first_load(run_compiler, monkeypatch):
    monkeypatch.setattr("gact.native.cache_lock._HEARTBEAT_TIMEOUT_S", 0.2)
    (path := loader._get_cache_path(KERNEL_MODULE)).parent.mkdir()
    with ThreadPoolExecutor() as threads, path.open("ab") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        for _ in range(2):
            future = threads.submit(loader._read_or_compile, KERNEL_MODULE)
            assert future.result(30) == b"object code"
    assert run_compiler.call_count == 1


def test_concurrent_loads_wait_for_one_long_compilation(run_compiler, monkeypatch):
    monkeypatch.setattr("gact.native.cache_lock._HEARTBEAT_INTERVAL_S", 0.05)
    monkeypatch.setattr("gact.native.cache_lock._HEARTBEAT_TIMEOUT_S", 2)
    run_compiler.side_effect = lambda _: time.sleep(3) or b"object code"
    with ThreadPoolExecutor() as threads:
        assert set(threads.map(loader._read_or_compile, [KERNEL_MODULE] * 3)) == {b"object code"}
    assert run_compiler.call_count == 1


def test_parallel_load_parses_sources_in_the_calling_thread_only(run_compiler, monkeypatch):
    threads, parse = set(), loader.ast.parse

    def record_thread(source):
        threads.add(threading.current_thread())
        return parse(source)

    monkeypatch.setattr(loader, "ast", Mock(wraps=loader.ast, parse=record_thread))
    loader.ast.Import, loader.ast.ImportFrom = ast.Import, ast.ImportFrom
    monkeypatch.setattr(loader, "load_kernels", loader._read_or_compile)
    monkeypatch.setattr(loader, "_declared_module_names", {KERNEL_MODULE, "gact.client.kernels"})
    loader._list_imports.cache_clear()
    loader.load_declared_kernels()
    assert threads == {threading.current_thread()}


def test_kernel_that_outlives_the_loader_module_does_not_crash_the_exit():
    script = (
        "import numpy; from gact.native import loader; row = numpy.zeros(2, int); "
        f"kernel = loader.load_kernels({KERNEL_MODULE!r})['fill_slots']; "
        "vars(loader).clear(); print(kernel(row, 1, 1, row, 1, 1), kernel.__name__)"
    )
    tunables = "glibc.malloc.tcache_count=0:glibc.malloc.perturb=170:glibc.malloc.mxfast=0"
    variables = os.environ | {"PYTHONMALLOC": "malloc", "GLIBC_TUNABLES": tunables}
    output = subprocess.check_output([sys.executable, "-c", script], env=variables, text=True)
    assert output == "0 fill_slots\n"
