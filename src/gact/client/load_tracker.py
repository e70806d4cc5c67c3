"""What a client knows about the number of active clients, which bounds its backoff."""

NOTICE_LIFETIME_US = 120_000_000


class LoadTracker:
    """One node's notice suffices, because a session contacts fewer than f of many nodes."""

    def __init__(self, session_count: int) -> None:
        self._session_count = session_count
        self._notices: dict[int, tuple[int, int]] = {}  # by node: active count and arrival time

    @property
    def active_count(self) -> int:
        return max((count for count, _ in self._notices.values()), default=0)

    def record_notice(self, now_us: int, node: int, active_count: int) -> None:
        self._notices[node] = min(max(active_count, 0), self._session_count), now_us

    def compute_known_count(self, now_us: int) -> int:
        """Return `Submit.known_active_count`. It omits older notices, so that nodes renew them."""
        if not self._notices:
            return 0
        notices = self._select_notices(now_us - NOTICE_LIFETIME_US // 2)
        return max((count for count, _ in notices.values()), default=0)

    def expire_notices(self, now_us: int) -> None:
        """Call this only at an acknowledgement: no node can renew a notice during an outage."""
        self._notices = self._select_notices(now_us - NOTICE_LIFETIME_US)

    def _select_notices(self, start_us: int) -> dict[int, tuple[int, int]]:
        return {node: notice for node, notice in self._notices.items() if notice[1] > start_us}
