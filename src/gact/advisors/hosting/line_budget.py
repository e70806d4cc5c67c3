"""Bounds the time, memory and disk that one answer of an external advisor can take."""

from gact.advisors.context import AdvisorContext
from gact.guard.hints import MAX_HINT_BYTES

_MIN_BYTE_LIMIT = 1 << 20


class LineBudget:
    """It admits a prefix of the lines, which can hold a hint of the maximum size for each node."""

    def __init__(self, context: AdvisorContext) -> None:
        self._line_count = context.max_line_count
        self._byte_count = max(_MIN_BYTE_LIMIT, MAX_HINT_BYTES * context.node_count)

    @property
    def is_exhausted(self) -> bool:
        return self._line_count <= 0 or self._byte_count <= 0

    def charge_line(self, line: bytes) -> bool:
        """Return whether `line` is within the budget."""
        is_admitted = not self.is_exhausted
        self._line_count -= 1
        self._byte_count -= len(line)
        return is_admitted
