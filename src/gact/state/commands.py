"""Columnar commands, and the signed requests in which a session sends them."""

from collections.abc import Sequence
from functools import cached_property

from msgspec import Struct

from gact.core.stamps import NO_STAMP
from gact.crypto.hashing import ZERO_DIGEST, hash_fields

NO_VALUE = 0xFFFFFFFF
"""The value length of a `get` command, and of the result of a `get` on an absent key."""

REQUEST_OVERHEAD_BYTES = 128
COMMAND_OVERHEAD_BYTES = 6
MAX_SEQUENCE = 1 << 61


class Commands(Struct, frozen=True, array_like=True, gc=False):
    key_lengths: bytes  # little-endian uint16 per command
    value_lengths: bytes  # little-endian uint32 per command; NO_VALUE marks a get
    keys: bytes
    values: bytes


class Request(Struct, frozen=True, array_like=True, dict=True):
    """One link of a session's hash chain. Sequences start at 1."""

    session: int
    sequence: int
    previous_digest: bytes
    owner_nonce: int  # differs for each process that owns the session
    commands: Commands
    signature: bytes  # over build_request_statement(cluster_id, digest)
    stamp: int = NO_STAMP  # when the client made it; see gact.core.stamps

    @property
    def command_count(self) -> int:
        return len(self.commands.key_lengths) >> 1

    @property
    def size_bytes(self) -> int:
        """The approximate encoded size."""
        overhead_bytes = REQUEST_OVERHEAD_BYTES + COMMAND_OVERHEAD_BYTES * self.command_count
        return overhead_bytes + len(self.commands.keys) + len(self.commands.values)

    @cached_property
    def digest(self) -> bytes:
        """The digest under `ExactContent`."""
        link = self.session, self.sequence, self.previous_digest
        return hash_request(*link, self.owner_nonce, self.commands, self.stamp)


class SessionHead(Struct, frozen=True, array_like=True, gc=False):
    """The last request of a session on a branch. It implies every earlier request."""

    sequence: int = 0
    request_digest: bytes = ZERO_DIGEST


def hash_request(
    session: int,
    sequence: int,
    previous_digest: bytes,
    owner_nonce: int,
    commands: Commands,
    stamp: int,
) -> bytes:
    """NO_STAMP is not hashed: stored blocks hold requests that were signed without the field."""
    stamps = () if stamp == NO_STAMP else (stamp,)
    return hash_fields("run", session, sequence, previous_digest, owner_nonce, commands, *stamps)


def hash_payload(requests: Sequence[Request]) -> bytes:
    return hash_fields("payload", [(request.digest, request.signature) for request in requests])


def hash_session_head(session: int, head: SessionHead) -> bytes:
    """Return the session's leaf in the Merkle tree under `Header.sessions_root`."""
    return hash_fields("head", session, head)


def build_request_statement(cluster_id: bytes, request_digest: bytes) -> bytes:
    return b"run" + cluster_id + request_digest
