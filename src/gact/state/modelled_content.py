"""The simulator's `ContentScheme`. It covers the same bytes as `ExactContent`, in kernels.

A digest is a 64-bit hash, padded with zeros, and a signature is a hash of the digest under the
session's key. Both expose any alteration, but neither resists a search for collisions, which no
simulated node makes. See journal/request-tables.md.
"""

from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, cast

import numpy as np

from gact.arrays import IntArray
from gact.core.environment import Signer
from gact.crypto.hashing import DIGEST_BYTES, hash_fields
from gact.native.loader import KernelModule
from gact.state.commands import Request
from gact.state.content import SignatureCheck, count_levels
from gact.state.heads import HEAD_BYTES
from gact.state.requests import RequestTable, describe_requests

if TYPE_CHECKING:
    from gact.state import content_kernels as kernels
else:
    kernels = KernelModule("gact.state.content_kernels")

_PADDING = bytes(DIGEST_BYTES - 8)


class ModelledContent:
    def __init__(self, cluster_id: bytes) -> None:
        self._key = int.from_bytes(hash_fields("session-keys", cluster_id)[:7], "little")

    def tabulate_requests(self, requests: Sequence[Request]) -> RequestTable:
        if type(requests) is RequestTable:
            return requests
        table = describe_requests(requests)
        kernels.hash_requests(table.rows, len(requests))
        return table

    def export_requests(self, requests: RequestTable) -> tuple[Request, ...]:
        """Simulated members share memory, so a message holds the table itself."""
        return cast(tuple[Request, ...], requests)

    def sign_requests(
        self, requests: RequestTable, tails: IntArray, get_signer: Callable[[int], Signer] | None
    ) -> RequestTable:
        kernels.sign_requests(requests.rows, len(requests.rows), tails, self._key)
        return requests

    def find_forged_request(
        self, requests: RequestTable, indexes: IntArray, check_requests: SignatureCheck
    ) -> int:
        return kernels.find_forged_request(requests.rows, indexes, len(indexes), self._key)

    def hash_payload(self, requests: RequestTable) -> bytes:
        word = kernels.hash_payload(requests.rows, len(requests.rows))
        return word.to_bytes(8, "little", signed=True) + _PADDING

    def hash_heads(self, heads: bytes) -> bytes:
        leaves = np.zeros((len(heads) // HEAD_BYTES, 4), np.int64)
        kernels.hash_heads(heads, len(leaves), leaves)
        return leaves.tobytes()

    def build_tree(self, leaves: bytes) -> bytes:
        count = len(leaves) // DIGEST_BYTES
        nodes = np.zeros((2 * (count + count.bit_length()), 4), np.int64)
        return nodes[: kernels.build_tree(leaves, count, nodes)].tobytes()

    def verify_paths(
        self, leaf_count: int, indexes: IntArray, leaves: bytes, paths: bytes, root: bytes
    ) -> bool:
        if len(root) != DIGEST_BYTES or len(paths) % DIGEST_BYTES:
            return False
        level = indexes.copy(), len(indexes), np.frombuffer(bytearray(leaves), np.int64)
        siblings = paths, len(paths) // DIGEST_BYTES
        return bool(kernels.verify_paths(*level, *siblings, count_levels(leaf_count), root))

    def hash_results(
        self, rows: IntArray, read_counts: bytes, value_lengths: bytes, values: bytes
    ) -> None:
        kernels.hash_results(rows, len(rows), read_counts, value_lengths, values)

    def hash_reads(self, sizes: IntArray, value_lengths: bytes, values: bytes) -> IntArray:
        digests = np.empty(len(sizes), np.int64)
        kernels.hash_reads(sizes, len(sizes), value_lengths, values, digests)
        return digests
