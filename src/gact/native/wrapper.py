"""Builds the function through which Python calls a kernel, on CPython's stable ABI.

ctypes would take 0.7 µs to convert each array. See journal/native-kernels.md.
"""

from collections.abc import Sequence
from typing import Any, Literal

from llvmlite import ir

ParameterKind = Literal["integer", "float", "bytes", "array"]

_POINTER, _INTEGER, _STATUS = ir.IntType(8).as_pointer(), ir.IntType(64), ir.IntType(32)
_BUFFER_WORD_COUNT = 10  # of a Py_buffer, whose first word is the address of the data
_WRITABLE_AND_CONTIGUOUS = 1  # PyBUF_WRITABLE, without a flag that accepts strides


def build_wrapper(name: str, symbol: str, kinds: Sequence[ParameterKind]) -> str:
    """Return the IR of the METH_FASTCALL function `name`, which calls the C function `symbol`."""
    function_type = ir.FunctionType(_POINTER, [_POINTER, _POINTER.as_pointer(), _INTEGER])
    function = ir.Function(ir.Module(), function_type, name)
    builder = ir.IRBuilder(function.append_basic_block())
    _, objects, count = function.args
    view = builder.alloca(_POINTER, _BUFFER_WORD_COUNT)

    def call_function(callee: str, result_type: Any, *arguments: Any) -> Any:
        callee_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
        declared = function.module.globals.get(callee)
        return builder.call(
            declared or ir.Function(function.module, callee_type, callee), arguments
        )

    def return_if_raised(may_have_failed: Any) -> None:
        with builder.if_then(may_have_failed, likely=False):
            error = call_function("PyErr_Occurred", _POINTER)
            with builder.if_then(builder.icmp_unsigned("!=", error, _POINTER(None))):
                builder.ret(_POINTER(None))

    def convert_argument(kind: ParameterKind, item: Any) -> Any:
        if kind == "array":
            flags = _STATUS(_WRITABLE_AND_CONTIGUOUS)
            status = call_function("PyObject_GetBuffer", _STATUS, item, view, flags)
            return_if_raised(builder.icmp_signed("!=", status, _STATUS(0)))
            value = builder.load(view)  # the caller's reference keeps it valid
            call_function("PyBuffer_Release", ir.VoidType(), view)
        elif kind == "bytes":
            value = call_function("PyBytes_AsString", _POINTER, item)
            return_if_raised(builder.icmp_unsigned("==", value, _POINTER(None)))
        elif kind == "float":
            value = call_function("PyFloat_AsDouble", ir.DoubleType(), item)
            return_if_raised(builder.fcmp_ordered("==", value, value.type(-1)))
        else:
            value = call_function("PyLong_AsLongLong", _INTEGER, item)
            return_if_raised(builder.icmp_signed("==", value, value.type(-1)))
        return value

    with builder.if_then(builder.icmp_signed("!=", count, _INTEGER(len(kinds))), likely=False):
        call_function("PyErr_BadArgument", _STATUS)
        builder.ret(_POINTER(None))
    arguments = [
        convert_argument(kind, builder.load(builder.gep(objects, [_INTEGER(index)])))
        for index, kind in enumerate(kinds)
    ]
    result = call_function(symbol, _INTEGER, *arguments)
    builder.ret(call_function("PyLong_FromLongLong", _POINTER, result))
    return str(function.module)
