"""Headers, proposals and the certificates that link them."""

from functools import cached_property

from msgspec.structs import astuple

from gact.crypto.hashing import hash_fields
from gact.replication.messages.encoding import WireStruct
from gact.state.commands import Request
from gact.state.digests import ExecutionDigests
from gact.state.snapshots import LEGACY_FORMAT_VERSION


class QuorumCertificate(WireStruct, frozen=True, cache_hash=True):
    round: int
    block_digest: bytes
    nominee: int  # NO_NODE if and only if `endorsers` is empty
    voters: bytes  # bitmap of all signers
    endorsers: bytes  # bitmap of the voters that endorsed `nominee`
    signature: bytes


class TimeoutCertificate(WireStruct, frozen=True, cache_hash=True):
    round: int  # the last round of the view that was given up
    groups: tuple[tuple[int, bytes], ...]  # (reported QC round, signer bitmap), ascending
    signature: bytes


MAX_RECENT_LEADER_COUNT = 8


class Header(WireStruct, frozen=True, cache_hash=True, dict=True, tag=1):
    round: int
    height: int
    proposer: int
    parent_qc: QuorumCertificate
    entry_tc: TimeoutCertificate | None  # None if `parent_qc` is the entry certificate
    nominee: int  # an advised leader, or the node count plus a substitute, or NO_NODE
    recent_leaders: tuple[int, ...]  # of the latest views on this branch, this one last
    payload_digest: bytes
    payload_bytes: int
    first_position: int
    command_count: int
    is_full: bool  # the proposer's claim that a limit left commands out
    sessions_root: bytes  # Merkle root of the session heads after this block
    execution: ExecutionDigests  # of the highest block that this header and its chain commit
    signature: bytes
    # The snapshot format in force. It never decreases along a chain.
    snapshot_version: int = LEGACY_FORMAT_VERSION

    @property
    def is_legacy(self) -> bool:
        return self.snapshot_version == LEGACY_FORMAT_VERSION

    def get_commit_qc(self) -> QuorumCertificate | None:
        return None

    def get_hashed_value(self) -> object:
        """A legacy header was hashed and signed without the field `snapshot_version`."""
        return (self.__struct_config__.tag, *astuple(self)[:-1]) if self.is_legacy else self

    @cached_property
    def digest(self) -> bytes:
        """The block digest."""
        return hash_fields("block", self.get_hashed_value())


class CommittingHeader(Header, frozen=True, cache_hash=True, dict=True, kw_only=True, tag=83):
    """Carries the commit QC of an ancestor, in a protocol whose QCs alone commit nothing."""

    commit_qc: QuorumCertificate

    def get_commit_qc(self) -> QuorumCertificate:
        return self.commit_qc

    def get_hashed_value(self) -> object:
        return self


AnyHeader = Header | CommittingHeader
"""A message names this union, because a decoder accepts no subclass."""


class Proposal(WireStruct, frozen=True, dict=True, tag=2):
    """A header with its payload. Commands run in the order of `requests`, grouped by session."""

    header: AnyHeader
    requests: tuple[Request, ...]  # see `ContentScheme.export_requests`

    def __hash__(self) -> int:
        return hash(self.header)


class Certificates(WireStruct, frozen=True, cache_hash=True, tag=4):
    """A node's highest QC and, if it entered its round on a TC, that TC."""

    high_qc: QuorumCertificate
    entry_tc: TimeoutCertificate | None
