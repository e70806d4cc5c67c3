"""Replaces values of an experiment table by dotted key, for `--set` and for sweeps."""

import re
import tomllib
from collections.abc import Iterable, Iterator, Mapping
from copy import deepcopy
from functools import partial
from typing import Any

from msgspec import inspect

from gact.errors import InputError
from gact.spec.experiment import ExperimentSpec
from gact.spec.schema import (
    KeyPath,
    Table,
    format_key,
    format_value,
    list_types,
    parse_key,
    quote_key_part,
)

MAX_NESTING_DEPTH = 32
_LONG_KEY = re.compile(
    r"""(?m)(?:^|[\[{,])(?:[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')[ \t]*+\.){64}"""
)


def parse_assignments(assignments: Iterable[str]) -> Table:
    """Parse each KEY=VALUE. VALUE is a TOML value; a string needs no quotes."""
    layers = []
    for assignment in assignments:
        key, separator, text = (part.strip() for part in assignment.partition("="))
        if not key or not separator:
            raise InputError(f"--set {assignment!r}: expected KEY=VALUE, such as seed=2")
        if re.search("[\ud800-\udfff]", assignment):
            raise InputError(f"--set {assignment!r}: expected UTF-8")
        layers.append({key: _parse_value(key, text)})
    return flatten_overrides(*layers)


def parse_toml(text: str) -> Table:
    """Raise RecursionError for a long dotted key, for which tomllib needs quadratic memory."""
    if _LONG_KEY.search(text):
        raise RecursionError
    return tomllib.loads(text)


def flatten_overrides(*layers: Mapping[str, Any]) -> Table:
    """Return the leaves by dotted key, in an order that has the effect of the layers in turn.

    `a.b = 1` and `"a.b" = 1` are equivalent, except below `advisor.options`, whose keys are data.
    """
    leaves: dict[KeyPath, tuple[str, object]] = {}
    parents: set[KeyPath] = set()
    for key, value in (leaf for layer in layers for leaf in _iterate_leaves(layer, "")):
        path = parse_key(key)
        if len(path) > MAX_NESTING_DEPTH:
            raise InputError(
                f"{format_value(key)}: expected a key of at most {MAX_NESTING_DEPTH} parts"
            )
        if path in parents and value == {}:  # it merges nothing
            continue
        if path in parents:
            leaves = {
                item: leaf
                for item, leaf in leaves.items()
                if item == path or item[: len(path)] != path
            }
        leaves[path] = key, value  # a repeated key keeps its position, on which an append relies
        parents.update(path[:length] for length in range(len(path)))
    return dict(leaves.values())


def convert_numpy_values(value: Any, remaining_depth: int = MAX_NESTING_DEPTH) -> Any:
    """Return `value` with Python's numbers and lists instead of NumPy's scalars and arrays."""
    if remaining_depth == 0:
        return value
    convert_item = partial(convert_numpy_values, remaining_depth=remaining_depth - 1)
    if isinstance(value, dict):
        return {key: convert_item(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return (list if isinstance(value, list) else tuple)(map(convert_item, value))
    return value.tolist() if hasattr(value, "tolist") else value


def get_value(table: Table, key: str) -> object:
    """Return None if `table` lacks the dotted `key`."""
    value: Any = table
    for part in parse_key(key):
        if isinstance(value, list) and isinstance(part, int) and part < len(value):
            value = value[part]
        else:
            value = value.get(str(part)) if isinstance(value, dict) else None
    return value


def flatten_table(table: Mapping[str, Any], prefix: str = "") -> Table:
    """Return the leaves by dotted key, to compare or print them."""
    leaves: Table = {}
    for key, value in table.items():
        if isinstance(value, Mapping):
            leaves |= flatten_table(value, f"{prefix}{key}.")
        else:
            leaves[prefix + key] = value
    return leaves


def apply_overrides(table: Table, overrides: Mapping[str, Any], source: str) -> Table:
    """Return a copy of `table`. A table value is merged key by key; any other value replaces."""
    result = deepcopy(table)
    for key, value in flatten_overrides(overrides).items():
        try:
            _assign_value(result, parse_key(key), deepcopy(value))
        except ValueError as error:
            raise InputError(f"{source}: {key} = {format_value(value)}: {error}") from None
    return result


def _iterate_leaves(table: Mapping[str, Any], prefix: str) -> Iterator[tuple[str, object]]:
    for name, value in table.items():
        if not isinstance(name, str | int) or not (prefix or isinstance(name, str)):
            raise InputError(f"the override {prefix}{name!r}: expected a string as its key")
        key = prefix + (quote_key_part(str(name)) if _is_option(prefix) else str(name))
        is_deep = len(parse_key(key)) > MAX_NESTING_DEPTH
        if isinstance(value, Mapping) and not is_deep and (value or not _is_option(key)):
            yield from _iterate_leaves(value, f"{key}.")
        else:
            yield key, convert_numpy_values(value)


def _is_option(key: str) -> bool:
    path = parse_key(key)
    return len(path) > 2 and path[:2] == ("advisor", "options")


def _parse_value(key: str, text: str) -> object:
    try:
        (value,) = parse_toml(f"value = {text}").values()
    except (ValueError, RecursionError):
        return text
    types = list_types(ExperimentSpec, parse_key(key))
    is_string_key = any(isinstance(info, inspect.StrType) for info in types)
    return text if is_string_key and not isinstance(value, str) else value


def _assign_value(table: Table, path: KeyPath, value: object) -> None:
    container: Any = table
    for depth, part in enumerate(path):
        is_leaf = depth == len(path) - 1
        child = value if is_leaf else _create_container(path[: depth + 1], path[depth + 1])
        if isinstance(container, dict):
            part = str(part)
            container.setdefault(part, child)
        elif isinstance(part, int) and part <= len(container):
            container.extend([child] if part == len(container) else [])
        else:
            raise ValueError(
                f"{format_key(path[:depth])} is an array of {len(container)} entries; "
                f"expected an index from 0 to {len(container)} instead of {part!r}"
            )
        if _is_replaced(container[part], child, is_leaf, path[: depth + 1]):
            container[part] = child
        container = container[part]


def _is_replaced(current: object, child: object, is_leaf: bool, path: KeyPath) -> bool:
    if is_leaf:
        return not (child == {} and isinstance(current, dict))
    if isinstance(current, list):  # a key such as `leader_order` takes an array or a table
        return child == {} and _has_type(path, inspect.StructType)
    return not isinstance(current, dict)


def _create_container(path: KeyPath, next_part: str | int) -> list[Any] | Table:
    is_table = isinstance(next_part, str) and _has_type(path, inspect.StructType)
    return [] if not is_table and _has_type(path, inspect.VarTupleType, inspect.TupleType) else {}


def _has_type(path: KeyPath, *types: type) -> bool:
    return any(isinstance(info, types) for info in list_types(ExperimentSpec, path))
