"""`durability`: acknowledged commands are in blocks that a quorum synced, and stay on disk."""

import sys
from collections import Counter, deque
from operator import attrgetter

import numpy as np

from gact.arrays import IntArray
from gact.checks.findings import Findings
from gact.checks.scanning.faults import RollbackTracker, is_undetectable
from gact.checks.scanning.node_rows import NodeRows
from gact.evidence.entries import TAGS, BlockHeader, CommittedBlock, LogSync, SentVote, Start
from gact.evidence.manifest import Manifest
from gact.evidence.segment import Segment
from gact.load.outcomes import RequestOutcomes

_MAX_UNVOTED_COUNT = 64


class _Disk:
    """What one node's disk must hold, going by its syncs and votes."""

    def __init__(self, max_vote_count: int) -> None:
        self.synced_round = 0
        self.unvoted: deque[BlockHeader] = deque(maxlen=_MAX_UNVOTED_COUNT)
        self.voted: deque[BlockHeader] = deque(maxlen=max_vote_count)
        self.untraced_rounds: list[range] = []  # per start

    def get_later_rounds(self, last_round: int) -> range:
        """Return the rounds after the last traced vote, through `last_round`."""
        return range(self.voted[-1].round + 1 if self.voted else 1, last_round + 1)


class DurabilityChecker:
    def __init__(self, manifest: Manifest, findings: Findings) -> None:
        cluster = manifest.spec.cluster
        self._manifest = manifest
        self._findings = findings
        self._byzantine_nodes = set(manifest.spec.list_byzantine_nodes())
        self._required_count = 2 * cluster.get_f() + 1
        self._rollbacks = RollbackTracker(manifest)
        # A snapshot covers any older vote.
        max_vote_count = 2 * cluster.snapshot_interval_block_count + _MAX_UNVOTED_COUNT
        self._disks = [_Disk(max_vote_count) for _ in range(cluster.node_count)]
        self._copy_counts: Counter[BlockHeader] = Counter()  # correct nodes that synced, then voted
        self._lost_blocks: dict[BlockHeader, tuple[int, int]] = {}  # with a node and a time
        self._unproven_block_count = 0  # their quorum needs nodes whose records were lost

    def check_segment(self, segment: Segment) -> None:
        is_event = segment.match_entries((LogSync, SentVote, Start))
        events = NodeRows(segment, segment.select_rows(is_event))
        rows, indexes = events.rows, events.indexes
        # The usual vote directly follows a sync of exactly its block, and needs no loop.
        headers = segment.map_entries(LogSync, _get_sole_header, object)
        sync_keys = segment.map_entries(LogSync, _hash_sole_header)
        vote_keys = segment.map_entries(
            SentVote, lambda vote: hash((vote.round, vote.block_digest))
        )
        keys = (sync_keys + vote_keys).take(indexes)
        is_vote = (segment.entry_tags == TAGS[SentVote]).take(indexes)
        is_pair = np.zeros_like(is_vote)  # at the sync
        is_pair[:-1] = (keys[:-1] == keys[1:]) & ~is_vote[:-1] & is_vote[1:]
        is_pair[events.last_rows] = False
        pairs = is_pair.nonzero()[0]
        pair_rows, pair_indexes = rows.take(pairs), indexes.take(pairs)
        counts = np.bincount(pair_indexes)
        for index in counts.nonzero()[0].tolist():
            self._copy_counts[headers[index]] += counts.item(index)
        is_pair[1:] |= is_pair[:-1]
        # Nor does a sync after such a vote that adds no block or vote, as for a finalize vote.
        empty_sync_rounds = segment.map_entries(LogSync, _get_empty_sync_round).take(indexes)
        vote_rounds = segment.map_entries(SentVote, attrgetter("round")).take(indexes) * is_pair
        vote_rounds[events.last_rows] = 0
        is_pair[1:] |= (vote_rounds[:-1] > 0) & (empty_sync_rounds[1:] == vote_rounds[:-1])
        irregular_rows = rows[~is_pair]
        pair_headers = headers.take(pair_indexes).tolist()
        ends = pair_rows.searchsorted(segment.row_ends).tolist()
        positions = [0, *ends]  # by node: its first pair that is not yet in `voted`
        for (node, entry, value), position in zip(
            segment.iterate_records(irregular_rows),
            pair_rows.searchsorted(irregular_rows).tolist(),
            strict=True,
        ):
            disk = self._disks[node]
            disk.voted += pair_headers[positions[node] : position]
            positions[node] = position
            if type(entry) is LogSync:
                disk.synced_round = max(disk.synced_round, entry.voted_round)
                disk.unvoted += entry.payloads
            elif type(entry) is SentVote:
                self._check_vote(node, entry)
            else:
                self._check_recovery(node, entry, value)
        for disk, start, end in zip(self._disks, positions, ends, strict=False):
            disk.voted += pair_headers[start:end]

    def count_unobserved_nodes(self, lost_tail_nodes: set[int], round_number: int) -> int:
        """A node that lost records may have voted between its last traced vote and its restart."""
        disks = (self._disks[node] for node in lost_tail_nodes - self._byzantine_nodes)
        return len(self._byzantine_nodes) + sum(
            any(
                round_number in rounds
                for rounds in (*disk.untraced_rounds, disk.get_later_rounds(sys.maxsize))
            )
            for disk in disks
        )

    def check_log(self, log: list[CommittedBlock], lost_tail_nodes: set[int]) -> None:
        for header in (block.header for block in log):
            missing_count = self._required_count - self._copy_counts[header]
            if missing_count <= len(self._byzantine_nodes):
                continue
            unobserved_count = self.count_unobserved_nodes(lost_tail_nodes, header.round)
            if missing_count <= unobserved_count:
                self._unproven_block_count += 1
            else:
                self._findings.add_violation(
                    f"the block at height {header.height} is committed, but only "
                    f"{self._copy_counts[header]} correct nodes synced it before voting and "
                    f"{unobserved_count} are unobserved; expected {self._required_count} in all"
                )
        for header, (node, time_us) in self._lost_blocks.items():
            if header.height <= len(log) and log[header.height - 1].header == header:
                self._findings.add_violation(
                    f"node {node} restarted without the block at height {header.height}, "
                    "for which it had voted",
                    time_us,
                )

    def check_acknowledgements(
        self,
        log_height: int,
        outcomes: RequestOutcomes,
        commit_heights: IntArray,
        unobserved_count: int,
    ) -> None:
        rows = (outcomes.acknowledged_us >= 0).nonzero()[0]
        heights = commit_heights[rows]
        claimed_heights = outcomes.acknowledged_height[rows]
        is_missing = (heights == 0) | (heights > claimed_heights)
        self._findings.checked_count += int(outcomes.command_count[rows[~is_missing]].sum())
        if unobserved_count:
            # The last commit certificate of the run may be known to an unobserved leader alone.
            min_count = self._required_count - unobserved_count
            certified = (item for item, count in self._copy_counts.items() if count >= min_count)
            top_height = max((header.height for header in certified), default=0)
            # The unobserved nodes alone are a quorum, whose blocks need not be in any trace.
            if is_quorum_unobserved := min_count <= 0:
                top_height = sys.maxsize
            is_unchecked = (
                is_missing & (log_height < claimed_heights) & (claimed_heights < top_height)
            )
            is_missing &= ~is_unchecked
            count = outcomes.command_count[rows[is_unchecked]].sum()
            if count and is_quorum_unobserved:
                self._findings.mark_undecided(
                    f"durability is undecided: {count:,} acknowledged commands are above the "
                    f"recorded log, and {unobserved_count} nodes are Byzantine or lost records"
                )
            elif count:
                self._findings.note = (
                    f"{count:,} acknowledged commands are not checked: a quorum synced their "
                    "block, but the run ended before a correct node committed it"
                )
        for row in rows[is_missing]:
            self._findings.add_violation(
                f"request {outcomes.sequence[row]} of session {outcomes.session[row]} was "
                f"acknowledged but is not in the log at height {outcomes.acknowledged_height[row]}",
                outcomes.acknowledged_us[row],
            )
        if self._unproven_block_count:
            self._findings.mark_undecided(
                f"durability is undecided: {self._unproven_block_count:,} committed blocks have "
                f"{self._required_count} synced votes only if nodes whose records were lost voted"
            )

    def _check_vote(self, node: int, vote: SentVote) -> None:
        disk = self._disks[node]
        if disk.voted and disk.voted[-1].digest == vote.block_digest:
            return  # a retransmission
        synced = (header for header in reversed(disk.unvoted) if header.digest == vote.block_digest)
        header = next(synced, None)
        if header is None or disk.synced_round < vote.round:
            record = "payload" if header is None else "safety record"
            self._findings.add_violation(
                f"node {node} sent its vote of round {vote.round} before it synced the {record}"
            )
        else:
            disk.voted.append(header)
            self._copy_counts[header] += 1

    def _check_recovery(self, node: int, start: Start, time_us: int) -> None:
        disk = self._disks[node]
        is_intact = start.disk_status == "intact"
        was_rolled_back = any(
            not is_intact or is_undetectable(self._manifest, fault)
            for fault in self._rollbacks.record_start(node, start, time_us)
        )
        # A disk stays lost until the node rejoins, which precedes its next vote.
        if disk.voted and not is_intact and not was_rolled_back:
            self._findings.add_violation(
                f'node {node} restarted with disk_status = "{start.disk_status}", but no fault '
                "changed its disk",
                time_us,
            )
        disk.synced_round = start.voted_round
        last_round = sys.maxsize if was_rolled_back else start.voted_round
        disk.untraced_rounds.append(disk.get_later_rounds(last_round))
        if was_rolled_back:
            disk.voted.clear()
            disk.unvoted.clear()
        if disk.voted and start.voted_round < disk.voted[-1].round:
            self._findings.add_violation(
                f"node {node} restarted with voted_round = {start.voted_round}, but it had voted "
                f"in round {disk.voted[-1].round}",
                time_us,
            )
        recovered_digests = set(start.block_digests)
        for header in disk.voted:
            if header.height > start.snapshot_height and header.digest not in recovered_digests:
                self._lost_blocks.setdefault(header, (node, time_us))


