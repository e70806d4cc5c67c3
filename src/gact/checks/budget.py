"""`budget`: no use of advice is in force while the time that it has lost exceeds its budget.

The checker keeps its own token buckets, and charges them what the trace proves (`losses.py`
and `waits.py`). A bucket's *deficit* is its capacity minus its balance.
"""

import numpy as np

from gact.arrays import BoolArray, IntArray
from gact.checks.findings import Findings
from gact.checks.guard.losses import USES, LossMeter, Usage, Use
from gact.checks.guard.rules import is_rule_enabled
from gact.checks.guard.waits import WaitMeter
from gact.checks.scanning.decisions import Decisions
from gact.checks.scanning.faults import RollbackTracker, is_undetectable
from gact.evidence.entries import LogSync, LostTail, Start
from gact.evidence.manifest import Manifest


class _Buckets:
    """One use's state after each node's latest evaluation."""

    def __init__(self, node_count: int) -> None:
        self.deficits_us = np.zeros(node_count, np.int64)  # before that evaluation's loss
        self.losses_us = np.zeros(node_count, np.int64)
        self.unsynced_us = np.zeros(node_count, np.int64)


class BudgetChecker:
    """If the run's guard had no budgets, it only measures the losses."""

    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        spec, node_count = manifest.spec, manifest.spec.cluster.node_count
        self.max_deficit_us = 0  # over all nodes and uses
        self.is_enforced = not describe_missing_budgets(manifest)
        self._manifest = manifest
        self._findings = findings
        self._capacity_us = spec.cluster.base_timeout_ms * 1000
        self._refill_fraction = spec.guard.budget_percent / 100
        self._meter = LossMeter(manifest)
        self.waits = WaitMeter(manifest, manifest.get_protocol().waits, findings)
        self._rollbacks = RollbackTracker(manifest)
        self._buckets = {use: _Buckets(node_count) for use in USES}
        self._has_started = np.zeros(node_count, np.bool_)
        self._has_lost_debt = np.zeros(node_count, np.int64)
        self._has_synced = np.zeros(node_count, np.int64)
        self._is_new_event = np.zeros(node_count, np.bool_)

    def check_decisions(self, decisions: Decisions) -> None:
        self._findings.checked_count += int(decisions.is_advised.sum()) * self.is_enforced
        is_start = decisions.is_start
        is_restart = is_start & decisions.shift_column(np.ones_like(is_start), self._has_started)
        is_debt_lost = self._match_lost_debts(decisions)
        is_synced = self._match_syncs(decisions)
        usages = self._meter.measure_losses(decisions)
        losses_us = usages["leader"].losses_us + self.waits.measure_losses(decisions)
        usages["leader"] = usages["leader"]._replace(losses_us=losses_us)
        for use, usage in usages.items():
            buckets = self._buckets[use]
            losses_us = decisions.shift_column(usage.losses_us, buckets.losses_us)
            if losses_us.any() or buckets.unsynced_us.any():
                unsynced_us = decisions.count_since(losses_us, is_synced, buckets.unsynced_us)
                losses_us -= unsynced_us * is_start  # a crash may lose these
            deficits_us = usage.losses_us
            if losses_us.any() or buckets.deficits_us.any() or is_restart.any():
                floors_us = self._capacity_us * is_restart  # a restart forfeits any credit
                refills_us = np.ceil(decisions.elapsed_us * self._refill_fraction).astype(np.int64)
                deficits_us = deficits_us + decisions.accumulate_above(
                    floors_us, is_debt_lost, buckets.deficits_us, losses_us - refills_us
                )
            self.max_deficit_us = int(deficits_us.max(initial=self.max_deficit_us))
            if self.is_enforced:
                self._check_balances(decisions, use, usage, self._capacity_us - deficits_us)

    def _match_lost_debts(self, decisions: Decisions) -> BoolArray:
        """Return the starts that follow a loss of stored debts, or of trace records."""
        segment = decisions.segment
        rows = segment.find_rows(Start)
        is_lost = [self._record_start(*record) for record in segment.iterate_records(rows)]
        rows = np.sort(np.append(rows[np.array(is_lost, np.bool_)], segment.find_rows(LostTail)))
        return (decisions.reduce_between(rows, 1, self._has_lost_debt) > 0) & decisions.is_start

    def _record_start(self, node: int, start: Start, time_us: int) -> bool:
        """Return whether the node has lost its stored debts."""
        rollbacks = self._rollbacks.record_start(node, start, time_us)
        return any(is_undetectable(self._manifest, rollback) for rollback in rollbacks)

    def _match_syncs(self, decisions: Decisions) -> BoolArray:
        """Return the evaluations at which the losses of all but the previous one are on disk.

        A sync may belong to the previous evaluation's own event, and precede its write.
        """
        rows = decisions.segment.find_rows(LogSync)
        has_synced = decisions.reduce_between(rows, 1, self._has_synced) > 0
        is_new_event: BoolArray = decisions.shift_column(
            decisions.elapsed_us > 0, self._is_new_event
        )
        return has_synced & is_new_event

    def _check_balances(
        self, decisions: Decisions, use: Use, usage: Usage, balances_us: IntArray
    ) -> None:
        required_us = usage.required_balances_us
        for row in ((required_us > 0) & (required_us > balances_us)).nonzero()[0]:
            action = f"uses {use!r} advice"
            if use == "longer-timeout":
                action = f"extends its timeout by {required_us[row] // 1000} ms"
            self._findings.add_violation(
                f"node {decisions.nodes[row]} {action}, but its losses leave a balance of at most "
                f"{balances_us[row] // 1000} ms",
                decisions.times_us[row],
            )


def describe_missing_budgets(manifest: Manifest) -> str:
    """Return why the run's guard had no cost budgets, or an empty string if it had."""
    if not is_rule_enabled(manifest.spec.guard, "cost-budget"):
        return 'the rule "cost-budget" is not enabled'
    return ""
