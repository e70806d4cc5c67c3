"""The symbols for local integers, which record a step as a program for the kernel."""

import operator
from collections.abc import Callable, Sequence
from itertools import count, repeat
from typing import Any, ClassVar

from gact.core.environment import Register, Variable
from gact.core.local import LocalSymbol, check_index, read_exact
from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.layout import COMPARE, EQUAL, GREATER, IMMEDIATE, LESS, NONE, QUERY
from gact.runtime.sim.objects import ObjectTable

_PASS_SLOT, _PASS_VALUE = layout.PASS_ARGUMENT, layout.PASS_ARGUMENT | IMMEDIATE
_QUERY_VALUE = QUERY | EQUAL | IMMEDIATE


Cell = Register | Variable[Any]
"""A variable's register holds an object id, or NO_OBJECT for its initial value."""


class Tape:
    """The instructions of one step, as rows of four words."""

    __slots__ = (
        *("depth", "is_closed", "object_ids", "objects"),
        *("slots", "specific_position", "stores", "words"),
    )

    def __init__(self, objects: ObjectTable, depth: int) -> None:
        self.objects = objects
        self.depth = depth  # of the frame
        self.is_closed = False  # the step function has returned
        self.words: list[int] = []
        self.stores: dict[Cell, tuple[int, int, int, int]] = {}  # they follow the last query
        self.object_ids: list[int] = []  # that the instructions refer to
        self.slots = count()  # yields the index of each further value in the kernel
        self.specific_position: int | None = None  # where the step first read an exact value

    def create_symbols(self, values: Sequence[int]) -> list[Any]:
        """Give each of `values` the next slot."""
        return [*map(Symbol, repeat(self, len(values)), self.slots, values)]

    def add_load(self, operation: int, source: int, index: Any, value: int) -> Any:
        """Return the symbol for `value`, which the kernel reads from `source` at `index`."""
        if self.specific_position is not None:
            return value
        slot = next(self.slots)
        if type(index) is Symbol:
            self.words += (operation, slot, source, index.slot)
        else:
            self.words += (operation | IMMEDIATE, slot, source, index)
        return Symbol(self, slot, value)

    def add_call(self, call_id: int, arguments: Sequence[Any], row: list[int]) -> list[Any]:
        """Return the symbols for `row`, the call's log row, and query its outcome."""
        words, symbols = self.words, self.create_symbols(row)
        for index, value in enumerate(arguments):
            if type(value) is Symbol:
                words += (_PASS_SLOT, index, 0, value.slot)
            else:
                words += (_PASS_VALUE, index, 0, value)
        outcome = symbols[layout.CALL_OUTCOME]
        words += (layout.CALL | IMMEDIATE, symbols[0].slot, call_id, 0)
        words += (_QUERY_VALUE, NONE, outcome.slot, outcome.value)
        return symbols

    def add_check(self, index: Any, length: int) -> None:
        if type(index) is Symbol:
            self.words += (layout.CHECK_INDEX, NONE, length, index.slot)

    def check_index(self, index: Any, length: int) -> int:
        """Return the value of `index`. The caller's instruction checks it for other nodes."""
        if type(index) is not Symbol:
            return check_index(index, length)
        if 0 <= index.value < length:
            return index.value
        self.add_check(index, length)
        self.mark_specific()  # the step may catch the error
        return check_index(index.value, length)

    def release_references(self) -> None:
        """A retained decision has symbols, and the collector cannot see a cycle through them."""
        del self.objects, self.stores
        self.words = []

    def mark_specific(self) -> None:
        if self.specific_position is None:
            self.specific_position = len(self.words)


def _define_arithmetic(
    operation: int, compute: Callable[[Any, Any], Any]
) -> Callable[["Symbol", Any], Any]:
    """An operand or a result that the kernel cannot hold makes the step specific."""
    immediate = operation | IMMEDIATE
    identity = {layout.ADD: 0, layout.SUBTRACT: 0, layout.MULTIPLY: 1}.get(operation)

    def apply_operation(self: "Symbol", other: Any) -> Any:
        tape = self.tape
        if type(other) is Symbol:
            code, operand, value = operation, other.slot, other.value
        elif isinstance(other, int) and other.bit_length() < 64:
            if other == identity:
                return self
            code, operand, value = immediate, other, other
        else:
            return compute(self.read_exact(), other)
        try:
            value = compute(self.value, value)
        except (ArithmeticError, MemoryError, ValueError):
            tape.mark_specific()  # the step may catch the error
            raise
        if tape.specific_position is None and value.bit_length() < 64:
            slot = next(tape.slots)
            tape.words += (code, slot, self.slot, operand)
            return Symbol(tape, slot, value)
        tape.mark_specific()
        return value

    return apply_operation


def _define_comparison(
    results: int, compute: Callable[[Any, Any], bool]
) -> Callable[["Symbol", Any], bool]:
    """`compute` is true for `results`, a union of LESS, EQUAL and GREATER."""
    codes = QUERY | (LESS | EQUAL | GREATER) - results, QUERY | results  # by the answer
    immediate_codes = tuple(code | IMMEDIATE for code in codes)

    def compare_values(self: "Symbol", other: Any) -> bool:
        if type(other) is Symbol:
            result = compute(self.value, other.value)
            self.tape.words += (codes[result], NONE, self.slot, other.slot)
        elif isinstance(other, int) and other.bit_length() < 64:
            result = compute(self.value, other)
            self.tape.words += (immediate_codes[result], NONE, self.slot, other)
        else:
            return compute(self.read_exact(), other)
        return result

    return compare_values


