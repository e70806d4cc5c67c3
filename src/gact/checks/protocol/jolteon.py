"""Checks that the log of Jolteon ends in a two-chain."""

from collections import defaultdict
from collections.abc import Callable

from gact.checks.findings import Findings
from gact.checks.protocol.commit_rules import CommitRuleChecker
from gact.checks.protocol.quorums import QuorumChecker
from gact.evidence.entries import CommittedBlock, SentVote
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment


class TwoChainChecker(CommitRuleChecker):
    def __init__(
        self, manifest: Manifest, findings: dict[str, Findings], quorums: QuorumChecker
    ) -> None:
        super().__init__(manifest, findings, quorums)
        self._voted_digests: dict[int, set[bytes]] = defaultdict(set)  # by round

    def check_segment(self, segment: Segment) -> None:
        for vote in segment.list_entries(SentVote):
            self._voted_digests[vote.round].add(vote.block_digest)

    def check_log(self, log: list[CommittedBlock], count_unobserved: Callable[[int], int]) -> None:
        if not log:
            return
        last, quorums = log[-1].header, self._quorums
        parent_digests = {header.digest: header.parent_digest for header in quorums.headers}
        # A block that no voter synced fails `durability`, and its parent is unknown.
        vote_counts = [
            quorums.vote_counts[digest]
            for digest in self._voted_digests[last.round + 1]
            if parent_digests.get(digest, last.digest) == last.digest
        ]
        vote_count = max(vote_counts, default=0) + count_unobserved(last.round + 1)
        if vote_count < quorums.quorum:
            self._agreement.add_violation(
                f"the block at height {last.height} is committed, but its child of the next "
                f"round has at most {vote_count} votes; the quorum is {quorums.quorum}"
            )
