"""Defects that end a view which could have continued."""

import pytest

from gact.consensus.restart import notices
from gact.core.config import ClusterConfig
from tests.defects.experiments import inject_fault
from tests.runtime.sim.runs import run_and_check


def end_view_on_one_notice(patch):
    patch.setattr(ClusterConfig, "blocking_count", property(lambda config: 1))


def send_notices_until_rejoined(patch):
    patch.setattr(
        notices,
        "is_abstaining",
        lambda replica: replica.restart.nonce is None and not replica.restart.is_rejoined,
    )


def extend_notices_to_every_view(patch):
    patch.setattr(notices, "should_extend_notices", lambda replica: replica.restart.nonce is None)


@pytest.mark.parametrize(
    ("inject_defect", "expected_message"),
    [
        (end_view_on_one_notice, "was forced to give up view"),
        (send_notices_until_rejoined, "after its notice that it abstains"),
        (send_notices_until_rejoined, "in 3 views since its start; expected at most 2"),
        (extend_notices_to_every_view, "after a view in which it abstained"),
    ],
)
def test_defect_fails_the_trace_promise(inject_defect, expected_message, assert_detection):
    table = {"cluster": {"node_count": 10}, **inject_fault("crash", "0", (5.1, 5.2))}
    assert_detection(inject_defect, table, "trace", expected_message)


def test_node_whose_first_start_follows_a_fault_may_abstain(tmp_path):
    run = run_and_check(tmp_path, **inject_fault("power_loss", "0", (0, 5.3)))
    assert run.promises["trace"].status == "pass"
