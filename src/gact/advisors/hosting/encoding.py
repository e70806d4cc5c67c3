"""Encodes an observation as docs/reference/advice.md describes it."""

from collections.abc import Sequence
from itertools import islice
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import asdict

from gact.advisors.calls import report_kernels as fields
from gact.advisors.observation import NodeReports, Observation

_MODES = np.array(["advised", "baseline"], object)
_NUMBER_ROWS = {
    "round": fields.ROUND,
    "previous_round_us": fields.ROUND_TIME,
    "backlog_count": fields.BACKLOG,
    "oldest_pending_age_us": fields.PENDING_AGE,
    "min_timeout_ms": fields.MIN_TIMEOUT,
    "min_batch_limit": fields.MIN_BATCH_LIMIT,
}


def encode_observation(observation: Observation, call_id: int) -> bytes:
    """Return its JSON line, in which `nodes` is the last key."""
    return _encode_fields(observation, call_id, _tabulate_nodes(observation.nodes))


def encode_arrays(observation: Observation, call_id: int) -> tuple[bytes, dict[str, Any]]:
    """Return the JSON without `nodes`, and each column's bytes, type, shape and coded values.

    The row of a node that has never reported has -1, and the last of the values.
    """
    reports = observation.nodes
    table, is_absent = reports.table, reports.table[fields.ROUND] == fields.ABSENT
    if is_absent.any():
        table = np.where(is_absent, -1, table)
    codes = table[fields.VERDICT]
    used_codes = np.bincount(codes + 1)[1:].nonzero()[0]
    indexes = np.where(codes < 0, -1, used_codes.searchsorted(codes)).astype(np.int32)
    verdicts = [*(reports.decoded[code] for code in used_codes.tolist()), (None, ())]
    peers, delays_us = reports.decode_peer_delays()
    pairs = np.empty((*peers.T.shape, 2), np.int32)
    pairs[..., 0] = np.where(delays_us < 0, -1, peers).T
    pairs[..., 1] = delays_us.clip(-1, 2**31 - 1).T
    columns = {
        "node": (np.arange(len(codes)), None),
        **{name: (table[row], None) for name, row in _NUMBER_ROWS.items()},
        "mode": (table[fields.IS_BASELINE].astype(np.int8), _MODES.tolist()),
        "last_verdict": (indexes, [verdict for verdict, _ in verdicts]),
        "last_rules": (indexes, [list(rules) for _, rules in verdicts]),
        "peer_delays_us": (pairs, None),
    }
    return _encode_fields(observation, call_id, None), {
        name: (array.tobytes(), array.dtype.str, array.shape, values)
        for name, (array, values) in columns.items()
    }


def _encode_fields(observation: Observation, call_id: int, nodes: object) -> bytes:
    document = {"call_id": call_id, **asdict(observation)}
    document["voters"] = _list_members(observation.voters)
    document["block_session_counts"] = list(observation.block_session_counts)
    document["live_nodes"] = _list_members(observation.live_nodes)
    document["nodes"] = nodes
    return msgspec.json.encode(document)


def _list_members(bitmap: bytes) -> list[int]:
    bits = np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little")
    members: list[int] = bits.nonzero()[0].tolist()
    return members


def _tabulate_nodes(reports: NodeReports) -> dict[str, list[Any]]:
    table = reports.table
    (nodes,) = (table[fields.ROUND] != fields.ABSENT).nonzero()
    if len(nodes) < table.shape[1]:
        table = table.take(nodes, axis=1)
    codes = table[fields.VERDICT]
    # A few distinct values occur, so each is encoded once.
    verdicts = np.empty((2, codes.max(initial=0) + 1), object)
    for code in np.bincount(codes).nonzero()[0].tolist():
        for index in range(2):
            verdicts[index, code] = msgspec.Raw(msgspec.json.encode(reports.decoded[code][index]))
    return {
        "node": nodes.tolist(),
        **{name: table[row].tolist() for name, row in _NUMBER_ROWS.items()},
        "mode": _MODES[table[fields.IS_BASELINE]].tolist(),
        "last_verdict": verdicts[0, codes].tolist(),
        "last_rules": verdicts[1, codes].tolist(),
        "peer_delays_us": _list_peer_delays(NodeReports(table, reports.decoded)),
    }


def _list_peer_delays(reports: NodeReports) -> list[Sequence[tuple[int, int]]]:
    peers, delays_us = (matrix.T for matrix in reports.decode_peer_delays())
    is_present = delays_us >= 0
    pairs = zip(peers[is_present].tolist(), delays_us[is_present].tolist(), strict=True)
    # Most nodes have fetched nothing, and share one empty tuple.
    return [tuple(islice(pairs, count)) if count else () for count in is_present.sum(1).tolist()]
