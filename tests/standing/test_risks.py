"""When a recovery needs the operator's confirmation, as a function of what the disks show."""

import pytest

from gact.consensus.restart.epochs import KeptChain
from gact.core.config import ClusterConfig
from gact.core.views import JOLTEON_VIEWS
from gact.standing.recovery.risks import describe_risk

LAST_ROUND = JOLTEON_VIEWS.get_last_round(5)


def describe(
    node_count, intact_count, entered_round=0, has_dropped_commit=False, has_conflict=False
):
    config = ClusterConfig(
        cluster_id=bytes(32),
        node_count=node_count,
        f=(node_count - 1) // 3,
        session_count=1,
        seed=1,
    )
    kept = KeptChain(None, LAST_ROUND, has_dropped_commit, has_conflict, [])
    return describe_risk(config, intact_count, kept, entered_round)


@pytest.mark.parametrize(("node_count", "quorum"), [(4, 3), (6, 4), (150, 100), (1000, 667)])
def test_only_a_quorum_of_intact_disks_rules_out_a_loss(node_count, quorum):
    assert describe(node_count, quorum) is None
    assert "only if Byzantine nodes" in describe(node_count, quorum - 1)
    assert "at least 1 of the" in describe(node_count, node_count - quorum + 1)
    assert "the only copies" in describe(node_count, node_count - quorum)


def test_signing_record_may_be_one_view_ahead_of_the_disks():
    assert describe(4, 4, entered_round=JOLTEON_VIEWS.get_last_round(6)) is None
    assert "not current" in describe(4, 4, entered_round=JOLTEON_VIEWS.get_last_round(6) + 1)


def test_intact_disks_do_not_excuse_a_dropped_commit():
    assert "conflicting histories" in describe(4, 4, has_conflict=True)
    assert "commits a block outside" in describe(4, 4, has_dropped_commit=True)
