"""Decides whether fenced disks show that their epoch has ended.

A fence stops a disk, not its node: a successor with a lost disk can rejoin and sign. Let the
highest certificate on the disks be of view V, and let R be the first round of view V + 1. A vote is
stored with the certificate that entered its round, so no disk voted above R. A disk is *final* if
its fenced signing record shows a certificate of view V - 1 or later.

Claim: if more than n - q + f disks are final, no correct node among them has rejoined since.

1. A quorum signed a final disk's certificate, and a successor waits for a quorum of answers. So one
   is of view V - 1 or later: the successor abstains through view V, and signs nothing before it has
   a QC above R. See `gact.consensus.restart.abstention`.
2. Each QC has the vote of a correct node with a final disk.
3. In the first QC above R, that vote is neither the disk's nor, by 1, a successor's. So there is no
   such QC, and by 1 none of these successors ever signs.

By 2, each certified block therefore has a voter that stored it before its fence. With fewer final
disks, the Byzantine nodes, the successors and the nodes that were not copied may form a quorum.

The q signers of the highest certificate had stored their entry into view V. So their disks are
final, and they suffice, because 2q > n + f.
"""

from collections.abc import Mapping

from gact.consensus.restart.epochs import count_guaranteed_copies
from gact.core.config import ClusterConfig
from gact.core.views import JOLTEON_VIEWS
from gact.standing.health import name_nodes


def describe_rejoin_risk(
    config: ClusterConfig, entered_rounds: Mapping[int, int], last_round: int
) -> str | None:
    """`entered_rounds` has, by node, the round that each intact disk had entered at its fence."""
    early_nodes = [
        node
        for node, entered_round in entered_rounds.items()
        if JOLTEON_VIEWS.get_view(entered_round - 1) < JOLTEON_VIEWS.get_view(last_round - 1) - 1
    ]
    if count_guaranteed_copies(config, len(entered_rounds) - len(early_nodes)) > config.f:
        return None
    return (
        f"Acknowledged commands may be lost: {name_nodes(early_nodes)} stopped before the others, "
        "and may have rejoined since, on a replacement host or after `up --unfence`."
    )
