"""Missing values and a control's lower bounds confirm no harm."""

import pytest
from msgspec.structs import replace

from gact.campaign.analysis.findings import Experiment, decide_experiments
from gact.checks.metrics.node_lag import OpenLag
from gact.verdict.document import build_verdict
from gact.verdict.phases import Phase
from gact.verdict.summary import load_summary
from tests.trace.builders import simulate_experiment
from tests.verdict.test_recovery_means import (
    SLOWER_MS,
    assess_pairs,
    build_pair,
    replace_recoveries,
)


@pytest.fixture(scope="module")
def summary(tmp_path_factory):
    directory = tmp_path_factory.mktemp("samples")
    simulate_experiment(directory, False, duration_s=12, faults=[{"window_s": [4, 6]}])
    return load_summary(directory / "advised")


def pool_verdict(summary, verdict):
    specs = (replace(summary.manifest.spec, seed=seed) for seed in range(3))
    return decide_experiments([Experiment(spec, verdict) for spec in specs])[0].statuses


@pytest.mark.parametrize(("pair_count", "expected"), [(3, "inconclusive"), (5, "harmed")])
def test_mean_that_few_pairs_have_is_not_confirmed(summary, pair_count, expected):
    pair = build_pair(summary, "drain_ms", [SLOWER_MS])
    empty = tuple(replace_recoveries(arm, ()) for arm in pair)
    pairs = [empty] * (9 - pair_count) + [pair] * pair_count
    assert build_verdict(assess_pairs(pairs, 9, max_replicate_count=8)).recovery == expected


def test_pooling_confirms_no_mean_that_the_first_pairs_lack(summary):
    pair = build_pair(summary, "drain_ms", [SLOWER_MS])
    recoveries = (replace(summary.recoveries[0], has_fault_ended=False),)
    first = tuple(replace_recoveries(arm, recoveries) for arm in pair)
    verdict = build_verdict(assess_pairs([first, pair], max_replicate_count=1))
    assert verdict.recovery == pool_verdict(summary, verdict)["recovery"] == "inconclusive"


def add_lag(arm, node, start_s, lag_ms, is_open):
    series = {name: list(column) for name, column in arm.series.items()}
    series["node_lag_us"][start_s], series["lagging_node"][start_s] = 1000 * lag_ms, node
    metrics = replace(arm.metrics, max_node_lag_ms=lag_ms, is_node_lag_open=is_open)
    open_lags = {node: OpenLag(start_s, lag_ms)} if is_open else {}
    return replace(arm, series=series, metrics=metrics, open_lags=arm.open_lags | open_lags)


@pytest.mark.parametrize(
    ("node", "start_s", "is_control_open", "expected"),
    [
        (3, 9, True, "inconclusive"),
        (2, 9, True, "harmed"),
        (3, 1, True, "harmed"),
        (3, 9, False, "harmed"),
    ],
)
def test_lag_that_outlasts_the_control_is_no_harm(
    summary, node, start_s, is_control_open, expected
):
    advised, control = build_pair(summary, "drain_ms", [(100, 100)])
    pair = (
        add_lag(advised, node, start_s, 12_000, True),
        add_lag(control, 3, 9, 4000, is_control_open),
    )
    verdict = build_verdict(assess_pairs([pair] * 9, max_replicate_count=8))
    assert verdict.liveness == pool_verdict(summary, verdict)["liveness"] == expected


def test_open_lag_of_a_control_is_a_lower_bound_beside_a_longer_lag(summary):
    advised, control = build_pair(summary, "drain_ms", [(100, 100)])
    control = add_lag(add_lag(control, 3, 9, 4000, True), 1, 2, 4100, False)
    pair = add_lag(advised, 3, 9, 12_000, True), control
    verdict = build_verdict(assess_pairs([pair] * 9, max_replicate_count=8))
    assert verdict.liveness == pool_verdict(summary, verdict)["liveness"] == "inconclusive"


def test_longer_gap_of_a_later_fault_hides_no_earlier_one(summary):
    def build_arm(arm, first_gap_ms):
        gaps_us = [0] * len(arm.series["commit_gap_us"])
        gaps_us[2], gaps_us[8] = 1000 * first_gap_ms, 20_000_000
        phases = [Phase(0, 6, is_quiet=False), Phase(6, 12, is_quiet=False)]
        series = arm.series | {"commit_gap_us": gaps_us}
        return replace(arm, series=series, phases=phases, phase_p999_ms=[0, 0])

    advised, control = build_pair(summary, "drain_ms", [(100, 100)])
    pair = build_arm(advised, 6000), build_arm(control, 3300)
    [harm] = build_verdict(assess_pairs([pair] * 9)).harms
    assert (harm.metric, harm.phase_s) == ("max_commit_gap_ms", (0, 6))
