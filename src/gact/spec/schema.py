"""Converts TOML tables to structs, with errors that name the key, the value and what is allowed."""

import re
from collections.abc import Iterable, Iterator
from difflib import get_close_matches
from functools import cache, reduce
from operator import getitem
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from gact.errors import InputError

Table = dict[str, Any]
KeyPath = tuple[str | int, ...]
StructT = TypeVar("StructT", bound=msgspec.Struct)

_ERROR = re.compile(r"(.*?)(?: - at `\$\.?([^`]*)`)?", re.DOTALL)
_UNKNOWN_FIELD = re.compile(r"Object contains unknown field `(.*)`", re.DOTALL)
_KEY_PART = re.compile(
    r"""(?:\s*"((?:[^"\\]|\\.)*)"\s*|\s*'([^']*)'\s*|([^.]*?))((?:\[[0-9]{1,9}\]){0,32})(?=\.|\Z)"""
)
_MAX_VALUE_LENGTH = 200


def convert_table(
    table: Table, struct_type: type[StructT], source: str, stored: StructT | None = None
) -> StructT:
    """Raise InputError, prefixed with `source`, if `table` is not a valid `struct_type`.

    The tables that are unchanged from `stored` are not validated again.
    """
    try:
        value = msgspec.convert(table, struct_type)
        validate_table(value, stored)
    except msgspec.ValidationError as error:
        raise InputError(f"{source}: {_explain_error(str(error), table, struct_type)}") from None
    except ValueError as error:
        raise InputError(f"{source}: {error}") from None
    return value


def validate_table(value: object, stored: object = None, path: KeyPath = ()) -> None:
    """Call `check_values` of each struct in `value`, innermost first. It raises ValueError.

    Only new input is validated. Decoding never calls `check_values`, so a specification that an
    earlier version accepted and stored stays readable when a check is added.
    """
    if isinstance(value, tuple) and value != stored:
        for index, item in enumerate(value):
            validate_table(item, None, (*path, index))
    elif isinstance(value, msgspec.Struct) and value != stored:
        for name, key in zip(value.__struct_fields__, value.__struct_encode_fields__, strict=True):
            validate_table(getattr(value, name), getattr(stored, name, None), (*path, key))
        try:
            if hasattr(value, "check_values"):
                value.check_values()
        except ValueError as error:
            raise ValueError(f"{format_key(path)}: {error}" if path else str(error)) from None


def parse_key(key: str) -> KeyPath:
    """Split a key such as `faults[0].nodes`, `faults.0.nodes` or `options."0.5"`."""
    parts: list[str | int] = []
    position = 0
    while position <= len(key) and (match := _KEY_PART.match(key, position)):
        basic, literal, bare, indexes = match.groups()
        if bare is not None:
            bare = bare.strip()
            parts.append(int(bare) if re.fullmatch("0|[1-9][0-9]{0,8}", bare) else bare)
        else:
            parts.append(literal if basic is None else re.sub(r"\\(.)", r"\1", basic))
        parts += map(int, re.findall("[0-9]+", indexes))
        position = match.end() + 1
    return tuple(parts)


def quote_key_part(name: str) -> str:
    """Return the text that `parse_key` reads as the single part `name`."""
    if not re.search(r"""[.\[]|^["'\s]|\s$""", name):
        return name
    return '"' + re.sub(r'["\\]', r"\\\g<0>", name) + '"'


def format_key(path: KeyPath) -> str:
    return "".join(f"[{part}]" if isinstance(part, int) else f".{part}" for part in path)[1:]


def format_value(value: object) -> str:
    text = str(value).lower() if isinstance(value, bool) else repr(value)
    return text if len(text) <= _MAX_VALUE_LENGTH else text[:_MAX_VALUE_LENGTH] + "..."


def list_types(struct_type: type, path: KeyPath) -> list[inspect.Type]:
    """Return the alternative types of the value at `path`. The list is empty for an unknown key."""
    types = [_inspect_type(struct_type)]
    for part in path:
        types = _expand_unions(child for parent in types for child in _list_children(parent, part))
    return types


def list_keys(struct_type: type, path: KeyPath = ()) -> Iterator[KeyPath]:
    """Yield every key below `path`. Index 0 stands for each table of an array of tables."""
    for parent in (path, (*path, 0)):
        for name in _list_field_names(struct_type, parent):
            yield (*parent, name)
            yield from list_keys(struct_type, (*parent, name))


def get_default(field: msgspec.structs.FieldInfo | inspect.Field) -> Any:
    """Return `msgspec.NODEFAULT` for a required key."""
    return field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()


