"""The comparisons in the `when` list of an operator's forbid rule."""

import operator
import re
from collections.abc import Callable
from fractions import Fraction
from typing import Any

from msgspec import Struct

from gact.core.hint_fields import NODE_LIST_FIELDS, NUMBER_FIELDS

# The checker re-evaluates each rule, so a rule reads only fields that the trace records.
LIST_OPERANDS = (
    *(f"hint.{field.name}" for field in NODE_LIST_FIELDS),
    "observation.recent_leaders",
)
INTEGER_OPERANDS = {
    "hint.observed_round": "rounds",
    **{f"hint.{field.name}": field.unit for field in NUMBER_FIELDS},
    "observation.node": "node ids",
    "observation.time_us": "microseconds",
    "observation.round": "rounds",
    "observation.leader": "node ids",
    "observation.is_leader_advised": "booleans",
    "observation.previous_leader": "node ids",
    "observation.was_previous_leader_advised": "booleans",
    "observation.was_previous_leader_seen": "booleans",
    "observation.previous_round_us": "microseconds",
    "observation.failed_view_count": "views",
    "observation.is_caught_up": "booleans",
    "observation.committed_height": "blocks",
    "observation.committed_command_count": "commands",
    "observation.block_command_count": "commands",
    "observation.block_bytes": "bytes",
    "observation.is_block_full": "booleans",
    "observation.backlog_count": "commands",
    "observation.oldest_pending_age_us": "microseconds",
}
"""The fields of a hint and of a node's observation, with their units."""
BASELINE_OPERANDS = {f"observation.{field.baseline_name}": field.unit for field in NUMBER_FIELDS}
OPERATORS: dict[str, Callable[[Any, Any], bool]] = {
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
    "==": operator.eq,
    "!=": operator.ne,
    "in": lambda item, items: item in items,
    "not in": lambda item, items: item not in items,
}
_UNITS = INTEGER_OPERANDS | BASELINE_OPERANDS
_MILLISECOND_ALIASES = {name[:-2] + "ms": name for name in _UNITS if name.endswith("_us")}
_OPERAND = r"\s*([\w.-]+(?:\s*\*\s*[\w.-]+)?)\s*"
_COMPARISON = re.compile(rf"{_OPERAND}(<=|>=|==|!=|<|>|\bnot in\b|\bin\b){_OPERAND}")
_FACTOR = re.compile(r"[0-9]{1,7}(\.[0-9]{1,4})?")


class Comparison(Struct, frozen=True):
    """`left * left_factor` against `right * right_factor`. An operand is a constant or a field."""

    left: int | str
    operator: str
    right: int | str
    left_factor: int = 1
    right_factor: int = 1

    def compare_values(self, left: Any, right: Any) -> bool:
        """`left` and `right` are the values of the operands."""
        return OPERATORS[self.operator](left * self.left_factor, right * self.right_factor)


class _Term(Struct, frozen=True):
    operand: int | str
    unit: str | None  # None for a constant, which has the unit of the other side
    factor: Fraction = Fraction(1)


def parse_comparison(text: str) -> Comparison:
    """A stored rule may compare different units, which compares the plain numbers."""
    left, symbol, right = _parse_terms(text)
    ratio = left.factor / right.factor
    return Comparison(left.operand, symbol, right.operand, ratio.numerator, ratio.denominator)


def check_comparison(text: str) -> None:
    """Raise ValueError unless `text` is a comparison of operands with the same unit."""
    try:
        left, _, right = _parse_terms(text)
    except ValueError as error:
        raise ValueError(f"when = {text!r}: {error}") from None
    if left.unit and right.unit and left.unit != right.unit:
        is_convertible = {left.unit, right.unit} == {"milliseconds", "microseconds"}
        raise ValueError(
            f"when = {text!r}: it compares {left.unit} with {right.unit}; "
            "expected operands of the same unit"
            + (" (each field that ends in _us also exists with _ms)" if is_convertible else "")
        )


def _parse_terms(text: str) -> tuple[_Term, str, _Term]:
    match = _COMPARISON.fullmatch(text)
    if match is None:
        raise ValueError(
            "expected one comparison such as 'hint.batch_limit < 2 * observation.backlog_count', "
            "with <, <=, >, >=, ==, !=, in or not in"
        )
    left_text, symbol, right_text = match.groups()
    left = _parse_term(left_text)
    if not symbol.endswith("in"):
        right = _parse_term(right_text)
    elif right_text in LIST_OPERANDS:
        right = _Term(right_text, "node ids")
    else:
        raise ValueError(f"{right_text!r} is not one of {', '.join(LIST_OPERANDS)}")
    return left, symbol, right


def _parse_term(text: str) -> _Term:
    if "*" not in text:
        return _parse_operand(text)
    factor, operand = (part.strip() for part in text.split("*"))
    if factor[0].isalpha():
        factor, operand = operand, factor
    if not _FACTOR.fullmatch(factor) or not Fraction(factor):
        raise ValueError(
            f"the factor {factor!r} is not a positive number below 10000000 with at most 4 decimals"
        )
    term = _parse_operand(operand)
    if term.unit in ("node ids", "booleans", None):
        raise ValueError(f"{operand!r} cannot be scaled; expected a field that is a quantity")
    return _Term(term.operand, term.unit, term.factor * Fraction(factor))


def _parse_operand(operand: str) -> _Term:
    if operand in _UNITS:
        return _Term(operand, _UNITS[operand])
    if operand in _MILLISECOND_ALIASES:
        return _Term(_MILLISECOND_ALIASES[operand], "milliseconds", Fraction(1, 1000))
    try:
        return _Term(int({"true": "1", "false": "0"}.get(operand, operand)), None)
    except ValueError:
        raise ValueError(
            f"{operand!r} is not an integer, true, false or one of "
            + ", ".join([*_UNITS, *_MILLISECOND_ALIASES])
        ) from None
