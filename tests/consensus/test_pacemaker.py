from itertools import pairwise

import pytest

from gact.core.effects import Broadcast
from gact.replication.messages.blocks import Proposal
from tests.support.scripted_network import ScriptedNetwork

INTERVAL_US = 400_000
MAX_LATENESS_US = INTERVAL_US // 16


def list_proposal_times_us(network):
    return [
        time_us
        for time_us, _, effect in network.transcript
        if isinstance(effect, Broadcast) and isinstance(effect.message, Proposal)
    ]


def test_link_delays_do_not_accumulate_over_views():
    network = ScriptedNetwork()
    network.run_to_round(80)
    times_us = list_proposal_times_us(network)
    offsets_us = {time_us - index * INTERVAL_US for index, time_us in enumerate(times_us)}
    assert offsets_us == {0, 1000}  # the first leader's clock, and one link delay after it


@pytest.mark.parametrize(
    ("lateness_us", "expected_shift_us"),
    [(1, 0), (MAX_LATENESS_US, 0), (MAX_LATENESS_US + 1, 1), (MAX_LATENESS_US + 90_000, 90_000)],
)
def test_late_proposal_postpones_the_next_only_by_its_excess(lateness_us, expected_shift_us):
    network = ScriptedNetwork()
    network.run_for(0.3)
    network.now_us = INTERVAL_US + lateness_us
    network.run_to_round(4)
    times_us = list_proposal_times_us(network)
    assert [later - earlier for earlier, later in pairwise(times_us)] == [
        INTERVAL_US + lateness_us,
        INTERVAL_US - lateness_us + expected_shift_us,
        INTERVAL_US,
    ]