def describe_type(info: inspect.Type) -> str:
    match info:
        case inspect.UnionType():
            return describe_types(info.types)
        case inspect.LiteralType():
            return "one of " + ", ".join(f'"{value}"' for value in info.values)
        case inspect.IntType() | inspect.FloatType():
            bounds = {">": info.gt, ">=": info.ge, "<": info.lt, "<=": info.le}
            limits = " and ".join(
                f"{sign} {int(bound) if bound == int(bound) else bound}"
                for sign, bound in bounds.items()
                if bound is not None
            )
            noun = "an integer" if isinstance(info, inspect.IntType) else "a number"
            return f"{noun} {limits}".strip()
        case inspect.TupleType():
            return f"an array of {len(info.item_types)} values"
        case inspect.VarTupleType(item_type=inspect.StructType()):
            return "an array of tables, each with a [[double-bracket]] header"
        case inspect.VarTupleType(item_type=inspect.StrType()):
            return "an array of quoted strings"
    names = {
        inspect.StrType: "a quoted string",
        inspect.BoolType: "true or false",
        inspect.VarTupleType: "an array",
    }
    return names.get(type(info), "a table")


def describe_types(types: Iterable[inspect.Type]) -> str:
    return ", or ".join(describe_type(item) for item in types if item != inspect.NoneType())


_inspect_type = cache(inspect.type_info)


def _expand_unions(types: Iterable[inspect.Type]) -> list[inspect.Type]:
    return [
        member
        for info in types
        for member in (info.types if isinstance(info, inspect.UnionType) else (info,))
    ]


def _list_children(parent: inspect.Type, part: str | int) -> list[inspect.Type]:
    match parent, part:
        case inspect.StructType(fields=fields), str():
            return [field.type for field in fields if field.encode_name == part]
        case inspect.VarTupleType(item_type=item_type), int():
            return [item_type]
        case inspect.TupleType(item_types=item_types), int(index):
            return list(item_types[index : index + 1])
    return []


def _list_field_names(struct_type: type, path: KeyPath) -> list[str]:
    return [
        field.encode_name
        for info in list_types(struct_type, path)
        if isinstance(info, inspect.StructType)
        for field in info.fields
    ]


def _explain_error(message: str, table: Table, struct_type: type) -> str:
    match = _ERROR.fullmatch(message)
    if match is None or "[...]" in (match[2] or ""):  # msgspec omits the keys of a dict
        return message
    reason, path = match[1], parse_key(match[2]) if match[2] else ()
    if unknown := _UNKNOWN_FIELD.fullmatch(reason):
        path = (*path, unknown[1])
        assignment = _format_assignment(table, path)
        return f"unknown key {assignment}; {_suggest_key(struct_type, path)}"
    if not reason.startswith(("Expected `", "Invalid enum value", "Number out of range")):
        return f"{format_key(path)}: {reason}" if path else reason  # raised by __post_init__
    types = list_types(struct_type, path)
    expectation = reason.lower() if "of length" in reason else f"expected {describe_types(types)}"
    choices = [
        str(value)
        for info in types
        if isinstance(info, inspect.LiteralType)
        for value in info.values
    ]
    nearest = _find_nearest(_get_value(table, path), choices)
    suggestion = f'did you mean "{nearest}"? ' if nearest else ""
    return f"{_format_assignment(table, path)}: {suggestion}{expectation}"


def _get_value(table: Any, path: KeyPath) -> object:
    return reduce(getitem, path, table)


def _format_assignment(table: Table, path: KeyPath) -> str:
    return f"{format_key(path)} = {format_value(_get_value(table, path))}"


def _find_nearest(value: object, choices: Iterable[str]) -> str | None:
    text = str(value)[:_MAX_VALUE_LENGTH].lower()
    return next(iter(get_close_matches(text, list(choices), n=1, cutoff=0.5)), None)


def _suggest_key(struct_type: type, path: KeyPath) -> str:
    names = _list_field_names(struct_type, path[:-1])
    # Of several keys with one name, the least nested one remains.
    keys = {str(key[-1]): key for key in sorted(list_keys(struct_type), key=len, reverse=True)}
    suggestion = ""
    completions = (name for name in names if name.startswith(f"{path[-1]}_"))
    sibling = next(completions, None) or _find_nearest(path[-1], names)
    # A key of another table is misplaced, unless it also resembles the start of a key of this one.
    if sibling and (path[-1] not in keys or sibling[:4] == str(path[-1])[:4]):
        suggestion = f"did you mean {format_key((*path[:-1], sibling))}? "
    elif nearest := _find_nearest(path[-1], keys):
        position = " (above the first table)" if path[:-1] and len(keys[nearest]) == 1 else ""
        suggestion = f"did you mean {format_key(keys[nearest])}{position}? "
    return f"{suggestion}allowed keys: {', '.join(names)}"
