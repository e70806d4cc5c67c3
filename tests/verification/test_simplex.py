import pytest

from tests.defects import injected, injected_simplex
from tests.verification.cluster import Phase, Setup, ViolationError
from tests.verification.search import check_schedule, search_model
from tests.verification.test_defects import use_quorum_of_two, vote_twice_in_a_round


@pytest.mark.parametrize(
    ("model", "depth", "byzantine_views", "expected_cases"),
    [
        ("partitions", 2, [2], {"equivocation", "snapshot_installed"}),
        ("cut-rounds", 1, [0, 2], {"equivocation"}),
        ("withheld-timeouts", 1, range(4), set()),
        ("parameters", 1, [2], {"advised_leader"}),
        ("signals", 1, [2], {"forced_timeout"}),
        ("restarts", 1, range(4), {"rejoined", "snapshot_installed"}),
    ],
)
def test_every_schedule_keeps_agreement_and_recovers(model, depth, byzantine_views, expected_cases):
    summary = search_model(model, depth, byzantine_views, protocol="simplex")
    assert expected_cases | {"view_change"} <= set(summary.coverage)


@pytest.mark.parametrize(
    ("inject_defect", "model", "byzantine_view", "violated_property"),
    [
        (use_quorum_of_two, "partitions", 1, "agreement"),
        (vote_twice_in_a_round, "cut-rounds", 1, "agreement"),
        (injected_simplex.commit_on_a_qc, "cut-rounds", 0, "agreement"),
        (injected.send_each_timeout_once, "partitions", 0, "recovery"),
    ],
)
def test_search_finds_injected_defect(
    monkeypatch, inject_defect, model, byzantine_view, violated_property
):
    inject_defect(monkeypatch)
    with pytest.raises(ViolationError, match=violated_property):
        search_model(model, 2, [byzantine_view], protocol="simplex")


def test_finalize_vote_after_a_timeout_forks_a_schedule_of_cut_rounds(monkeypatch):
    """The search finds this schedule at depth 2, but only after thousands of others."""
    schedule = (
        Setup(0, protocol="simplex"),
        [Phase(435), Phase(3600, (0,), True), Phase(400, (3,), True)],
    )
    check_schedule(*schedule)
    injected_simplex.finalize_after_a_timeout(monkeypatch)
    with pytest.raises(ViolationError, match="agreement"):
        check_schedule(*schedule)
