"""The compiled aggregation and its JSON, against a naive version."""

import json
from collections import Counter
from random import Random

import numpy as np
import pytest
from msgspec.structs import asdict, astuple, replace

from gact.advisors.calls.report_layout import REPORT_DECISION
from gact.advisors.calls.reports import LatestReports, encode_report
from gact.advisors.hosting.encoding import encode_observation
from gact.core.parameters import NO_DELAY, LeaderOutcome, decode_peer_delays, encode_peer_delay
from gact.crypto.bitmaps import list_nodes
from gact.guard.records import HintDecision
from tests.guard.builders import GuardDriver

TEMPLATE = GuardDriver().decision


def draw_decision(random, node, round_number):
    def draw_value():
        return random.choice([0, 0, 7, -3, random.randrange(10**15)])

    def draw_parameters():
        return replace(TEMPLATE.parameters, timeout_ms=draw_value(), batch_limit=draw_value())

    delays = [NO_DELAY, NO_DELAY, encode_peer_delay(node, 0), encode_peer_delay(1, 90_000)]
    view = LeaderOutcome(round_number, 3, round_number % 2 == 0, random.random() < 0.02, 0)
    report = replace(
        TEMPLATE.observation,
        node=node,
        round=round_number,
        trigger=random.choices(["start", "qc", "tc", "timeout"], [1, 20, 20, 20])[0],
        leader=random.randrange(3),
        voters=random.choice([b"\x01\x80", b"\x0e\x00"]),
        committed_height=random.randrange(3),
        block_bytes=draw_value() or random.randrange(10**6),
        block_session_counts=b"\x00\xff",
        previous_round_us=draw_value(),
        backlog_count=draw_value(),
        oldest_pending_age_us=draw_value(),
        leader_outcome=replace(view, duration_us=draw_value()) if round_number % 3 else None,
        peer_delays=tuple(random.choices(delays, k=4)),
    )
    hint_decisions = (
        HintDecision(b"", "applied", ()),
        HintDecision(b"", "rejected", ("late", 'rule "é"')),
    )
    outcome = replace(
        TEMPLATE.outcome,
        hint_decisions=hint_decisions[: random.randrange(3)],
        mode=random.choice(["advised", "baseline"]),
        parameters=draw_parameters(),
        baseline=draw_parameters(),
        min_batch_limit=draw_value(),
    )
    return replace(TEMPLATE, observation=report, outcome=outcome, min_timeout_ms=draw_value())


def store_decisions(latest, decisions):
    reports = np.concatenate([encode_report(0, decision) for decision in decisions])
    reports[:, REPORT_DECISION] = ids = Random(1).sample(range(1000), len(decisions))
    summaries = latest.summarize_decisions(reports, dict(zip(ids, decisions, strict=True)))
    latest.store_reports(reports, summaries)


def update_row(row, decision):
    report, outcome, view = (
        decision.observation,
        decision.outcome,
        decision.observation.leader_outcome,
    )
    history = [] if report.trigger == "start" else row.get("history", [])
    if view and all(item.view < view.view for item in history):
        history = [*history, view][-8:]
    last = (
        outcome.hint_decisions[-1] if outcome.hint_decisions else HintDecision(b"", "missing", ())
    )
    row.update(
        asdict(report) | asdict(outcome.parameters),
        min_timeout_ms=decision.min_timeout_ms,
        min_batch_limit=outcome.min_batch_limit,
        trigger=row.get("trigger", "start") if report.trigger == "timeout" else report.trigger,
        history=history,
        views=tuple(astuple(item)[:4] for item in history),
        mode=outcome.mode,
        baseline_timeout_ms=outcome.baseline.timeout_ms,
        baseline_batch_limit=outcome.baseline.batch_limit,
        last_verdict=last.verdict,
        last_rules=last.rules,
        peer_delays_us=decode_peer_delays(report.peer_delays),
    )


