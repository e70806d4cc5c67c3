"""Decides from a summary of the disks whether a recovery can lose acknowledged commands."""

from collections import defaultdict

from gact.consensus.restart.epochs import (
    KeptChain,
    count_guaranteed_copies,
)
from gact.core.config import ClusterConfig
from gact.core.views import JOLTEON_VIEWS
from gact.spec.node_sets import format_node_set


def summarize_disks(statuses: list[str], kept: KeptChain) -> list[str]:
    nodes_by_status = defaultdict(list)
    for node, status in enumerate(statuses):
        nodes_by_status[status].append(node)
    groups = (f"{status}: {format_node_set(nodes)}" for status, nodes in nodes_by_status.items())
    header = kept.tip.block.header
    return [
        f"Disks by node: {'; '.join(groups)}.",
        f"The highest certified chain has {header.height} blocks and "
        f"{header.first_position + header.command_count} commands.",
    ]


def describe_dropped_commits(kept: KeptChain) -> str | None:
    if kept.has_conflict:
        return "Acknowledged commands may be lost: the disks hold conflicting histories."
    if kept.has_dropped_commit:
        return "Acknowledged commands may be lost: a certificate commits a block outside it."
    return None


def describe_risk(
    config: ClusterConfig, intact_count: int, kept: KeptChain, entered_round: int
) -> str | None:
    copy_count = count_guaranteed_copies(config, intact_count)
    if risk := describe_dropped_commits(kept):
        return risk
    if copy_count == 0:
        return "Acknowledged commands may be lost: the lost disks may have held the only copies."
    if copy_count <= config.f:
        return (
            f"Acknowledged commands may be lost, but only if Byzantine nodes or unnoticed "
            f"rollbacks have changed at least {copy_count} of the {intact_count} intact disks."
        )
    # A quorum had stored a round of the same or the previous view, and one of those disks is here.
    if JOLTEON_VIEWS.get_view(entered_round) > JOLTEON_VIEWS.get_view(kept.last_round) + 1:
        return (
            f"Acknowledged commands may be lost: the copies are not current. They end in round "
            f"{kept.last_round}, but a signing record shows round {entered_round}."
        )
    return None
