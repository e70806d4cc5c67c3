"""The `ContentScheme` of live nodes. Stored blocks and snapshots depend on each of its digests."""

import struct
from collections.abc import Callable, Sequence

import numpy as np
from blake3 import blake3

from gact.arrays import IntArray
from gact.core.environment import Signer
from gact.core.record_cache import RecordCache
from gact.crypto.hashing import DIGEST_BYTES, hash_fields
from gact.crypto.merkle import MerkleTree, compute_common_root
from gact.state import head_row, request_row, result_row
from gact.state.commands import (
    Request,
    build_request_statement,
    hash_payload,
    hash_request,
    hash_session_head,
)
from gact.state.content import SignatureCheck, count_levels
from gact.state.heads import iterate_heads
from gact.state.requests import RequestTable, describe_requests, read_columns
from gact.state.results import ResultTable, iterate_entries

_DIGESTS = RecordCache[bytes]("digest")  # fills `Request.digest`


class ExactContent:
    def __init__(self, cluster_id: bytes) -> None:
        self._cluster_id = cluster_id

    def tabulate_requests(self, requests: Sequence[Request]) -> RequestTable:
        table = describe_requests(requests)
        table.rows[:, request_row.DIGEST :] = _view_digests([item.digest for item in requests])
        return table

    def export_requests(self, requests: RequestTable) -> tuple[Request, ...]:
        return tuple(requests.owners)

    def sign_requests(
        self, requests: RequestTable, tails: IntArray, get_signer: Callable[[int], Signer] | None
    ) -> RequestTable:
        rows, signed, digests = requests.rows, [], []
        links: dict[int, tuple[int, bytes]] = {}
        for row, owner in zip(rows.tolist(), requests.owners, strict=True):
            session, stamp, _, nonce = row[: request_row.OWNER_NONCE + 1]
            if session not in links:
                ((_, head),) = iterate_heads(tails[session].tobytes())
                links[session] = head.sequence, head.request_digest
            sequence, previous_digest = links[session]
            fields = session, sequence + 1, previous_digest, nonce, read_columns(row, owner)
            digests.append(digest := hash_request(*fields, stamp))
            links[session] = sequence + 1, digest
            if get_signer is not None:
                statement = build_request_statement(self._cluster_id, digest)
                signed.append(Request(*fields, get_signer(session).sign(statement), stamp))
                _DIGESTS.store_value(signed[-1], digest)
        for session, (sequence, digest) in links.items():
            tails[session, head_row.SEQUENCE :] = sequence, *struct.unpack("4q", digest)
        if get_signer is None:
            rows[:, request_row.DIGEST :] = _view_digests(digests)
            return requests
        table = self.tabulate_requests(signed)
        table.rows[:, request_row.SCHEDULED_US] = rows[:, request_row.SCHEDULED_US]
        return table

    def find_forged_request(
        self, requests: RequestTable, indexes: IntArray, check_requests: SignatureCheck
    ) -> int:
        position = check_requests(requests.owners.take(indexes).tolist())
        return position if position < 0 else indexes.item(position)

    def hash_payload(self, requests: RequestTable) -> bytes:
        return hash_payload(self.export_requests(requests))

    def hash_heads(self, heads: bytes) -> bytes:
        return b"".join([hash_session_head(*item) for item in iterate_heads(heads)])

    def build_tree(self, leaves: bytes) -> bytes:
        return MerkleTree(_split_bytes(leaves, DIGEST_BYTES)).join_levels()

    def verify_paths(
        self, leaf_count: int, indexes: IntArray, leaves: bytes, paths: bytes, root: bytes
    ) -> bool:
        nodes = dict(zip(indexes.tolist(), _split_bytes(leaves, DIGEST_BYTES), strict=True))
        siblings = _split_bytes(paths, DIGEST_BYTES)
        is_unique = len(nodes) == len(indexes)
        return is_unique and compute_common_root(nodes, count_levels(leaf_count), siblings) == root

    def hash_results(
        self, rows: IntArray, read_counts: bytes, value_lengths: bytes, values: bytes
    ) -> None:
        columns, previous_session, chain = [], -1, b""
        table = ResultTable(rows.tobytes(), read_counts, value_lengths, values)
        for session, entry, digest, previous_chain, _ in iterate_entries(table):
            if entry.read_counts:
                digest = hash_fields("result-entry", entry)
            if session == previous_session:
                previous_chain = chain
            previous_session, chain = session, hash_fields("result-chain", previous_chain, digest)
            columns += [digest, previous_chain, chain]
        rows[:, result_row.DIGEST :] = _view_digests(columns).reshape(len(rows), 12)

    def hash_reads(self, sizes: IntArray, value_lengths: bytes, values: bytes) -> IntArray:
        digests, length_end, value_end = [], 0, 0
        for result_count, value_bytes in sizes.tolist():
            hasher = blake3(values[value_end : (value_end := value_end + value_bytes)])
            hasher.update(value_lengths[length_end : (length_end := length_end + 4 * result_count)])
            digests.append(int.from_bytes(hasher.digest(6), "little"))
        return np.array(digests, np.int64)


def _view_digests(digests: list[bytes]) -> IntArray:
    return np.ndarray((len(digests), 4), np.int64, b"".join(digests))


def _split_bytes(data: bytes, size_bytes: int) -> list[bytes]:
    return [data[start : start + size_bytes] for start in range(0, len(data), size_bytes)]
