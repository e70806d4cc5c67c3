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

THREAD_COUNT = 4
_SIGNATURE_BYTES = 64
_CHUNK_COUNT = 16  # signatures, which a thread takes at a time


def find_invalid_signature(scheme: SignatureScheme, items: list[tuple[int, bytes, bytes]]) -> int:
    """Return the index of the first of `items` that `scheme.verify` rejects, or -1."""
    if not isinstance(scheme, PublicKeyScheme):
        return next((index for index, item in enumerate(items) if not scheme.verify(*item)), -1)
    indexes = scheme.list_undecided(items)
    if len(indexes) >= MIN_PARALLEL_COUNT:
        records = [
            key + signature + message
            for address, message, signature in map(items.__getitem__, indexes)
            if len(signature) == _SIGNATURE_BYTES and (key := scheme.get_signing_key(address))
        ]
        if len(records) == len(indexes):
            position = _find_invalid_record(records)
            return -1 if position < 0 else indexes[position]
    return next((index for index in indexes if not scheme.verify(*items[index])), -1)


def _find_invalid_record(records: list[bytes]) -> int:
    """The threads take chunks in order, so each one before an invalid record gets checked."""
    inputs = _list_functions(), b"".join(records), np.cumsum([0, *map(len, records)])
    starts, invalid_indexes = iter(range(0, len(records), _CHUNK_COUNT)), list[int]()

    def check_chunks() -> None:
        while not invalid_indexes and (start := next(starts, None)) is not None:
            stop = min(start + _CHUNK_COUNT, len(records))
            if (index := kernels.find_invalid_record(*inputs, start, stop)) >= 0:
                invalid_indexes.append(index)

    executor = _get_executor(os.getpid())
    helpers = [executor.submit(check_chunks) for _ in range(THREAD_COUNT - 1)]
    check_chunks()
    for helper in helpers:
        if not helper.cancel():  # on a busy host, it may not have started
            helper.result()
    return min(invalid_indexes, default=-1)


@cache
def _list_functions() -> IntArray:
    functions = ctypes.pythonapi.PyEval_SaveThread, ctypes.pythonapi.PyEval_RestoreThread
    addresses = [ctypes.cast(function, ctypes.c_void_p).value for function in functions]
    open_address = int(ffi.cast("uintptr_t", ffi.addressof(lib, "crypto_sign_open")))
    return np.array([*addresses, open_address], np.int64)


@lru_cache(1)
def _get_executor(pid: int) -> "futures.ThreadPoolExecutor":
    """A forked child has none of its parent's threads, so each `pid` gets its own."""
    return futures.ThreadPoolExecutor(THREAD_COUNT - 1, "verify")
