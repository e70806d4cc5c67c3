"""Replacing a host, and recovering a halted cluster."""

from functools import partial

import pytest

from gact.consensus.restart.epochs import SurvivingBlocks
from tests.verification.cluster import Phase, Setup, ViolationError
from tests.verification.models import MODELS, Model, list_operator_phases
from tests.verification.search import check_schedule, search_model


def test_every_two_operator_steps_keep_agreement_and_acknowledged_blocks():
    summary = search_model("operator", 2, [1])
    assert summary.schedule_count == 4 * (1 + 19 + 19**2)
    expected = {"epoch", "rejoined", "snapshot_installed", "announced_loss"}
    assert expected <= set(summary.coverage)


def test_search_finds_the_fork_of_a_replaced_host_that_starts_as_intact(monkeypatch):
    model = Model(partial(list_operator_phases, replaced_status="forgotten"))
    monkeypatch.setitem(MODELS, "operator", model)
    with pytest.raises(ViolationError, match="agreement"):
        search_model("operator", 2, [1])


def test_search_finds_the_loss_of_a_recovery_without_the_uncommitted_block(monkeypatch):
    original = SurvivingBlocks._select_chain
    monkeypatch.setattr(SurvivingBlocks, "_select_chain", lambda *args: original(*args)[:-1])
    with pytest.raises(ViolationError, match="durability"):
        search_model("operator", 2, [1])


def test_node_at_the_end_of_a_retained_chain_gets_a_snapshot():
    """Found at depth 3. Each peer sent it the last retained block again, and the cluster halted."""
    phases = [Phase(800), *(Phase(3600, (node,)) for node in (2, 1, 1))]
    assert check_schedule(Setup(byzantine_view=3), phases).coverage["snapshot_installed"]
