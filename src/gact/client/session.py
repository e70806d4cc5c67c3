"""One session's hash chain: the requests that are signed and not yet acknowledged."""

from gact.core.environment import Signer
from gact.crypto.hashing import hash_bytes
from gact.errors import RunError
from gact.state.commands import (
    Commands,
    Request,
    SessionHead,
    build_request_statement,
    hash_request,
)


class SessionConflictError(RunError):
    """Another process signs with this session's key, so the outcome of open commands is unknown."""


class Session:
    """`requests` extend `head`, the highest head that is known to be committed."""

    def __init__(self, index: int, cluster_id: bytes, signer: Signer, owner_nonce: int) -> None:
        self.index = index
        self.head = SessionHead()
        self.requests: list[Request] = []
        self.size_bytes = 0  # of `requests`
        self.awaited_results: dict[int, None] = {}  # acknowledged sequences with gets, ascending
        self.acknowledged_digest = b""  # a hash chain over the own requests that became `head`
        self._details: list[tuple[int, bool]] = []  # (size_bytes, has_gets) of each of `requests`
        self._cluster_id = cluster_id
        self._signer = signer
        self._owner_nonce = owner_nonce
        self._is_head_own = False

    def append_request(self, commands: Commands, has_gets: bool, stamp: int) -> None:
        size_bytes = self._extend_chain(commands, stamp).size_bytes
        self._details.append((size_bytes, has_gets))
        self.size_bytes += size_bytes

    def advance_head(self, head: SessionHead) -> int:
        """Adopt a committed head above `self.head`; return how many of `requests` it acknowledges.

        Zero means that the head is a previous owner's. That owner cannot have extended a request of
        this one, so another request has the sequence of the first of `requests`, and none of them
        can ever commit. They are signed again on the new head.
        """
        count = head.sequence - self.head.sequence
        if count <= len(self.requests) and self.requests[count - 1].digest == head.request_digest:
            acknowledged = enumerate(self._details[:count], self.head.sequence + 1)
            for sequence, (size_bytes, has_gets) in acknowledged:
                self.size_bytes -= size_bytes
                if has_gets:
                    self.awaited_results[sequence] = None
            own_digest = self.requests[count - 1].digest
            self.acknowledged_digest = hash_bytes(self.acknowledged_digest + own_digest)
            del self.requests[:count], self._details[:count]
            self.head, self._is_head_own = head, True
            return count
        if self._is_head_own:
            raise SessionConflictError(
                f"session {self.index}: "
                f"another process committed request {head.sequence} while this "
                "one owned the session; give each host the keys of different sessions"
            )
        obsolete_requests, self.requests, self.head = self.requests, [], head
        for request in obsolete_requests:
            self._extend_chain(request.commands, request.stamp)
        return 0

    def _extend_chain(self, commands: Commands, stamp: int) -> Request:
        requests = self.requests
        fields = (
            self.index,
            self.head.sequence + len(requests) + 1,
            requests[-1].digest if requests else self.head.request_digest,
            self._owner_nonce,
            commands,
        )
        digest = hash_request(*fields, stamp)
        signature = self._signer.sign(build_request_statement(self._cluster_id, digest))
        request = Request(*fields, signature, stamp)
        request.__dict__["digest"] = digest  # fills the cached property, which saves a second hash
        requests.append(request)
        return request
