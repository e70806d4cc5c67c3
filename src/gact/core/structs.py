"""Adds to a struct the attributes that follow from the table of hint fields."""

from collections.abc import Callable, Iterable
from typing import Any, TypeVar, cast

from msgspec import Struct, defstruct

from gact.core.hint_fields import HINT_FIELDS, AnyHintField, NumberField

Attribute = tuple[str, Any, Any]
"""A name, a type and a default."""
_StructT = TypeVar("_StructT", bound=Struct)


def add_hint_attributes(
    list_attributes: Callable[[AnyHintField], Iterable[Attribute]], *, kw_only: bool = False
) -> Callable[[type[_StructT]], type[_StructT]]:
    """Return a class decorator that appends each of those attributes that the class lacks.

    A class declares one itself if code reads it by name, or if a release has fixed its position.
    """

    def extend_class(base: type[_StructT]) -> type[_StructT]:
        attributes = [item for field in HINT_FIELDS for item in list_attributes(field)]
        extended = defstruct(
            base.__name__,
            [item for item in attributes if item[0] not in base.__struct_fields__],
            bases=(base,),
            module=base.__module__,
            namespace={"__doc__": base.__doc__},
            kw_only=kw_only,
        )
        return cast(type[_StructT], extended)

    return extend_class


def list_trace_attributes(field: AnyHintField, integer_type: Any = int) -> list[Attribute]:
    """Return the value in force and, for a number, the baseline's."""
    if isinstance(field, NumberField):
        return [(name, integer_type, field.baseline) for name in (field.name, field.baseline_name)]
    parameter_type = tuple[int, ...] if field.baseline == () else integer_type
    return [(field.parameter, parameter_type, field.baseline)]
