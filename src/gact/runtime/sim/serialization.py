"""Pickles an object graph so that another process can continue with it.

Unlike plain `pickle`, it preserves what a simulation relies on: the identity of module constants,
views of arrays, weak references, and memory addresses that arrays hold. A class that stores
addresses defines `list_address_arrays`, which returns writable views of them. One that derives
anything else from an address or an `id` defines `rebind_arrays`. See journal/checkpoints.md.

The buffers precede the graph in the file, so addresses are valid before any other object exists.
Loading a dictionary or a set calls `__hash__` and `__eq__`, which may dereference them.
"""

import copyreg
import io
import pickle
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import fields, is_dataclass
from enum import Enum
from functools import lru_cache
from importlib import import_module
from itertools import count
from types import FunctionType, ModuleType
from typing import IO, Any, NamedTuple

import cloudpickle
import numpy as np
from msgspec import NODEFAULT, Struct
from msgspec.structs import asdict

from gact.arrays import IntArray
from gact.core.environment import Register, Routine, Slot, Table, Variable
from gact.deferred import DeferredBytes

_PACKAGE_PREFIX = "gact."
_CACHE_LINE_BYTES = 64
_BYTES_OFFSET = bytes.__basicsize__ - 1  # from the `id` of a `bytes` to its data
_LRU_CACHE_TYPE: Any = type(lru_cache(print))
_VALUE_TYPES = (type(None), int, float, str, bytes, range, Enum, type, FunctionType, ModuleType)
_KEY_TYPES = (Register, Routine, Slot, Table, Variable)  # they name a node's data by their identity

_Buffer = bytes | bytearray | np.ndarray[Any, Any]
_ConstantPath = tuple[Any, ...]  # a module's name, and then keys for `_tabulate_children`


class RestoredGraph(NamedTuple):
    root: Any
    buffers: list[_Buffer]  # the relocated addresses are valid while this list is


def dump_graph(root: object, file: IO[bytes], is_omitted: Callable[[object], bool]) -> None:
    """An instance that `is_omitted` is loaded as None."""
    pickler = _GraphPickler(graph := io.BytesIO(), is_omitted)
    pickler.dump(root)
    pickler.dump(pickler.rebound)  # these objects are in the memo, so only references follow
    buffers = pickler.buffers
    addresses = np.fromiter(map(_get_address, buffers), np.int64, len(buffers))
    _BufferPickler(file).dump((buffers, addresses, pickler.address_arrays))
    file.write(graph.getbuffer())


def load_graph(file: IO[bytes]) -> RestoredGraph:
    """`file` can execute any code, so the caller must have authenticated it."""
    buffers, addresses, address_arrays = _GraphUnpickler(file, []).load()
    _relocate_addresses(address_arrays, buffers, addresses)
    unpickler = _GraphUnpickler(file, buffers)
    root = unpickler.load()
    for item in unpickler.load():
        item.rebind_arrays()
    return RestoredGraph(root, buffers)


class _BufferPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: IO[bytes]) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self._constant_paths = _index_constants(len(sys.modules))

    def persistent_id(self, item: object) -> object:
        return self._constant_paths.get(id(item))

    def reducer_override(self, item: Any) -> Any:
        if type(item) is np.ndarray:
            return NotImplemented if item.dtype.hasobject else _reduce_array(item)
        return super().reducer_override(item)


