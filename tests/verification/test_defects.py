"""The schedules that CI enumerates expose injected defects."""

import pytest
from msgspec.structs import replace

from gact.consensus import safety_rules
from gact.core.config import ClusterConfig
from tests.defects import injected
from tests.verification.cluster import ViolationError
from tests.verification.search import search_model


def use_quorum_of_two(patch):
    patch.setattr(ClusterConfig, "quorum", property(lambda config: 2))


def vote_twice_in_a_round(patch):
    original = safety_rules.sign_vote

    def sign_vote(*arguments):
        state, vote, record = original(*arguments)
        return replace(state, voted_round=state.voted_round - 1), vote, record

    patch.setattr(safety_rules, "sign_vote", sign_vote)


@pytest.mark.parametrize(
    ("inject_defect", "model", "byzantine_view", "violated_property"),
    [
        (use_quorum_of_two, "partitions", 1, "agreement"),
        (vote_twice_in_a_round, "partitions", 1, "agreement"),
        (injected.commit_on_one_chain, "partitions", 0, "agreement"),
        (injected.skip_lock_check, "stale-leader", 2, "agreement"),
        (injected.abandon_one_round_only, "withheld-timeouts", 2, "agreement"),
        (injected.send_each_timeout_once, "partitions", 0, "recovery"),
        (injected.vote_before_fsync, "restarts", 1, "agreement|recovery"),
    ],
)
def test_search_finds_injected_defect(
    monkeypatch, inject_defect, model, byzantine_view, violated_property
):
    inject_defect(monkeypatch)
    with pytest.raises(ViolationError, match=violated_property):
        search_model(model, 2, [byzantine_view])
