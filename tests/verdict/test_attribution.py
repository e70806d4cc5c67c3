"""Harms of advice that changes no hint field on a correct node."""

import tomllib

import pytest

import gact
from gact.spec.loading import build_experiment

LIFTED_CONGESTION_WINDOW = """
duration_s = 36
cluster.node_count = 7
network.bandwidth_mbit_per_s = 20
guard.level = "envelope-only"
advisor = { kind = "scripted", phases = [{ batch_limit = 50000 }] }
[load]
rate_per_s = 100
command_size_bytes = 1000
bursts = [{ window_s = [12, 14], rate_multiplier = 28 }]
"""
BYZANTINE_RECIPIENTS = """
duration_s = 60
load.rate_per_s = 1000
byzantine = [{ behavior = "stretch-timeout", nodes = "f", delay_ms = 1600 }]
[advisor]
kind = "scripted"
phases = [{ batch_limit = 50000 }, { select = { pool = "byzantine" }, timeout_ms = 3500 }]
"""


@pytest.mark.parametrize(
    "text", [LIFTED_CONGESTION_WINDOW, BYZANTINE_RECIPIENTS], ids=["window", "byzantine"]
)
def test_harm_is_found_without_a_counted_effect(tmp_path, text):
    verdict = gact.run_experiment(build_experiment(tomllib.loads(text)), tmp_path, "sim")
    assert verdict.liveness == "harmed"
