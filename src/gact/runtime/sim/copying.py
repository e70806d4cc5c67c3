"""Copies the mutable part of an object graph and shares the rest. See journal/simulator-fork.md.

Frozen structs, frozen dataclasses, dictionary keys and `lru_cache` functions are shared without
inspection, so they must not lead to anything mutable other than a cache of a pure function.
"""

import copy
import shutil
from collections import deque
from collections.abc import Callable, Iterable
from enum import Enum
from functools import cache, partial
from itertools import tee
from pathlib import Path
from types import BuiltinMethodType, CellType, FunctionType, GeneratorType, MethodType, ModuleType
from typing import Any, TypeVar

import numpy as np
from blake3 import blake3
from msgspec import Raw, Struct

from gact.storage.files import Extent

_T = TypeVar("_T")
_IMMUTABLE_TYPES = (
    type(None),
    int,
    float,
    str,
    bytes,
    range,
    frozenset,
    Enum,
    type,
    ModuleType,
    Raw,
    Extent,
)
_NUMPY_IMMUTABLE_TYPES = (np.number, np.bool_, np.dtype)


def _is_immutable(item_type: Any) -> bool:
    if issubclass(item_type, Struct):
        return bool(item_type.__struct_config__.frozen)
    if hasattr(item_type, "__dataclass_params__"):
        return bool(item_type.__dataclass_params__.frozen)
    is_cache = hasattr(item_type, "cache_info")
    return is_cache or issubclass(item_type, _IMMUTABLE_TYPES + _NUMPY_IMMUTABLE_TYPES)


_is_shared: Callable[[Any], bool] = cache(_is_immutable)


@cache
def _list_slots(item_type: type) -> list[str]:
    names = [name for base in item_type.__mro__ for name in vars(base).get("__slots__", ())]
    return [name for name in names if name not in ("__weakref__", "__dict__")]


def _are_shared(items: Iterable[object]) -> bool:
    return all(map(_is_shared, set(map(type, items))))


class GraphCopier:
    """A path below `source_directory` moves to `target_directory`, with a copy of its file.

    A class that stores memory addresses or views defines `rebind_arrays`, which its copy is sent.
    """

    def __init__(self, source_directory: Path, target_directory: Path) -> None:
        self._source_directory = source_directory
        self._target_directory = target_directory
        self._copies: dict[int, tuple[Any, Any]] = {}  # the original keeps its `id` in use

    def substitute_object(self, original: object, substitute: _T) -> _T:
        self._copies[id(original)] = substitute, original
        return substitute

    def copy_object(self, item: _T) -> _T:
        if _is_shared(type(item)):
            return item
        known = self._copies.get(id(item))
        result: _T = known[0] if known else self.substitute_object(item, self._create_copy(item))
        return result

    def _create_copy(self, item: Any) -> Any:
        match item:
            case tuple():
                return self._copy_tuple(item)
            case list() | deque():
                return self._copy_container(item, item, enumerate(item))
            case dict():
                return self._copy_container(item, item.values(), item.items())
            case np.ndarray():
                return self._copy_array(item)
            case set() | bytearray() | blake3():
                return item.copy()
            case memoryview() if item.readonly:
                return item
            case memoryview(obj=np.ndarray() as array) if item.shape == array.shape:
                return self.copy_object(array).data
            case Path():
                return self._copy_path(item)
            case FunctionType():
                return self._copy_closure(item) if item.__closure__ else item
            case MethodType():
                return MethodType(item.__func__, self.copy_object(item.__self__))
            case BuiltinMethodType():
                owner = self.copy_object(item.__self__)
                return item if owner is item.__self__ else getattr(owner, item.__name__)
            case partial():
                function, *arguments = map(self.copy_object, (item.func, *item.args))
                return partial(function, *arguments, **self.copy_object(item.keywords))
        return self._copy_instance(item)

    def _copy_tuple(self, item: tuple[Any, ...]) -> tuple[Any, ...]:
        if _are_shared(item):
            return item
        parts = list(map(self.copy_object, item))
        is_unchanged = all(new is old for new, old in zip(parts, item, strict=True))
        return item if is_unchanged else tuple.__new__(type(item), parts)

    def _copy_container(self, item: Any, values: Iterable[Any], pairs: Iterable[Any]) -> Any:
        result = self.substitute_object(item, copy.copy(item))
        if mutable_types := {kind for kind in set(map(type, values)) if not _is_shared(kind)}:
            for key, value in pairs:
                if type(value) in mutable_types:
                    result[key] = self.copy_object(value)
        return result

    def _copy_array(self, item: Any) -> Any:
        if not isinstance(item.base, np.ndarray):
            return item.copy(order="K") if item.flags.writeable else item
        base, offset = self.copy_object(item.base), item.ctypes.data - item.base.ctypes.data
        if base is item.base:
            return item
        return np.ndarray(item.shape, item.dtype, base, offset, item.strides)

    def _copy_path(self, item: Path) -> Path:
        if not item.is_relative_to(self._source_directory):
            return item
        result = self._target_directory / item.relative_to(self._source_directory)
        (result if item.is_dir() else result.parent).mkdir(parents=True, exist_ok=True)
        if item.is_file():
            shutil.copyfile(item, result)
        return result

    def _copy_closure(self, item: Any) -> FunctionType:
        new_cells = [cell for cell in item.__closure__ if id(cell) not in self._copies]
        for cell in new_cells:
            self.substitute_object(cell, CellType())
        cells = tuple(map(self.copy_object, item.__closure__))
        result = FunctionType(item.__code__, item.__globals__, None, item.__defaults__, cells)
        result.__kwdefaults__ = item.__kwdefaults__
        self.substitute_object(item, result)
        for cell in new_cells:
            self.copy_object(cell).cell_contents = self.copy_object(cell.cell_contents)
        return result

    def _copy_instance(self, item: Any) -> Any:
        """`copy.copy` raises TypeError for an open file, a lock and their like."""
        result = self.substitute_object(item, copy.copy(item))
        if result is item:
            return item
        for name in [*getattr(item, "__dict__", ()), *_list_slots(item.__class__)]:
            value = getattr(item, name, None)
            if isinstance(value, GeneratorType):
                # Both read the one generator, so its items must not depend on mutable state.
                for owner, iterator in zip((item, result), tee(value), strict=True):
                    setattr(owner, name, iterator)
            elif not _is_shared(type(value)):
                setattr(result, name, self.copy_object(value))
        if hasattr(type(result), "rebind_arrays"):
            result.rebind_arrays()
        return result
