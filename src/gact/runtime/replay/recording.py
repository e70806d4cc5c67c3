"""Records a live node's inputs, storing each large or widely sent content once in the cluster.

Invariant: content that a receiver records only by digest was synced to some node's trace before it
was first sent. So no kill or power loss of a sender leaves a receiver's record unresolvable.
"""

from collections.abc import Callable
from pathlib import Path

from msgspec.msgpack import encode
from msgspec.structs import replace

from gact.core.record_cache import RecordCache
from gact.crypto.hashing import hash_bytes
from gact.durable_files import write_durably
from gact.guard.hints import ReceivedHint, encode_hint_record
from gact.replication.blocks import BlockValidator
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.clients import Forward, Submit
from gact.replication.messages.payloads import Piece
from gact.replication.payloads.piece_sender import PIECE_ORIGINS
from gact.replication.records import RecoveredState
from gact.runtime.replay.content import ContentMapper, get_chunk_path
from gact.runtime.replay.records import (
    FORMAT_VERSION,
    GENERATED_COMMANDS,
    MESSAGE_KEY_BYTES,
    HintInput,
    InputRecord,
    MessageInput,
    SharedMessage,
    SharedPayload,
    StartInput,
    StoredMessage,
    TimerInput,
)
from gact.state.commands import Request, hash_payload
from gact.transport.packets import Packet

# Each receiver stores a message with at most this many receivers, which spares the sender a sync.
MAX_UNSHARED_RECEIVER_COUNT = 12
# A node that sends an older payload than these stores it a second time.
_KNOWN_PAYLOAD_COUNT = 1024
_FLUSH_INTERVAL_BYTES = 256 << 10
_RECORDED_PIECES = RecordCache[bool]("is_recorded")  # a relay sends its piece again when asked


class InputRecorder:
    """`append` adds one record to the node's trace.

    If `needs_sync` is set, the caller syncs the trace and clears it before it sends a message.
    """

    def __init__(
        self,
        run_directory: Path,
        node: int,
        validator: BlockValidator,
        append: Callable[[bytes], None],
    ) -> None:
        self.needs_sync = False
        self._node = node
        self._validator = validator
        self._append = append
        self._remover = _ContentRemover(run_directory, validator)
        self._known_payloads: dict[bytes, None] = {}
        self._appended_bytes = 0

    def take_flush_request(self) -> bool:
        """Return True once per _FLUSH_INTERVAL_BYTES of appended records."""
        interval_count, self._appended_bytes = divmod(self._appended_bytes, _FLUSH_INTERVAL_BYTES)
        return interval_count > 0

    def record_start(
        self, time_us: int, recovered: RecoveredState, nonce: bytes | None, fingerprints: bytes
    ) -> None:
        stripped = self._remover.map_recovered_state(recovered)
        digests, proposals = self._remover.take_contents()
        for digest, proposal in proposals.items():
            # Only the node's own proposal can be on its disk without having been sent.
            if proposal.header.proposer == self._node:
                self._share_payload(digest, proposal.requests)
            self._remember_payload(digest)
        self._append_record(
            StartInput(time_us, FORMAT_VERSION, nonce, stripped, digests, fingerprints)
        )

    def prepare_received(self, packet: Packet) -> StoredMessage | bytes:
        """Return the argument for `record_message`. Call this before the node can relay it."""
        if packet.is_recorded:
            if type(packet.message) is Proposal:
                self._remember_payload(hash_payload(packet.message.requests))
            elif type(packet.message) is Piece:
                _RECORDED_PIECES.store_value(packet.message, True)
            return packet.digest[:MESSAGE_KEY_BYTES]
        stored, proposals = self._strip_packet(packet)
        for digest in proposals:
            self._remember_payload(digest)
        return stored

    def record_message(
        self, time_us: int, sender: int, message: StoredMessage | bytes, fingerprints: bytes
    ) -> None:
        self._append_record(MessageInput(time_us, sender, message, fingerprints))

    def record_timer(self, time_us: int, fingerprints: bytes) -> None:
        self._append_record(TimerInput(time_us, fingerprints))

    def record_hint(self, time_us: int, hint: ReceivedHint) -> None:
        self._append_record(HintInput(time_us, encode_hint_record(hint), hint.error))

    def record_outgoing(self, packet: Packet, receiver_count: int) -> None:
        """Store what the receivers of `packet` will record only by digest."""
        if type(packet.message) is Piece and _RECORDED_PIECES.get_value(packet.message):
            packet.is_recorded = True
        if packet.is_recorded:
            return
        stored, proposals = self._strip_packet(packet)
        for digest, proposal in proposals.items():
            self._share_payload(digest, proposal.requests)
        if receiver_count > MAX_UNSHARED_RECEIVER_COUNT or type(packet.message) in (
            Proposal,
            Piece,
        ):
            self._append_record(SharedMessage(packet.digest[:MESSAGE_KEY_BYTES], stored))
            packet.is_recorded = self.needs_sync = True

    def _strip_packet(self, packet: Packet) -> tuple[StoredMessage, dict[bytes, Proposal]]:
        stripped = self._remover.map_message(packet.message)
        if stripped is packet.message:
            return StoredMessage(bytes(packet.body), ()), {}
        digests, proposals = self._remover.take_contents()
        return StoredMessage(encode(stripped), digests), proposals

    def _share_payload(self, digest: bytes, requests: tuple[Request, ...]) -> None:
        if digest not in self._known_payloads:
            self._remember_payload(digest)
            self._append_record(SharedPayload(digest, self._strip_signed_requests(requests)))
            self.needs_sync = True

    def _strip_signed_requests(self, requests: tuple[Request, ...]) -> tuple[Request, ...]:
        """A request that its session signed, directly or by the hash chain, is a generated one."""
        signed_digests = set()
        stripped = []
        for request in reversed(requests):
            if request.digest in signed_digests or self._validator.is_signed_request(request):
                signed_digests.add(request.previous_digest)
                request = replace(request, commands=GENERATED_COMMANDS)
            stripped.append(request)
        return tuple(reversed(stripped))

    def _remember_payload(self, digest: bytes) -> None:
        known = self._known_payloads
        known[digest] = None
        if len(known) > _KNOWN_PAYLOAD_COUNT:
            del known[next(iter(known))]

    def _append_record(self, record: InputRecord) -> None:
        encoded = encode(record)
        self._appended_bytes += len(encoded)
        self._append(encoded)


