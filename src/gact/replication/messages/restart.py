"""The peers' messages that tell a restarted node when it may vote, and any node when to stop."""

from gact.replication.messages.blocks import Certificates
from gact.replication.messages.encoding import WireStruct


class PollQuery(WireStruct, frozen=True, tag=24):
    """Asks a collector to include the nonce of a restarted node in its next poll."""

    nonce: bytes


class Poll(WireStruct, frozen=True, tag=25):
    root: bytes  # of the Merkle tree over the requesters' nonces
    certificates: Certificates


class PollAnswer(WireStruct, frozen=True, cache_hash=True, tag=26):
    root: bytes
    view: int  # the view that `certificates` enter
    certificates: Certificates
    share: bytes
    signature: bytes


class PollResult(WireStruct, frozen=True, tag=27):
    index: int  # of the receiver's nonce among the leaves
    path: tuple[bytes, ...]
    groups: tuple[tuple[int, bytes], ...]  # (view, signer bitmap)
    signature: bytes
    certificates: Certificates  # they enter the highest of those views, or a later one


class RestartQuery(WireStruct, frozen=True, tag=14):
    nonce: bytes


class RestartAnswer(WireStruct, frozen=True, tag=15):
    nonce: bytes
    certificates: Certificates


class LostDiskQuery(WireStruct, frozen=True, tag=36):
    """From a node that has been shown its rollback. Only such nodes and lost disks reply."""

    nonce: bytes


class LostDiskNotice(WireStruct, frozen=True, tag=37):
    nonce: bytes


class RollbackQuery(WireStruct, frozen=True, tag=39):
    """From a rolled-back node, before a snapshot of the certified chain replaces its log."""

    nonce: bytes
    certificates: Certificates
    snapshot_round: int


class RollbackAnswer(WireStruct, frozen=True, tag=41):
    nonce: bytes
    status: int  # 1: it holds that chain by its own votes; 2: it lacks it; 3: it was rolled back


class ConflictNotice(WireStruct, frozen=True, tag=38):
    """From a node that has stopped, because more than f nodes are faulty."""