class _GraphPickler(_BufferPickler):
    """It writes only the index of each buffer."""

    def __init__(self, file: IO[bytes], is_omitted: Callable[[object], bool]) -> None:
        super().__init__(file)
        self.buffers: list[_Buffer] = []
        self.address_arrays: list[IntArray] = []
        self.rebound: list[object] = []
        self._buffer_indexes: dict[int, int] = {}  # by `id`
        self._is_omitted = is_omitted
        self._link_ids: set[int] = set()

    def persistent_id(self, item: Any) -> object:
        item_type = type(item)
        is_array = item_type is np.ndarray and item.base is None and not item.dtype.hasobject
        if not (is_array or item_type is bytes or item_type is bytearray):
            return self._constant_paths.get(id(item))
        index = self._buffer_indexes.setdefault(id(item), len(self.buffers))
        if index == len(self.buffers):
            self.buffers.append(item)
        return index

    def reducer_override(self, item: Any) -> Any:
        item_type = type(item)
        if self._is_omitted(item):
            return type(None), ()
        if item_type is count:  # Python 3.14 cannot pickle it
            return count, (int(repr(item)[len("count(") : -1]),)
        if item_type is memoryview:
            return memoryview, (np.asarray(item),)
        if item_type is weakref.ref:
            return _create_reference, (item(),)
        if item_type is weakref.WeakValueDictionary:
            return item_type, (), None, None, iter(list(item.items()))
        if item_type is _LRU_CACHE_TYPE and _find_global(item) is not item:
            return _create_cache, (item.__wrapped__, item.cache_parameters())
        if hasattr(item_type, "rebind_arrays"):
            self.rebound.append(item)
        if has_addresses := hasattr(item_type, "list_address_arrays"):
            self.address_arrays += item.list_address_arrays()
        if isinstance(item, DeferredBytes) or (has_addresses and not isinstance(item, Struct)):
            # Their own `__reduce__` would copy all the bytes that they refer to.
            return copyreg.__newobj__, (item_type,), item.__getstate__()  # type: ignore[attr-defined]
        if isinstance(item, Struct) and (links := self._list_new_links(item)):
            return _call_function, (links, *item.__reduce__())
        if isinstance(item, Struct) and item.__struct_config__.omit_defaults:
            return _create_struct, (item_type, _tabulate_explicit_fields(item))
        return super().reducer_override(item)

    def _list_new_links(self, item: Any) -> list[object]:
        """Return the rest of a linked list in reverse, which `pickle` takes without recursion."""
        links = []
        while type(link := getattr(item, "previous", None)) is type(item):
            if id(link) in self._link_ids:
                break
            self._link_ids.add(id(link))
            links.append(item := link)
        return links[::-1]


class _GraphUnpickler(pickle.Unpickler):
    def __init__(self, file: IO[bytes], buffers: list[_Buffer]) -> None:
        super().__init__(file)
        self._buffers = buffers

    def persistent_load(self, reference: int | _ConstantPath) -> object:
        if isinstance(reference, int):
            return self._buffers[reference]
        item = getattr(import_module(reference[0]), reference[1])
        for key in reference[2:]:
            item = _tabulate_children(item)[key]
        return item


def _reduce_array(array: Any) -> Any:
    owner = array
    while (base := _get_base(owner)) is not None:
        owner = base
    address, is_writable = _get_address(array), array.flags.writeable
    if owner is not array:
        view = array.shape, array.dtype, owner, address - _get_address(owner), array.strides
        return _create_view, (view, is_writable)
    memory: Any = np.ndarray(array.nbytes, np.uint8, array) if array.size else b""
    layout = array.shape, array.dtype, array.strides, address % _CACHE_LINE_BYTES
    return _create_array, (pickle.PickleBuffer(memory), *layout, is_writable)


def _get_base(item: object) -> Any:
    return item.obj if isinstance(item, memoryview) else getattr(item, "base", None)


def _get_address(buffer: _Buffer) -> int:
    if type(buffer) is bytes:
        return id(buffer) + _BYTES_OFFSET
    array = buffer if isinstance(buffer, np.ndarray) else np.frombuffer(buffer, np.uint8)
    return int(array.__array_interface__["data"][0])


def _create_array(
    data: bytes,
    shape: tuple[int, ...],
    dtype: Any,
    strides: tuple[int, ...],
    alignment: int,
    is_writable: bool,
) -> Any:
    """Its views keep their positions in a cache line."""
    memory = np.empty(len(data) + _CACHE_LINE_BYTES, np.uint8)
    offset = (alignment - _get_address(memory)) % _CACHE_LINE_BYTES
    memory[offset : offset + len(data)] = np.frombuffer(data, np.uint8)
    return _create_view((shape, dtype, memory, offset, strides), is_writable)


