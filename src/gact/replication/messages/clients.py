"""What clients send to a node, and its replies."""

from typing import Annotated

from msgspec import Meta

from gact.core.config import NO_NODE
from gact.replication.messages.blocks import AnyHeader, Certificates, QuorumCertificate
from gact.replication.messages.encoding import WireStruct
from gact.state.commands import Request
from gact.state.requests import identify_first_request
from gact.state.result_chains import ResultsProof

MAX_DECODED_REQUEST_COUNT = 1 << 14
"""A longer `Submit` is rejected before its requests are decoded."""

MAX_SUBMIT_REQUEST_COUNT = 1 << 10
"""A node ignores further requests of one `Submit`, which bounds the time of its step."""


class Submit(WireStruct, frozen=True, tag=16):
    """Consecutive requests of the sending session, possibly none.

    The node holds requests that extend its chain of the session, and answers `Refusal` otherwise.
    It sends an `Acknowledgement` at once if its committed head is above `acknowledged_sequence`,
    `ReadResults` if it has results from `overdue_result_sequence` on, and a `Redirect` if its view
    is above `view`. For the next few views it sends a `Redirect` at each view entry. It sends
    acknowledgements and results as blocks commit, if it leads or was sent the requests.

    Only a leader acknowledges a continuation, and it repeats no acknowledgement for one.

    A client may offer requests instead of sending them. If the node lacks any, it answers with an
    `UploadGrant` when its link has room. A `ResultNotice` precedes or replaces large results.
    """

    requests: Annotated[tuple[Request, ...], Meta(max_length=MAX_DECODED_REQUEST_COUNT)]
    view: int  # the highest view that the client knows; 0 at first
    acknowledged_sequence: int
    overdue_result_sequence: int  # 0: no result is overdue
    group: int = 0  # sessions that name one positive group share replies, at the lowest's address
    should_send_results: int = 0  # 1: the overdue results at any size, and not a `ResultNotice`
    offered_sequence: int = 0  # the last offered request; 0: there is no offer
    offered_bytes: int = 0
    max_offered_bytes: int = 0  # of one request
    waiting_view: int = 0  # in which the session began to wait for its next acknowledgement
    ends_upload: int = 0  # 1: the last message in answer to an `UploadGrant`
    known_active_count: int = 0  # by a recent `LoadNotice`; a node that counts more sends another
    is_continuation: int = 0  # 1: it only streams requests to the leader, or ahead to the next one
    forwarding: int = 0  # 1: the node is to forward the requests; 2: it is the session's home too


class Forward(WireStruct, frozen=True, tag=46):
    """Requests that a node holds for its sessions, by session and sequence, for a leader."""

    requests: Annotated[tuple[Request, ...], Meta(max_length=MAX_SUBMIT_REQUEST_COUNT)]
    offered_bytes: int = 0  # of the sender's further requests, which need a `ForwardGrant`
    max_offered_bytes: int = 0  # of one request
    ends_upload: bool = False  # it is the last message in answer to a grant

    def __hash__(self) -> int:
        """Hashing a request of a table would copy its commands."""
        requests = self.requests
        return hash((len(requests), self.offered_bytes, identify_first_request(requests)))


class ForwardGrant(WireStruct, frozen=True, tag=47):
    """The node may forward `size_bytes` of the requests that it has offered, and at least one."""

    size_bytes: int


class Acknowledgement(WireStruct, frozen=True, tag=17):
    """Proves that each of `heads`, and so each earlier request of its session, is committed."""

    heads: bytes  # a `head_row` for each of some sessions, ascending
    paths: bytes  # from each head to header.sessions_root
    header: AnyHeader
    child: AnyHeader  # that `child_qc` names: in Jolteon a child of `header`, in Simplex `header`
    child_qc: QuorumCertificate


class ReadResults(WireStruct, frozen=True, tag=18):
    proof: ResultsProof  # against header.execution.results_root
    header: AnyHeader
    qc: QuorumCertificate


class Redirect(WireStruct, frozen=True, tag=19):
    """The certificates name the current round and its leader."""

    certificates: Certificates
    nominee: int = NO_NODE  # of the sender's guard, for the following view; it has no proof


class Refusal(WireStruct, frozen=True, tag=20):
    """The node holds none of the submitted requests from `sequence` on."""

    session: int
    sequence: int
    # "overloaded", "gap" (an earlier request is missing), "invalid", "too-large" or "catching-up"
    reason: str
    max_request_bytes: int = 0  # with "too-large": the node's limit


class UploadGrant(WireStruct, frozen=True, tag=30):
    """The session may send `size_bytes` of requests from `sequence` on, and at least one."""

    session: int
    sequence: int
    size_bytes: int


class UploadReceipt(WireStruct, frozen=True, tag=31):
    """The node has received a `Submit` with `ends_upload`."""

    session: int


class ResultNotice(WireStruct, frozen=True, tag=32):
    """The node has large results for these requests. They follow if `is_sent`, or on request."""

    session: int
    first_sequence: int
    last_sequence: int
    size_bytes: int
    is_sent: bool


class LoadNotice(WireStruct, frozen=True, tag=45):
    """Many sessions without a group have recently submitted to the node."""

    session: int
    active_count: int  # an upper bound of their number


# These name one session, and have no proof.
SessionReply = Refusal | UploadGrant | UploadReceipt | ResultNotice | LoadNotice
Reply = Acknowledgement | ReadResults | Redirect | SessionReply
