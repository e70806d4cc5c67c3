"""The content of pieces and of byte ranges. Live nodes encode it, and the simulator models it."""

from bisect import bisect_left, bisect_right
from collections.abc import Mapping, Sequence
from itertools import accumulate
from typing import Annotated, Protocol, cast

from msgspec import DecodeError, Meta, Struct
from msgspec.msgpack import Decoder, encode

from gact.core.config import ClusterConfig
from gact.core.effects import Effect
from gact.core.environment import Environment, Register, Slot
from gact.core.record_cache import RecordCache
from gact.crypto.hashing import hash_bytes
from gact.crypto.scheme import ContentHash
from gact.replication.blocks import BlockValidator
from gact.replication.effects import ModelledDecoding
from gact.replication.messages.blocks import Header, Proposal
from gact.replication.messages.payloads import Piece
from gact.replication.payloads.reed_solomon import decode_pieces, encode_pieces
from gact.replication.payloads.stripe_layout import OPEN_ROUND_COUNT
from gact.state.commands import REQUEST_OVERHEAD_BYTES, Request

_PIECES: Slot[Mapping[int, dict[int, bytes]]] = Slot("pieces", {})  # by round, then by index
_TOKEN_SUMS = tuple(Register(f"piece_token_sum_{index}") for index in range(OPEN_ROUND_COUNT))
_OFFSETS = RecordCache[list[int]]("request_offsets")


class PieceCoder(Protocol):
    """Each `index` may be a local integer."""

    def split_payload(
        self, proposal: Proposal, data_count: int, indexes: Sequence[int]
    ) -> list[bytes]:
        """Return the `data` of the pieces at `indexes`."""

    def hash_data(self, data: bytes, index: int) -> bytes: ...

    def clear_pieces(self, environment: Environment, round_number: int) -> None: ...

    def release_pieces(self, environment: Environment, last_round: int) -> None:
        """Free the pieces of the rounds through `last_round`, which are never joined."""

    def store_piece(self, environment: Environment, piece: Piece, index: int) -> None:
        """A round's pieces differ in `index`, and agree in `data_count` and in length."""

    def join_pieces(
        self, environment: Environment, piece: Piece, has_parity: int, effects: list[Effect]
    ) -> Proposal | None:
        """Decode the `data_count` stored pieces, which include `piece`.

        The flag `has_parity` is set if any has an index from `data_count` on.
        The caller compares the result with the header's payload digest.
        """

    def cut_range(self, proposal: Proposal, start: int, stop: int) -> tuple[bytes, int]:
        """Return a byte range of the encoded requests, and the size of the whole encoding."""

    def join_ranges(
        self, header: Header, parts: Sequence[bytes], effects: list[Effect]
    ) -> Proposal | None:
        """Decode consecutive ranges. The caller compares the result with the payload digest."""


def create_piece_coder(
    name: ContentHash, config: ClusterConfig, validator: BlockValidator
) -> PieceCoder:
    return ExactCoder(config) if name == "blake3" else ModelledCoder(validator)


def split_requests(
    requests: tuple[Request, ...], data_count: int, indexes: Sequence[int]
) -> list[bytes]:
    return encode_pieces(encode(requests), data_count, indexes)


