"""The large contents of inputs: recording removes them, and replay restores them."""

from abc import ABC, abstractmethod
from pathlib import Path

from msgspec.structs import replace

from gact.replication.messages.blocks import Proposal
from gact.replication.messages.clients import Forward, Submit
from gact.replication.messages.payloads import PayloadResponse, Piece
from gact.replication.messages.sync import ChunkResponse, SyncResponse
from gact.replication.messages.unions import Encapsulated, Message
from gact.replication.records import RecoveredState

CHUNK_DIRECTORY = "inputs"


def get_chunk_path(run_directory: Path, digest: bytes) -> Path:
    """Snapshot chunks are named by digest, so that all nodes of a host share one copy."""
    return run_directory / CHUNK_DIRECTORY / f"{digest.hex()}.chunk"


class ContentMapper(ABC):
    """Visits the contents in one fixed order, and builds a copy with the replacements."""

    @abstractmethod
    def map_proposal(self, proposal: Proposal) -> Proposal: ...

    @abstractmethod
    def map_piece(self, piece: Piece) -> Piece: ...

    @abstractmethod
    def map_submit(self, submit: Submit) -> Submit: ...

    @abstractmethod
    def map_forward(self, forward: Forward) -> Forward: ...

    @abstractmethod
    def map_chunk(self, chunk: bytes) -> bytes: ...

    def map_message(self, message: Message) -> Message:
        """Return `message` itself if it has no large content."""
        match message:
            case Proposal():
                return self.map_proposal(message)
            case Piece():
                return self.map_piece(message)
            case Submit():
                return self.map_submit(message)
            case Forward():
                return self.map_forward(message)
            case PayloadResponse():
                return replace(message, proposal=self.map_proposal(message.proposal))
            case SyncResponse():
                return replace(message, proposals=tuple(map(self.map_proposal, message.proposals)))
            case ChunkResponse():
                return replace(message, chunk=self.map_chunk(message.chunk))
            case Encapsulated():
                return replace(message, message=self.map_message(message.message))
        return message

    def map_recovered_state(self, recovered: RecoveredState) -> RecoveredState:
        checkpoint = recovered.checkpoint
        if checkpoint is not None:
            chunks = tuple(map(self.map_chunk, checkpoint.snapshot.chunks))
            checkpoint = replace(checkpoint, snapshot=replace(checkpoint.snapshot, chunks=chunks))
        records = tuple(
            self.map_proposal(record) if isinstance(record, Proposal) else record
            for record in recovered.records
        )
        return replace(recovered, checkpoint=checkpoint, records=records)
