"""Encodes an observation as the JSON line that docs/reference/advice.md describes."""

from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np
from msgspec import Raw
from msgspec.structs import asdict

from gact.advisors.calls import report_kernels as fields
from gact.advisors.hosting import json_kernels
from gact.advisors.hosting.json_kernels import MAX_INTEGER_BYTES
from gact.advisors.observation import NodeReports, Observation
from gact.arrays import IntArray
from gact.native.loader import KernelModule

_KERNELS = KernelModule(json_kernels.__name__)
_BRACKET_BYTES = 3  # with a comma


def encode_observation(observation: Observation) -> bytes:
    """`nodes` is the last key."""
    document = asdict(observation)
    document["voters"] = _encode_members(observation.voters)
    document["block_session_counts"] = list(observation.block_session_counts)
    document["live_nodes"] = _encode_members(observation.live_nodes)
    document["nodes"] = _encode_nodes(observation.nodes)
    return msgspec.json.encode(document)


def _encode_nodes(reports: NodeReports) -> dict[str, Raw]:
    table = reports.table
    (nodes,) = (table[fields.ROUND] != fields.ABSENT).nonzero()
    if len(nodes) < table.shape[1]:
        table = table.take(nodes, axis=1)
    codes = table[fields.VERDICT]
    verdicts = {code: reports.decoded[code] for code in np.bincount(codes).nonzero()[0].tolist()}
    peers, delays_us = NodeReports(table, reports.decoded).decode_peer_delays()
    delay_bytes = 2 * (MAX_INTEGER_BYTES + _BRACKET_BYTES) * peers.size
    return {
        "node": _encode_integers(nodes),
        "round": _encode_integers(table[fields.ROUND]),
        "mode": _encode_values(table[fields.IS_BASELINE], {0: "advised", 1: "baseline"}),
        "previous_round_us": _encode_integers(table[fields.ROUND_TIME]),
        "backlog_count": _encode_integers(table[fields.BACKLOG]),
        "oldest_pending_age_us": _encode_integers(table[fields.PENDING_AGE]),
        "min_timeout_ms": _encode_integers(table[fields.MIN_TIMEOUT]),
        "min_batch_limit": _encode_integers(table[fields.MIN_BATCH_LIMIT]),
        "last_verdict": _encode_values(codes, {code: item[0] for code, item in verdicts.items()}),
        "last_rules": _encode_values(codes, {code: item[1] for code, item in verdicts.items()}),
        "peer_delays_us": _run_kernel(
            _KERNELS.write_pairs, delay_bytes, peers, delays_us, *peers.shape
        ),
    }


def _encode_integers(values: IntArray) -> Raw:
    count = len(values)
    return _run_kernel(_KERNELS.write_integers, count * MAX_INTEGER_BYTES, values, count)


def _encode_members(bitmap: bytes) -> Raw:
    count = 8 * len(bitmap)
    return _run_kernel(_KERNELS.write_members, count * MAX_INTEGER_BYTES, bitmap, count)


def _encode_values(codes: IntArray, values_by_code: dict[int, Any]) -> Raw:
    spans = np.empty((max(values_by_code) + 1, 2), np.int64)
    texts, max_text_bytes = bytearray(), 0
    for code, value in values_by_code.items():
        text = msgspec.json.encode(value)
        spans[code] = len(texts), len(texts) + len(text)
        texts += text
        max_text_bytes = max(max_text_bytes, len(text))
    item_bytes = len(codes) * (max_text_bytes + 1)
    return _run_kernel(_KERNELS.write_texts, item_bytes, codes, len(codes), bytes(texts), spans)


def _run_kernel(kernel: Callable[..., int], item_bytes: int, *arguments: object) -> Raw:
    """`item_bytes` bounds the total size of the array's items, with their commas."""
    output = np.empty(item_bytes + _BRACKET_BYTES, np.uint8).data
    return Raw(output[: kernel(output, *arguments)])
