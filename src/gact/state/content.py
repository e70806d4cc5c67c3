"""How requests, heads and results are hashed and signed: a table at a time."""

from collections.abc import Callable, Sequence
from typing import Protocol

import numpy as np

from gact.arrays import IntArray
from gact.core.environment import Signer
from gact.crypto.hashing import DIGEST_BYTES
from gact.state.commands import Request
from gact.state.compiled import request_kernels
from gact.state.requests import RequestTable

SignatureCheck = Callable[[list[Request]], int]
"""Returns the index of the first request with an invalid signature, or -1."""


class ContentScheme(Protocol):
    """Live nodes use BLAKE3 and real signatures. The simulator models both in kernels."""

    def tabulate_requests(self, requests: Sequence[Request]) -> RequestTable:
        """Return the rows of any `requests`, with their digests."""

    def export_requests(self, requests: RequestTable) -> tuple[Request, ...]:
        """Return the value of a message's field, which `tabulate_requests` accepts."""

    def sign_requests(
        self, requests: RequestTable, tails: IntArray, get_signer: Callable[[int], Signer] | None
    ) -> RequestTable:
        """Return the unsigned `requests`, which it may change, as the next of their sessions.

        It advances `tails`, a `head_row` per session. Without `get_signer`, only the
        result's DIGEST is meaningful.
        """

    def find_forged_request(
        self, requests: RequestTable, indexes: IntArray, check_requests: SignatureCheck
    ) -> int:
        """Return the first of `indexes` whose signature is invalid, or -1."""

    def hash_payload(self, requests: RequestTable) -> bytes: ...

    def hash_heads(self, heads: bytes) -> bytes:
        """Return the leaf of each `head_row`."""

    def build_tree(self, leaves: bytes) -> bytes:
        """Return the levels of a Merkle tree, each padded to an even length, and then its root."""

    def verify_paths(
        self, leaf_count: int, indexes: IntArray, leaves: bytes, paths: bytes, root: bytes
    ) -> bool:
        """Return whether `paths`, as from `list_paths`, prove each of `leaves` at its index."""

    def hash_results(
        self, rows: IntArray, read_counts: bytes, value_lengths: bytes, values: bytes
    ) -> None:
        """Set the DIGEST of each `result_row` that has content, and each CHAIN.

        A row that follows one of its own session continues that row's chain.
        """

    def hash_reads(self, sizes: IntArray, value_lengths: bytes, values: bytes) -> IntArray:
        """Return a 48-bit digest for each row of `sizes`: a result count and a byte count."""


def get_root(tree: bytes) -> bytes:
    return tree[-DIGEST_BYTES:]


def count_levels(leaf_count: int) -> int:
    """Return the number of levels below the root."""
    return (leaf_count - 1).bit_length()


def list_paths(tree: bytes, leaf_count: int, indexes: IntArray) -> bytes:
    """Return, level by level, the siblings that the leaves at the ascending `indexes` lack."""
    siblings = np.empty(4 * len(indexes) * count_levels(leaf_count), np.int64)
    count = request_kernels.copy_siblings(tree, leaf_count, indexes.copy(), len(indexes), siblings)
    return siblings[:count].tobytes()
