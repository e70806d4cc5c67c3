from tests.verification.search import search_model


def test_every_two_restarts_keep_agreement_and_recover():
    summary = search_model("restarts", 2, [1])
    assert summary.schedule_count == 4 * (1 + 19 + 19**2)
    assert {"equivocation", "snapshot_installed", "rejoined"} <= set(summary.coverage)


def test_node_with_an_abandoned_tip_recovers_behind_a_snapshot():
    summary = search_model("abandoned-tips", 3, [0])
    assert summary.schedule_count == 4 * (1 + 3 + 3**2 + 3**3)
    assert "snapshot_installed" in summary.coverage