class ExactCoder:
    def __init__(self, config: ClusterConfig) -> None:
        max_length = Meta(max_length=config.max_block_bytes // REQUEST_OVERHEAD_BYTES)
        self._decode_requests = Decoder(Annotated[tuple[Request, ...], max_length]).decode

    def split_payload(
        self, proposal: Proposal, data_count: int, indexes: Sequence[int]
    ) -> list[bytes]:
        return split_requests(proposal.requests, data_count, indexes)

    def hash_data(self, data: bytes, index: int) -> bytes:
        return hash_bytes(data) + bytes([index])

    def clear_pieces(self, environment: Environment, round_number: int) -> None:
        self.release_pieces(environment, round_number - OPEN_ROUND_COUNT)
        environment.store_slot(_PIECES, {**environment.load_slot(_PIECES), round_number: {}})

    def release_pieces(self, environment: Environment, last_round: int) -> None:
        rounds = environment.load_slot(_PIECES)
        environment.store_slot(_PIECES, {key: rounds[key] for key in rounds if key > last_round})

    def store_piece(self, environment: Environment, piece: Piece, index: int) -> None:
        rounds, round_number = environment.load_slot(_PIECES), piece.header.round
        pieces = rounds[round_number] | {index: piece.data}
        environment.store_slot(_PIECES, {**rounds, round_number: pieces})

    def join_pieces(
        self, environment: Environment, piece: Piece, has_parity: int, effects: list[Effect]
    ) -> Proposal | None:
        pieces = environment.load_slot(_PIECES)[piece.header.round]
        return self._decode_payload(piece.header, decode_pieces(pieces))

    def cut_range(self, proposal: Proposal, start: int, stop: int) -> tuple[bytes, int]:
        """Only the requests in the range are encoded, so a small range of a block is cheap."""
        requests = proposal.requests
        prefix = encode([None] * len(requests))[: -len(requests) or None]  # the array's length
        if (offsets := _OFFSETS.get_value(proposal)) is None:
            offsets = [*accumulate([len(encode(item)) for item in requests], initial=len(prefix))]
            _OFFSETS.store_value(proposal, offsets)
        first = max(bisect_right(offsets, start) - 1, 0)
        encoded = b"".join(map(encode, requests[first : bisect_left(offsets, stop)]))
        tail = encoded[max(start - offsets[first], 0) : max(stop - offsets[first], 0)]
        return prefix[start:stop] + tail, offsets[-1]

    def join_ranges(
        self, header: Header, parts: Sequence[bytes], effects: list[Effect]
    ) -> Proposal | None:
        return self._decode_payload(header, b"".join(parts))

    def _decode_payload(self, header: Header, data: bytes | memoryview) -> Proposal | None:
        try:
            return Proposal(header, self._decode_requests(data))
        except (DecodeError, RecursionError, UnicodeDecodeError):
            return None


class ModelledData(Struct, frozen=True, eq=False):
    """Any piece or range of `proposal`. All indexes have equal ones, so nodes share their steps."""

    proposal: Proposal
    digest: bytes  # of the requests, which a faulty leader's header may not match
    size_bytes: int

    def __len__(self) -> int:
        return self.size_bytes

    def __eq__(self, other: object) -> bool:
        return isinstance(other, ModelledData) and self.digest == other.digest

    def __hash__(self) -> int:
        return hash(self.digest)

    @property
    def token(self) -> int:
        return int.from_bytes(self.digest[:7], "little")


class ModelledCoder:
    """Pieces restore a payload if all of them are of that payload, as those of the real code do."""

    def __init__(self, validator: BlockValidator) -> None:
        self._validator = validator

    def split_payload(
        self, proposal: Proposal, data_count: int, indexes: Sequence[int]
    ) -> list[bytes]:
        digest = self._validator.tabulate_payload(proposal)[1]
        data = ModelledData(proposal, digest, -(-proposal.header.payload_bytes // data_count))
        return [cast(bytes, data)] * len(indexes)

    def hash_data(self, data: bytes, index: int) -> bytes:
        return cast(ModelledData, data).digest

    def clear_pieces(self, environment: Environment, round_number: int) -> None:
        environment[_TOKEN_SUMS[round_number % OPEN_ROUND_COUNT]] = 0

    def release_pieces(self, environment: Environment, last_round: int) -> None:
        """A sum of tokens holds no data."""

    def store_piece(self, environment: Environment, piece: Piece, index: int) -> None:
        position = piece.header.round % OPEN_ROUND_COUNT
        environment[_TOKEN_SUMS[position]] += cast(ModelledData, piece.data).token

    def join_pieces(
        self, environment: Environment, piece: Piece, has_parity: int, effects: list[Effect]
    ) -> Proposal | None:
        data, position = cast(ModelledData, piece.data), piece.header.round % OPEN_ROUND_COUNT
        effects.append(ModelledDecoding(data.proposal, has_parity))
        if environment[_TOKEN_SUMS[position]] != piece.data_count * data.token:
            return None
        if data.proposal.header is piece.header:
            return data.proposal
        return Proposal(piece.header, data.proposal.requests)

    def cut_range(self, proposal: Proposal, start: int, stop: int) -> tuple[bytes, int]:
        header = proposal.header
        size_bytes = max(min(stop, header.payload_bytes) - start, 0)
        data = ModelledData(proposal, header.payload_digest, size_bytes)
        return cast(bytes, data), header.payload_bytes

    def join_ranges(
        self, header: Header, parts: Sequence[bytes], effects: list[Effect]
    ) -> Proposal | None:
        ranges = cast(Sequence[ModelledData], parts)
        if not ranges or any(item.digest != header.payload_digest for item in ranges):
            return None
        effects.append(ModelledDecoding(ranges[0].proposal, 0))
        return ranges[0].proposal
