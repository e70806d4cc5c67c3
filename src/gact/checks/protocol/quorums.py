"""Checks that each certificate has a quorum's votes."""

from collections import Counter
from collections.abc import Callable

from gact.checks.findings import Findings
from gact.evidence.entries import UNKNOWN, BlockHeader, CommittedBlock, LogSync, SentVote
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment


class QuorumChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        cluster = manifest.spec.cluster
        self._findings = findings
        self.quorum = (cluster.node_count + cluster.get_f()) // 2 + 1
        self.vote_counts: Counter[bytes] = Counter()  # of correct nodes, by block digest
        self.headers: set[BlockHeader] = set()  # that a correct node synced or committed

    def check_segment(self, segment: Segment) -> None:
        # Entries that only Byzantine nodes recorded have no rows.
        counts = segment.entry_row_counts.tolist()
        for entry, count in zip(segment.entries, counts, strict=True):
            if type(entry) is SentVote:
                self.vote_counts[entry.block_digest] += count
            elif count and type(entry) is CommittedBlock:
                self._check_header(entry.header)
            elif count and type(entry) is LogSync:
                for header in entry.payloads:
                    self._check_header(header)

    def check_log(self, log: list[CommittedBlock], count_unobserved: Callable[[int], int]) -> None:
        """`count_unobserved` gives the nodes whose votes of a round the trace may lack."""
        for header in (block.header for block in log):
            vote_count = self.vote_counts[header.digest]
            if vote_count < self.quorum:
                vote_count += count_unobserved(header.round)
            if vote_count < self.quorum:
                self._findings.add_violation(
                    f"the block at height {header.height} is committed with at most {vote_count} "
                    f"votes; the quorum is {self.quorum}"
                )

    def _check_header(self, header: BlockHeader) -> None:
        if header in self.headers:
            return
        self.headers.add(header)
        if header.parent_round > 0 and UNKNOWN < header.parent_voter_count < self.quorum:
            self._findings.add_violation(
                f"a correct node accepted a certificate of round {header.parent_round} with "
                f"{header.parent_voter_count} votes; the quorum is {self.quorum}"
            )
