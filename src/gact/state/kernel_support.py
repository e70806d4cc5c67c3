"""What the kernels on tables share. Importing this module imports Numba."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

from llvmlite import ir
from numba import types
from numba.extending import intrinsic, register_jitable

from gact.native.memory import INLINED_OPTIONS
from gact.state import head_row, request_row

_Function = TypeVar("_Function")
_intrinsic: Any = intrinsic
_register_jitable: Any = register_jitable


def _define_load(bit_count: int) -> Callable[[int, int], int]:
    """Return a function that reads item `index` of the unaligned column at `address`."""

    def load_item(_: Any, address: Any, index: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            column = builder.inttoptr(arguments[0], ir.IntType(bit_count).as_pointer())
            item = builder.load(builder.gep(column, [arguments[1]]), align=1)
            return builder.zext(item, ir.IntType(64)) if bit_count < 64 else item

        return types.int64(types.int64, types.int64), generate_code

    return cast(Callable[[int, int], int], _intrinsic(load_item))


load_uint8, load_uint16, load_uint32, load_int64 = map(_define_load, (8, 16, 32, 64))


def _inline_function(function: _Function) -> _Function:
    return cast(_Function, _register_jitable(**INLINED_OPTIONS)(function))


@_inline_function
def copy_words(target: Any, target_index: int, source: Any, source_index: int, count: int) -> None:
    for offset in range(count):
        target[target_index + offset] = source[source_index + offset]


@_inline_function
def are_equal_digests(first: Any, first_index: int, second: Any, second_index: int) -> bool:
    difference = 0
    for offset in range(4):
        difference |= first[first_index + offset] ^ second[second_index + offset]
    return difference == 0


@_inline_function
def get_head_sequence(heads: Any, session: int) -> int:
    sequence: int = heads[session * head_row.WIDTH + head_row.SEQUENCE]
    return sequence


@_inline_function
def is_legal_request(
    rows: Any, row: int, session_count: int, max_command_count: int, max_bytes: int
) -> bool:
    is_legal: bool = (
        0 <= rows[row + request_row.SESSION] < session_count
        and 0 < rows[row + request_row.COMMAND_COUNT] <= max_command_count
        and rows[row + request_row.SIZE_BYTES] <= max_bytes
    )
    return is_legal
