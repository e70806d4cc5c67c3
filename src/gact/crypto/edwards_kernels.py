"""Multiples of fixed points of Ed25519's curve. Only `gact.native.compiler` imports this module.

A point has the extended coordinates X, Y, Z and T of RFC 8032. A table has a window per digit of a
scalar, and a window has an entry per value of that digit. No input is secret.
"""

from gact.arrays import IntArray
from gact.crypto.field_intrinsics import (
    Element,
    add_elements,
    multiply_elements,
    subtract_elements,
)
from gact.native.memory import Int64Column, get_address, prefetch_memory

HAS_LONG_LOOPS = False

_Point = tuple[Element, Element, Element, Element]

_ZERO, _ONE = (0, 0, 0, 0), (1, 0, 0, 0)
_ENTRY_WORD_COUNT = 16  # Y - X, Y + X, 2 Z and 2 d T


def _load_element(words: IntArray | Int64Column, index: int) -> Element:
    return words[index], words[index + 1], words[index + 2], words[index + 3]


def _store_element(words: IntArray, index: int, element: Element) -> None:
    words[index], words[index + 1], words[index + 2], words[index + 3] = element


def _store_entry(table: IntArray, index: int, point: _Point, twice_d: Element) -> None:
    x, y, z, t = point
    _store_element(table, index, subtract_elements(y, x))
    _store_element(table, index + 4, add_elements(y, x))
    _store_element(table, index + 8, add_elements(z, z))
    _store_element(table, index + 12, multiply_elements(t, twice_d))


def _add_entry(point: _Point, table: IntArray, index: int) -> _Point:
    """The addition of RFC 8032, section 5.1.4, with its names. It holds for any two points."""
    x, y, z, t = point
    a = multiply_elements(subtract_elements(y, x), _load_element(table, index))
    b = multiply_elements(add_elements(y, x), _load_element(table, index + 4))
    c = multiply_elements(t, _load_element(table, index + 12))
    d = multiply_elements(z, _load_element(table, index + 8))
    e, f = subtract_elements(b, a), subtract_elements(d, c)
    g, h = add_elements(d, c), add_elements(b, a)
    x, y = multiply_elements(e, f), multiply_elements(g, h)
    return x, y, multiply_elements(f, g), multiply_elements(e, h)


def _invert_element(element: Element) -> Element:
    """Raise it to 2**255 - 21, whose digits in base 32 are 50 times 31, and then 11."""
    power = eleventh = element
    for exponent in range(2, 32):
        power = multiply_elements(power, element)
        eleventh = power if exponent == 11 else eleventh
    result = power
    for index in range(50):
        for _ in range(5):
            result = multiply_elements(result, result)
        result = multiply_elements(result, power if index < 49 else eleventh)
    return result


def _find_entry(scalars: bytes, offset: int, window: int, digit_bits: int) -> int:
    bit = window * digit_bits
    digit = scalars[offset + (bit >> 3)] >> (bit & 7) & (1 << digit_bits) - 1
    return _ENTRY_WORD_COUNT * ((window << digit_bits) + digit)


def _add_multiple(
    point: _Point, table: IntArray, digit_bits: int, scalars: bytes, offset: int
) -> _Point:
    for window in range(256 // digit_bits):
        address = get_address(table) + 8 * _find_entry(scalars, offset, window, digit_bits)
        for line in range(3):
            prefetch_memory(address + 63 * line)
    for window in range(256 // digit_bits):
        point = _add_entry(point, table, _find_entry(scalars, offset, window, digit_bits))
    return point


def fill_table(table: IntArray, digit_bits: int, elements: Int64Column) -> int:
    """`elements` are a point's x and y, and twice the curve's d. `digit_bits` divides 8."""
    x, y = _load_element(elements, 0), _load_element(elements, 4)
    unit, twice_d = (x, y, _ONE, multiply_elements(x, y)), _load_element(elements, 8)
    for window in range(256 // digit_bits):
        start, point = _ENTRY_WORD_COUNT * (window << digit_bits), (_ZERO, _ONE, _ONE, _ZERO)
        _store_entry(table, start + _ENTRY_WORD_COUNT, unit, twice_d)
        for digit in range(1 << digit_bits):
            _store_entry(table, start + _ENTRY_WORD_COUNT * digit, point, twice_d)
            point = _add_entry(point, table, start + _ENTRY_WORD_COUNT)
        unit = point
    return 0


def add_multiples(
    first_table: IntArray,
    first_bits: int,
    second_table: IntArray,
    second_bits: int,
    scalars: bytes,
    points: IntArray,
    index: int,
) -> int:
    """Store the sum of two multiples in row `index` of `points`. Each has 32 bytes of `scalars`."""
    point = _add_multiple((_ZERO, _ONE, _ONE, _ZERO), first_table, first_bits, scalars, 0)
    x, y, z, _ = _add_multiple(point, second_table, second_bits, scalars, 32)
    _store_element(points, 16 * index, x)
    _store_element(points, 16 * index + 4, y)
    _store_element(points, 16 * index + 8, z)
    return 0


def normalize_points(points: IntArray, count: int) -> int:
    """Divide each row's X and Y by its Z, with one inversion. The fourth element is scratch."""
    product = _ONE
    for row in range(0, 16 * count, 16):
        _store_element(points, row + 12, product)
        product = multiply_elements(product, _load_element(points, row + 8))
    inverse = _invert_element(product)
    for row in range(16 * count - 16, -16, -16):
        factor = multiply_elements(inverse, _load_element(points, row + 12))
        inverse = multiply_elements(inverse, _load_element(points, row + 8))
        for column in range(row, row + 8, 4):
            _store_element(points, column, multiply_elements(factor, _load_element(points, column)))
    return 0
