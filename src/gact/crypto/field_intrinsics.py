"""Arithmetic modulo 2**255 - 19, for kernels. Importing this module imports Numba.

An element is any integer below 2**256, as four little-endian words. LLVM generates the carries.
"""

from collections.abc import Callable
from typing import Any, cast

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

Element = tuple[int, int, int, int]

_PRIME = 2**255 - 19
_WORD, _VALUE, _SUM, _PRODUCT = map(ir.IntType, (64, 256, 320, 512))
_ELEMENT_TYPE = types.UniTuple(types.int64, 4)  # type: ignore[no-untyped-call]
_intrinsic: Any = intrinsic


def _join_words(builder: Any, element: Any) -> Any:
    value = _VALUE(0)
    for index in range(4):
        word = builder.zext(builder.extract_value(element, index), _VALUE)
        value = builder.or_(value, builder.shl(word, _VALUE(64 * index)))
    return value


def _reduce_sum(builder: Any, value: Any) -> Any:
    """Return the element of a `value` below 2**300. 2**255 is congruent to 19."""
    high = builder.mul(builder.trunc(builder.lshr(value, _SUM(255)), _WORD), _WORD(19))
    value = builder.add(builder.and_(value, _SUM(2**255 - 1)), builder.zext(high, _SUM))
    element = ir.ArrayType(_WORD, 4)(ir.Undefined)
    for index in range(4):
        word = builder.trunc(builder.lshr(value, _SUM(64 * index)), _WORD)
        element = builder.insert_value(element, word, index)
    return element


def _define_operation(
    compute_sum: Callable[[Any, Any, Any], Any],
) -> Callable[[Element, Element], Element]:
    def apply_operation(_: Any, first: Any, second: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            values = [_join_words(builder, argument) for argument in arguments]
            return _reduce_sum(builder, compute_sum(builder, *values))

        return _ELEMENT_TYPE(_ELEMENT_TYPE, _ELEMENT_TYPE), generate_code

    return cast(Callable[[Element, Element], Element], _intrinsic(apply_operation))


@_define_operation
def add_elements(builder: Any, first: Any, second: Any) -> Any:
    return builder.add(builder.zext(first, _SUM), builder.zext(second, _SUM))


@_define_operation
def subtract_elements(builder: Any, first: Any, second: Any) -> Any:
    minuend = builder.add(builder.zext(first, _SUM), _SUM(4 * _PRIME))
    return builder.sub(minuend, builder.zext(second, _SUM))


@_define_operation
def multiply_elements(builder: Any, first: Any, second: Any) -> Any:
    product = builder.mul(builder.zext(first, _PRODUCT), builder.zext(second, _PRODUCT))
    low, high = (
        builder.zext(builder.trunc(half, _VALUE), _SUM)
        for half in (product, builder.lshr(product, _PRODUCT(256)))
    )
    return builder.add(low, builder.mul(high, _SUM(38)))  # 2**256 is congruent to 38