def build_expected(rows, round_number, node_count, f):
    live = [row for row in rows if row["round"] >= round_number - 1]
    faulty_count = min(f, (len(live) - 1) // 2)

    def sort_descending(name):
        return sorted((row[name] for row in live), reverse=True)

    def find_mode(name, selected):
        counts = Counter(row[name] for row in selected)
        return max((row[name] for row in rows), key=counts.__getitem__), max(counts.values())

    def select_confirmed(name):
        value, count = find_mode(name, [row for row in rows if row["round"] == round_number])
        return value if count > faulty_count else find_mode(name, live)[0]

    def compute_duration_us(view):
        values = [item.duration_us for row in live for item in row["history"] if item.view == view]
        return sorted(values)[-1 - max(faulty_count, (len(values) - 1) // 2) :][0]

    medians = ("committed_height", "previous_round_us", "timeout_ms", "batch_limit")
    medians += ("baseline_timeout_ms", "baseline_batch_limit")
    maxima, bounds = (
        ("backlog_count", "oldest_pending_age_us"),
        ("min_timeout_ms", "min_batch_limit"),
    )
    commit = ("committed_command_count", "block_command_count", "block_bytes", "is_block_full")
    columns = ("node", "round", "mode", "previous_round_us", *maxima, *bounds)
    columns += ("last_verdict", "last_rules", "peer_delays_us")
    expected = {name: sort_descending(name)[(len(live) - 1) // 2] for name in medians}
    at_height = [row for row in live if row["committed_height"] == expected["committed_height"]]
    is_advised = 2 * sum(row["mode"] == "advised" for row in live) > len(live)
    return expected | {
        **{name: sort_descending(name)[0] for name in maxima},
        **{name: sort_descending(name)[faulty_count] for name in bounds},
        **{name: select_confirmed(name) for name in ("trigger", "leader", "recent_leaders")},
        **{name: find_mode(name, at_height)[0] for name in commit},
        **{"call_id": 7, "format_version": 3},
        **{"round": round_number, "time_us": 5, "node_count": node_count},
        "clients": None,
        "leader_outcomes": [
            asdict(LeaderOutcome(*view, compute_duration_us(view[0])))
            for view in select_confirmed("views")
        ],
        "voters": list_nodes(select_confirmed("voters")),
        "block_session_counts": [0, 255],
        "mode": "advised" if is_advised else "baseline",
        "live_nodes": [row["node"] for row in live],
        "nodes": {name: [row[name] for row in rows] for name in columns},
    }


@pytest.mark.parametrize("node_count", [4, 7, 40])
def test_observation_equals_that_of_a_naive_aggregation(node_count):
    random, f = Random(node_count), (node_count - 1) // 3
    latest, rows, pairs = LatestReports(node_count, f), [{} for _ in range(node_count)], []
    for round_number in range(3, 250):
        lags = [*random.choices([0, 0, 0, 1, 2], k=random.randrange(2 * node_count)), 0]
        decisions = [
            draw_decision(random, random.randrange(node_count), round_number - lag) for lag in lags
        ]
        store_decisions(latest, decisions)
        for decision in decisions:
            update_row(rows[decision.observation.node], decision)
        observation = latest.build_observation(5, round_number, round_number - 1, False)
        pairs.append(
            (observation, build_expected([*filter(None, rows)], round_number, node_count, f))
        )
    # An observation may wait for a busy advisor, so later reports must not change it.
    for observation, expected in pairs:
        assert json.loads(encode_observation(observation, 7)) == json.loads(json.dumps(expected))
    assert len(latest._codes) < 1500


def test_restart_clears_the_view_history():
    latest = LatestReports(4, 1)

    def list_views(trigger, view=None):
        outcome = view and LeaderOutcome(view, 0, False, False, 1)
        report = replace(TEMPLATE.observation, trigger=trigger, leader_outcome=outcome)
        store_decisions(latest, [replace(TEMPLATE, observation=report)])
        return [item.view for item in latest.build_observation(0, 1, 1, False).leader_outcomes]

    assert [list_views("qc", 5), list_views("qc"), list_views("tc", 6)] == [[5], [5], [5, 6]]
    assert [list_views("start"), list_views("qc", 2)] == [[], [2]]
    latest.clear_history(0)
    assert list_views("qc") == []
