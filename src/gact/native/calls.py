"""What kernels use to call C functions. Importing this module imports Numba."""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

_define_intrinsic: Callable[[Any], Callable[..., int]] = intrinsic


@_define_intrinsic
def call_function(_: Any, address: Any, words: Any) -> Any:
    """Each parameter is a pointer or 64 bits wide. A narrower result has undefined upper bits."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        values = [builder.extract_value(arguments[1], index) for index in range(len(words))]
        function_type = ir.FunctionType(ir.IntType(64), [ir.IntType(64)] * len(values))
        return builder.call(builder.inttoptr(arguments[0], function_type.as_pointer()), values)

    return types.int64(types.int64, words), generate_code
