"""The rows of `gact log`. The trace has no command bytes, so they are rebuilt from the seed."""

import sys
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import count
from pathlib import Path

from msgspec import Struct

from gact.cli.rows import SelectedTrace, print_gap
from gact.errors import GactError, InputError, RunError
from gact.evidence.clients import get_evidence_path
from gact.evidence.entries import BlockHeader, CommittedBlock
from gact.load.catalog import RequestCatalog
from gact.report.formatting import escape_line
from gact.state.columns import read_commands
from gact.storage.checkpoints import CHECKPOINT_NAME, read_checkpoint
from gact.storage.disk import DiskDirectory
from gact.trace.histories import ChainBlock, EpochAnchor, NodeHistory
from gact.trace.queries import select_starts_and_commits
from gact.transport.membership import ClusterDirectory, is_cluster_directory


class BlockRow(Struct, gc=False):
    node: int
    height: int
    block_digest: str
    first_position: int
    command_count: int
    time_us: int
    round: int
    proposer: int
    state_digest: str


class CommandRow(Struct, gc=False):
    node: int
    height: int
    position: int
    session: int
    sequence: int  # of the request
    index: int  # in the request
    operation: str
    key: str  # hexadecimal
    value: str | None


def _iterate_commits(
    trace: SelectedTrace, node: int | None
) -> Iterator[tuple[int, CommittedBlock, int]]:
    """After the last commit, warn of each node's superseded and missing heights."""
    current_anchor, anchors = _read_anchors(trace.directory)
    histories: defaultdict[int, NodeHistory] = defaultdict(NodeHistory)
    blocks: dict[bytes, ChainBlock] = {}  # all nodes share one object per digest
    for row_node, entry, time_us in select_starts_and_commits(trace.segments, node):
        if isinstance(entry, CommittedBlock):
            if (block := blocks.get(entry.header.digest)) is None:
                block = blocks[entry.header.digest] = _convert_header(entry.header)
            histories[row_node].add_commit(block, anchors.get((block.digest,)))
            yield row_node, entry, time_us
        elif anchor := anchors.get(entry.block_digests):
            histories[row_node].start_epoch(anchor)
    for row_node, history in sorted(histories.items()):
        for description in history.iterate_warnings(current_anchor):
            print_gap(row_node, description)


def _convert_header(header: BlockHeader) -> ChainBlock:
    return ChainBlock(
        height=header.height,
        digest=header.digest,
        parent_digest=header.parent_digest,
        round=header.round,
        first_position=header.first_position,
        end_position=header.first_position + header.command_count,
    )


def _read_anchors(
    directory: Path,
) -> tuple[EpochAnchor | None, dict[tuple[bytes, ...], EpochAnchor]]:
    """Return the current epoch's anchor, and each epoch's by its first `Start.block_digests`.

    That tuple has only the digest of the anchor's child, which is the epoch's first commit.
    """
    if not is_cluster_directory(directory):
        return None, {}
    cluster, current_anchor = ClusterDirectory(directory), None
    anchors: dict[tuple[bytes, ...], EpochAnchor] = {}
    for epoch in range(1, cluster.membership.epoch + 1):
        path, stored = cluster.get_epoch_path(epoch) / CHECKPOINT_NAME, None
        with suppress(OSError, GactError):
            stored = read_checkpoint(DiskDirectory(path.parent)) if path.exists() else None
        if stored is not None:
            header, child = stored.checkpoint.offer.anchor, stored.checkpoint.offer.certified_header
            block = ChainBlock(
                height=header.height,
                digest=header.digest,
                parent_digest=header.parent_qc.block_digest,
                round=header.round,
                first_position=header.first_position,
                end_position=child.first_position,
            )
            anchors[child.digest,] = anchor = EpochAnchor(epoch, block)
            current_anchor = anchor if epoch == cluster.membership.epoch else None
        elif epoch == cluster.membership.epoch:
            message = f"warning: cannot read {path}, so superseded rows may not be reported"
            print(escape_line(message), file=sys.stderr)
    return current_anchor, anchors


def iterate_block_rows(trace: SelectedTrace, node: int | None) -> Iterator[BlockRow]:
    for row_node, block, time_us in _iterate_commits(trace, node):
        header = block.header
        yield BlockRow(
            node=row_node,
            height=header.height,
            block_digest=header.digest.hex(),
            first_position=header.first_position,
            command_count=header.command_count,
            time_us=time_us,
            round=header.round,
            proposer=header.proposer,
            state_digest=block.state_digest.hex(),
        )


def iterate_command_rows(trace: SelectedTrace, node: int | None) -> Iterator[CommandRow]:
    if not get_evidence_path(trace.directory).exists():
        raise InputError("--commands: only the commands of an experiment's load can be rebuilt")
    catalog = RequestCatalog(trace.directory, trace.spec)
    for row_node, block, _ in _iterate_commits(trace, node):
        height, positions = block.header.height, count(block.header.first_position)
        for span in block.spans:
            for sequence in range(span.first_sequence, span.last_sequence + 1):
                try:
                    commands = catalog.get_commands(span.session, sequence)
                except KeyError:
                    raise RunError(
                        f"height {height}: "
                        f"no client sent request {sequence} of session {span.session}"
                    ) from None
                for index, (key, value) in enumerate(read_commands(commands)):
                    yield CommandRow(
                        node=row_node,
                        height=height,
                        position=next(positions),
                        session=span.session,
                        sequence=sequence,
                        index=index,
                        operation="get" if value is None else "put",
                        key=key.hex(),
                        value=None if value is None else value.hex(),
                    )
