"""The one pass over a run's trace."""

from functools import partial

import numpy as np
from msgspec.structs import replace

from gact.arrays import IntArray
from gact.checks.agreement import AgreementChecker
from gact.checks.budget import BudgetChecker, describe_missing_budgets
from gact.checks.durability import DurabilityChecker
from gact.checks.envelope import EnvelopeChecker
from gact.checks.fallback import FallbackChecker
from gact.checks.findings import Findings
from gact.checks.guard.absences import AbsenceChecker
from gact.checks.guard.bounds import BoundChecker
from gact.checks.guard.deliveries import DeliveryChecker
from gact.checks.guard.hint_ages import HintAgeChecker
from gact.checks.guard.limits import LimitChecker
from gact.checks.guard.nominees import NomineeChecker
from gact.checks.guard.rules import is_rule_enabled
from gact.checks.metrics.advice import AdviceStatistics
from gact.checks.metrics.recovery import RecoveryTracker
from gact.checks.progress import ProgressChecker
from gact.checks.protocol.choices import ChoiceChecker
from gact.checks.protocol.elections import ElectionChecker
from gact.checks.protocol.proposals import ProposalChecker
from gact.checks.protocol.quorums import QuorumChecker
from gact.checks.protocol.registry import COMMIT_RULE_CHECKERS
from gact.checks.protocol.restarts import RestartChecker
from gact.checks.protocol.suspicions import SuspicionChecker
from gact.checks.protocol.syncs import SyncChecker
from gact.checks.protocol.timers import TimerChecker
from gact.checks.protocol.view_ends import ViewEndChecker
from gact.checks.protocol.voting import VotingChecker
from gact.checks.scanning.decisions import Decisions, DecisionState
from gact.checks.scanning.faults import (
    RollbackTracker,
    is_undetectable,
    list_untrusted_intervals,
    split_intervals,
)
from gact.checks.scanning.heights import HeightRows
from gact.checks.trace import TraceChecker
from gact.evidence.entries import (
    NO_JOURNAL,
    CommittedBlock,
    LostTail,
    SentProposal,
    SentTimeout,
    Start,
)
from gact.evidence.frames import DamagedTraceError
from gact.evidence.manifest import FaultRecord, Manifest
from gact.evidence.segment import Segment
from gact.load.outcomes import RequestOutcomes


