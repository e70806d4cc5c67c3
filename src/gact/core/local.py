"""Operations on *local* integers: those that differ between nodes in equal states.

A live node's local integers are plain ones. The simulator passes symbols that record what a step
does with them, and repeats that step for each node whose comparisons have the same results. Each
operator, method and conversion of `int` gives the same result on both, at any magnitude. Only the
simulator's speed depends on the choice:

- `+`, `-`, `*`, `//`, `%`, `&`, `<<`, `abs`, `bit_length`, `get_minimum`, `get_maximum` and
  `look_up` tell no nodes apart while their results fit 64 bits. Neither do the functions of
  *flags*, which are 0 or 1.
- A comparison, `bool(x)` or `int(x)` is a *query*: each answer takes a separate step.
- `read_exact` and any other operation make the step specific to one node.

Only `type(x)` and `is` tell a symbol from an integer. Step code must not use them on one, or keep
anything outside its state and its environment; tests/test_purity.py checks that.
"""

import operator
from array import array
from collections.abc import Sequence

from msgspec import Struct

MIN_INTEGER, MAX_INTEGER = -(1 << 63), (1 << 63) - 1
MAX_CALL_VALUE_COUNT = 72
"""The most arguments, and the most results, of one call of a routine."""


class LocalSymbol(Struct, eq=False, gc=False):
    """What the simulator's symbols implement besides the interface of `int`."""

    def get_minimum(self, other: "int | LocalSymbol") -> int:
        raise NotImplementedError

    def get_maximum(self, other: "int | LocalSymbol") -> int:
        raise NotImplementedError

    def flag_less(self, other: "int | LocalSymbol") -> int:
        raise NotImplementedError

    def flag_greater(self, other: "int | LocalSymbol") -> int:
        raise NotImplementedError

    def flag_different(self, other: "int | LocalSymbol") -> int:
        raise NotImplementedError

    def look_up(self, values: tuple[int, ...]) -> int:
        raise NotImplementedError

    def read_exact(self) -> int:
        raise NotImplementedError


# Below, `type(x) is not int` only saves the time of `isinstance`.


def get_minimum(left: int | LocalSymbol, right: int | LocalSymbol) -> int:
    if type(left) is not int and isinstance(left, LocalSymbol):
        return left.get_minimum(right)
    if type(right) is not int and isinstance(right, LocalSymbol):
        return right.get_minimum(left)
    return left if left < right else right


def get_maximum(left: int | LocalSymbol, right: int | LocalSymbol) -> int:
    if type(left) is not int and isinstance(left, LocalSymbol):
        return left.get_maximum(right)
    if type(right) is not int and isinstance(right, LocalSymbol):
        return right.get_maximum(left)
    return left if left > right else right


def flag_less(left: int | LocalSymbol, right: int | LocalSymbol) -> int:
    if type(left) is not int and isinstance(left, LocalSymbol):
        return left.flag_less(right)
    if type(right) is not int and isinstance(right, LocalSymbol):
        return right.flag_greater(left)
    return 1 if left < right else 0


def flag_different(left: int | LocalSymbol, right: int | LocalSymbol) -> int:
    if type(left) is not int and isinstance(left, LocalSymbol):
        return left.flag_different(right)
    if type(right) is not int and isinstance(right, LocalSymbol):
        return right.flag_different(left)
    return 1 if left != right else 0


def select_value(flag: int, if_set: int, if_clear: int) -> int:
    return if_clear + flag * (if_set - if_clear)


def flag_member(value: int, values: Sequence[int]) -> int:
    """Return 1 if `value` is in `values`. All may be local integers."""
    is_absent = 1
    for item in values:
        is_absent *= flag_different(item, value)
    return 1 - is_absent


def select_item(values: Sequence[int], index: int) -> int:
    """Return `values[index]` for a valid `index`. Unlike in `look_up`, `values` may be local."""
    result = values[0]
    for item_index in range(1, len(values)):
        result = select_value(flag_different(index, item_index), result, values[item_index])
    return result


def look_up(values: tuple[int, ...], index: int | LocalSymbol) -> int:
    """Return `values[index]`. Raise IndexError unless 0 <= `index` < len(`values`)."""
    if type(index) is not int and isinstance(index, LocalSymbol):
        return index.look_up(values)
    return values[check_index(index, len(values))]


def read_exact(value: int | LocalSymbol) -> int:
    """Return a plain integer, which may enter the state or a message."""
    if type(value) is not int and isinstance(value, LocalSymbol):
        return value.read_exact()
    return value


def check_index(index: int, length: int) -> int:
    """Return the plain integer `index`, if it is from 0 and below `length`."""
    if not 0 <= index < length:
        raise IndexError(f"index {index} is outside a table of length {length}")
    return operator.index(index)


def check_integer(value: int) -> int:
    """Return the plain integer `value`, if a register or a table can store it."""
    if not MIN_INTEGER <= value <= MAX_INTEGER:
        raise OverflowError(f"the local integer {value} cannot be stored in 64 bits")
    return operator.index(value)


def check_integers(values: Sequence[int]) -> list[int]:
    """Return the plain integers `values`, if a routine can take or return them."""
    if len(values) > MAX_CALL_VALUE_COUNT:
        raise ValueError(f"a call has {len(values)} integers, above {MAX_CALL_VALUE_COUNT}")
    return array("q", values).tolist()
