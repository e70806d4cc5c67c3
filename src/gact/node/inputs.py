"""The inputs of a node's step function."""

from collections.abc import Iterator
from operator import itemgetter

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from gact.arrays import BoolArray, IntArray
from gact.core.config import NO_NODE
from gact.replication.mempool import submit_row
from gact.replication.messages.clients import MAX_SUBMIT_REQUEST_COUNT, Submit
from gact.replication.messages.unions import Message
from gact.replication.records import RecoveredState
from gact.state.commands import MAX_SEQUENCE, Request
from gact.state.content import ContentScheme
from gact.state.requests import RequestTable


class Start(Struct, frozen=True):
    recovered: RecoveredState
    nonce: bytes | None  # fresh for each restart, and None only when the cluster was just created


class TimerExpiry(Struct, frozen=True):
    """At least one of the node's timers has expired. An early one does nothing."""


class Submissions(Struct, frozen=True, eq=False):
    """Clients' messages that are sent, or arrive, together. Nothing changes `submits`."""

    submits: IntArray  # a `submit_row` each, by ascending authenticated session
    requests: RequestTable  # those that `submits` name, and possibly others

    @property
    def sessions(self) -> IntArray:
        return self.submits[:, submit_row.SESSION]

    def select_submits(self, is_selected: BoolArray) -> "Submissions":
        return Submissions(self.submits[is_selected], self.requests)

    def remove_requests(self, is_selected: BoolArray) -> "Submissions":
        """Return the same messages, the selected ones without their requests."""
        submits = self.submits.copy()
        submits[is_selected, submit_row.SIZE_BYTES : submit_row.REQUEST_COUNT + 1] = 0
        return Submissions(submits, self.requests)

    def iterate_messages(self) -> Iterator[tuple[int, int, Submit]]:
        """Yield each message after its session and its destination."""
        for session, node, _, first_index, count, *fields in self.submits.tolist():
            yield session, node, Submit(self.requests[first_index : first_index + count], *fields)


def tabulate_submits(content: ContentScheme, submits: list[tuple[int, Submit]]) -> Submissions:
    """`submits` follow their sessions. Those of one session keep their order."""
    rows, requests = [], list[Request]()
    for session, submit in sorted(submits, key=itemgetter(0)):
        own_requests, *fields = astuple(submit)
        if min(fields) < 0 or max(fields) > MAX_SEQUENCE:
            fields = [min(max(field, 0), MAX_SEQUENCE) for field in fields]
        own_requests = own_requests[:MAX_SUBMIT_REQUEST_COUNT]
        rows.append([session, NO_NODE, 0, len(requests), len(own_requests), *fields])
        requests += own_requests
    return Submissions(np.array(rows, np.int64), content.tabulate_requests(requests))


Input = Start | TimerExpiry | Submissions | Message
"""A `Message` is from the peer `environment.sender`."""