def _create_view(arguments: tuple[Any, ...], is_writable: bool) -> Any:
    view = np.ndarray(*arguments)
    view.flags.writeable = is_writable
    return view


def _call_function(
    _: object, function: Callable[..., object], arguments: Iterable[object]
) -> object:
    return function(*arguments)


def _tabulate_explicit_fields(item: Struct) -> dict[str, object]:
    """An encoder omits a default only if it is the same object, so a copy of it would differ."""
    names, values = reversed(item.__struct_fields__), reversed(item.__struct_defaults__)
    defaults = dict(zip(names, values, strict=False))
    return {name: x for name, x in asdict(item).items() if x is not defaults.get(name, NODEFAULT)}


def _create_struct(struct_type: type[Struct], values: dict[str, object]) -> Struct:
    return struct_type(**values)


def _create_reference(target: object) -> weakref.ref[Any]:
    return weakref.ref(set() if target is None else target)  # the set is freed at once


def _create_cache(function: Callable[..., object], parameters: dict[str, Any]) -> object:
    return lru_cache(**parameters)(function)


def _find_global(function: Any) -> object:
    item: object = sys.modules.get(getattr(function, "__module__", ""))
    for name in getattr(function, "__qualname__", "").split("."):
        item = getattr(item, name, None)
    return item


def _relocate_addresses(arrays: list[IntArray], buffers: list[_Buffer], old: IntArray) -> None:
    """Two of `arrays` may be views of one memory. A value that is in no buffer stays."""
    sizes = np.array([x.nbytes if isinstance(x, np.ndarray) else len(x) for x in buffers], np.int64)
    new = np.fromiter(map(_get_address, buffers), np.int64, len(buffers))
    order = np.lexsort((sizes, old))
    starts, ends, offsets = old[order], (old + sizes)[order], (new - old)[order]

    def convert_addresses(addresses: IntArray) -> IntArray:
        indexes = starts.searchsorted(addresses, "right") - 1
        is_inside = (indexes >= 0) & (addresses <= ends[indexes])
        return np.where(is_inside, addresses + offsets[indexes], addresses)

    for array, addresses in zip(arrays, list(map(convert_addresses, arrays)), strict=True):
        if array.size:
            array[...] = addresses


@lru_cache(1)
def _index_constants(module_count: int) -> dict[int, _ConstantPath]:
    """Return the path of each object that an upper-case name of the package leads to, by `id`."""
    paths: dict[int, _ConstantPath] = {}

    def add_constants(items: Iterable[tuple[Any, object]], path: _ConstantPath) -> None:
        for key, item in items:
            if id(item) not in paths and not isinstance(item, _VALUE_TYPES):
                paths[id(item)] = *path, key
                add_constants(_tabulate_children(item).items(), (*path, key))

    for name, module in list(sys.modules.items()):
        if name.startswith(_PACKAGE_PREFIX):
            add_constants(_iterate_upper_case(module), (name,))
    return paths


def _iterate_upper_case(module: ModuleType) -> Iterator[tuple[str, object]]:
    return ((name, item) for name, item in list(vars(module).items()) if name.isupper())


def _tabulate_children(item: Any) -> Mapping[Any, object]:
    if isinstance(item, tuple | list):
        return dict(enumerate(item))
    if isinstance(item, dict):
        return dict(enumerate(item.values()))
    if isinstance(item, Struct):
        return asdict(item)
    if is_dataclass(item):
        return {x.name: getattr(item, x.name) for x in fields(item)}
    # The other attributes of such an object may be caches, which differ between processes.
    attributes = getattr(item, "__dict__", {}).items()
    return {name: x for name, x in attributes if isinstance(x, _KEY_TYPES)}
