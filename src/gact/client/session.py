"""The hash chains of a process's sessions: the requests that are signed and not yet answered."""

from collections.abc import Mapping

import numpy as np

from gact.arrays import IntArray
from gact.client import session_row
from gact.client.compiled import kernels
from gact.core.environment import Signer
from gact.errors import RunError
from gact.replication.shared import SharedWork
from gact.state import head_row, request_row
from gact.state.heads import view_heads
from gact.state.requests import NO_REQUESTS, RequestTable


class SessionConflictError(RunError):
    """Another process signs with this session's key, so the outcome of open commands is unknown."""


class Sessions:
    """Each table has a row for every session of the cluster, owned or not."""

    def __init__(
        self, shared: SharedWork, signers: Mapping[int, Signer], groups: Mapping[int, int]
    ) -> None:
        """`signers` and `groups` are by owned session. See `Submit.group`."""
        self.rows = np.zeros((shared.config.session_count, session_row.WIDTH), np.int64)
        self.rows[:, session_row.GROUP] = session_row.NOT_OWNED
        self.rows[list(groups), session_row.GROUP] = list(groups.values())
        # The highest heads that are known to be committed, and the last signed requests.
        self.heads = view_heads(shared.validator.genesis.block.head_rows).copy()
        self.tails = self.heads.copy()
        self.requests = NO_REQUESTS  # those between the two, by session and sequence
        self.awaited = np.empty(0, np.int64)  # the acknowledged sequences with gets, likewise
        self.replaced: dict[int, RequestTable] = {}  # see `replace_chain`
        self._content = shared.validator.content
        self._signers = dict(signers)

    def append_requests(self, unsigned: RequestTable) -> None:
        """Sign `unsigned`, whose sessions ascend, as the next requests of their sessions."""
        new = self._content.sign_requests(unsigned, self.tails, self._signers.__getitem__)
        self._add_requests(new)

    def replace_chain(self, session: int) -> None:
        """Give the session's next request the sequence of its first open one.

        The open requests move to `replaced`. Only one of the two chains can commit.
        """
        self.replaced[session] = self._take_open_requests(session)
        self.tails[session] = self.heads[session]

    def restore_committed_chains(self, heads: bytes) -> None:
        """Return to each replaced chain that has one of the committed `heads`."""
        if not self.replaced:
            return
        for head in view_heads(heads):
            session = head.item(head_row.SESSION)
            rows = self.replaced.get(session, NO_REQUESTS).rows
            digest = head[head_row.DIGEST :]
            digests = rows[:, request_row.DIGEST : request_row.DIGEST + len(digest)]
            if (digests == digest).all(axis=1).any():
                self._take_open_requests(session)
                self._add_requests(self.replaced.pop(session))
                self.tails[session, head_row.SEQUENCE] = rows[-1, request_row.SEQUENCE]
                self.tails[session, head_row.DIGEST :] = digests[-1]

    def _take_open_requests(self, session: int) -> RequestTable:
        indexes = np.arange(len(self.requests))
        own = self.get_range(session, session_row.OPEN_COUNT)
        open_requests = self.requests.select_rows(indexes[own])
        self.requests = self.requests.select_rows(np.delete(indexes, own))
        self.rows[session, [session_row.OPEN_COUNT, session_row.OPEN_BYTES]] = 0
        self.rows[session, session_row.SENT_COUNT : session_row.NOMINEE_COUNT + 1] = 0
        return open_requests

    def _add_requests(self, new: RequestTable) -> None:
        open_count, new_count = len(self.requests.rows), len(new.rows)
        indexes = np.empty(open_count + new_count, np.int64)
        kernels.add_requests(self.rows, len(self.rows), open_count, new.rows, new_count, indexes)
        self.requests = self.requests.merge_rows(new, indexes)

    def take_over(self, head: IntArray) -> None:
        """Adopt a higher committed `head_row` that is not in its session's own chain.

        The open requests are signed again on the new head. A concurrent owner may have extended
        them, so they can commit twice: a caller that shares its keys signs no put until
        IS_HEAD_OWN is set.
        """
        session = head.item(head_row.SESSION)
        if self.rows[session, session_row.IS_HEAD_OWN]:
            raise SessionConflictError(
                f"session {session}: "
                f"another process committed request {head[head_row.SEQUENCE]} while this "
                "one owned the session, so an open put may or may not have committed; "
                "give each host the keys of different sessions"
            )
        obsolete_requests = self._take_open_requests(session)
        self.heads[session] = self.tails[session] = head
        self.append_requests(obsolete_requests)

    def get_range(self, session: int, count_column: int) -> slice:
        """Return the session's part of `requests` or `awaited`, whose counts are in that column."""
        start = kernels.sum_counts(self.rows, session, count_column)
        return slice(start, start + self.rows.item(session, count_column))

    def is_owned(self, session: int) -> bool:
        return session in self._signers

    def get_head_sequence(self, session: int) -> int:
        return self.heads.item(session, head_row.SEQUENCE)

    def get_size_bytes(self, index: int) -> int:
        """`index` is one of `requests`."""
        return self.requests.rows.item(index, request_row.SIZE_BYTES)

    def list_awaited(self, session: int) -> list[int]:
        own = self.get_range(session, session_row.AWAITED_COUNT)
        sequences: list[int] = self.awaited[own].tolist()
        return sequences

    def take_awaited(self, session: int, last_sequence: int) -> list[int]:
        """Stop awaiting the session's results up to `last_sequence`, and return their sequences."""
        sequences = [item for item in self.list_awaited(session) if item <= last_sequence]
        self.remove_awaited(session, sequences)
        return sequences

    def remove_awaited(self, session: int, sequences: list[int]) -> None:
        """Each of `sequences` is an awaited sequence of `session`."""
        own = self.get_range(session, session_row.AWAITED_COUNT)
        indexes = own.start + self.awaited[own].searchsorted(sequences)
        self.awaited = np.delete(self.awaited, indexes)
        self.rows[session, session_row.AWAITED_COUNT] -= len(sequences)
