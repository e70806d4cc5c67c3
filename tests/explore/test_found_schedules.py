"""Schedules in which exploration has found a broken promise."""

from pathlib import Path

import pytest

from gact import load_experiment
from gact.explore.findings import run_for_findings


@pytest.mark.parametrize(
    "name",
    [
        "repeated_sync_source",
        "probed_silent_source",
        "large_first_block_under_loss",
        "slow_backoff",
        "late_rival_of_an_anchor",
        "late_uploads_in_simplex",
        "held_uploads_in_simplex",
        "slow_backoff_with_dead_leader",
        "notice_of_a_second_leader",
        "warm_window_on_cold_connections",
    ],
)
def test_schedule_keeps_every_promise(name):
    spec = load_experiment(Path(__file__).with_name(f"{name}.toml"))
    assert run_for_findings(spec, with_harm=False) == {}
