"""The content of a trace. A record is an entry, which nodes may share, and one integer value.

These types are the stored format, so they repeat fields of the node's types instead of embedding
them. Each docstring gives the meaning of the record's value. A field with a default is absent from
an earlier format version.
"""

from collections.abc import Callable
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct, msgpack

from gact.core.hint_fields import BATCH_LIMIT, HINT_FIELDS, AnyHintField, NumberField
from gact.core.hint_words import SLOT_COUNT
from gact.core.structs import add_hint_attributes, list_trace_attributes

Integer = Annotated[int, Meta(ge=-(2**62), le=2**62)]
HintStatus = Literal["applied", "rejected", "shadow_accepted", "superseded"]
NO_WINDOW_BYTES = 1 << 40
UNKNOWN = -1
PER_NODE = -(2**62)
"""In a `RecordedOutcome`, it stands for a number or a peer that an `EffectiveWord` holds."""
EPOCH_EVENT = "epoch"  # the kind of the `RecordedEvent` before each commit of a standing cluster
_Slot = Annotated[int, Meta(ge=0, lt=SLOT_COUNT)]
_WaitRow = Annotated[tuple[Integer, ...], Meta(max_length=16)]


class Stored(Struct, frozen=True, array_like=True, gc=False):
    """Base class that sets the encoding."""


class Delivery(Stored, frozen=True, tag=0):
    """The runtime handed a hint to the node. Value: the arrival time on the node's clock."""

    raw: bytes


class Arrival(Stored, frozen=True, tag=1):
    """One per hint of the next `RecordedOutcome`. Value: the arrival time that the guard used."""


class Observation(Stored, frozen=True, tag=2):
    """What an evaluation saw. A `RecordedOutcome` follows. Value: the time on the node's clock."""

    trigger: Literal["start", "qc", "tc", "timeout"]
    round: Integer
    leader: Integer
    is_leader_advised: bool
    previous_leader: Integer
    was_previous_leader_advised: bool
    was_previous_leader_seen: bool
    failed_view_count: Integer
    is_caught_up: bool
    committed_height: Integer
    committed_command_count: Integer
    block_command_count: Integer
    block_bytes: Integer
    is_block_full: bool
    recent_leaders: tuple[int, ...]
    previous_block_bytes: Integer = UNKNOWN
    was_previous_block_full: bool = False
    is_timeout_forced: bool = False
    has_failed_view_block: bool = False
    block_round: Integer = 0
    is_block_advised: bool = False
    block_session_counts: bytes = b""
    block_wait_counts: Annotated[tuple[_WaitRow, ...], Meta(max_length=16)] = ()
    was_abstaining: bool = False


class HintRecord(Stored, frozen=True):
    raw: bytes
    verdict: HintStatus
    rules: tuple[str, ...]


@add_hint_attributes(lambda field: list_trace_attributes(field, Integer))
class RecordedOutcome(Stored, frozen=True, tag=3):
    """What an evaluation decided. Value: the observation's `previous_round_us`."""

    hints: tuple[HintRecord, ...]
    excess_count: Integer  # lines that were rejected without being decoded
    mode: Literal["advised", "baseline"]
    mode_reason: str
    timeout_ms: Integer
    batch_limit: Integer
    nominee: Integer
    peers: tuple[int, ...]
    baseline_timeout_ms: Integer
    baseline_batch_limit: Integer
    limits: tuple[str, ...]
    min_timeout_ms: Integer  # UNKNOWN from format version 4 on: the round times determine it
    min_batch_limit: Integer
    binding_timeout_ms: Integer = 0  # as in `Parameters`
    window_bytes: Integer = NO_WINDOW_BYTES
    baseline_window_bytes: Integer = NO_WINDOW_BYTES
    silent_nodes: tuple[int, ...] = ()  # skipped nominees that had signed no recent QC
    guard_level: str = ""  # only in a standing cluster, whose settings can change
    excess_packs: tuple[bytes, ...] = ()  # the text of excess lines; see `packed_lines`

    def get_expiry_ms(self) -> int:
        """Return the time after which the node abandons the view at the latest."""
        return max(self.timeout_ms, self.binding_timeout_ms)

    def get_baseline_value(self, field: AnyHintField) -> object:
        return (
            getattr(self, field.baseline_name) if isinstance(field, NumberField) else field.baseline
        )

    def get_nodes(self, field: AnyHintField) -> tuple[int, ...]:
        """Return the nodes of a list field that are in force."""
        value = getattr(self, field.parameter)
        return () if value == field.baseline else value if isinstance(value, tuple) else (value,)

    def list_advised_fields(self) -> list[AnyHintField]:
        """Return the hint fields whose parameter in force differs from the baseline.

        Under a weakened guard, any advised batch limit also lifts the congestion window.
        """
        return [
            field
            for field in HINT_FIELDS
            if getattr(self, field.parameter) != self.get_baseline_value(field)
            or (field is BATCH_LIMIT and self.window_bytes != self.baseline_window_bytes)
        ]


class BlockHeader(Stored, frozen=True):
    digest: bytes
    parent_digest: bytes
    round: Integer
    height: Integer
    proposer: Integer
    nominee: Integer
    parent_round: Integer
    locked_round: Integer  # the highest QC round that the entry TC reports; 0 without a TC
    first_position: Integer
    command_count: Integer
    payload_bytes: Integer = UNKNOWN
    request_count: Integer = UNKNOWN
    parent_voter_count: Integer = UNKNOWN  # signers of the parent's QC
    is_full: bool = False  # the proposer's claim that a limit left a request out


