"""Checks many signatures in one call. Only `gact.native.compiler` imports this module."""

from gact.arrays import IntArray
from gact.native.calls import call_function
from gact.native.memory import get_address

_KEY_BYTES = 32


def find_invalid_record(
    functions: IntArray, records: bytes, offsets: IntArray, start: int, stop: int
) -> int:
    """Return the first invalid index from `start` to before `stop`, or -1. It releases the GIL.

    A record is a public key, a signature and a message. `functions` are the addresses of
    PyEval_SaveThread, PyEval_RestoreThread and libsodium's crypto_sign_open.
    """
    thread_state, result = call_function(functions[0], ()), -1
    for index in range(start, stop):
        key = get_address(records) + offsets[index]
        size_bytes = offsets[index + 1] - offsets[index] - _KEY_BYTES
        if call_function(functions[2], (0, 0, key + _KEY_BYTES, size_bytes, key)) & 0xFFFFFFFF:
            result = index
            break
    call_function(functions[1], (thread_state,))
    return result
