"""The input records of a live node, in the order in which the node processed them."""

from msgspec import Struct

from gact.core.effects import Multicast, Send, Transmission
from gact.crypto.hashing import hash_fields
from gact.replication.records import RecoveredState
from gact.state.commands import Commands, Request

FORMAT_VERSION = 5
"""Earlier versions are read too. Versions 3 and 4 have fewer messages and fields, version 2 lacks a
hint's `call_age_ms`, and version 1 also `HintInput.error` and the signing record's fields."""
MESSAGE_KEY_BYTES = 16
FINGERPRINT_BYTES = 16

GENERATED_COMMANDS = Commands(b"", b"", b"", b"generated")
"""Replaces the commands of a request that replay rebuilds from the seed."""


class InputStruct(Struct, frozen=True, array_like=True, gc=False):
    """Base class that sets the encoding."""


class StoredMessage(InputStruct, frozen=True):
    body: bytes  # the encoded message, without its payloads, chunks and generated commands
    content_digests: tuple[bytes, ...]  # of the removed payloads and chunks, in order


class StartInput(InputStruct, frozen=True, tag=1):
    time_us: int
    format_version: int
    nonce: bytes | None
    recovered: RecoveredState  # without its payloads and chunks
    content_digests: tuple[bytes, ...]
    fingerprints: bytes  # one per message that the event sent


class MessageInput(InputStruct, frozen=True, tag=2):
    time_us: int
    sender: int
    message: StoredMessage | bytes  # or the key of a `SharedMessage`
    fingerprints: bytes


class TimerInput(InputStruct, frozen=True, tag=3):
    time_us: int
    fingerprints: bytes


class HintInput(InputStruct, frozen=True, tag=4):
    time_us: int
    raw: bytes
    error: str = ""  # if the hint could not be decoded; `raw` is then a prefix


class SharedMessage(InputStruct, frozen=True, tag=5):
    """A message with many receivers. Its originator syncs this record before sending it."""

    key: bytes  # a prefix of the digest of the complete encoded message
    message: StoredMessage


class SharedPayload(InputStruct, frozen=True, tag=6):
    """The requests of a proposal. The first node that sends them syncs this record before that."""

    key: bytes  # hash_payload of the complete requests
    requests: tuple[Request, ...]


EventInput = StartInput | MessageInput | TimerInput | HintInput
SharedRecord = SharedMessage | SharedPayload
InputRecord = EventInput | SharedRecord


def compute_fingerprint(effect: Transmission, message_digest: bytes) -> bytes:
    """Return a digest of the destinations and of every byte of a sent message."""
    return hash_fields("sent", get_destinations(effect), message_digest)[:FINGERPRINT_BYTES]


def get_destinations(effect: Transmission) -> tuple[int, ...] | None:
    """Return None for a broadcast."""
    if isinstance(effect, Send):
        return (effect.destination,)
    return effect.destinations if isinstance(effect, Multicast) else None
