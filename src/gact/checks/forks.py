"""Measures a fork from its evidence, and checks the rules that do not depend on its past."""

from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple, replace

from gact.arrays import IntArray
from gact.checks.agreement import AgreementChecker
from gact.checks.envelope import EnvelopeChecker
from gact.checks.findings import Findings
from gact.checks.guard.limits import LimitChecker
from gact.checks.metrics.latency import Latencies
from gact.checks.metrics.node_lag import NodeLags
from gact.checks.metrics.recovery import RecoveryTracker
from gact.checks.progress import ProgressChecker
from gact.checks.protocol.quorums import QuorumChecker
from gact.checks.protocol.registry import COMMIT_RULE_CHECKERS
from gact.checks.protocol.syncs import SyncChecker
from gact.checks.protocol.voting import VotingChecker
from gact.checks.results import PromiseResult, Recovery
from gact.checks.scanning.decisions import Decisions, DecisionState
from gact.checks.scanning.heights import HeightRows
from gact.errors import EvidenceError
from gact.evidence.clients import read_client_evidence
from gact.evidence.entries import CommittedBlock, SentProposal, SentTimeout
from gact.evidence.forks import ForkId, ForkRecord, read_fork
from gact.evidence.manifest import Manifest
from gact.evidence.reader import iterate_segments
from gact.evidence.segment import Segment
from gact.load.outcomes import RequestOutcomes, read_request_outcomes
from gact.spec.verdict import VerdictSpec

_PROMISE_NAMES = ("agreement", "durability", "envelope", "progress")


class CheckedFork(NamedTuple):
    """Its measurements are valid from the time of the fork on."""

    id: ForkId
    manifest: Manifest
    promises: dict[str, PromiseResult]
    latencies: Latencies
    commit_times_us: IntArray
    recoveries: tuple[Recovery, ...]
    node_lags: NodeLags
    modes: dict[int, bool]  # see `_RuleScan.tabulate_modes`


class _RuleScan:
    """The checkers of the protocol's and the guard's rules that need no earlier records."""

    def __init__(
        self, manifest: Manifest, record: ForkRecord, findings: dict[str, Findings]
    ) -> None:
        spec, node_count = manifest.spec, manifest.spec.cluster.node_count
        self._node_count, self._byzantine_count = node_count, len(spec.list_byzantine_nodes())
        # No node has entered a later round before the fork.
        self._last_untraced_round = spec.cluster.views.get_last_round(record.first_view - 1)
        self._blocks: dict[int, CommittedBlock] = {}  # by height
        self._quorums = QuorumChecker(manifest, findings["agreement"])
        # Its rule of durability needs the round that each node had synced before the fork.
        self._commit_rule = COMMIT_RULE_CHECKERS[spec.cluster.protocol](
            manifest, findings | {"durability": Findings()}, self._quorums
        )
        syncs = (
            SyncChecker(sent_type, node_count, findings["durability"], self._last_untraced_round)
            for sent_type in (SentProposal, SentTimeout)
        )
        self._segment_checks = [
            VotingChecker(manifest, findings["agreement"]).check_segment,
            self._quorums.check_segment,
            self._commit_rule.check_segment,
            *(checker.check_segment for checker in syncs),
        ]
        self._delay_us, self._mode_margins = record.delay_us, Counter[int]()
        self._decision_state = DecisionState(node_count)
        self._decision_checks: list[Callable[[Decisions], None]] = []
        if spec.advisor.kind != "none" and spec.guard.level != "off":
            self._decision_checks = [
                EnvelopeChecker(manifest, findings["envelope"], has_past=False).check_decisions,
                LimitChecker(manifest, findings["envelope"]).check_decisions,
                self._count_modes,
            ]

    def check_segment(self, segment: Segment) -> None:
        for check_segment in self._segment_checks:
            check_segment(segment)
        # Entries that only Byzantine nodes recorded have no rows.
        is_commit = segment.match_entries([CommittedBlock]) & (segment.entry_row_counts > 0)
        for index in is_commit.nonzero()[0].tolist():
            self._blocks[segment.entries[index].header.height] = segment.entries[index]
        if self._decision_checks:
            decisions = Decisions(segment, self._decision_state)
            for check_decisions in self._decision_checks:
                check_decisions(decisions)

    def check_log(self) -> None:
        log = [block for _, block in sorted(self._blocks.items())]
        self._quorums.check_log(log, self._count_unobserved)
        self._commit_rule.check_log(log, self._count_unobserved)

    def tabulate_modes(self) -> dict[int, bool]:
        """Return whether most evaluations were in advised mode, by second of the schedule."""
        return {second: margin > 0 for second, margin in self._mode_margins.items()}

    def _count_modes(self, decisions: Decisions) -> None:
        seconds = (decisions.times_us - self._delay_us) // 1_000_000
        unique_seconds, indexes = np.unique(seconds, return_inverse=True)
        margins = np.bincount(indexes, np.where(decisions.is_advised, 1, -1))
        for second, margin in zip(unique_seconds.tolist(), margins.tolist(), strict=True):
            self._mode_margins[second] += round(margin)

    def _count_unobserved(self, round_number: int) -> int:
        is_traced = round_number > self._last_untraced_round
        return self._byzantine_count if is_traced else self._node_count


