"""Measures a fork from its evidence, and checks the rules that do not depend on its past."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple, replace

from gact.arrays import IntArray
from gact.checks.agreement import AgreementChecker
from gact.checks.envelope import EnvelopeChecker
from gact.checks.findings import Findings
from gact.checks.metrics.latency import Latencies
from gact.checks.metrics.node_lag import NodeLags
from gact.checks.metrics.recovery import RecoveryTracker
from gact.checks.progress import ProgressChecker
from gact.checks.protocol.voting import VotingChecker
from gact.checks.results import PromiseResult, Recovery
from gact.checks.scanning.decisions import Decisions, DecisionState
from gact.checks.scanning.heights import HeightRows
from gact.errors import EvidenceError
from gact.evidence.clients import read_client_evidence
from gact.evidence.forks import ForkId, read_fork
from gact.evidence.manifest import Manifest
from gact.evidence.reader import iterate_segments
from gact.load.outcomes import RequestOutcomes, read_request_outcomes
from gact.spec.verdict import VerdictSpec


class CheckedFork(NamedTuple):
    """Its measurements are valid from the time of the fork on."""

    id: ForkId
    manifest: Manifest
    promises: dict[str, PromiseResult]
    latencies: Latencies
    commit_times_us: IntArray
    recoveries: tuple[Recovery, ...]
    node_lags: NodeLags


def check_fork(
    directory: Path, past_commit_times_us: Sequence[int], thresholds: VerdictSpec | None = None
) -> CheckedFork:
    """`past_commit_times_us` are those of the fork's run, by height.

    `thresholds` replaces its stored `[verdict]` table. Raise GactError if the evidence is damaged.
    """
    record, manifest = read_fork(directory)
    if thresholds is not None:
        manifest = replace(manifest, spec=replace(manifest.spec, verdict=thresholds))
    spec, findings = manifest.spec, {x: Findings() for x in ("agreement", "envelope", "progress")}
    agreement = AgreementChecker(spec.cluster.node_count, findings["agreement"])
    voting, envelope = VotingChecker(manifest, findings["agreement"]), None
    # A plug-in's rule may read what a node observed before the fork.
    if spec.advisor.kind != "none" and spec.guard.level != "off" and not spec.plugins.rules:
        envelope = EnvelopeChecker(manifest, findings["envelope"])
    decision_state = DecisionState(spec.cluster.node_count)
    # A node that catches up commits old blocks, whose first commits precede the fork.
    heights = range(1, max(record.heights) + 1)
    agreement.first_commit_us.update(zip(heights, past_commit_times_us, strict=False))
    recovery, progress = RecoveryTracker(manifest), ProgressChecker(manifest, findings["progress"])
    recovery.lag.set_heights(record.heights)
    is_correct = np.ones(spec.cluster.node_count, np.bool_)
    is_correct[list(spec.list_byzantine_nodes())] = False
    for segment in iterate_segments(directory, manifest.trace):
        segment = segment.select_nodes(is_correct)
        voting.check_segment(segment)
        progress.check_segment(segment)
        if envelope is not None:
            envelope.check_decisions(Decisions(segment, decision_state))
        changes = HeightRows(segment)
        agreement.check_blocks(changes)
        recovery.add_changes(changes, agreement.first_commit_us)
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
        violations = tuple(f"fork {directory.name}: {text}" for text in result.violations)
        promises[name] = replace(result, violations=violations)
    return CheckedFork(
        record.id,
        manifest,
        promises,
        latencies,
        commit_times_us,
        recovery.list_recoveries(commit_times_us, latencies),
        recovery.lag.build_lags(),
    )
