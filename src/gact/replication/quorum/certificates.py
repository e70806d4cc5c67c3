"""Verification of certificates and headers."""

from collections.abc import Sequence

from msgspec import Struct

from gact.core.config import NO_NODE, ClusterConfig
from gact.crypto.hashing import DIGEST_BYTES
from gact.crypto.scheme import MAX_SIGNATURE_BYTES, SignatureScheme
from gact.replication.messages.blocks import (
    MAX_RECENT_LEADER_COUNT,
    Certificates,
    Header,
    QuorumCertificate,
    TimeoutCertificate,
)
from gact.replication.messages.rounds import SIGNAL_GROUP, SignalCertificate
from gact.replication.quorum.statements import (
    build_finalize_statement,
    build_group_statement,
    build_header_statement,
    build_vote_statement,
)
from gact.replication.schedule import LeaderSchedule, get_entered_round

MAX_TC_GROUP_COUNT = 8
"""Each group costs every node one pairing. Correct nodes converge on one QC, and so one group."""

_MAX_HEADER_COUNT = 1 << 62  # kernels and the trace hold heights and positions as int64


class RoundEntry(Struct, frozen=True, cache_hash=True, gc=False):
    """Verified certificates, and what follows from them."""

    certificates: Certificates
    round: int
    view: int
    last_round: int  # of `view`
    leader: int
    # The leader as it was elected, or NO_NODE. Each block before the view's last one names it, and
    # every voter endorses it. So each QC names the next round's leader, whichever votes it has.
    nominee: int
    is_advised: bool
    high_qc: QuorumCertificate
    failed_view_count: int


