"""`python -m gact.native.compiler MODULE DESCRIPTOR` writes the module's `ObjectCode` to a file.

Each public function of the module is a kernel, and returns an integer. Its private functions are
inlined. A kernel cannot allocate or raise, because it runs without Numba's runtime.
"""

import inspect
import sys
from importlib import import_module
from typing import Annotated, Any, get_args, get_origin

import numba
import numpy as np
from llvmlite import binding as llvm
from msgspec import msgpack

from gact.native.loader import ObjectCode, create_target_machine
from gact.native.wrapper import ParameterKind, build_wrapper

_numba: Any = numba  # its annotations are incomplete
_OPTIONS = {"error_model": "numpy", "forceinline": True}


def compile_module(module_name: str) -> list[ObjectCode]:
    module = import_module(module_name)
    functions = {
        name: function
        for name, function in inspect.getmembers(module, inspect.isfunction)
        if function.__module__ == module_name
    }
    for name, function in functions.items():
        setattr(module, name, _numba.njit(function, no_cpython_wrapper=True, **_OPTIONS))
    return [_compile_kernel(item) for name, item in functions.items() if not name.startswith("_")]


def _compile_kernel(function: Any) -> ObjectCode:
    parameters = inspect.signature(function).parameters.values()
    kinds, types = zip(*[_convert_annotation(item.annotation) for item in parameters], strict=True)
    compiled = _numba.cfunc(_numba.int64(*types), **_OPTIONS)(function)
    module = llvm.parse_assembly(compiled.inspect_llvm())
    for callee in module.functions:
        if callee.is_declaration and callee.name.startswith(("numba_", "NRT_", "Py")):
            raise TypeError(f"kernel {function.__name__} allocates or raises: calls {callee.name}")
    symbol = f"python.{compiled.native_name}"
    wrapper = llvm.parse_assembly(build_wrapper(symbol, compiled.native_name, kinds))
    wrapper.triple, wrapper.data_layout = module.triple, module.data_layout
    module.link_in(wrapper)
    return ObjectCode(function.__name__, symbol, create_target_machine().emit_object(module))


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
    with open(int(sys.argv[2]), "wb") as output:
        output.write(msgpack.encode(compile_module(sys.argv[1])))
