"""Bounds the read results of a leader's block, which every node hashes in one step.

It is no voting rule: a voter has not executed the block's ancestors, and stored blocks exceed it.
"""

import numpy as np

from gact.arrays import IntArray
from gact.consensus.block_tree import BlockTree
from gact.consensus.blocks import Block
from gact.core.config import MAX_RESULT_BYTES
from gact.state import request_row
from gact.state.commands import NO_VALUE
from gact.state.key_index import KeyIndex
from gact.state.requests import RequestTable

MAX_BLOCK_RESULT_BYTES = 8 * MAX_RESULT_BYTES


def limit_results(
    tree: BlockTree, parent: Block, batch: RequestTable, session_order: IntArray
) -> RequestTable:
    """Return `batch` without each session whose results do not fit after those before it."""
    sessions = batch.rows[:, request_row.SESSION]
    reader_count = len(np.unique(sessions[batch.rows[:, request_row.HAS_GETS] != 0]))
    if reader_count * MAX_RESULT_BYTES <= MAX_BLOCK_RESULT_BYTES:
        return batch
    command_sessions = sessions.repeat(batch.rows[:, request_row.COMMAND_COUNT])
    lengths = _bound_result_lengths(tree, parent, batch)
    sizes_bytes = np.bincount(command_sessions, lengths, session_order.max() + 1)
    free_bytes, is_admitted = MAX_BLOCK_RESULT_BYTES, np.zeros(len(sizes_bytes), np.bool_)
    for session in session_order.tolist():
        if (size_bytes := min(sizes_bytes.item(session), MAX_RESULT_BYTES)) <= free_bytes:
            free_bytes, is_admitted[session] = free_bytes - size_bytes, True
    return batch.select_rows(is_admitted[sessions].nonzero()[0])


def _bound_result_lengths(tree: BlockTree, parent: Block, batch: RequestTable) -> IntArray:
    """Return 0 for each put, and for each get its key's longest committed or pending value."""
    tables = [*(block.requests for block in tree.list_uncommitted(parent)), batch]
    index = KeyIndex()
    ids = np.concatenate([index.resolve_ids(table) for table in tables])
    column = b"".join([request.commands.value_lengths for table in tables for request in table])
    value_lengths = np.frombuffer(column, "<u4").astype(np.int64)
    is_get, pending_lengths = value_lengths == NO_VALUE, np.zeros(index.id_count, np.int64)
    np.maximum.at(pending_lengths, ids[~is_get], value_lengths[~is_get])
    stored_lengths = tree.executed[-1].state.find_value_lengths(batch)
    own = slice(len(ids) - len(stored_lengths), None)
    return np.where(is_get[own], np.maximum(stored_lengths, pending_lengths[ids[own]]), 0)
