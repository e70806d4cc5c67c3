"""What the checkers must know of each protocol. It shares no code with the protocol itself."""

from abc import ABC, abstractmethod
from collections.abc import Callable

from gact.checks.findings import Findings
from gact.checks.protocol.quorums import QuorumChecker
from gact.evidence.entries import CommittedBlock
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment


class CommitRuleChecker(ABC):
    """Checks that each commit has the evidence that the protocol requires."""

    can_withhold_commits = False
    """Whether a faulty leader can complete its view without a commit, which delays `progress`."""

    def __init__(
        self, manifest: Manifest, findings: dict[str, Findings], quorums: QuorumChecker
    ) -> None:
        self._agreement, self._durability = findings["agreement"], findings["durability"]
        self._quorums = quorums

    @abstractmethod
    def check_segment(self, segment: Segment) -> None:
        """`quorums` has already read the segment."""

    @abstractmethod
    def check_log(self, log: list[CommittedBlock], count_unobserved: Callable[[int], int]) -> None:
        """`count_unobserved` gives the nodes whose votes of a round the trace may lack."""