def is_violation_of_fork(result: PromiseResult, fork_id: ForkId) -> bool:
    return result.violations[0].startswith(_format_prefix(fork_id))


def _format_prefix(fork_id: ForkId) -> str:
    return f"fork {fork_id.name}: "


def check_fork(
    directory: Path, past_commit_times_us: Sequence[int], thresholds: VerdictSpec | None = None
) -> CheckedFork:
    """`past_commit_times_us` are those of the fork's run, by height.

    `thresholds` replaces its stored `[verdict]` table. Raise GactError if the evidence is damaged.
    """
    record, manifest = read_fork(directory)
    if thresholds is not None:
        manifest = replace(manifest, spec=replace(manifest.spec, verdict=thresholds))
    spec, findings = manifest.spec, {name: Findings() for name in _PROMISE_NAMES}
    agreement = AgreementChecker(spec.cluster.node_count, findings["agreement"])
    rules = _RuleScan(manifest, record, findings)
    # A node that catches up commits old blocks, whose first commits precede the fork.
    heights = range(1, max(record.heights) + 1)
    agreement.first_commit_us.update(zip(heights, past_commit_times_us, strict=False))
    recovery, progress = RecoveryTracker(manifest), ProgressChecker(manifest, findings["progress"])
    recovery.lag.set_heights(record.heights)
    is_correct = np.ones(spec.cluster.node_count, np.bool_)
    is_correct[list(spec.list_byzantine_nodes())] = False
    for segment in iterate_segments(directory, manifest.trace):
        segment = segment.select_nodes(is_correct)
        rules.check_segment(segment)
        progress.check_segment(segment)
        changes = HeightRows(segment)
        agreement.check_blocks(changes)
        recovery.add_changes(changes, agreement.first_commit_us)
    rules.check_log()
    if not read_client_evidence(directory, spec.load.session_count).is_complete:
        raise EvidenceError(f"{directory}: the clients' evidence ends before the fork does")
    outcomes = read_request_outcomes(directory, spec)
    timeout_us = 1000 * spec.load.timeout_ms
    finished_us = Latencies(outcomes, manifest.end_us, timeout_us).finished_us
    is_open = finished_us >= 1_000_000 * record.id.start_s
    rows = np.flatnonzero(is_open & (outcomes.last_scheduled_us < manifest.end_us))
    outcomes = RequestOutcomes(*(column[rows] for column in astuple(outcomes)))
    latencies = Latencies(outcomes, manifest.end_us, timeout_us)
    commit_times_us = agreement.list_commit_times_us()
    progress.check_fork_commits(record, commit_times_us)
    promises = {}
    for name, result in zip(findings, map(Findings.build_result, findings.values()), strict=True):
        violations = tuple(_format_prefix(record.id) + text for text in result.violations)
        promises[name] = replace(result, violations=violations)
    return CheckedFork(
        record.id,
        manifest,
        promises,
        latencies,
        commit_times_us,
        recovery.list_recoveries(commit_times_us, latencies),
        recovery.lag.build_lags(),
        rules.tabulate_modes(),
    )
