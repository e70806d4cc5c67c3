"""What a node asks of its runtime. The runtime performs the effects in order."""

from typing import Any, Literal

from msgspec import Struct

Counters = tuple[tuple[str, int], ...]
LOST_COUNTERS: Counters = (("lost", 1),)  # in place of those of a signing record that is gone
# The protocol defines these. An effect only carries them.
Message = Any
LogRecord = Any


class Effect(Struct, frozen=True, gc=False):
    """Base class. The guard's `Decision` is an effect too."""


class BaseTransmission(Effect, frozen=True, kw_only=True):
    """Delivery is best-effort. Destinations may be local integers."""

    recipients: frozenset[int] | None = None  # if set, no other address gets a copy


class Send(BaseTransmission, frozen=True):
    """To a node, the sender included, or to a session's address."""

    destination: int
    message: Message


class Multicast(BaseTransmission, frozen=True):
    destinations: tuple[int, ...]
    message: Message


class Broadcast(BaseTransmission, frozen=True):
    """To every other node."""

    message: Message


class Relay(BaseTransmission, frozen=True):
    """To the nodes `members[start:stop]`, other than the sender and `source`."""

    members: tuple[int, ...]
    start: int
    stop: int
    source: int
    message: Message


Transmission = Send | Multicast | Broadcast | Relay


class Persist(Effect, frozen=True):
    """Append to the log.

    With `sync`, no later message, of this event or a later one, leaves the node (or returns to
    it) until this record and all earlier ones are on stable storage.
    """

    record: LogRecord
    sync: bool


class MarkRejoined(Effect, frozen=True):
    """Record that the disk is intact again. A synced `Persist` precedes this effect."""


class SaveConflict(Effect, frozen=True):
    """Keep the node stopped at each later start. It holds later messages back as a sync does."""

    finding: str


class ExitProcess(Effect, frozen=True):
    """The stopped node has nothing more to send. In an experiment, its process stays idle."""


class SaveCounters(Effect, frozen=True):
    """Replace the node's stored counters. The write starts at once and holds no message back.

    They stay out of the log, whose records are equal on all nodes.
    """

    counters: Counters


TraceEventKind = Literal[
    "started",  # value: the committed height recovered from the disk
    "caught_up",  # value: the committed height; the restart query is answered and no block lacks
    "rejoined",  # value: the round; a rolled-back or lost disk no longer counts toward f
    "snapshot_installed",  # value: the height, from which commits continue
    "view_change",  # value: the view that ended in a timeout certificate
    "signalled",  # value: the round in which a shortened timeout expired
    "abstained",  # value: a view in which the node tells the others that it signs no vote
    "notice_extended",  # value: the view after those, if the node sends notices although it votes
    "leader_silent",  # value: an upcoming baseline leader that has not answered a probe
    "silence_ended",  # value: that node, which has answered or voted, or whose probes start anew
    "leader_suspected",  # value: the view whose baseline leader the node signals or votes against
    "heartbeat",  # value: a round whose timer a late vote or a repeated header has restarted
    "byzantine_action",  # value: the index of the [[byzantine]] entry that changed this event
    "timer_late",  # value: a bound in ms on how long after the deadline this event ran
    "advised_peer",  # value: a relay that the node used because `parameters.peers` has it
    "node_banned",  # value: the node that provably signed an invalid share
    "commit_conflict",  # value: the height of a committed block that does not extend the log
    "stopped",  # value: the committed height; the node has proof of more than f faulty nodes
]


class TraceEvent(Effect, frozen=True):
    """A rare event, for the evidence."""

    kind: TraceEventKind
    value: int


class SourceSelection(Effect, frozen=True):
    """For the evidence: a peer to fetch from, with the inputs of the baseline's selection."""

    peer: int  # a local integer
    voters: bytes  # the bitmap of the signers of the highest QC
    scope: Literal["cluster", "host-first", "host"]  # "host" does not advance the rotation
