"""What a node asks of its runtime. The runtime performs the effects in order."""

from typing import Literal

from gact.consensus.messages import Message, Proposal
from gact.consensus.records import Checkpoint, LogRecord, SafetyRecord
from gact.core.effects import Effect
from gact.core.environment import MessageTable
from gact.state.digests import ExecutionDigests


class _Transmission(Effect, frozen=True, kw_only=True):
    """Delivery is best-effort. Destinations may be local integers."""

    recipients: frozenset[int] | None = None  # if set, no other address gets a copy


class Send(_Transmission, frozen=True):
    """To a node, the sender included, or to a session's address."""

    destination: int
    message: Message


class Multicast(_Transmission, frozen=True):
    destinations: tuple[int, ...]
    message: Message


class Broadcast(_Transmission, frozen=True):
    """To every other node."""

    message: Message


class Relay(_Transmission, frozen=True):
    """To the nodes `members[start:stop]`, other than the sender and `source`."""

    members: tuple[int, ...]
    start: int
    stop: int
    source: int
    message: Message


Transmission = Send | Multicast | Broadcast | Relay


class Resend(_Transmission, frozen=True):
    """Send a retained message again as it arrived, with its first sender's signatures."""

    destination: int
    table: MessageTable
    index: int


class Persist(Effect, frozen=True):
    """Append to the log.

    With `sync`, no later message, of this event or a later one, leaves the node (or returns to
    it) until this record and all earlier ones are on stable storage.
    """

    record: LogRecord
    sync: bool


class SaveCheckpoint(Effect, frozen=True):
    """Store both values atomically; unless `sync` is set, this may finish in the background.

    After that, storage may delete the safety records that precede this effect, and the proposals
    at or below the snapshot's height. `sync` holds later messages back as in `Persist`.
    """

    checkpoint: Checkpoint
    safety: SafetyRecord
    sync: bool


class MarkRejoined(Effect, frozen=True):
    """Record that the disk is intact again. A synced `Persist` precedes this effect."""


class Commit(Effect, frozen=True):
    """A block was committed and executed. Recovery from the log repeats earlier heights."""

    proposal: Proposal
    execution: ExecutionDigests
    spans: bytes = b""  # see `iterate_spans`


MilestoneKind = Literal[
    "started",  # value: the committed height recovered from the disk
    "caught_up",  # value: the committed height; the restart query is answered and no block lacks
    "rejoined",  # value: the round; a rolled-back or lost disk no longer counts toward f
    "snapshot_installed",  # value: the height, from which commits continue
    "view_change",  # value: the view that ended in a timeout certificate
    "signalled",  # value: the round in which a shortened timeout expired
    "byzantine_action",  # value: the index of the [[byzantine]] entry that changed this event
    "timer_late",  # value: a bound in ms on how long after the deadline this event ran
    "advised_peer",  # value: a peer that the node used because `parameters.peers` has it
    "node_banned",  # value: the node that provably signed an invalid share
    "commit_conflict",  # value: the height of a committed block that does not extend the log
]


class Milestone(Effect, frozen=True):
    """A rare event, for the evidence."""

    kind: MilestoneKind
    value: int


class OptionalMilestone(Effect, frozen=True):
    """The `Milestone` of `values[index]`, or none if the local integer `index` is `len(values)`."""

    kind: MilestoneKind
    values: tuple[int, ...]
    index: int
