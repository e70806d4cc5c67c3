"""What kernels use to access memory. Importing this module imports Numba.

A kernel's parameter is a number, a writable contiguous array, or `bytes`. The last two arrive as
pointers: they have one dimension and no length, and indexes are not checked.
"""

from collections.abc import Callable
from typing import Annotated, Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

# `bytes` that a kernel indexes as little-endian integers.
UInt16Column = Annotated[bytes, np.uint16]
UInt32Column = Annotated[bytes, np.uint32]
Int64Column = Annotated[bytes, np.int64]

INLINED_OPTIONS = {"error_model": "numpy", "forceinline": True, "no_cfunc_wrapper": True}
"""Those of a function that only kernels call."""

_BYTE_POINTER = ir.IntType(8).as_pointer()
_WORD_POINTER = ir.IntType(64).as_pointer()

_define_intrinsic: Callable[[Any], Callable[..., int]] = intrinsic


@_define_intrinsic
def get_address(_: Any, pointer: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(arguments[0], ir.IntType(64))

    return types.int64(pointer), generate_code


@_define_intrinsic
def load_word(_: Any, address: Any) -> Any:
    """Return the int64 at `address`, which need not be aligned."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(builder.inttoptr(arguments[0], _WORD_POINTER), align=1)

    return types.int64(types.int64), generate_code


@_define_intrinsic
def store_word(_: Any, address: Any, word: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.store(arguments[1], builder.inttoptr(arguments[0], _WORD_POINTER), align=1)

    return types.void(types.int64, types.int64), generate_code


@_define_intrinsic
def copy_memory(_: Any, target_address: Any, source_address: Any, size_bytes: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        target, source = (builder.inttoptr(address, _BYTE_POINTER) for address in arguments[:2])
        copy = builder.module.declare_intrinsic(
            "llvm.memcpy", [_BYTE_POINTER, _BYTE_POINTER, ir.IntType(64)]
        )
        builder.call(copy, [target, source, arguments[2], cgutils.false_bit])

    return types.void(types.int64, types.int64, types.int64), generate_code


@_define_intrinsic
def prefetch_memory(_: Any, address: Any) -> Any:
    """Start to load the cache line of `address`, which need not be valid."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        flags = [ir.IntType(32)(flag) for flag in (0, 3, 1)]  # read, all cache levels, data
        function_type = ir.FunctionType(ir.VoidType(), [_BYTE_POINTER, *[ir.IntType(32)] * 3])
        prefetch = builder.module.declare_intrinsic("llvm.prefetch", [_BYTE_POINTER], function_type)
        builder.call(prefetch, [builder.inttoptr(arguments[0], _BYTE_POINTER), *flags])

    return types.void(types.int64), generate_code
