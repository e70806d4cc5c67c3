"""Bounds the read results of a block, which every node hashes in one step.

A leader keeps within the bound, and a voter refuses a block above it. It is no condition of a
block's validity, because stored blocks exceed it.
"""

import numpy as np

from gact.arrays import IntArray
from gact.core.config import MAX_BLOCK_RESULT_BYTES, MAX_RESULT_BYTES, ClusterConfig
from gact.replication.block_tree import BlockTree
from gact.replication.blocks import Block
from gact.state import request_row
from gact.state.commands import NO_VALUE
from gact.state.key_index import KeyIndex
from gact.state.requests import RequestTable


def limit_results(
    config: ClusterConfig,
    tree: BlockTree,
    parent: Block,
    batch: RequestTable,
    session_order: IntArray,
) -> RequestTable:
    """Return `batch` without each session whose results do not fit after those before it."""
    if _is_small(config, batch):
        return batch
    sizes_bytes = _bound_session_results(config, tree, parent, batch)
    free_bytes, is_admitted = MAX_BLOCK_RESULT_BYTES, np.zeros(len(sizes_bytes), np.bool_)
    for session in session_order.tolist():
        if (size_bytes := sizes_bytes.item(session)) <= free_bytes:
            free_bytes, is_admitted[session] = free_bytes - size_bytes, True
    return batch.select_rows(is_admitted[batch.rows[:, request_row.SESSION]].nonzero()[0])


def has_bounded_results(
    config: ClusterConfig, tree: BlockTree, parent: Block, batch: RequestTable
) -> bool:
    """A node that has committed at least as much as the leader computes no higher bound."""
    return _is_small(config, batch) or bool(
        _bound_session_results(config, tree, parent, batch).sum() <= MAX_BLOCK_RESULT_BYTES
    )


def _is_small(config: ClusterConfig, batch: RequestTable) -> bool:
    """Return whether the results fit at any lengths of the values, so that no key is looked up."""
    value_bytes = config.max_value_bytes or config.max_run_bytes
    if batch.sum_column(request_row.GET_COUNT) * value_bytes <= MAX_BLOCK_RESULT_BYTES:
        return True
    readers = batch.rows[batch.rows[:, request_row.GET_COUNT] != 0, request_row.SESSION]
    return len(set(readers.tolist())) * MAX_RESULT_BYTES <= MAX_BLOCK_RESULT_BYTES


def _bound_session_results(
    config: ClusterConfig, tree: BlockTree, parent: Block, batch: RequestTable
) -> IntArray:
    sessions = batch.rows[:, request_row.SESSION].repeat(batch.rows[:, request_row.COMMAND_COUNT])
    lengths = _bound_result_lengths(tree, parent, batch)
    sizes_bytes = np.bincount(sessions, lengths, config.session_count).astype(np.int64)
    return sizes_bytes.clip(max=MAX_RESULT_BYTES)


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
