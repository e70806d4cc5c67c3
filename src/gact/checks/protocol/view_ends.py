"""Checks that other nodes end a correct node's view only with the necessary signers."""

from collections import defaultdict

import numpy as np

from gact.checks.findings import Findings
from gact.evidence.entries import Observation, RecordedEvent, SentVote, Start
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment

_MAX_ABSTAINED_VIEW_COUNT = 2  # per restart


class ViewEndChecker:
    """A forced timeout needs a quorum of signals, or proof that the view gets no further QC."""

    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        cluster = manifest.spec.cluster
        self._findings = findings
        self._get_view = manifest.get_protocol().get_view
        self._quorum = (cluster.node_count + cluster.get_f()) // 2 + 1
        self._blocking_count = cluster.node_count - self._quorum + 1
        # By view.
        self._expired_nodes: dict[int, set[int]] = defaultdict(set)
        self._signalling_nodes: dict[int, set[int]] = defaultdict(set)
        self._abstaining_nodes: dict[int, set[int]] = defaultdict(set)  # or with extended notices
        # By view and leader. `_forced_timeouts` has the first node and its time.
        self._forced_timeouts: dict[tuple[int, int], tuple[int, int]] = {}
        self._forced_nodes: dict[tuple[int, int], set[int]] = defaultdict(set)
        # By node.
        self._start_counts = np.zeros(cluster.node_count, np.int64)
        # A fault from time 0 on makes a node's first start a restart.
        self._start_counts[[node for fault in manifest.faults for node in fault.nodes]] = 1
        self._notice_counts = np.zeros(cluster.node_count, np.int64)  # since the last start
        self._extendable_views: dict[int, int] = {}  # the view after the last abstained one
        self._abstained_views: dict[int, int] = {}  # until the node's next vote or start

    def check_segment(self, segment: Segment) -> None:
        is_timeout = segment.map_entries(
            Observation, lambda item: item.trigger == "timeout", np.bool_
        )
        for node, item, time_us in segment.iterate_records(segment.select_rows(is_timeout)):
            view = self._get_view(item.round)
            if item.is_timeout_forced:
                self._forced_timeouts.setdefault((view, item.leader), (node, time_us))
                self._forced_nodes[view, item.leader].add(node)
            else:
                self._expired_nodes[view].add(node)
        views = segment.map_entries(RecordedEvent, self._get_signalled_view)
        rows = segment.select_rows(views > 0)
        views = views[segment.indexes[rows]]
        for view in np.unique(views).tolist():
            self._signalling_nodes[view].update(segment.nodes[rows[views == view]].tolist())
        self._check_notices(segment)

    def _get_signalled_view(self, event: RecordedEvent) -> int:
        if event.kind == "signalled":
            return self._get_view(event.value)
        return event.value if event.kind == "leader_suspected" else 0

    def _check_notices(self, segment: Segment) -> None:
        notice_rows = segment.find_event_rows("abstained")
        rows = [notice_rows, segment.find_event_rows("notice_extended"), segment.find_rows(Start)]
        if nodes := [*self._abstained_views, *segment.nodes[notice_rows].tolist()]:
            vote_rows = segment.find_rows(SentVote)
            rows.append(vote_rows[np.isin(segment.nodes[vote_rows], nodes)])
        for node, entry, time_us in segment.iterate_records(np.sort(np.concatenate(rows))):
            if type(entry) is SentVote:
                view = self._abstained_views.pop(node, 0)
                if self._get_view(entry.round) <= view:
                    self._findings.add_violation(
                        f"node {node} voted in round {entry.round} after its notice that it "
                        f"abstains in view {view}"
                    )
            elif type(entry) is Start:
                self._start_counts[node] += 1
                self._notice_counts[node] = 0
                self._abstained_views.pop(node, 0)
                self._extendable_views.pop(node, 0)
            elif entry.kind == "abstained":
                self._record_notice(node, entry.value, time_us)
            else:
                self._record_extension(node, entry.value, time_us)

    def _record_extension(self, node: int, view: int, time_us: int) -> None:
        self._abstaining_nodes[view].add(node)
        if self._extendable_views.pop(node, 0) != view:
            self._findings.add_violation(
                f"node {node} extended its notices to view {view}; expected that only once, "
                "and after a view in which it abstained",
                time_us,
            )

    def _record_notice(self, node: int, view: int, time_us: int) -> None:
        self._abstaining_nodes[view].add(node)
        self._abstained_views[node] = view
        self._extendable_views[node] = view + 1
        self._notice_counts[node] += 1
        max_count = _MAX_ABSTAINED_VIEW_COUNT * (self._start_counts[node] > 1)
        if self._notice_counts[node] > max_count:
            self._findings.add_violation(
                f"node {node} abstains in view {view}, and so in {self._notice_counts[node]} views "
                f"since its start; expected at most {max_count}",
                time_us,
            )

    def check_forced_timeouts(self, unobserved_nodes: set[int]) -> None:
        """`unobserved_nodes` may have signed anything.

        A view that both a QC and a TC enter can have two leaders. The timeouts that one leader's
        notice causes then count toward a certificate for the other leader's followers.
        """
        notified_nodes: dict[int, set[int]] = defaultdict(set)  # by view
        for (view, leader), nodes in self._forced_nodes.items():
            if leader in unobserved_nodes or leader in self._abstaining_nodes[view]:
                notified_nodes[view] |= nodes
        for (view, leader), (node, time_us) in sorted(self._forced_timeouts.items()):
            abstaining = self._abstaining_nodes[view] | unobserved_nodes
            blocking = abstaining | self._expired_nodes[view] | notified_nodes[view]
            ready_count = len(blocking | self._signalling_nodes[view])
            is_blocked = len(blocking) >= self._blocking_count
            if not (leader in abstaining or is_blocked or ready_count >= self._quorum):
                self._findings.add_violation(
                    f"node {node} was forced to give up view {view}, in which at most "
                    f"{len(abstaining)} nodes abstain, {len(blocking)} cannot vote and "
                    f"{ready_count} are ready to give up; expected {self._blocking_count} that "
                    f"cannot vote, or {self._quorum} that are ready",
                    time_us,
                )
