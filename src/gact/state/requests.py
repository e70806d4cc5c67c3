"""Requests as rows of an integer table. A row holds the addresses of its immutable bytes."""

import struct
from collections.abc import Iterator, Sequence
from ctypes import string_at
from typing import Any, overload

import numpy as np
from numpy.typing import NDArray

from gact.arrays import IntArray
from gact.core.stamps import MAX_STAMP
from gact.crypto.hashing import DIGEST_BYTES
from gact.crypto.scheme import MAX_SIGNATURE_BYTES
from gact.state import request_row
from gact.state.commands import MAX_SEQUENCE, Commands, Request
from gact.state.compiled import request_kernels

TOKEN_BYTES = 8

# The columns up to OWNER_NONCE, the TOKEN and the PREVIOUS_DIGEST.
_LINK = struct.Struct(f"<4q64x{TOKEN_BYTES}s24x{DIGEST_BYTES}s")


class RequestTable(Sequence[Request]):
    """Nothing changes a table once its requests are signed. It reads as their tuple.

    `owners[i]` keeps the bytes of row i alive. It is the request itself, unless the row was
    generated and has a modelled signature: such a request is built only when it is read.
    """

    __slots__ = ("owners", "rows")

    def __init__(self, rows: IntArray, owners: NDArray[np.object_]) -> None:
        self.rows = rows
        self.owners = owners

    def __len__(self) -> int:
        return len(self.rows)

    @overload
    def __getitem__(self, index: int) -> Request: ...

    @overload
    def __getitem__(self, index: slice) -> tuple[Request, ...]: ...

    def __getitem__(self, index: int | slice) -> Request | tuple[Request, ...]:
        if isinstance(index, slice):
            return tuple(map(_read_request, self.rows[index], self.owners[index]))
        return _read_request(self.rows[index], self.owners[index])

    def __iter__(self) -> Iterator[Request]:
        return map(_read_request, self.rows, self.owners)

    def __eq__(self, other: object) -> bool:
        if isinstance(other, RequestTable):
            return self is other or self._pack_identities() == other._pack_identities()
        return isinstance(other, tuple) and len(self) == len(other) and self[:] == other

    def __copy__(self) -> "RequestTable":
        return self

    def __deepcopy__(self, memo: object) -> "RequestTable":
        return self

    def __reduce__(self) -> Any:
        """An address has no meaning in another process."""
        return tuple, (self[:],)

    def list_address_arrays(self) -> tuple[IntArray, ...]:
        return (view_addresses(self.rows),)

    def sum_column(self, column: int) -> int:
        return request_kernels.sum_column(self.rows, len(self.rows), column)

    def select_rows(self, indexes: IntArray) -> "RequestTable":
        return RequestTable(self.rows.take(indexes, 0), self.owners.take(indexes))

    def merge_rows(self, other: "RequestTable", indexes: IntArray) -> "RequestTable":
        """`indexes` count this table's rows, and then those of `other`."""
        count = len(indexes)
        rows = np.empty((count, request_row.WIDTH), np.int64)
        owners = np.concatenate((self.owners, other.owners)).take(indexes)
        request_kernels.gather_rows(self.rows, len(self.rows), other.rows, indexes, count, rows)
        return RequestTable(rows, owners)

    def _pack_identities(self) -> tuple[bytes, bytes]:
        rows = self.rows
        return rows[:, request_row.DIGEST :].tobytes(), rows[:, request_row.TOKEN].tobytes()


class RequestBuffer:
    """Rows and owners, of which the first `count` are in use and never change."""

    __slots__ = ("count", "owners", "rows")

    def __init__(self, capacity: int) -> None:
        self.count = 0
        self.rows = np.empty((capacity, request_row.WIDTH), np.int64)
        self.owners = np.empty(capacity, object)

    def list_address_arrays(self) -> tuple[IntArray, ...]:
        return (view_addresses(self.rows[: self.count]),)

    def view_requests(self) -> RequestTable:
        return RequestTable(self.rows[: self.count], self.owners[: self.count])

    def copy_rows(self, indexes: IntArray, capacity: int) -> "RequestBuffer":
        buffer = RequestBuffer(capacity)
        count = buffer.count = len(indexes)
        buffer.rows[:count] = self.rows.take(indexes, 0)
        buffer.owners[:count] = self.owners.take(indexes)
        return buffer


NO_REQUESTS = RequestTable(np.empty((0, request_row.WIDTH), np.int64), np.empty(0, object))


def view_addresses(rows: IntArray) -> IntArray:
    return rows[:, request_row.KEY_LENGTHS : request_row.VALUES + 1]


def describe_requests(requests: Sequence[Request]) -> RequestTable:
    """Return the rows of any `requests`, without their digests. See `ContentScheme`."""
    rows = np.zeros((len(requests), request_row.WIDTH), np.int64)
    describe_commands, buffer = request_kernels.describe_commands, rows.data
    for index, request in enumerate(requests):
        commands, count = request.commands, request.command_count
        if (
            0 <= request.session <= MAX_SEQUENCE
            and 0 <= request.sequence <= MAX_SEQUENCE
            and 0 <= request.stamp <= MAX_STAMP
            and 0 <= request.owner_nonce < 1 << 63
            and len(request.signature) <= MAX_SIGNATURE_BYTES
            and len(request.previous_digest) == DIGEST_BYTES
            and 2 * len(commands.key_lengths) == len(commands.value_lengths) == 4 * count
        ):
            token = request.signature if len(request.signature) == TOKEN_BYTES else b""
            link = request.session, request.stamp, request.sequence, request.owner_nonce
            _LINK.pack_into(
                buffer, index * 8 * request_row.WIDTH, *link, token, request.previous_digest
            )
            keys, values = commands.keys, commands.values
            lengths = count, commands.key_lengths, commands.value_lengths
            describe_commands(rows, index, *lengths, keys, len(keys), values, len(values))
    return RequestTable(rows, np.fromiter(requests, object, len(requests)))


def identify_first_request(requests: Sequence[Request]) -> tuple[int, ...]:
    """Return its session and sequence, or nothing. Unlike indexing, this follows no address."""
    if isinstance(requests, RequestTable):
        columns = [request_row.SESSION, request_row.SEQUENCE]
        return tuple(requests.rows[:1, columns].ravel().tolist())
    return (requests[0].session, requests[0].sequence) if requests else ()


def read_columns(row: list[int], owner: object) -> Commands:
    if type(owner) is Request:
        return owner.commands
    count = row[request_row.COMMAND_COUNT]
    return Commands(
        string_at(row[request_row.KEY_LENGTHS], 2 * count),
        string_at(row[request_row.VALUE_LENGTHS], 4 * count),
        string_at(row[request_row.KEYS], row[request_row.KEY_BYTES]),
        string_at(row[request_row.VALUES], row[request_row.VALUE_BYTES]),
    )


def _read_request(row: IntArray, owner: object) -> Request:
    if type(owner) is Request:
        return owner
    session, stamp, sequence, nonce, token, previous_digest = _LINK.unpack_from(row.data)
    commands = read_columns(row.tolist(), owner)
    return Request(session, sequence, previous_digest, nonce, commands, token, stamp)
