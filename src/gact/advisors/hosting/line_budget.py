"""Bounds the time, memory and disk that an external advisor can take per call or interval."""

import re

from gact.advisors.context import AdvisorContext
from gact.guard.array_hints import has_arrays
from gact.guard.hints import MAX_HINT_BYTES, decode_hint

_MIN_BYTE_LIMIT = 1 << 20
_MIN_THROTTLE_INTERVAL_US = 100_000
_FREE_ENTRY_COUNT = 16
_STRING_VALUE = re.compile(rb':\s*"')


def get_throttle_interval_us(round_interval_us: int) -> int:
    """Return the pause between two parts of an answer, and between two records of its excess."""
    return max(round_interval_us, _MIN_THROTTLE_INTERVAL_US)


class LineBudget:
    """One part of an answer, which can hold a hint of the maximum size for each node."""

    def __init__(self, context: AdvisorContext) -> None:
        self._node_count = context.node_count
        self._line_count = context.max_line_count
        self._byte_count = max(_MIN_BYTE_LIMIT, MAX_HINT_BYTES * context.node_count)

    @property
    def is_exhausted(self) -> bool:
        return self._line_count <= 0 or self._byte_count <= 0

    def charge_line(self, line: bytes) -> None:
        """Count each term of a node set as a line, because it takes as long to resolve.

        A hint with arrays counts as one for each node. A few entries cost no more than a line.
        """
        if (comma_count := line.count(b",")) > _FREE_ENTRY_COUNT and has_arrays(line):
            self._line_count -= min(comma_count, self._node_count - 1)
        hint = decode_hint(line).hint if _STRING_VALUE.search(line) else None
        nodes = None if hint is None else hint.nodes
        self._line_count -= 1 + (nodes.count(",") if isinstance(nodes, str) else 0)
        self._byte_count -= len(line)