class TraceScan:
    """Feeds the records of the correct nodes to every checker."""

    def __init__(self, manifest: Manifest, findings: dict[str, Findings]) -> None:
        spec, node_count = manifest.spec, manifest.spec.cluster.node_count
        self.agreement = AgreementChecker(node_count, findings["agreement"])
        self.durability = DurabilityChecker(manifest, findings["durability"])
        self.progress = ProgressChecker(manifest, findings["progress"])
        self.recovery = RecoveryTracker(manifest)
        self.advice = AdviceStatistics(manifest)
        # A real power loss can cut a journal between frames. The exit of a process cannot.
        outages = (x for x in manifest.faults if x.is_unscheduled and x.kind != "crash")
        self.lost_tail_nodes = {node for fault in outages for node in fault.nodes}
        self.untraced_nodes: set[int] = set()
        self._manifest = manifest
        self._rollbacks = RollbackTracker(manifest)
        self._undetected_rollbacks: list[FaultRecord] = []
        self._quorums = QuorumChecker(manifest, findings["agreement"])
        self._commit_rule = COMMIT_RULE_CHECKERS[spec.cluster.protocol](
            manifest, findings, self._quorums
        )
        self._restarts = RestartChecker(manifest, findings["agreement"])
        self._elections = ElectionChecker(manifest, findings["envelope"])
        self._proposals = ProposalChecker(manifest, findings["trace"])
        self._view_ends = ViewEndChecker(manifest, findings["trace"])
        self._segment_checks = [
            VotingChecker(manifest, findings["agreement"]).check_segment,
            self._quorums.check_segment,
            self._commit_rule.check_segment,
            self._restarts.check_segment,
            self._elections.check_segment,
            self._view_ends.check_segment,
            SuspicionChecker(manifest, findings["trace"]).check_segment,
            self.durability.check_segment,
            SyncChecker(SentProposal, node_count, findings["durability"]).check_segment,
            SyncChecker(SentTimeout, node_count, findings["durability"]).check_segment,
            self.progress.check_segment,
        ]
        self._decision_checks = [
            self.advice.add_decisions,
            TraceChecker(manifest, findings["trace"]).check_decisions,
            DeliveryChecker(spec, findings["trace"]).check_decisions,
            TimerChecker(manifest, findings["trace"]).check_decisions,
            ChoiceChecker(manifest, findings["trace"]).check_decisions,
            self._proposals.check_decisions,
            LimitChecker(manifest, findings["envelope"]).check_decisions,
        ]
        self._nominees: NomineeChecker | None = None
        self.budget: BudgetChecker | None = None
        self._add_guard_checks(findings)
        self._is_correct = np.ones(node_count, np.bool_)
        self._is_correct[list(spec.list_byzantine_nodes())] = False
        self._decision_state = DecisionState(node_count)

    def _add_guard_checks(self, findings: dict[str, Findings]) -> None:
        manifest, checks = self._manifest, self._decision_checks
        findings["budget"].note = describe_missing_budgets(manifest)
        if manifest.spec.advisor.kind != "none":
            self.budget = BudgetChecker(manifest, findings["budget"])
            checks.append(self.budget.check_decisions)
        if manifest.spec.guard.level == "off":
            findings["envelope"].note = findings["fallback"].note = 'guard.level is "off"'
            return
        checks += [
            EnvelopeChecker(manifest, findings["envelope"]).check_decisions,
            HintAgeChecker(manifest, findings["envelope"]).check_decisions,
            FallbackChecker(manifest, findings["fallback"]).check_decisions,
        ]
        if manifest.spec.advisor.kind == "none":
            return  # `trace` fails if any parameter differs from the baseline without a hint
        checks.append(BoundChecker(manifest, findings["envelope"]).check_decisions)
        self._nominees = NomineeChecker(manifest, findings["envelope"])
        checks.append(self._nominees.check_decisions)
        if is_rule_enabled(manifest.spec.guard, "session-absent"):
            checks.append(AbsenceChecker(manifest, findings["envelope"]).check_decisions)

    def check_segment(self, segment: Segment) -> None:
        if len(segment.row_counts) != len(self._is_correct):
            raise DamagedTraceError(
                f"the trace has {len(segment.row_counts)} nodes, but cluster.node_count is "
                f"{len(self._is_correct)}"
            )
        segment = segment.select_nodes(self._is_correct)
        for node, _, lost_bytes in segment.iterate_records(segment.find_rows(LostTail)):
            self.lost_tail_nodes.add(node)
            if lost_bytes == NO_JOURNAL:
                self.untraced_nodes.add(node)
        for node, start, time_us in segment.iterate_records(segment.find_rows(Start)):
            self._undetected_rollbacks += [
                replace(fault, nodes=(node,))
                for fault in self._rollbacks.record_start(node, start, time_us)
                if start.disk_status == "intact" and is_undetectable(self._manifest, fault)
            ]
        height_changes = HeightRows(segment)
        self.agreement.check_changes(height_changes)
        for check_segment in self._segment_checks:
            check_segment(segment)
        self.recovery.add_changes(height_changes, self.agreement.first_commit_us)
        decisions = Decisions(segment, self._decision_state)
        for check_decisions in self._decision_checks:
            check_decisions(decisions)

    def check_log(
        self, log: list[CommittedBlock], outcomes: RequestOutcomes, commit_heights: IntArray | None
    ) -> None:
        """Call this after the last segment of an undamaged trace.

        `commit_heights` is by request, or None if the clients' evidence is incomplete.
        """
        durability, lost_tail_nodes = self.durability, self.lost_tail_nodes
        durability.check_log(log, lost_tail_nodes)
        count_unobserved = partial(durability.count_unobserved_nodes, lost_tail_nodes)
        self._quorums.check_log(log, count_unobserved)
        self._commit_rule.check_log(log, count_unobserved)
        self._restarts.check_log(log, self.agreement.first_commit_us)
        self._elections.check_elections(count_unobserved)
        unobserved_nodes = lost_tail_nodes.union(self._manifest.spec.list_byzantine_nodes())
        self._view_ends.check_forced_timeouts(unobserved_nodes)
        if self._nominees is not None:
            self._nominees.check_votes(unobserved_nodes)
        commit_times_us = self.agreement.list_commit_times_us()
        self._proposals.check_full_blocks(log, outcomes, commit_heights, commit_times_us)

    def count_untrusted_nodes(self) -> int:
        """Return the most nodes that could break the voting rules at once.

        A node that detects its rollback abstains, so it does not excuse a safety failure.
        """
        manifest, rejoin_times_us = self._manifest, self.progress.rejoin_times_us
        intervals = list_untrusted_intervals(manifest, rejoin_times_us, self._undetected_rollbacks)
        parts = split_intervals(intervals, manifest.end_us)
        return max((len(part.nodes) for part in parts), default=0)
