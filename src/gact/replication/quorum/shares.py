"""The search for invalid signature shares, and the exclusion of the nodes that sent them."""

from collections.abc import Sequence

from gact.core.effects import Broadcast, TraceEvent
from gact.core.environment import Table
from gact.crypto.bitmaps import build_bitmap
from gact.crypto.hashing import DIGEST_BYTES
from gact.replication.messages.rounds import Accusation, SignedShare
from gact.replication.quorum.statements import build_attribution
from gact.replication.replica import Replica

BANNED = Table("is_banned")  # the shares of such a node are ignored
_MIN_BISECTION_SIZE = 16


def check_single_share(replica: Replica, share: SignedShare) -> None:
    """Check one share after a failure. The pairing is spent only if one was needed before."""
    if replica.proofs:
        audit_shares(replica, [share])
    elif not _is_attributable(replica, share):
        _ban_node(replica, share.node)


def audit_shares(replica: Replica, shares: Sequence[SignedShare]) -> None:
    """Ban the senders of invalid shares of one statement, and keep proofs that others can check."""
    attributable = []
    for share in shares:
        if _is_attributable(replica, share):
            attributable.append(share)
        else:
            _ban_node(replica, share.node)  # the authenticated link is evidence for this node only
    for share in _find_invalid(replica, attributable):
        _ban_node(replica, share.node)
        replica.proofs += (share,)


def broadcast_proofs(replica: Replica) -> None:
    if replica.proofs:
        replica.effects.append(Broadcast(Accusation(replica.proofs)))
        replica.proofs = ()


def handle_accusation(replica: Replica, accusation: Accusation) -> None:
    """Each verification bans the accused or the accuser, so there are at most f in all."""
    environment = replica.environment
    sender = int(environment.sender)
    for share in accusation.shares:
        if environment.load_value(BANNED, sender):
            return
        is_member = 0 <= share.node < replica.config.node_count
        if not (is_member and environment.load_value(BANNED, share.node)):
            is_proof = (
                is_member and _is_attributable(replica, share) and not _are_valid(replica, [share])
            )
            _ban_node(replica, share.node if is_proof else sender)


def _ban_node(replica: Replica, node: int) -> None:
    replica.environment.store_value(BANNED, node, 1)
    replica.effects.append(TraceEvent("node_banned", node))


def _is_attributable(replica: Replica, share: SignedShare) -> bool:
    # A fixed statement length keeps the boundary between statement and share unambiguous.
    return len(share.statement) == DIGEST_BYTES and replica.shared.scheme.verify(
        share.node, build_attribution(share.statement, share.share), share.signature
    )


def _are_valid(replica: Replica, shares: Sequence[SignedShare]) -> bool:
    scheme = replica.shared.scheme
    bitmap = build_bitmap([share.node for share in shares], replica.config.node_count)
    signature = scheme.aggregate([share.share for share in shares])
    return scheme.verify_aggregate([(shares[0].statement, bitmap)], signature)


def _find_invalid(replica: Replica, shares: Sequence[SignedShare]) -> list[SignedShare]:
    if not shares or _are_valid(replica, shares):
        return []
    if len(shares) == 1:
        return list(shares)
    if len(shares) <= _MIN_BISECTION_SIZE:
        return [share for share in shares if not _are_valid(replica, [share])]
    middle = len(shares) // 2
    return _find_invalid(replica, shares[:middle]) + _find_invalid(replica, shares[middle:])
