"""Makes the kernel's functions and arrays known to Numba. Only the compiler imports this."""

import inspect
import operator
from types import ModuleType
from typing import Any

import numba
import numba.extending
import numba.np.arrayobj
from llvmlite import ir

from gact.core import tcp_model
from gact.faults import links as fault_links
from gact.native.memory import INLINED_OPTIONS, prefetch_memory
from gact.runtime.sim.kernel import (
    disks,
    effects,
    events,
    frames,
    inboxes,
    instructions,
    intrinsics,
    layout,
    links,
    loop,
    prefetch,
    processes,
    programs,
    propagation,
    randomness,
    reports,
    resources,
    tables,
    windows,
)
from gact.transport import link_time

_numba: Any = numba  # its annotations are incomplete
_types, _extending = _numba.types, _numba.extending
_cgutils, _arrayobj = _numba.core.cgutils, _numba.np.arrayobj
# The kernel allocates nothing, so it needs no reference counts on its arrays.
_OPTIONS = {"_nrt": False, **INLINED_OPTIONS}
_MODULES = (
    disks,
    effects,
    events,
    frames,
    inboxes,
    instructions,
    processes,
    links,
    link_time,
    fault_links,
    loop,
    prefetch,
    programs,
    propagation,
    randomness,
    reports,
    resources,
    tables,
    tcp_model,
    windows,
)
# The last axis of any other array with several has a constant length.
_VARIABLE_WIDTHS = (
    "mailboxes",
    "registers",
    "region_delays_us",
    "region_jitters_us",
    "last_arrivals_us",
    "link_cursors",
    "connections",
    "closed_connections",
)
_TEMPLATE = layout.create_arrays(1, 1, 1)
_WORD = ir.IntType(64)


class _Table(_types.Type):  # type: ignore[name-defined, misc]
    """Stands for `Arrays`: the address of four words per field, which are its address and shape.

    As a tuple, `Arrays` would be 250 parameters of each function, which compile slowly.
    """


class _UncheckedArray(_types.Array):  # type: ignore[name-defined, misc]
    """An array whose indexes are never negative, which saves three instructions per index."""

    def __init__(self, dtype: Any, ndim: int) -> None:
        super().__init__(dtype, ndim, "C", name=f"unchecked({dtype}, {ndim})")


_TABLE = _Table("Arrays")


@_extending.infer_getattr
class _TableAttributes(_numba.core.typing.templates.AttributeTemplate):  # type: ignore[misc]
    key = _TABLE

    def generic_resolve(self, _: Any, name: str) -> Any:
        return _get_array_type(name)


def _get_array_type(name: str) -> Any:
    template = getattr(_TEMPLATE, name)
    return _UncheckedArray(numba.from_dtype(template.dtype), template.ndim)


@_extending.lower_getattr_generic(_Table)  # type: ignore[untyped-decorator]
def _lower_get_array(context: Any, builder: Any, _: Any, table: Any, name: str) -> Any:
    template, start = getattr(_TEMPLATE, name), 4 * _TEMPLATE.__struct_fields__.index(name)
    words = builder.bitcast(table, _WORD.as_pointer())
    address, *shape = loads = [
        builder.load(builder.gep(words, [_WORD(start + index)]))
        for index in range(template.ndim + 1)
    ]
    for load in loads:
        load.set_metadata("invariant.load", builder.module.add_metadata([]))
    if template.ndim > 1 and name not in _VARIABLE_WIDTHS:
        shape[-1] = _WORD(template.shape[-1])
    strides = [_WORD(template.itemsize)]
    for length in shape[:0:-1]:
        strides.insert(0, builder.mul(strides[0], length))
    array = context.make_array(_get_array_type(name))(context, builder)
    data = builder.inttoptr(address, array.data.type)
    context.populate_array(
        array, data=data, shape=shape, strides=strides, itemsize=strides[-1], meminfo=None
    )
    return array._getvalue()


def _get_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    """Return the address of an item, or None if the index selects a subarray."""
    array_type, index_type = signature.args[:2]
    pairs = [(arguments[1], index_type)]
    if isinstance(index_type, _types.BaseTuple):
        pairs = list(zip(_cgutils.unpack_tuple(builder, arguments[1]), index_type, strict=True))
    if len(pairs) < array_type.ndim:
        return None
    indexes = [context.cast(builder, *pair, _types.intp) for pair in pairs]
    array = context.make_array(array_type)(context, builder, arguments[0])
    return _cgutils.get_item_pointer(context, builder, array_type, array, indexes)


