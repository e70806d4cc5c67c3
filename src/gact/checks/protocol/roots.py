"""Compares the nodes to which a leader sends pieces with the baseline's roots and its peers."""

from functools import lru_cache, partial

from gact.checks.findings import Findings
from gact.evidence.entries import SentPieces
from gact.evidence.protocol import ProtocolConstants

_MAX_ATTEMPT = 2
_ADVISED_ROOT_DIVISOR = 4


_Zone = tuple[tuple[int, ...], ...]


class _Layout:
    def __init__(self, zones: tuple[_Zone, ...], first_bits: int) -> None:
        """The nodes in `first_bits` move to the start of their groups."""
        zones = tuple(
            tuple(tuple(sorted(group, key=lambda node: ~first_bits >> node & 1)) for group in zone)
            for zone in zones
        )
        self.groups = [group for zone in zones for group in zone]
        self.stripes = {node: index for group in self.groups for index, node in enumerate(group)}
        self.zones = {node: zone for zone in zones for group in zone for node in group}


class RootChecker:
    def __init__(self, protocol: ProtocolConstants, findings: Findings) -> None:
        self._findings = findings
        self._get_layout = lru_cache(2)(partial(_Layout, protocol.stripe_zones))
        self._stripe_count = min(len(group) for zone in protocol.stripe_zones for group in zone)
        self._advised_roots: dict[int, tuple[int, set[int]]] = {}  # by leader, with its last round

    def check_record(self, leader: int, pieces: SentPieces, peers: tuple[int, ...]) -> None:
        """A stripe's baseline root gets every piece. Only the first attempt has second roots."""
        prefix = f"node {leader} sent pieces of round {pieces.round}"
        voter_bits = int.from_bytes(pieces.parent_voters, "little")
        layout = self._get_layout(voter_bits if pieces.is_packed else 0)
        stripes = {layout.stripes.get(root, self._stripe_count) for root in pieces.roots}
        if max(stripes, default=0) >= self._stripe_count or not 0 <= pieces.attempt <= _MAX_ATTEMPT:
            self._findings.add_violation(
                f"{prefix} to {sorted(pieces.roots)} in attempt {pieces.attempt}, but the protocol "
                "has no such roots or no such attempt"
            )
            return
        first_index = layout.groups.index(layout.zones[leader][0])
        group = layout.groups[(first_index + (pieces.attempt == _MAX_ATTEMPT)) % len(layout.groups)]
        baseline_roots = {group[stripe] for stripe in stripes}
        if skipped_roots := baseline_roots.difference(pieces.roots):
            self._findings.add_violation(f"{prefix} without the roots {sorted(skipped_roots)}")
        roots = set(pieces.roots) - baseline_roots
        if roots and pieces.attempt == 0:
            roots -= {
                _find_first_signer(layout.zones[leader], stripe, voter_bits) for stripe in stripes
            }
            advised_roots = {root for root in roots if root in peers and voter_bits >> root & 1}
            self._count_advised_roots(leader, pieces, advised_roots)
            roots -= advised_roots
        if roots:
            self._findings.add_violation(
                f"{prefix} to the roots {sorted(roots)}, which are neither the baseline's nor "
                f"signers among its traced peers {list(peers)}"
            )

    def _count_advised_roots(self, leader: int, pieces: SentPieces, roots: set[int]) -> None:
        last_round, earlier_roots = self._advised_roots.get(leader, (0, set()))
        roots = roots | earlier_roots if last_round == pieces.round else roots
        self._advised_roots[leader] = pieces.round, roots
        if len(roots) > pieces.sent_count // _ADVISED_ROOT_DIVISOR:
            self._findings.add_violation(
                f"node {leader} used the advised roots {sorted(roots)} in round {pieces.round}, "
                f"more than a quarter of its {pieces.sent_count} stripes"
            )


def _find_first_signer(zone: _Zone, stripe: int, voter_bits: int) -> int | None:
    return next((group[stripe] for group in zone if voter_bits >> group[stripe] & 1), None)
