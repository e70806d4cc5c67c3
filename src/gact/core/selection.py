"""Conditions on local integers as arithmetic, which tells no nodes apart. A *flag* is 0 or 1."""

from gact.core.local import get_maximum, get_minimum


def flag_different(left: int, right: int) -> int:
    return get_minimum(abs(left - right), 1)


def flag_less(left: int, right: int) -> int:
    return get_minimum(get_maximum(right - left, 0), 1)


def select_value(flag: int, if_set: int, if_clear: int) -> int:
    return if_clear + flag * (if_set - if_clear)