class Symbol(LocalSymbol, eq=False, gc=False):
    """A 64-bit integer with the slot in which the kernel computes it for another node.

    It is no subclass of `int`, whose value C code would read without a record.
    """

    tape: Tape
    slot: int
    value: int

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        """Makes `isinstance(symbol, int)` true."""
        return int

    __add__ = __radd__ = _define_arithmetic(layout.ADD, operator.add)
    __sub__ = _define_arithmetic(layout.SUBTRACT, operator.sub)
    __rsub__ = _define_arithmetic(layout.SUBTRACT_FROM, lambda left, right: right - left)
    __mul__ = __rmul__ = _define_arithmetic(layout.MULTIPLY, operator.mul)
    __floordiv__ = _define_arithmetic(layout.DIVIDE, operator.floordiv)
    __mod__ = _define_arithmetic(layout.MODULO, operator.mod)
    __and__ = __rand__ = _define_arithmetic(layout.AND, operator.and_)
    __lshift__ = _define_arithmetic(layout.SHIFT_LEFT, operator.lshift)
    _count_bits = _define_arithmetic(layout.BIT_LENGTH, lambda left, _: left.bit_length())
    get_minimum: ClassVar[Any] = _define_arithmetic(layout.MINIMUM, lambda x, y: x if x < y else y)
    get_maximum: ClassVar[Any] = _define_arithmetic(layout.MAXIMUM, lambda x, y: x if x > y else y)
    flag_less: ClassVar[Any] = _define_arithmetic(COMPARE | LESS, lambda x, y: 1 if x < y else 0)
    flag_greater: ClassVar[Any] = _define_arithmetic(
        COMPARE | GREATER, lambda x, y: 1 if x > y else 0
    )
    flag_different: ClassVar[Any] = _define_arithmetic(
        COMPARE | LESS | GREATER, lambda x, y: 1 if x != y else 0
    )
    __lt__ = _define_comparison(LESS, operator.lt)
    __le__ = _define_comparison(LESS | EQUAL, operator.le)
    __gt__ = _define_comparison(GREATER, operator.gt)
    __ge__ = _define_comparison(GREATER | EQUAL, operator.ge)
    __eq__ = _define_comparison(EQUAL, operator.eq)
    __ne__ = _define_comparison(LESS | GREATER, operator.ne)

    def __hash__(self) -> int:
        if self.tape.is_closed:
            raise TypeError(f"the local integer {self.value} has entered a state or a message")
        return hash(self.read_exact())

    def __rfloordiv__(self, other: Any) -> Any:
        dividend = self * 0 + other
        return dividend // (self if type(dividend) is Symbol else self.value)

    def __rmod__(self, other: Any) -> Any:
        dividend = self * 0 + other
        return dividend % (self if type(dividend) is Symbol else self.value)

    def __rlshift__(self, other: Any) -> Any:
        shifted = self * 0 + other
        return shifted << (self if type(shifted) is Symbol else self.value)

    def bit_length(self) -> Any:
        return self._count_bits(0)

    def __neg__(self) -> Any:
        return 0 - self

    def __abs__(self) -> Any:
        return self.get_maximum(-self)

    def __bool__(self) -> bool:
        code = (QUERY | LESS | GREATER | IMMEDIATE) if self.value else _QUERY_VALUE
        self.tape.words += (code, NONE, self.slot, 0)
        return self.value != 0

    def __index__(self) -> int:
        self.tape.words += (_QUERY_VALUE, NONE, self.slot, self.value)
        return self.value

    __int__ = __index__

    def look_up(self, values: tuple[int, ...]) -> Any:
        tape = self.tape
        value = values[tape.check_index(self, len(values))]
        return tape.add_load(layout.LOOK_UP, tape.objects.get_offset(values), self, value)

    def read_exact(self) -> int:
        self.tape.mark_specific()
        return self.value


def get_values(items: Sequence[Any]) -> list[int]:
    """Return the current node's values, without a record."""
    return [item.value if type(item) is Symbol else item for item in items]


def _delegate_operator(compute: Callable[..., Any], is_reflected: bool) -> Callable[..., Any]:
    def apply_exactly(*operands: Any) -> Any:
        values = [*map(read_exact, operands)]
        return compute(*(values[::-1] if is_reflected else values))

    return apply_exactly


def _delegate_attribute(name: str) -> property:
    return property(lambda self: getattr(self.read_exact(), name))


def _complete_interface() -> None:
    """Give `Symbol` the rest of the interface of `int`, on its exact value."""
    binary = "truediv rshift or xor".split()  # noqa: SIM905
    functions: dict[str, Any] = {name: getattr(operator, f"__{name}__") for name in binary}
    functions.update(pow=pow, divmod=divmod)
    for name, compute in functions.items():
        for prefix in ("", "r"):
            setattr(Symbol, f"__{prefix}{name}__", _delegate_operator(compute, bool(prefix)))
    conversions = {"__repr__", "__str__", "__format__"}
    for name in conversions | {*dir(int)} - {*dir(Symbol), "__getnewargs__"}:
        setattr(Symbol, name, _delegate_attribute(name))


_complete_interface()
