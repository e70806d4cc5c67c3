"""Checks the signatures of clients' requests. journal/many-sessions.md has the measurements."""

from gact.core.config import ClusterConfig
from gact.crypto.scheme import SignatureScheme
from gact.crypto.signature_batches import find_invalid_signature
from gact.state.commands import Request, build_request_statement

_MIN_GENERATION_SIZE = 2048
_SESSION_REQUEST_COUNT = 4  # in one generation


class RequestVerifier:
    """Remembers valid signatures, because a request arrives in submits and again in blocks."""

    def __init__(self, config: ClusterConfig, scheme: SignatureScheme) -> None:
        self._config, self._scheme = config, scheme
        self._generation_size = _MIN_GENERATION_SIZE + _SESSION_REQUEST_COUNT * config.session_count
        # Two generations of digests, each followed by its signature.
        self._recent: set[bytes] = set()
        self._older: set[bytes] = set()

    def find_forged_request(self, requests: list[Request]) -> int:
        """Return the index of the first request with an invalid signature, or -1."""
        if len(self._recent) >= self._generation_size:
            self._recent, self._older = set(), self._recent
        config, recent, older = self._config, self._recent, self._older
        keys = [request.digest + request.signature for request in requests]
        indexes = [
            index for index, key in enumerate(keys) if key not in recent and key not in older
        ]
        position = find_invalid_signature(
            self._scheme,
            [
                (
                    config.node_count + request.session,
                    build_request_statement(config.cluster_id, request.digest),
                    request.signature,
                )
                for request in map(requests.__getitem__, indexes)
            ],
        )
        recent.update(map(keys.__getitem__, indexes if position < 0 else indexes[:position]))
        return -1 if position < 0 else indexes[position]
