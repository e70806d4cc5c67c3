"""Checks that each certificate has a quorum's votes, and that the log ends in a two-chain."""

from collections import Counter, defaultdict
from collections.abc import Callable

from gact.checks.findings import Findings
from gact.evidence.entries import UNKNOWN, BlockHeader, CommittedBlock, LogSync, SentVote
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment


class QuorumChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        cluster = manifest.spec.cluster
        self._findings = findings
        self._quorum = (cluster.node_count + cluster.get_f()) // 2 + 1
        self._vote_counts: Counter[bytes] = Counter()  # of correct nodes, by block digest
        self._children: dict[bytes, set[BlockHeader]] = defaultdict(set)  # by parent digest
        self._voted_digests: dict[int, set[bytes]] = defaultdict(set)  # by round

    def check_segment(self, segment: Segment) -> None:
        # Entries that only Byzantine nodes recorded have no rows.
        counts = segment.entry_row_counts.tolist()
        for entry, count in zip(segment.entries, counts, strict=True):
            if type(entry) is SentVote:
                self._vote_counts[entry.block_digest] += count
                self._voted_digests[entry.round].add(entry.block_digest)
            elif count and type(entry) is CommittedBlock:
                self._check_header(entry.header)
            elif count and type(entry) is LogSync:
                for header in entry.payloads:
                    self._check_header(header)

    def check_log(self, log: list[CommittedBlock], count_unobserved: Callable[[int], int]) -> None:
        """`count_unobserved` gives the nodes whose votes of a round the trace may lack."""
        for header in (block.header for block in log):
            vote_count = self._vote_counts[header.digest]
            if vote_count < self._quorum:
                vote_count += count_unobserved(header.round)
            if vote_count < self._quorum:
                self._findings.add_violation(
                    f"the block at height {header.height} is committed with at most {vote_count} "
                    f"votes; the quorum is {self._quorum}"
                )
        if log:
            last = log[-1].header
            parent_digests = {
                child.digest: child.parent_digest
                for children in self._children.values()
                for child in children
            }
            # A block that no voter synced fails `durability`, and its parent is unknown.
            vote_counts = [
                self._vote_counts[digest]
                for digest in self._voted_digests[last.round + 1]
                if parent_digests.get(digest, last.digest) == last.digest
            ]
            vote_count = max(vote_counts, default=0) + count_unobserved(last.round + 1)
            if vote_count < self._quorum:
                self._findings.add_violation(
                    f"the block at height {last.height} is committed, but its child of the next "
                    f"round has at most {vote_count} votes; the quorum is {self._quorum}"
                )

    def _check_header(self, header: BlockHeader) -> None:
        siblings = self._children[header.parent_digest]
        if header in siblings:
            return
        siblings.add(header)
        if header.parent_round > 0 and UNKNOWN < header.parent_voter_count < self._quorum:
            self._findings.add_violation(
                f"a correct node accepted a certificate of round {header.parent_round} with "
                f"{header.parent_voter_count} votes; the quorum is {self._quorum}"
            )
