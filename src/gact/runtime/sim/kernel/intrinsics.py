"""Functions that are one machine instruction. `binding` replaces each for the compiler."""

from typing import Any

from gact.core.local import MAX_INTEGER, MIN_INTEGER


def prefetch_item(array: Any, flat_index: int) -> None:
    """Start to load the item's cache line. The index need not be valid."""


def count_trailing_zeros(word: int) -> int:
    return (word & -word).bit_length() - 1


def count_leading_zeros(word: int) -> int:
    return 0 if word < 0 else 64 - word.bit_length()


def add_checked(left: int, right: int) -> tuple[int, bool]:
    """Return the result, and whether it exceeds 64 bits. The next two do the same."""
    return _check_result(left + right)


def subtract_checked(left: int, right: int) -> tuple[int, bool]:
    return _check_result(left - right)


def multiply_checked(left: int, right: int) -> tuple[int, bool]:
    return _check_result(left * right)


def _check_result(result: int) -> tuple[int, bool]:
    return (result, False) if MIN_INTEGER <= result <= MAX_INTEGER else (0, True)
