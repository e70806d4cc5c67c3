"""Compares the leaders that nodes endorse, and the peers that they use, with their parameters."""

from collections.abc import Iterator

import numpy as np

from gact.arrays import IntArray
from gact.checks.findings import Findings
from gact.checks.protocol.roots import RootChecker
from gact.checks.protocol.sources import SourceChecker
from gact.checks.scanning.decisions import NO_NODE, Decisions
from gact.checks.scanning.node_rows import NodeRows
from gact.evidence.entries import (
    SelectedSource,
    SentPayload,
    SentPieces,
    SentQuery,
    SentVote,
    Start,
)
from gact.evidence.manifest import Manifest


class ChoiceChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        self._findings = findings
        self._node_count = node_count = manifest.spec.cluster.node_count
        self._protocol = manifest.get_protocol()
        self._view_round_count = self._protocol.view_round_count
        self._round_limit = 2**62 // node_count**2
        self._last_peers: list[tuple[int, ...]] = [()] * node_count
        self._sources = SourceChecker(manifest, findings)
        self._roots = RootChecker(self._protocol, findings)
        self._last_vote_rounds = np.zeros(node_count, np.int64)
        self._nominations = np.zeros(0, np.int64)  # keys that a later vote may still use

    def check_decisions(self, decisions: Decisions) -> None:
        self._check_endorsements(decisions)
        self._check_peers(decisions)
        self._check_relays(decisions)
        self._check_roots(decisions)
        self._check_sources(decisions)
        last_rows = decisions.last_rows.tolist()
        for node, row in zip(decisions.present_nodes.tolist(), last_rows, strict=True):
            self._last_peers[node] = decisions.get_peers(row)

    def _check_endorsements(self, decisions: Decisions) -> None:
        """Before a view's last round, a nominee only carries the current leader forward."""
        segment, count, period = decisions.segment, self._node_count, self._view_round_count
        nominees = decisions.map_outcomes(lambda outcome: outcome.nominee)
        is_last_round = decisions.match_observations(lambda item: item.round % period == 0)
        rows = (is_last_round & (nominees >= 0) & (nominees < count)).nonzero()[0]
        keys = self._build_keys(decisions.nodes[rows], decisions.rounds[rows], nominees[rows])
        keys = np.sort(np.concatenate((self._nominations, keys)), kind="stable")

        votes = NodeRows(segment, segment.find_rows(SentVote))
        rounds = segment.map_entries(SentVote, lambda vote: vote.round).take(votes.indexes)
        endorsed = segment.map_entries(
            SentVote, lambda vote: NO_NODE if vote.round % period else vote.nominee
        ).take(votes.indexes)
        rows = ((endorsed != NO_NODE) & (endorsed < count)).nonzero()[0]  # no substitutes
        vote_keys = self._build_keys(votes.nodes[rows], rounds[rows], endorsed[rows])
        for row in rows[np.append(keys, -1)[keys.searchsorted(vote_keys)] != vote_keys]:
            self._findings.add_violation(
                f"node {votes.nodes[row]} endorsed node {endorsed[row]} in round {rounds[row]}, "
                "but its trace has no such nominee"
            )
        highest_rounds = np.maximum.reduceat(rounds, votes.first_rows)
        np.maximum.at(self._last_vote_rounds, votes.present_nodes, highest_rounds)
        nodes, key_rounds = np.divmod(keys // count, self._round_limit)
        self._nominations = keys[key_rounds >= self._last_vote_rounds[nodes]]

    def _build_keys(self, nodes: IntArray, rounds: IntArray, nominees: IntArray) -> IntArray:
        """Rows are sorted by node and round, so these keys nearly are."""
        rounds = rounds.clip(0, self._round_limit - 1)
        return (nodes * self._round_limit + rounds) * self._node_count + nominees

    def _check_peers(self, decisions: Decisions) -> None:
        segment = decisions.segment
        rows = segment.find_event_rows("advised_peer")
        for (node, trace_event, time_us), peers in zip(
            segment.iterate_records(rows), self._list_peers(decisions, rows), strict=True
        ):
            if trace_event.value not in peers:
                self._findings.add_violation(
                    f"node {node} used node {trace_event.value} as an advised peer, but its traced "
                    f"peers are {list(peers)}",
                    time_us,
                )

    def _check_relays(self, decisions: Decisions) -> None:
        """The runtime records these, so they do not depend on what consensus reports."""
        rows = decisions.segment.find_rows(SentPayload)
        for (node, payload, _), peers in zip(
            decisions.segment.iterate_records(rows), self._list_peers(decisions, rows), strict=True
        ):
            baseline_relays = self._iterate_baseline_relays(node, payload)
            if relays := set(payload.relays).difference(baseline_relays, peers):
                self._findings.add_violation(
                    f"node {node} used the relays {sorted(relays)} in round {payload.round}, which "
                    f"are neither the baseline's nor among its traced peers {list(peers)}"
                )

    def _check_roots(self, decisions: Decisions) -> None:
        rows = decisions.segment.find_rows(SentPieces)
        for (node, pieces, _), peers in zip(
            decisions.segment.iterate_records(rows), self._list_peers(decisions, rows), strict=True
        ):
            self._roots.check_record(node, pieces, peers)

    def _check_sources(self, decisions: Decisions) -> None:
        segment = decisions.segment
        rows = segment.select_rows(segment.match_entries((Start, SelectedSource, SentQuery)))
        for record, peers in zip(
            segment.iterate_records(rows), self._list_peers(decisions, rows), strict=True
        ):
            self._sources.check_record(*record, peers)

    def _iterate_baseline_relays(self, leader: int, payload: SentPayload) -> Iterator[int]:
        """A group's relay rotates by view. It is a signer of the parent's QC, if there is one."""
        view = self._protocol.get_view(payload.round)
        voter_bits = int.from_bytes(payload.parent_voters, "little") & ~(1 << leader)
        for group in self._protocol.relay_groups:
            start = view % len(group)
            nodes = group[start:] + group[:start]
            for node in nodes:
                if voter_bits >> node & 1:
                    yield node
                    break
            else:
                yield from [node for node in nodes if node != leader][:1]

    def _list_peers(self, decisions: Decisions, rows: IntArray) -> list[tuple[int, ...]]:
        """Return the peers in force at each of the segment's `rows`."""
        positions = (decisions.rows.searchsorted(rows) - 1).tolist()
        nodes = decisions.segment.nodes[rows].tolist()
        return [
            decisions.get_peers(position)
            if position >= 0 and decisions.nodes.item(position) == node
            else self._last_peers[node]
            for node, position in zip(nodes, positions, strict=True)
        ]
