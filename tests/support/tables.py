"""Request and result tables from and to plain values."""

import numpy as np

from gact.crypto.hashing import ZERO_DIGEST
from gact.state.columns import build_commands
from gact.state.commands import Request
from gact.state.exact_content import ExactContent
from gact.state.modelled_content import ModelledContent
from gact.state.results import iterate_entries

CLUSTER_ID = bytes(32)
EXACT, MODELLED = ExactContent(CLUSTER_ID), ModelledContent(CLUSTER_ID)


def build_request(session, sequence, commands):
    """Return an unsigned request. `commands` are columns, or pairs of a key and a value."""
    columns = build_commands(commands) if isinstance(commands, list) else commands
    return Request(session, sequence, ZERO_DIGEST, 0, columns, b"")


def list_entries(table):
    return [entry for _, entry, *_ in iterate_entries(table)]


def prove_session(state, session, first_sequence):
    """Return the proof of one session's results from `first_sequence` on, or None."""
    first_sequences = np.zeros(state.results.session_count, np.int64)
    first_sequences[session] = first_sequence
    (proof,) = state.results.select_results(first_sequences).prove_entries() or [None]
    return proof
