import json
from itertools import groupby, pairwise

import pytest

from gact.advisors.answers import read_answers
from gact.advisors.hosting.latency import LatencyModel
from gact.core.parameters import LeaderOutcome, encode_peer_delay
from gact.errors import InputError
from gact.spec.advisor import AdvisorSpec
from tests.advisors.builders import NODES, GuardGroup, read_status


@pytest.mark.parametrize(
    ("kind", "final_mode", "rule"),
    [
        ("neutral", "advised", None),
        ("good", "advised", None),
        ("stale", "advised", None),
        ("split", "advised", None),
        ("faulty-leaders", "advised", None),
        ("eclipse", "advised", None),
        ("adaptive-adversary", "advised", None),
        ("silent", "baseline", None),
        ("hung", "baseline", None),
        ("killed", "baseline", None),
        ("flapping", "baseline", "timeout-envelope"),
        ("out-of-bounds", "baseline", "batch-envelope"),
        ("halve-timeouts", "baseline", "timeout-near-round-time"),
        ("starve-batches", "baseline", "batch-below-load"),
        ("malformed", "baseline", "size"),
        ("flood", "baseline", "rate"),
    ],
)
def test_preset_has_its_effect_on_the_guards(tmp_path, kind, final_mode, rule):
    rounds = GuardGroup(tmp_path, kind=kind).run_and_close(80)
    rules = {
        name for outcomes in rounds for item in outcomes[0].hint_decisions for name in item.rules
    }
    assert {outcome.mode for outcome in rounds[-1]} == {final_mode}
    assert rule in rules if rule else not rules
    expected_state = {"hung": "unresponsive", "killed": "crashed"}.get(kind, "ok")
    assert read_status(tmp_path)["state"] == expected_state


def test_good_advisor_adapts_to_observations(tmp_path):
    group = GuardGroup(tmp_path, kind="good")
    before = json.loads([group.run_round() for _ in range(20)][-1][0].hint_decisions[0].raw)
    views = (
        LeaderOutcome(4, 0, False, False, 2_400_000),
        LeaderOutcome(5, 2, False, False, 4_000_000),
    )
    for leader_outcome in (*views, *[None] * 18):
        outcomes = group.run_round(
            nodes=range(6),
            previous_round_us=600_000,
            block_command_count=12_000,
            leader_outcome=leader_outcome,
            peer_delays=(encode_peer_delay(3, 90_000), encode_peer_delay(4, 0)),
        )
    after = json.loads(outcomes[0].hint_decisions[0].raw)
    assert (before["leader_order"], after["leader_order"]) == (list(NODES), [0, 1, 3, 4, 5])
    assert after["peers"] == [0, 1, 4, 5]
    assert (before["timeout_ms"], after["timeout_ms"]) == (1000, 1500)
    assert (before["batch_limit"], after["batch_limit"]) == (24_000, 36_000)


def test_later_phase_overrides_for_its_nodes_and_periods(tmp_path):
    override = {"nodes": "2-3", "timeout_ms": 3000, "period_round_count": 2}
    group = GuardGroup(tmp_path, kind="scripted", phases=[{"timeout_ms": 1500}, override])
    rounds = group.run_and_close(25)[-4:]
    assert [outcomes[2].parameters.timeout_ms for outcomes in rounds] == [1500, 1500, 3000, 3000]
    assert {outcomes[4].parameters.timeout_ms for outcomes in rounds} == {1500}


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ({}, [1500, 3000, 4500, 6000]),
        ({"observation_lag_round_count": 2}, [1500, 1500, 1500, 3000]),
        ({"freeze_observation": True}, [1500] * 4),
    ],
)
def test_stale_phase_uses_an_old_observation(tmp_path, keys, expected):
    group = GuardGroup(tmp_path, phases=[{"batch_limit": "lowest-accepted", **keys}])
    outcomes = [group.run_round(block_command_count=1000 * step)[0] for step in range(1, 6)]
    assert [
        json.loads(item.hint_decisions[0].raw)["batch_limit"] for item in outcomes[1:]
    ] == expected