class Verifier:
    def __init__(
        self,
        config: ClusterConfig,
        scheme: SignatureScheme,
        schedule: LeaderSchedule,
        genesis_qc: QuorumCertificate,
    ) -> None:
        self._config = config
        self._views = config.views
        self._scheme = scheme
        self._schedule = schedule
        self._genesis_qc = genesis_qc
        self._bitmap_bytes = (config.node_count + 7) // 8

    def is_valid_qc(self, qc: QuorumCertificate) -> bool:
        if qc.round <= 0:
            return qc == self._genesis_qc
        return (
            len(qc.voters) == len(qc.endorsers) == self._bitmap_bytes
            and len(qc.block_digest) == DIGEST_BYTES
            and len(qc.signature) <= MAX_SIGNATURE_BYTES
            and self._verify_qc(qc)
        )

    def is_certified(self, header: Header, qc: QuorumCertificate) -> bool:
        return (qc.round, qc.block_digest) == (header.round, header.digest) and self.is_valid_qc(qc)

    def is_valid_commit_qc(self, qc: QuorumCertificate) -> bool:
        return (
            len(qc.voters) == self._bitmap_bytes
            and (qc.nominee, qc.endorsers) == (NO_NODE, b"")
            and len(qc.block_digest) == DIGEST_BYTES
            and len(qc.signature) <= MAX_SIGNATURE_BYTES
            and self._verify_commit_qc(qc)
        )

    def is_valid_tc(self, tc: TimeoutCertificate) -> bool:
        return self._has_bounded_size(tc) and self._verify_tc(tc)

    def is_valid_signal_certificate(self, certificate: SignalCertificate) -> bool:
        if not self._has_bounded_size(certificate):
            return False
        has_signals = any(group == SIGNAL_GROUP for group, _ in certificate.groups)
        signer_count = self._config.quorum if has_signals else self._config.blocking_count
        return self._verify_groups(certificate, SIGNAL_GROUP, signer_count)

    def _has_bounded_size(self, certificate: TimeoutCertificate | SignalCertificate) -> bool:
        return (
            len(certificate.groups) <= MAX_TC_GROUP_COUNT
            and all(len(bitmap) == self._bitmap_bytes for _, bitmap in certificate.groups)
            and len(certificate.signature) <= MAX_SIGNATURE_BYTES
        )

    def check_certificates(self, certificates: Certificates) -> RoundEntry | None:
        qc, tc = certificates.high_qc, certificates.entry_tc
        if tc is not None and (tc.round < qc.round or not self.is_valid_tc(tc)):
            return None
        return self.get_entry(certificates) if self.is_valid_qc(qc) else None

    def merge_certificates(self, candidates: Sequence[Certificates]) -> RoundEntry:
        """Combine the highest QC with the highest TC. On a tie the earlier candidate wins.

        A TC counts only with a QC as high as those that it reports: without one, the next
        leader could not propose.
        """
        qc = max([candidate.high_qc for candidate in candidates], key=lambda qc: qc.round)
        entry_tc = None
        for candidate in candidates:
            tc = candidate.entry_tc
            is_usable = tc is not None and tc.groups[-1][0] <= qc.round <= tc.round
            if tc is not None and is_usable and (entry_tc is None or tc.round > entry_tc.round):
                entry_tc = tc
        return self.get_entry(Certificates(qc, entry_tc))

    def check_header(self, header: Header) -> RoundEntry | None:
        """Return the header's entry if the leader that its certificates name signed it."""
        if not _has_bounded_fields(header):
            return None
        entry = self.check_certificates(Certificates(header.parent_qc, header.entry_tc))
        if entry is None or (header.round, header.proposer) != (entry.round, entry.leader):
            return None
        if not self._views.ends_view(header.round):
            is_nominee_legal = header.nominee == entry.nominee
        else:
            is_nominee_legal = (
                header.nominee == NO_NODE
                or self._schedule.is_substitute(header.nominee)
                or self._schedule.may_nominate(header.round, header.proposer, header.nominee)
            )
        statement = build_header_statement(self._config.cluster_id, header)
        is_valid = (
            is_nominee_legal
            and 0 <= header.payload_bytes <= self._config.max_block_bytes
            and self._scheme.verify(header.proposer, statement, header.signature)
            and self._has_legal_commit_qc(header)
        )
        return entry if is_valid else None

    def get_entry(self, certificates: Certificates) -> RoundEntry:
        """Derive the entry of certificates that are verified, or come from the node's own disk."""
        qc = certificates.high_qc
        round_number = get_entered_round(certificates)
        view, nominee = (
            self._views.get_view(round_number),
            self._schedule.get_elected_nominee(certificates),
        )
        return RoundEntry(
            certificates=certificates,
            round=round_number,
            view=view,
            last_round=self._views.get_last_round(view),
            leader=self._schedule.get_nominated_leader(view, nominee),
            nominee=nominee,
            is_advised=nominee != NO_NODE and not self._schedule.is_substitute(nominee),
            high_qc=qc,
            failed_view_count=max(0, view - 1 - self._views.get_view(qc.round)),
        )

    def _has_legal_commit_qc(self, header: Header) -> bool:
        """Each certified block from the round of a commit on extends the committed block."""
        qc = header.get_commit_qc()
        return qc is None or (qc.round <= header.parent_qc.round and self.is_valid_commit_qc(qc))

    def _is_quorum(self, signers: int) -> bool:
        return signers.bit_count() >= self._config.quorum and not signers >> self._config.node_count

    def _verify_qc(self, qc: QuorumCertificate) -> bool:
        voters = int.from_bytes(qc.voters, "little")
        endorsers = int.from_bytes(qc.endorsers, "little")
        if not self._is_quorum(voters) or endorsers & ~voters:
            return False
        is_node = 0 <= qc.nominee < 2 * self._config.node_count  # advised, or a substitute
        if not (is_node if endorsers else qc.nominee == NO_NODE):
            return False
        groups = [
            (
                build_vote_statement(self._config.cluster_id, qc.round, qc.block_digest, nominee),
                signers.to_bytes(self._bitmap_bytes, "little"),
            )
            for nominee, signers in ((NO_NODE, voters & ~endorsers), (qc.nominee, endorsers))
            if signers
        ]
        return self._scheme.verify_aggregate(groups, qc.signature)

    def _verify_commit_qc(self, qc: QuorumCertificate) -> bool:
        statement = build_finalize_statement(self._config.cluster_id, qc.round, qc.block_digest)
        is_quorum = self._is_quorum(int.from_bytes(qc.voters, "little"))
        return is_quorum and self._scheme.verify_aggregate([(statement, qc.voters)], qc.signature)

    def _verify_tc(self, tc: TimeoutCertificate) -> bool:
        """The lowest group is 0: a signal or a notice must never count toward a TC."""
        return self._views.ends_view(tc.round) and self._verify_groups(tc, 0, self._config.quorum)

    def _verify_groups(
        self,
        certificate: TimeoutCertificate | SignalCertificate,
        min_group: int,
        min_signer_count: int,
    ) -> bool:
        all_signers, last_round = (
            0,
            self._views.get_last_round(self._views.get_view(certificate.round)),
        )
        for group, bitmap in certificate.groups:
            signers = int.from_bytes(bitmap, "little")
            if not signers or signers & all_signers or not min_group <= group < last_round:
                return False
            all_signers |= signers
            min_group = group + 1
        if all_signers.bit_count() < min_signer_count or all_signers >> self._config.node_count:
            return False
        groups = [
            (build_group_statement(self._config, certificate.round, group), bitmap)
            for group, bitmap in certificate.groups
        ]
        return self._scheme.verify_aggregate(groups, certificate.signature)


def _has_bounded_fields(header: Header) -> bool:
    """A node relays and stores a header before it can compare these fields with its own values."""
    execution = header.execution
    digests = (
        header.payload_digest,
        header.sessions_root,
        execution.state_digest,
        execution.results_root,
        execution.snapshot_digest,
    )
    counts = (
        header.height,
        header.first_position,
        header.command_count,
        execution.height,
        execution.snapshot_height,
    )
    return (
        all(len(digest) == DIGEST_BYTES for digest in digests)
        and all(0 <= count <= _MAX_HEADER_COUNT for count in counts)
        and len(header.recent_leaders) <= MAX_RECENT_LEADER_COUNT
        and len(header.signature) <= MAX_SIGNATURE_BYTES
    )