class _ContentRemover(ContentMapper):
    def __init__(self, run_directory: Path, validator: BlockValidator) -> None:
        self._run_directory, self._verifier = run_directory, validator.request_verifier
        self._digests: list[bytes] = []
        self._proposals: dict[bytes, Proposal] = {}

    def take_contents(self) -> tuple[tuple[bytes, ...], dict[bytes, Proposal]]:
        """Return what was removed since the last call: all digests, and proposals by payload."""
        contents = tuple(self._digests), self._proposals
        self._digests, self._proposals = [], {}
        return contents

    def map_proposal(self, proposal: Proposal) -> Proposal:
        digest = hash_payload(proposal.requests)
        self._digests.append(digest)
        self._proposals[digest] = proposal
        return Proposal(proposal.header, ())

    def map_piece(self, piece: Piece) -> Piece:
        """Leave the index as `data` if replay can encode the piece again, and otherwise nothing."""
        if (origin := PIECE_ORIGINS.get_value(piece)) is None:
            return replace(piece, data=self.map_chunk(piece.data))
        proposal, index = origin
        self.map_proposal(proposal)
        return replace(piece, data=bytes([index]))

    def map_submit(self, submit: Submit) -> Submit:
        return replace(submit, requests=_remove_commands(submit.requests))

    def map_forward(self, forward: Forward) -> Forward:
        """Only a request that its session has signed is a generated one."""
        requests = forward.requests
        if any(item.session < 0 for item in requests):
            return forward
        if self._verifier.find_forged_request(list(requests)) >= 0:
            return forward
        return replace(forward, requests=_remove_commands(requests))

    def map_chunk(self, chunk: bytes) -> bytes:
        digest = hash_bytes(chunk)
        self._digests.append(digest)
        path = get_chunk_path(self._run_directory, digest)
        if not path.exists():
            path.parent.mkdir(exist_ok=True)
            write_durably(path, chunk)
        return b""


def _remove_commands(requests: tuple[Request, ...]) -> tuple[Request, ...]:
    return tuple([replace(request, commands=GENERATED_COMMANDS) for request in requests])
