"""The rows of `gact log`. The trace has no command bytes, so they are rebuilt from the seed."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import count
from pathlib import Path

from msgspec import Struct

from gact.cli.rows import SelectedTrace, print_gap
from gact.errors import InputError, RunError
from gact.evidence.clients import get_evidence_path
from gact.evidence.entries import CommittedBlock
from gact.load.catalog import RequestCatalog
from gact.state.columns import read_commands
from gact.trace.histories import Lineage, NodeHistory
from gact.trace.kept_blocks import ChainBlock, build_chain_block, read_kept_blocks
from gact.trace.queries import select_commits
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
    lineage = _read_lineage(trace.directory)
    histories: defaultdict[int, NodeHistory] = defaultdict(NodeHistory)
    blocks: dict[bytes, ChainBlock] = {}  # all nodes share one object per digest
    for row_node, entry, time_us, epoch in select_commits(trace.segments, node):
        if (block := blocks.get(entry.header.digest)) is None:
            block = blocks[entry.header.digest] = build_chain_block(entry.header)
        histories[row_node].add_commit(block, epoch)
        yield row_node, entry, time_us
    for row_node, history in sorted(histories.items()):
        for description in history.iterate_warnings(lineage):
            print_gap(row_node, description)


def _read_lineage(directory: Path) -> Lineage:
    if not is_cluster_directory(directory):
        return Lineage()
    cluster = ClusterDirectory(directory)
    current_epoch = cluster.membership.epoch
    epochs = (epoch for epoch in cluster.list_epochs() if 0 < epoch <= current_epoch)
    is_recorded = all(read_kept_blocks(cluster.get_epoch_path(epoch)) for epoch in epochs)
    return Lineage(current_epoch, read_kept_blocks(cluster.epoch_path), not is_recorded)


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
