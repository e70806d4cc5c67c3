"""The hash chains of a process's sessions: the requests that are signed and not yet answered."""

from collections.abc import Mapping

import numpy as np

from gact.arrays import IntArray
from gact.client import session_row
from gact.client.compiled import kernels
from gact.consensus.shared import SharedWork
from gact.core.environment import Signer
from gact.errors import RunError
from gact.state import head_row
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
        self._content = shared.validator.content
        self._signers = dict(signers)

    def append_requests(self, unsigned: RequestTable) -> None:
        """Sign `unsigned`, whose sessions ascend, as the next requests of their sessions."""
        new = self._content.sign_requests(unsigned, self.tails, self._signers.__getitem__)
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
        indexes = np.arange(len(self.requests))
        own = self.get_range(session, session_row.OPEN_COUNT)
        obsolete_requests = self.requests.select_rows(indexes[own])
        self.requests = self.requests.select_rows(np.delete(indexes, own))
        self.rows[session, [session_row.OPEN_COUNT, session_row.OPEN_BYTES]] = 0
        self.heads[session] = self.tails[session] = head
        self.append_requests(obsolete_requests)

    def get_range(self, session: int, count_column: int) -> slice:
        """Return the session's part of `requests` or `awaited`, whose counts are in that column."""
        start = int(self.rows[:session, count_column].sum())
        return slice(start, start + self.rows.item(session, count_column))

    def take_awaited(self, session: int, last_sequence: int) -> list[int]:
        """Stop awaiting the session's results up to `last_sequence`, and return their sequences."""
        own = self.get_range(session, session_row.AWAITED_COUNT)
        sequences = [item for item in self.awaited[own].tolist() if item <= last_sequence]
        self.awaited = np.delete(self.awaited, slice(own.start, own.start + len(sequences)))
        self.rows[session, session_row.AWAITED_COUNT] -= len(sequences)
        return sequences
