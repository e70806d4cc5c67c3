"""The blocks of earlier epochs that an epoch of a standing cluster descends from.

epochs/E/kept-blocks.json   a `_KeptBlocks`; absent if version 0.2.0 created the epoch
"""

from contextlib import suppress
from pathlib import Path
from typing import ClassVar

from msgspec import Struct

from gact.errors import GactError
from gact.evidence.documents import SealedDocument, read_document, write_document
from gact.evidence.entries import BlockHeader
from gact.replication.messages.blocks import Header

KEPT_BLOCKS_FILE = "kept-blocks.json"


class ChainBlock(Struct, frozen=True, gc=False):
    height: int
    digest: bytes
    parent_digest: bytes
    round: int
    first_position: int
    end_position: int


BlocksByEpoch = dict[int, list[ChainBlock]]
"""For each epoch that a recovery has read, the end of the kept chain, from a committed parent on.

An absent epoch above the lowest one was discarded entirely.
"""


class _KeptBlocks(SealedDocument, kw_only=True):
    FIRST_SEALED_VERSION: ClassVar[int] = 1

    blocks_by_epoch: BlocksByEpoch


def build_chain_block(header: BlockHeader | Header) -> ChainBlock:
    return ChainBlock(
        height=header.height,
        digest=header.digest,
        parent_digest=(
            header.parent_qc.block_digest if isinstance(header, Header) else header.parent_digest
        ),
        round=header.round,
        first_position=header.first_position,
        end_position=header.first_position + header.command_count,
    )


def write_kept_blocks(epoch_path: Path, blocks_by_epoch: BlocksByEpoch) -> None:
    write_document(epoch_path / KEPT_BLOCKS_FILE, _KeptBlocks(blocks_by_epoch=blocks_by_epoch))


def read_kept_blocks(epoch_path: Path) -> BlocksByEpoch:
    """The result is empty if the file is missing or damaged."""
    with suppress(GactError):
        return read_document(epoch_path / KEPT_BLOCKS_FILE, _KeptBlocks).blocks_by_epoch
    return {}
