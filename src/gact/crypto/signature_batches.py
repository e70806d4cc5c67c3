"""Checks many Ed25519 signatures on several cores. journal/many-sessions.md has the measurements.

Threads that call PyNaCl once per signature gain nothing: they mostly wait for each other's GIL.
"""

import ctypes
import os
from concurrent import futures
from functools import cache, lru_cache
from typing import TYPE_CHECKING

import numpy as np
from nacl._sodium import ffi, lib  # type: ignore[import-not-found]

from gact.arrays import IntArray
from gact.crypto.keys import PublicKeyScheme
from gact.crypto.scheme import MIN_PARALLEL_COUNT, SignatureScheme
from gact.native.loader import KernelModule

if TYPE_CHECKING:
    from gact.crypto import signature_kernels as kernels
else:
    kernels = KernelModule("gact.crypto.signature_kernels")

_HELPER_COUNT = 3
_SIGNATURE_BYTES = 64


def find_invalid_signature(scheme: SignatureScheme, items: list[tuple[int, bytes, bytes]]) -> int:
    """Return the index of the first of `items` that `scheme.verify` rejects, or -1."""
    if len(items) >= MIN_PARALLEL_COUNT and isinstance(scheme, PublicKeyScheme):
        records = [
            key + signature + message
            for address, message, signature in items
            if len(signature) == _SIGNATURE_BYTES and (key := scheme.get_signing_key(address))
        ]
        if len(records) == len(items):
            return _find_invalid_record(records)
    return next((index for index, item in enumerate(items) if not scheme.verify(*item)), -1)


def _find_invalid_record(records: list[bytes]) -> int:
    """It never waits for a helper thread, so a host without spare cores loses nothing."""
    offsets, states = np.cumsum([0, *map(len, records)]), np.zeros(len(records) + 1, np.int64)
    inputs = _list_functions(), b"".join(records), offsets, states, len(records)
    executor = _get_executor(os.getpid())
    helpers = [
        executor.submit(kernels.find_invalid_record, *inputs, 1) for _ in range(_HELPER_COUNT)
    ]
    index = kernels.find_invalid_record(*inputs, 0)
    for helper in helpers:
        helper.cancel()
    return index


@cache
def _list_functions() -> IntArray:
    functions = ctypes.pythonapi.PyEval_SaveThread, ctypes.pythonapi.PyEval_RestoreThread
    addresses = [ctypes.cast(function, ctypes.c_void_p).value for function in functions]
    open_address = int(ffi.cast("uintptr_t", ffi.addressof(lib, "crypto_sign_open")))
    return np.array([*addresses, open_address], np.int64)


@lru_cache(1)
def _get_executor(pid: int) -> "futures.ThreadPoolExecutor":
    """A forked child has none of its parent's threads, so each `pid` gets its own."""
    return futures.ThreadPoolExecutor(_HELPER_COUNT, "verify")
