"""The symbols for local integers, which record a step as a program for the kernel."""

import operator
from collections.abc import Callable, Sequence
from typing import Any, ClassVar

from gact.core.local import MAX_INTEGER, MIN_INTEGER, LocalSymbol, check_index, read_exact
from gact.runtime.sim.kernel import layout
from gact.runtime.sim.kernel.layout import EQUAL, GREATER, IMMEDIATE, LESS, NONE, QUERY
from gact.runtime.sim.objects import ObjectTable


class Tape:
    """The instructions of one step, as rows of four words."""

    __slots__ = (
        "is_closed",
        "objects",
        "query_positions",
        "specific_position",
        "stores",
        "value_count",
        "words",
    )

    def __init__(self, objects: ObjectTable) -> None:
        self.objects = objects
        self.is_closed = False  # the step function has returned
        self.words: list[int] = []
        self.stores: list[int] = []  # they follow the last query
        self.query_positions: list[int] = []
        self.value_count = layout.FIRST_VALUE
        self.specific_position: int | None = None  # where the step first read an exact value

    def add_load(self, operation: int, source: int, index: Any, value: int) -> Any:
        """Return the symbol for `value`, which the kernel reads from `source` at `index`."""
        if self.specific_position is not None:
            return value
        slot = self.value_count
        self.value_count = slot + 1
        if type(index) is Symbol:
            self.words += (operation, slot, source, index.slot)
        else:
            self.words += (operation | IMMEDIATE, slot, source, index)
        return Symbol(self, slot, value)

    def add_call(self, call_id: int, arguments: Sequence[Any], row: list[int]) -> list[Any]:
        """Return the symbols for `row`, the call's log row, and query its outcome."""
        if self.specific_position is not None:
            return row
        words, first = self.words, self.value_count
        for index, value in enumerate(arguments):
            if type(value) is Symbol:
                words += (layout.PASS_ARGUMENT, index, 0, value.slot)
            else:
                words += (layout.PASS_ARGUMENT | IMMEDIATE, index, 0, value)
        words += (layout.CALL | IMMEDIATE, first, call_id, 0)
        self.value_count += len(row)
        symbols = [Symbol(self, slot, value) for slot, value in enumerate(row, first)]
        int(symbols[layout.CALL_OUTCOME])
        return symbols

    def check_index(self, index: Any, length: int) -> int:
        """Return the value of `index`. The kernel repeats the check for other nodes."""
        if type(index) is not Symbol:
            return check_index(index, length)
        self.words += (layout.CHECK_INDEX, NONE, length, index.slot)
        if not 0 <= index.value < length:
            self.mark_specific()  # the step may catch the error
        return check_index(index.value, length)

    def mark_specific(self) -> None:
        if self.specific_position is None:
            self.specific_position = len(self.words)


def _define_arithmetic(
    operation: int, compute: Callable[[Any, Any], Any]
) -> Callable[["Symbol", Any], Any]:
    """An operand or a result that the kernel cannot hold makes the step specific."""
    immediate = operation | IMMEDIATE
    is_division = operation in (layout.DIVIDE, layout.MODULO)

    def apply_operation(self: "Symbol", other: Any) -> Any:
        tape = self.tape
        if type(other) is Symbol:
            code, operand, value = operation, other.slot, other.value
        elif isinstance(other, int) and MIN_INTEGER <= other <= MAX_INTEGER:
            code, operand, value = immediate, other, other
        else:
            return compute(self.read_exact(), other)
        if is_division and not value:
            tape.mark_specific()  # the step may catch the error
        result = compute(self.value, value)
        if tape.specific_position is not None or not MIN_INTEGER <= result <= MAX_INTEGER:
            tape.mark_specific()
            return result
        slot = tape.value_count
        tape.value_count = slot + 1
        tape.words += (code, slot, self.slot, operand)
        return Symbol(tape, slot, result)

    return apply_operation


def _define_comparison(
    results: int, compute: Callable[[Any, Any], bool]
) -> Callable[["Symbol", Any], bool]:
    """`compute` is true for `results`, a union of LESS, EQUAL and GREATER."""
    if_true, if_false = QUERY | results, QUERY | (LESS | EQUAL | GREATER) - results

    def compare_values(self: "Symbol", other: Any) -> bool:
        if type(other) is Symbol:
            result, mode, operand = compute(self.value, other.value), 0, other.slot
        elif isinstance(other, int) and MIN_INTEGER <= other <= MAX_INTEGER:
            result, mode, operand = compute(self.value, other), IMMEDIATE, other
        else:
            return compute(self.read_exact(), other)
        tape = self.tape
        tape.query_positions.append(len(tape.words))
        tape.words += ((if_true if result else if_false) | mode, NONE, self.slot, operand)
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
    get_minimum: ClassVar[Any] = _define_arithmetic(
        layout.MINIMUM, lambda left, right: left if left < right else right
    )
    get_maximum: ClassVar[Any] = _define_arithmetic(
        layout.MAXIMUM, lambda left, right: left if left > right else right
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

    def __neg__(self) -> Any:
        return 0 - self

    def __abs__(self) -> Any:
        return self.get_maximum(-self)

    def __bool__(self) -> bool:
        return self != 0

    def __index__(self) -> int:
        tape = self.tape
        tape.query_positions.append(len(tape.words))
        tape.words += (QUERY | EQUAL | IMMEDIATE, NONE, self.slot, self.value)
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
    binary = "truediv lshift rshift and or xor".split()  # noqa: SIM905
    functions: dict[str, Any] = {name: getattr(operator, f"__{name}__") for name in binary}
    functions.update(pow=pow, divmod=divmod)
    for name, compute in functions.items():
        for prefix in ("", "r"):
            setattr(Symbol, f"__{prefix}{name}__", _delegate_operator(compute, bool(prefix)))
    conversions = {"__repr__", "__str__", "__format__"}
    for name in conversions | {*dir(int)} - {*dir(Symbol), "__getnewargs__"}:
        setattr(Symbol, name, _delegate_attribute(name))


_complete_interface()
