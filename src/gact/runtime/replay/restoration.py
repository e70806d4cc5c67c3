"""Rebuilds complete inputs from their recorded form."""

from collections.abc import Callable, Iterator
from functools import lru_cache
from pathlib import Path

from msgspec.structs import replace

from gact.crypto.hashing import hash_bytes
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.clients import Forward, Submit
from gact.replication.messages.payloads import Piece
from gact.replication.messages.unions import Message
from gact.replication.payloads.coders import split_requests
from gact.replication.records import RecoveredState
from gact.runtime.replay.content import ContentMapper, get_chunk_path
from gact.runtime.replay.index import SharedIndex
from gact.runtime.replay.records import (
    GENERATED_COMMANDS,
    SharedMessage,
    SharedPayload,
    StartInput,
    StoredMessage,
)
from gact.state.commands import Commands, Request, hash_payload
from gact.transport.packets import decode_message

# The nodes of a worker advance together in time, so they use the same few contents.
_CACHED_CONTENT_COUNT = 64


class ReplayDifference(Exception):
    """The re-execution, or an input that it needs, differs from the recording."""


class InputRestorer(ContentMapper):
    """`get_commands(session, sequence)` rebuilds a generated request from the seed."""

    def __init__(
        self, run_directory: Path, index: SharedIndex, get_commands: Callable[[int, int], Commands]
    ) -> None:
        self._run_directory = run_directory
        self._index = index
        self._get_commands = get_commands
        self._digests: Iterator[bytes] = iter(())
        self._get_shared_message = lru_cache(_CACHED_CONTENT_COUNT)(self._load_shared_message)
        self._get_payload = lru_cache(_CACHED_CONTENT_COUNT)(self._load_payload)
        self._get_chunk = lru_cache(_CACHED_CONTENT_COUNT)(self._load_chunk)

    def restore_message(self, recorded: StoredMessage | bytes) -> Message:
        if isinstance(recorded, bytes):
            return self._get_shared_message(recorded)
        self._digests = iter(recorded.content_digests)
        return self.map_message(decode_message(recorded.body))

    def restore_recovered_state(self, start: StartInput) -> RecoveredState:
        self._digests = iter(start.content_digests)
        return self.map_recovered_state(start.recovered)

    def map_proposal(self, proposal: Proposal) -> Proposal:
        return Proposal(proposal.header, self._get_payload(next(self._digests)))

    def map_piece(self, piece: Piece) -> Piece:
        if not piece.data:
            return replace(piece, data=self.map_chunk(piece.data))
        requests = self._get_payload(next(self._digests))
        return replace(piece, data=split_requests(requests, piece.data_count, piece.data)[0])

    def map_submit(self, submit: Submit) -> Submit:
        return replace(submit, requests=self._restore_requests(submit.requests))

    def map_forward(self, forward: Forward) -> Forward:
        return replace(forward, requests=self._restore_requests(forward.requests))

    def map_chunk(self, chunk: bytes) -> bytes:
        return self._get_chunk(next(self._digests))

    def _restore_requests(self, requests: tuple[Request, ...]) -> tuple[Request, ...]:
        return tuple(
            replace(request, commands=self._get_commands(request.session, request.sequence))
            if request.commands == GENERATED_COMMANDS
            else request
            for request in requests
        )

    def _load_shared_message(self, key: bytes) -> Message:
        record = self._index.find_record(key)
        if not isinstance(record, SharedMessage):
            raise ReplayDifference(f"no node's trace holds message {key.hex()}")
        return self.restore_message(record.message)

    def _load_payload(self, digest: bytes) -> tuple[Request, ...]:
        record = self._index.find_record(digest)
        if not isinstance(record, SharedPayload):
            raise ReplayDifference(f"no node's trace holds payload {digest.hex()}")
        requests = self._restore_requests(record.requests)
        if hash_payload(requests) != digest:
            raise ReplayDifference(f"the seed does not generate payload {digest.hex()}")
        return requests

    def _load_chunk(self, digest: bytes) -> bytes:
        path = get_chunk_path(self._run_directory, digest)
        if not path.exists() or hash_bytes(chunk := path.read_bytes()) != digest:
            raise ReplayDifference(f"{path} is missing or does not match the digest in its name")
        return chunk
