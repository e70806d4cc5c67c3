"""Encodes an observation as the JSON line that docs/reference/advice.md describes."""

from collections.abc import Sequence
from itertools import islice
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import asdict

from gact.advisors.calls import report_kernels as fields
from gact.advisors.observation import NodeReports, Observation
from gact.crypto.bitmaps import list_nodes

_MODES = np.array(["advised", "baseline"], object)


def encode_observation(observation: Observation, call_id: int) -> bytes:
    """`nodes` is the last key."""
    document = {"call_id": call_id, **asdict(observation)}
    document["voters"] = list_nodes(observation.voters)
    document["block_session_counts"] = list(observation.block_session_counts)
    document["live_nodes"] = list_nodes(observation.live_nodes)
    document["nodes"] = _tabulate_nodes(observation.nodes)
    return msgspec.json.encode(document)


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
        "round": table[fields.ROUND].tolist(),
        "mode": _MODES[table[fields.IS_BASELINE]].tolist(),
        "previous_round_us": table[fields.ROUND_TIME].tolist(),
        "backlog_count": table[fields.BACKLOG].tolist(),
        "oldest_pending_age_us": table[fields.PENDING_AGE].tolist(),
        "min_timeout_ms": table[fields.MIN_TIMEOUT].tolist(),
        "min_batch_limit": table[fields.MIN_BATCH_LIMIT].tolist(),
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
