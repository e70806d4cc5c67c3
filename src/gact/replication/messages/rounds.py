"""The peers' messages that complete a round or give up a view."""

from gact.replication.messages.blocks import Certificates
from gact.replication.messages.encoding import WireStruct


class Vote(WireStruct, frozen=True, gc=False, tag=3):
    round: int
    block_digest: bytes
    nominee: int  # the header's nominee if the voter endorses it, else NO_NODE
    share: bytes
    signature: bytes  # over the statement and the share, so that a bad share is attributable


class TimeoutSignal(WireStruct, frozen=True, cache_hash=True, tag=22):
    """The sender's shortened timeout has expired. It binds the sender to nothing."""

    round: int  # the round that `certificates` enter
    certificates: Certificates
    share: bytes
    signature: bytes


class AbstentionNotice(WireStruct, frozen=True, cache_hash=True, tag=49):
    """The sender has restarted, and signs no vote in `view`. It never counts toward a TC."""

    view: int  # the view that `certificates` enter
    certificates: Certificates
    share: bytes
    signature: bytes


SIGNAL_GROUP = -2
ABSTENTION_GROUP = -1


class SignalCertificate(WireStruct, frozen=True, cache_hash=True, tag=23):
    """Makes every node give up the view of `round`. It enters no round.

    Either a quorum has signalled in `round`, abstains or has given up the view, or more than n - q
    nodes abstain or have given it up, so that the other nodes are no quorum.
    """

    round: int
    groups: tuple[tuple[int, bytes], ...]  # SIGNAL_GROUP, ABSTENTION_GROUP, then as in a TC
    signature: bytes


class Timeout(WireStruct, frozen=True, cache_hash=True, tag=5):
    """Gives up the view that `certificates` enter, and reports their QC's round."""

    round: int  # the view's last round
    certificates: Certificates
    share: bytes
    signature: bytes
    cause: SignalCertificate | None = None  # None: the sender's timer, or its leader's notice


class LeaderProbe(WireStruct, frozen=True, tag=50):
    """To an upcoming baseline leader that has not signed the latest QC."""


class LeaderProbeAnswer(WireStruct, frozen=True, tag=51):
    """The sender is able to lead."""


class SignedShare(WireStruct, frozen=True, gc=False):
    node: int
    statement: bytes
    share: bytes
    signature: bytes


class Accusation(WireStruct, frozen=True, tag=6):
    """Proof that nodes signed invalid shares."""

    shares: tuple[SignedShare, ...]