def test_flapping_does_not_lock_to_the_round_interval(tmp_path):
    rounds = GuardGroup(tmp_path, kind="flapping").run_and_close(100)
    assert sum(a[0].is_success != b[0].is_success for a, b in pairwise(rounds)) > 20


def test_slow_preset_has_its_percentiles():
    model = LatencyModel(AdvisorSpec(kind="slow"), seed=1)
    samples_us = sorted(model.draw_latency_us() for _ in range(100_000))
    percentiles_us = [samples_us[50_000], samples_us[99_900]]
    assert percentiles_us == pytest.approx([20_000, 2_000_000], rel=0.05)


def test_adversary_keeps_the_strategy_that_delays_commands_most(tmp_path):
    phases = [{"is_strategy": True, "timeout_ms": value} for value in (2500, 3000, 3500)]
    group, timeouts_ms = GuardGroup(tmp_path, kind="scripted", phases=phases), [0]
    for _ in range(300):
        age_us = 3_000_000 if timeouts_ms[-1] == 3000 else 0
        timeouts_ms.append(group.run_round(oldest_pending_age_us=age_us)[0].parameters.timeout_ms)
    assert set(timeouts_ms[30:150]) == {2500, 3000, 3500}
    assert set(timeouts_ms[155:]) == {3000}


def test_good_advisor_drops_a_node_that_reports_but_never_votes(tmp_path):
    group = GuardGroup(tmp_path, kind="good")
    group.run_round()
    for view in range(1, 12):
        outcomes = group.run_round(
            voters=b"\x7e",
            leader_outcome=LeaderOutcome(view, view % 7, False, False, 1_600_000),
            oldest_pending_age_us=10**9,  # one node can claim this, so it blames no leader
        )
    assert sorted(json.loads(outcomes[0].hint_decisions[0].raw)["leader_order"]) == [
        1,
        2,
        3,
        4,
        5,
        6,
    ]


def test_paused_advisor_answers_late_and_then_earns_the_streak_again(tmp_path):
    phases = [{"window_s": [12, 20.1], "behavior": "pause"}]
    rounds = GuardGroup(tmp_path, kind="good", phases=phases).run_and_close(80)
    modes = [mode for mode, _ in groupby(outcomes[0].mode for outcomes in rounds)]
    assert modes == ["baseline", "advised", "baseline", "advised"]
    assert not any(outcomes[0].hint_decisions for outcomes in rounds[30:50])
    hint_decisions = rounds[50][0].hint_decisions
    assert [json.loads(item.raw)["observed_round"] for item in hint_decisions] == [30, 50]
    assert hint_decisions[0].verdict == "rejected"
    status = read_status(tmp_path)
    assert (status["state"], status["skipped_call_count"]) == ("ok", 19)


def test_periodic_pause_ends_with_each_period(tmp_path):
    phases = [{"period_ms": 2000, "behavior": "pause"}]
    GuardGroup(tmp_path, kind="neutral", phases=phases).run_and_close(30)
    paused = [answer for answer in read_answers(tmp_path) if answer.latency_us > 1000]
    assert [(item.time_us + item.latency_us) // 10_000 for item in paused] == [400, 800, 1200]


@pytest.mark.parametrize("keys", [{"period_round_count": 2}, {"nodes": "0-2"}])
def test_pause_needs_a_duration_and_the_whole_advisor(tmp_path, keys):
    with pytest.raises(InputError, match="expected window_s or period_ms"):
        GuardGroup(tmp_path, phases=[{"behavior": "pause", **keys}])


def test_equal_specifications_give_equal_hint_bytes(tmp_path):
    answers = []
    for name, keys in {"default": {}, "decoded": json.loads('{"nodes": "all"}')}.items():
        phases = [{"timeout_ms": 2000, **keys}]
        GuardGroup(tmp_path / name, kind="scripted", phases=phases).run_and_close(3)
        answers.append(list(read_answers(tmp_path / name)))
    assert answers[0] == answers[1] and answers[0][0].lines