def find_commit_heights(log: list[CommittedBlock], outcomes: RequestOutcomes) -> IntArray:
    """Return the height at which each offered request is committed, or 0."""
    spans = [span for block in log for span in block.spans]
    heights = np.arange(1, len(log) + 1).repeat([len(block.spans) for block in log])
    sessions, firsts, lasts = (
        np.fromiter(map(attrgetter(name), spans), np.int64, len(spans))
        for name in ("session", "first_sequence", "last_sequence")
    )
    is_valid = (sessions >= 0) & (sessions < 1 << 20)
    is_valid &= (firsts > 0) & (firsts <= lasts) & (lasts < 1 << 40)
    table = np.array((sessions << 40 | lasts, sessions << 40 | firsts, heights))[:, is_valid]
    table = np.column_stack((table, (1 << 62, 1 << 62, 0)))
    last_keys, first_keys, heights = table.take(table[0].argsort(kind="stable"), axis=1)
    keys = outcomes.session << 40 | outcomes.sequence
    positions = last_keys.searchsorted(keys)
    return np.where(first_keys[positions] <= keys, heights[positions], 0)


def _get_sole_header(sync: LogSync) -> BlockHeader | None:
    """Return the sync's only payload, if the sync also covers a vote in that payload's round."""
    is_sole = len(sync.payloads) == 1 and sync.payloads[0].round <= sync.voted_round
    return sync.payloads[0] if is_sole else None


def _get_empty_sync_round(sync: LogSync) -> int:
    return 0 if sync.payloads else sync.voted_round


def _hash_sole_header(sync: LogSync) -> int:
    header = _get_sole_header(sync)
    return hash((header.round, header.digest)) if header else 0
