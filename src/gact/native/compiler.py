"""`python -m gact.native.compiler MODULE DESCRIPTOR` writes the module's `ObjectCode` to a file.

Each public function of the module is a kernel, and returns an integer. Its private functions are
inlined. A kernel cannot allocate or raise, because it runs without Numba's runtime. A loop over
a tuple may raise. A module that sets HAS_LONG_LOOPS to false gets no vectorized or unrolled loops.
"""

import gc
import inspect
import os
import sys
from importlib import import_module
from typing import Annotated, Any, get_args, get_origin

import numba
import numpy as np
from llvmlite import binding as llvm
from msgspec import msgpack
from numba.core import codegen

from gact.native.loader import ObjectCode, create_target_machine
from gact.native.memory import INLINED_OPTIONS
from gact.native.wrapper import ParameterKind, build_wrapper

_numba: Any = numba  # its annotations are incomplete
_codegen: Any = codegen
_RUNTIME_PREFIXES = ("numba_", "NRT_", "Py")


def compile_module(module_name: str) -> ObjectCode:
    machine, code = create_target_machine(), llvm.parse_assembly("")
    code.triple, code.data_layout = machine.triple, str(machine.target_data)
    _redirect_libraries(code)
    module = import_module(module_name)
    functions = {
        name: function
        for name, function in inspect.getmembers(module, inspect.isfunction)
        if function.__module__ == module_name
    }
    for name, function in functions.items():
        setattr(module, name, _numba.njit(function, no_cpython_wrapper=True, **INLINED_OPTIONS))
    entries = {
        name: _translate_kernel(function)
        for name, function in functions.items()
        if not name.startswith("_")
    }
    has_long_loops = getattr(module, "HAS_LONG_LOOPS", True)
    _optimize_code(code, machine, {symbol for symbol, _ in entries.values()}, has_long_loops)
    for callee in code.functions:
        if callee.is_declaration and callee.name.startswith(_RUNTIME_PREFIXES):
            raise TypeError(f"a kernel of {module_name} allocates or raises: calls {callee.name}")
    symbols = {name: f"python.{symbol}" for name, (symbol, _) in entries.items()}
    for name, entry in entries.items():
        wrapper = llvm.parse_assembly(build_wrapper(symbols[name], *entry))
        wrapper.triple, wrapper.data_layout = code.triple, code.data_layout
        code.link_in(wrapper)
    return ObjectCode(symbols, machine.emit_object(code))


def _redirect_libraries(code: Any) -> None:
    """Make Numba only link each function's IR into `code`.

    It would optimize each function and emit its machine code, and again for each of its callers.
    """

    class Library(_codegen.JITCodeLibrary):  # type: ignore[misc]
        def add_ir_module(self, module: Any) -> None:
            code.link_in(llvm.parse_assembly(str(module).replace(" noinline", " alwaysinline")))

        def finalize(self) -> None:
            pass

        def get_pointer_to_function(self, name: str) -> int:
            return 0

    _codegen.JITCPUCodegen._library_class = Library
    _codegen.JITCPUCodegen.set_env = lambda *_: None


def _translate_kernel(function: Any) -> tuple[str, tuple[ParameterKind, ...]]:
    """Return the symbol of its C function, and the kinds of its parameters."""
    parameters = inspect.signature(function).parameters.values()
    kinds, types = zip(*[_convert_annotation(item.annotation) for item in parameters], strict=True)
    return _numba.cfunc(_numba.int64(*types), error_model="numpy")(function).native_name, kinds


def _optimize_code(code: Any, machine: Any, entry_symbols: set[str], has_long_loops: bool) -> None:
    for item in (*code.functions, *code.global_variables):
        if not item.is_declaration and item.name not in entry_symbols:
            item.linkage = llvm.Linkage.internal
    options = llvm.create_pipeline_tuning_options(speed_level=3)
    options.loop_vectorization = options.loop_unrolling = has_long_loops
    builder = llvm.create_pass_builder(machine, options)
    builder.getModulePassManager().run(code, builder)


def _convert_annotation(annotation: Any) -> tuple[ParameterKind, Any]:
    if annotation is int:
        return "integer", _numba.int64
    if annotation is float:
        return "float", _numba.float64
    kind: ParameterKind
    if annotation is bytes:
        kind, item_type = "bytes", np.uint8
    elif get_origin(annotation) is Annotated:
        kind, item_type = "bytes", get_args(annotation)[1]
    else:
        kind, item_type = "array", get_args(annotation)[-1]
        item_type = next(iter(get_args(item_type)), item_type)  # unwraps np.dtype[...]
    return kind, _numba.types.CPointer(_numba.from_dtype(np.dtype(item_type)))


if __name__ == "__main__":
    gc.disable()
    sys.modules["scipy"] = None  # type: ignore[assignment]  # Numba would import its BLAS
    with open(int(sys.argv[2]), "wb") as output:
        output.write(msgpack.encode(compile_module(sys.argv[1])))
    os._exit(0)  # freeing its objects would take a tenth of the time
