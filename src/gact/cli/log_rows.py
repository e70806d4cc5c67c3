"""The rows of `gact log`. The trace has no command bytes, so they are rebuilt from the seed."""

import sys
from collections.abc import Iterator
from itertools import count

from msgspec import Struct

from gact.cli.rows import SelectedTrace
from gact.errors import InputError, RunError
from gact.evidence.clients import get_evidence_path
from gact.evidence.entries import CommittedBlock
from gact.load.catalog import RequestCatalog
from gact.state.columns import read_commands
from gact.trace.queries import select_commits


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
    """Warn wherever a node's heights are not consecutive."""
    last_heights: dict[int, int] = {}
    for row_node, block, time_us in select_commits(trace.segments, node):
        height = block.header.height
        last_height = last_heights.get(row_node, height - 1)
        last_heights[row_node] = height
        if height != last_height + 1:
            description = (
                f"heights {last_height + 1} to {height - 1} have no row, as after a snapshot"
                if height > last_height
                else f"the earlier rows of heights {height} to {last_height} are superseded, as "
                "after a restore or a lost disk"
            )
            print(f"warning: node {row_node}: {description}", file=sys.stderr)
        yield row_node, block, time_us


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
