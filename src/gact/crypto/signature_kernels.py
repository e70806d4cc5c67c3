"""Checks many signatures in one call. Only `gact.native.compiler` imports this module."""

from gact.arrays import IntArray
from gact.native.calls import call_function
from gact.native.memory import get_address

_KEY_BYTES = 32
_CLAIMED, _VALID = 1, 2  # in `states`, which start at 0


def _check_record(functions: IntArray, records: bytes, offsets: IntArray, index: int) -> bool:
    key = get_address(records) + offsets[index]
    size_bytes = offsets[index + 1] - offsets[index] - _KEY_BYTES
    status = call_function(functions[2], (0, 0, key + _KEY_BYTES, size_bytes, key))
    return status & 0xFFFFFFFF == 0


def find_invalid_record(
    functions: IntArray,
    records: bytes,
    offsets: IntArray,
    states: IntArray,
    count: int,
    is_helper: int,
) -> int:
    """Return the first invalid index, or -1. It releases the GIL. A helper's result is void.

    A record is a public key, a signature and a message. `functions` are the addresses of
    PyEval_SaveThread, PyEval_RestoreThread and libsodium's crypto_sign_open. The threads share
    `states`, whose item `count` stops them. A race can only repeat a check.
    """
    thread_state, result = call_function(functions[0], ()), -1
    for index in range(count):
        if not states[index] and not states[count]:
            states[index] = _CLAIMED
            if _check_record(functions, records, offsets, index):
                states[index] = _VALID
            else:
                states[count] = 1
    for index in range(0 if is_helper else count):  # a helper may be waiting for a core
        if states[index] != _VALID and not _check_record(functions, records, offsets, index):
            result = index
            break
    call_function(functions[1], (thread_state,))
    return result