class RequestSpan(Stored, frozen=True):
    """Adjacent requests of a block that form a hash chain, so `last_digest` identifies them all."""

    session: Integer
    first_sequence: Integer
    last_sequence: Integer
    command_count: Integer
    last_digest: bytes


class CommittedBlock(Stored, frozen=True, tag=4):
    """The node committed and executed a block. Value: the experiment time."""

    header: BlockHeader
    spans: tuple[RequestSpan, ...]
    state_digest: bytes
    results_root: bytes
    snapshot_digest: bytes = b""  # of the latest snapshot that the node took or installed


class LogSync(Stored, frozen=True, tag=5):
    """The runtime completed an fsync of the node's log. Value: 0."""

    voted_round: Integer  # the highest among the synced safety records; 0 if there is none
    payloads: tuple[BlockHeader, ...]
    proposed_round: Integer = 0  # 0 unless a record was written in the round of its proposal


class SentVote(Stored, frozen=True, tag=6):
    """The runtime released a vote. Value: 0."""

    round: Integer
    block_digest: bytes
    nominee: Integer


class Start(Stored, frozen=True, tag=7):
    """What the runtime recovered from the node's disk. Value: the experiment time."""

    disk_status: str
    voted_round: Integer
    snapshot_height: Integer
    block_digests: tuple[bytes, ...]
    proposed_round: Integer = 0


class RecordedEvent(Stored, frozen=True, tag=8):
    """A `TraceEvent` effect. Value: the experiment time; in whole seconds for a frequent kind."""

    kind: str
    value: Integer


FREQUENT_EVENT_KINDS = ("byzantine_action", "advised_peer", "timer_late")


class LostTail(Stored, frozen=True, tag=9):
    """Earlier unsynced records may be lost. Value: the bytes discarded, or NO_JOURNAL."""


NO_JOURNAL = -1


class Backlog(Stored, frozen=True, tag=10):
    """Precedes an evaluation with pending commands. Value: the observation's `backlog_count`."""


class PendingSince(Stored, frozen=True, tag=11):
    """Follows each `Backlog`. Value: the observation's time minus `oldest_pending_age_us`."""


class SentProposal(Stored, frozen=True, tag=12):
    """The runtime first released a header that the node signed. Value: 0."""

    round: Integer
    block_digest: bytes


class SentTimeout(Stored, frozen=True, tag=13):
    """The runtime first released a binding timeout for the view that `round` ends. Value: 0."""

    round: Integer


class Balance(Stored, frozen=True, tag=14):
    """Precedes a start, and an evaluation that charged the use. Value: its balance after that."""

    use: str


class SentPayload(Stored, frozen=True, tag=15):
    """A leader handed its proposal to the runtime for these relays only. Value: 0."""

    round: Integer
    relays: tuple[Integer, ...]
    parent_voters: bytes  # the bitmap of the signers of the parent's QC


class SelectedSource(Stored, frozen=True, tag=16):
    """Consensus selected its next peer to fetch from. Value: that peer."""

    voters: bytes  # the bitmap of the signers of the node's highest QC
    scope: Literal["cluster", "host-first", "host"]


class SentQuery(Stored, frozen=True, tag=17):
    """The runtime got a query for a payload, blocks or a snapshot chunk. Value: the recipient."""


class DeliveredWord(Stored, frozen=True, tag=18):
    """Follows the `Delivery` of a template. Value: the node's word; see `gact.core.hint_words`."""

    slot: _Slot


class AdvisedWord(Stored, frozen=True, tag=19):
    """Belongs to a template of the next `RecordedOutcome`. Value: the word that the guard used."""

    slot: _Slot
    hint_index: Annotated[int, Meta(ge=0, lt=2**31)]


class EffectiveWord(Stored, frozen=True, tag=20):
    """Value: a word with what is PER_NODE in the next `RecordedOutcome`.

    A `binding_timeout_ms` that is PER_NODE equals `timeout_ms`.
    """

    slot: _Slot


class SentPieces(Stored, frozen=True, tag=21):
    """A leader handed the runtime the pieces of its payload for these roots. Value: 0."""

    round: Integer
    roots: tuple[Integer, ...]
    parent_voters: bytes
    sent_count: Integer  # of the first attempt
    attempt: Integer
    is_packed: bool = False  # the signers of the parent QC come first in each group


class SentFinalizeVote(Stored, frozen=True, tag=22):
    """The runtime released a finalize vote. Value: the experiment time."""

    round: Integer
    block_digest: bytes


Entry = (
    Delivery
    | Arrival
    | Observation
    | RecordedOutcome
    | CommittedBlock
    | LogSync
    | SentVote
    | Start
    | RecordedEvent
    | LostTail
    | Backlog
    | PendingSince
    | SentProposal
    | SentTimeout
    | Balance
    | SentPayload
    | SelectedSource
    | SentQuery
    | DeliveredWord
    | AdvisedWord
    | EffectiveWord
    | SentPieces
    | SentFinalizeVote
)
WORD_TYPES = DeliveredWord, AdvisedWord, EffectiveWord
ENTRY_TYPES: tuple[type[Entry], ...] = get_args(Entry)
TAGS: dict[type, int] = {entry_type: tag for tag, entry_type in enumerate(ENTRY_TYPES)}
decode_entry: Callable[[bytes], Entry] = msgpack.Decoder(Entry).decode
