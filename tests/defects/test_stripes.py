"""Defects in the choice of roots."""

import pytest

from gact.replication.payloads import piece_sender, stripe_layout
from gact.replication.payloads.stripe_layout import StripeLayout
from gact.spec.experiment import build_cluster_config
from gact.spec.loading import build_experiment
from tests.defects.experiments import inject_fault, script_advice

STRIPED = {
    "duration_s": 8,
    "cluster": {"node_count": 60, "direct_broadcast_bytes": 0, "min_striped_bytes": 1},
    "guard": {"success_streak_round_count": 2},
}
LAYOUT = StripeLayout(build_cluster_config(build_experiment(STRIPED)))
ADVISED = script_advice({"peers": list(LAYOUT.groups[1][:8])})


def add_roots_without_advice(monkeypatch):
    def select_last_group(replica, header, layout, stripes):
        return [layout.groups[-1][stripes[0]]]

    monkeypatch.setattr(piece_sender, "_select_second_roots", select_last_group)


def use_another_group(monkeypatch):
    list_roots = StripeLayout.list_roots
    monkeypatch.setattr(
        StripeLayout,
        "list_roots",
        lambda layout, leader, indexes, offset=0: list_roots(layout, leader, indexes, offset + 1),
    )


def pack_for_other_signers(monkeypatch):
    monkeypatch.setattr(StripeLayout, "names_running_nodes", lambda *_: True)
    monkeypatch.setattr(stripe_layout, "has_node", lambda bitmap, node: node % 2 == 0)


def lift_the_limit_on_advised_roots(monkeypatch):
    monkeypatch.setattr(piece_sender, "_ADVISED_ROOT_DIVISOR", 1)


def ignore_the_signers(monkeypatch):
    monkeypatch.setattr(piece_sender, "has_node", lambda bitmap, node: True)


def allow_further_attempts(monkeypatch):
    monkeypatch.setattr(piece_sender, "_MAX_ATTEMPT", 3)


@pytest.mark.parametrize(
    ("inject_defect", "table", "expected_message"),
    [
        (add_roots_without_advice, {"advisor": {"kind": "none"}}, "neither the baseline's"),
        (use_another_group, ADVISED, "without the roots"),
        (pack_for_other_signers, {"advisor": {"kind": "none"}}, "without the roots"),
        (lift_the_limit_on_advised_roots, ADVISED, "more than a quarter"),
        (ignore_the_signers, ADVISED, "nor signers among its traced peers"),
        (
            allow_further_attempts,
            inject_fault("partition", "leader", (2.39, 5)),
            "in attempt 3",
        ),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_wrong_roots_fail_trace(assert_detection, inject_defect, table, expected_message):
    assert_detection(inject_defect, STRIPED | table, "trace", expected_message)
