"""Checks every promise of one run and measures it, in one pass over its trace."""

from collections import Counter
from pathlib import Path

from msgspec.structs import replace

from gact.checks.checked_run import CheckedRun
from gact.checks.durability import find_commit_heights
from gact.checks.findings import Findings
from gact.checks.metrics.latency import Latencies
from gact.checks.plugins import RunEvidence, run_plugins
from gact.checks.results import PROMISE_NAMES, PromiseResult
from gact.checks.scanning.faults import list_client_outages, list_excess_fault_intervals
from gact.checks.scanning.scan import TraceScan
from gact.checks.untimed_evidence import UntimedEvidence
from gact.checks.validity import check_validity
from gact.evidence.clients import read_client_evidence
from gact.evidence.entries import RecordedEvent
from gact.evidence.frames import DamagedTraceError
from gact.evidence.manifest import Manifest, read_manifest, read_replay_result
from gact.evidence.reader import iterate_segments
from gact.evidence.segment import Segment
from gact.evidence.source import require_current_rules
from gact.load.outcomes import read_request_outcomes
from gact.spec.node_sets import format_node_set
from gact.spec.verdict import VerdictSpec


def check_run(
    run_directory: Path, thresholds: VerdictSpec | None = None, *, is_disturbed: bool = False
) -> CheckedRun:
    """`thresholds` replaces the `[verdict]` table that the run stored.

    With `is_disturbed`, plug-in checkers get no measured times, and plug-in metrics do not run.
    """
    manifest = read_manifest(run_directory)
    require_current_rules(run_directory, manifest)
    if thresholds is not None:
        manifest = replace(manifest, spec=replace(manifest.spec, verdict=thresholds))
    spec = manifest.spec
    findings = {name: Findings() for name in PROMISE_NAMES}
    scan = TraceScan(manifest, findings)
    action_counts: Counter[int] = Counter()
    damage = None
    try:
        for segment in iterate_segments(run_directory, manifest.trace):
            scan.check_segment(segment)
            action_counts += _count_byzantine_actions(segment)
    except DamagedTraceError as error:
        damage = str(error)
    lost_evidence = [] if damage is None else [damage]
    if scan.untraced_nodes:
        lost_evidence.append(f"nodes {format_node_set(scan.untraced_nodes)} have no trace")
    clients = read_client_evidence(run_directory, spec.load.session_count)
    has_client_evidence = clients.is_complete
    if not has_client_evidence:
        lost_evidence.append("the clients' evidence ends before the run does")

    outcomes = read_request_outcomes(run_directory, spec)
    log, commit_times_us = scan.agreement.build_log(), scan.agreement.list_commit_times_us()
    commit_heights, budget = find_commit_heights(log, outcomes), scan.budget
    if damage is None:
        byzantine_nodes = set(spec.list_byzantine_nodes())
        unobserved_count = len(byzantine_nodes | scan.lost_tail_nodes)
        scan.check_log(log, outcomes, commit_heights if has_client_evidence else None)
        if budget and budget.is_enforced and has_client_evidence:
            budget.waits.check_log(log, clients.sessions, outcomes, commit_heights)
        scan.durability.check_acknowledgements(len(log), outcomes, commit_heights, unobserved_count)
        scan.progress.check_deadlines(
            commit_times_us,
            outcomes if has_client_evidence else None,
            byzantine_nodes | scan.untraced_nodes,
        )
    else:
        findings["trace"].add_violation(damage)
    promises = {name: item.build_result() for name, item in findings.items()}
    unanswered_get_counts: list[int] = []
    promises["validity"] = check_validity(run_directory, spec, log, unanswered_get_counts.extend)
    promises["replay"] = check_replay(run_directory, manifest)
    if damage is not None:
        unchecked = PromiseResult("not_checked", 0, note="the trace is damaged")
        promises |= {name: unchecked for name, item in promises.items() if item.status == "pass"}

    latencies = Latencies(outcomes, manifest.end_us, 1000 * spec.load.timeout_ms)
    evidence_type = UntimedEvidence if is_disturbed else RunEvidence
    evidence = evidence_type(run_directory, manifest, latencies, log)
    plugin_promises, plugin_metrics = run_plugins(evidence, damage is not None, not is_disturbed)
    return CheckedRun(
        manifest=manifest,
        promises=promises | plugin_promises,
        plugin_metrics=plugin_metrics,
        advice=scan.advice,
        latencies=latencies,
        is_committed=commit_heights > 0,
        commit_times_us=commit_times_us,
        commit_rounds=[block.header.round for block in log],
        node_round_count=scan.agreement.commit_count,
        recoveries=scan.recovery.list_recoveries(commit_times_us, latencies),
        node_lags=scan.recovery.lag.build_lags(),
        byzantine_action_counts=tuple(action_counts[index] for index in range(len(spec.byzantine))),
        max_budget_deficit_us=budget.max_deficit_us if budget else 0,
        progress_deadline_us=scan.progress.deadline_us,
        max_untrusted_count=scan.count_untrusted_nodes(),
        client_outages=list_client_outages(manifest, scan.progress.rejoin_times_us),
        excess_fault_intervals=list_excess_fault_intervals(manifest, scan.progress.rejoin_times_us),
        lost_evidence=lost_evidence,
        lost_tail_nodes=scan.lost_tail_nodes,
        unanswered_get_counts=unanswered_get_counts,
    )


def check_replay(run_directory: Path, manifest: Manifest) -> PromiseResult:
    result, findings = read_replay_result(run_directory), Findings()
    if result is not None and result.trace_digest == manifest.trace.digest:
        findings.checked_count = result.checked_count
        if result.difference is not None:
            findings.add_violation(result.difference)
    return findings.build_result()


def _count_byzantine_actions(segment: Segment) -> Counter[int]:
    """Return the counts by the index of the `[[byzantine]]` entry."""
    indexes = segment.indexes[segment.find_event_rows("byzantine_action")]
    return Counter(segment.map_entries(RecordedEvent, lambda item: item.value)[indexes].tolist())
