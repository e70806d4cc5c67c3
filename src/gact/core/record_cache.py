"""Caches a value that a higher layer derives from an immutable record."""

from typing import Generic, TypeVar

_Value = TypeVar("_Value")


class RecordCache(Generic[_Value]):
    """As with `cached_property`, the value lives as long as its record, and is not a field of it.

    The record's class needs `dict=True`. No result may depend on whether the value is cached.
    """

    def __init__(self, name: str) -> None:
        self._name = name

    def get_value(self, record: object) -> _Value | None:
        value: _Value | None = record.__dict__.get(self._name)
        return value

    def store_value(self, record: object, value: _Value) -> _Value:
        record.__dict__[self._name] = value
        return value

    def discard_value(self, record: object) -> None:
        record.__dict__.pop(self._name, None)