def _lower_get_item(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    pointer = _get_pointer(context, builder, signature, arguments)
    if pointer is None:
        return _arrayobj.getitem_arraynd_intp(context, builder, signature, arguments)
    return _arrayobj.load_item(context, builder, signature.args[0], pointer)


def _lower_set_item(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
    array_type, pointer = signature.args[0], _get_pointer(context, builder, signature, arguments)
    value = context.cast(builder, arguments[2], signature.args[2], array_type.dtype)
    _arrayobj.store_item(context, builder, array_type, value, pointer)


def _type_table(_: Any, table: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bitcast(arguments[0], context.get_value_type(_TABLE))

    return _TABLE(table), generate_code


def _select_prefetch(array: Any, flat_index: int) -> Any:
    size_bytes = _numba.np.numpy_support.as_dtype(array.dtype).itemsize
    # An item that may span two lines gets both, and a longer one its first two.
    last_offset = min(size_bytes - 1, layout.LINE_BYTES) if layout.LINE_BYTES % size_bytes else 0

    def prefetch_item(array: Any, flat_index: int) -> Any:
        address = int(array.ctypes.data) + flat_index * size_bytes
        prefetch_memory(address)
        if last_offset:
            prefetch_memory(address + last_offset)

    return prefetch_item


def _bind_instruction(function: Any, result_type: Any, build_instruction: Any) -> None:
    """Compile calls of `function`, whose parameters are integers, to one LLVM instruction."""
    types = [_types.int64] * len(inspect.signature(function).parameters)

    class Template(_numba.core.typing.templates.ConcreteTemplate):  # type: ignore[misc]
        cases = (result_type(*types),)

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return build_instruction(builder, *arguments)

    _numba.core.typing.templates.infer_global(function)(Template)
    _extending.lower_builtin(function, *types)(generate_code)


def _compile_on_demand(modules: tuple[ModuleType, ...]) -> None:
    """Replace each function of `modules`, also where another has imported it."""
    names, dispatchers = {module.__name__ for module in modules}, {}
    for module in modules:
        for name, function in inspect.getmembers(module, inspect.isfunction):
            if function.__module__ in names:
                if function not in dispatchers:
                    dispatchers[function] = _create_dispatcher(function)
                setattr(module, name, dispatchers[function])


def _create_dispatcher(function: Any) -> Any:
    """Numba would compile `function` again for each width of its integer arguments."""
    dispatcher = _numba.njit(function, no_cpython_wrapper=True, **_OPTIONS)
    get_template = dispatcher.get_call_template

    def widen_type(item: Any) -> Any:
        return _types.int64 if isinstance(item, _types.Integer) else item

    dispatcher.get_call_template = lambda arguments, keywords: get_template(
        [*map(widen_type, arguments)], {key: widen_type(item) for key, item in keywords.items()}
    )
    return dispatcher


bind_arrays: Any = _extending.intrinsic(_type_table)
_extending.register_model(_Table)(_extending.models.OpaqueModel)
_extending.register_model(_UncheckedArray)(_extending.models.ArrayModel)
for _index_type in (_types.Integer, _types.BaseTuple):
    _extending.lower_builtin(operator.getitem, _UncheckedArray, _index_type)(_lower_get_item)
    _extending.lower_builtin(operator.setitem, _UncheckedArray, _index_type, _types.Any)(
        _lower_set_item
    )
_extending.overload(intrinsics.prefetch_item, _OPTIONS)(_select_prefetch)
_bind_instruction(
    intrinsics.count_trailing_zeros,
    _types.int64,
    lambda builder, word: builder.cttz(word, _cgutils.true_bit),
)
_bind_instruction(
    intrinsics.count_leading_zeros,
    _types.int64,
    lambda builder, word: builder.ctlz(word, _cgutils.false_bit),
)
for _function, _build in (
    (intrinsics.add_checked, ir.IRBuilder.sadd_with_overflow),
    (intrinsics.subtract_checked, ir.IRBuilder.ssub_with_overflow),
    (intrinsics.multiply_checked, ir.IRBuilder.smul_with_overflow),
):
    _bind_instruction(_function, _types.Tuple((_types.int64, _types.boolean)), _build)
_compile_on_demand(_MODULES)
