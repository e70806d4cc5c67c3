"""The effects whose contents a runtime interprets. `gact.core.effects` has the rest."""

from gact.core.effects import BaseTransmission, Effect
from gact.core.environment import MessageTable
from gact.replication.messages.blocks import Proposal
from gact.replication.records import Checkpoint, SafetyRecord
from gact.state.digests import ExecutionDigests


class Resend(BaseTransmission, frozen=True):
    """Send a retained message again as it arrived, with its first sender's signatures."""

    destination: int
    table: MessageTable
    index: int


class SaveCheckpoint(Effect, frozen=True):
    """Store both values atomically; unless `sync` is set, this may finish in the background.

    After that, storage may delete the safety records that precede this effect, and the proposals
    at or below the snapshot's height. `sync` holds later messages back as in `Persist`.
    """

    checkpoint: Checkpoint
    safety: SafetyRecord
    sync: bool
    replaces_votes: bool = False  # a fetched snapshot does; a standing node first copies its log


class ModelledDecoding(Effect, frozen=True):
    """Asks the simulator for the time that a live node takes to restore `proposal` from pieces."""

    proposal: Proposal
    has_parity: int  # a local flag


class Commit(Effect, frozen=True):
    """A block was committed and executed. Recovery from the log repeats earlier heights."""

    proposal: Proposal
    execution: ExecutionDigests
    spans: bytes = b""  # see `iterate_spans`
