"""Generates the list of keys that ends docs/reference/experiment-file.md. `make docs` runs it."""

import json
import sys
import textwrap
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec import inspect

from gact.spec.experiment import ExperimentSpec
from gact.spec.schema import format_key, get_default, list_keys, list_types

_OPENING_FENCE = "```text\n"
_DEFAULT_COLUMN, _VALUES_COLUMN, _LINE_WIDTH = 48, 62, 120


def replace_key_list(page: str) -> str:
    lines = [_format_row("Key", "Default", "Allowed values")]
    keys_by_values: dict[str, str] = {}
    for key, field in _iterate_fields():
        values = _describe_values(field.type)
        first_key = keys_by_values.setdefault(values, key)
        if first_key != key and _VALUES_COLUMN + len(values) > _LINE_WIDTH:
            values = f"as {first_key}"
        lines.append(_format_row(key, _format_default(field), values))
    return page.partition(_OPENING_FENCE)[0] + _OPENING_FENCE + "\n".join(lines) + "\n```\n"


def _iterate_fields() -> Iterator[tuple[str, inspect.Field]]:
    for path in list_keys(ExperimentSpec):
        for table in list_types(ExperimentSpec, path[:-1]):
            for field in table.fields if isinstance(table, inspect.StructType) else ():
                if field.encode_name == path[-1] and not isinstance(field.type, inspect.StructType):
                    yield format_key(path).replace("[0]", "[]"), field


def _format_row(key: str, default: str, values: str) -> str:
    start = f"{key} ".ljust(_DEFAULT_COLUMN) + default + " "
    return textwrap.fill(
        values,
        _LINE_WIDTH,
        initial_indent=start.ljust(_VALUES_COLUMN),
        subsequent_indent=" " * _VALUES_COLUMN,
        break_on_hyphens=False,
        break_long_words=False,
    )


def _format_default(field: inspect.Field) -> str:
    default = get_default(field)
    if field.required:
        return "required"
    is_unset = default is None or default is msgspec.NODEFAULT
    return "unset" if is_unset else json.dumps(msgspec.to_builtins(default))


def _describe_values(info: inspect.Type) -> str:
    match info:
        case inspect.UnionType(types=types):
            return ", ".join(_describe_values(item) for item in types if item != inspect.NoneType())
        case inspect.LiteralType(values=values):
            return ", ".join(map(json.dumps, values))
        case inspect.IntType() | inspect.FloatType():
            start = _format_bound(info.ge, "{}") + _format_bound(info.gt, "{}<")
            end = _format_bound(info.le, "{}") + _format_bound(info.lt, "<{}")
            noun = "integer" if isinstance(info, inspect.IntType) else "number"
            return f"{noun} {start}..{end}" if start or end else noun
        case inspect.TupleType(item_types=item_types):
            return f"array({len(item_types)}) of {_describe_values(item_types[0])}"
        case inspect.VarTupleType(item_type=item_type, max_length=max_length):
            return f"array{_format_bound(max_length, '(..{})')} of {_describe_values(item_type)}"
    names = {inspect.StrType: "string", inspect.BoolType: "boolean"}
    return names.get(type(info), "table")


def _format_bound(bound: float | None, template: str) -> str:
    return "" if bound is None else template.format(int(bound) if bound == int(bound) else bound)


if __name__ == "__main__":
    page_path = Path(sys.argv[1])
    page_path.write_text(replace_key_list(page_path.read_text("utf-8")), "utf-8")
