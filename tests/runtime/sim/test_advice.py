"""A node that is behind, and so runs ahead of the event queue, delays no call and loses no hint."""

from collections import Counter, defaultdict

import pytest

from gact.advisors.answers import read_answers
from gact.checks.run import check_run
from gact.evidence import entries
from gact.evidence.manifest import read_manifest
from gact.runtime.sim.experiment import run_sim
from tests.runtime.sim.runs import build_spec
from tests.support.trace_rows import iterate_decision_rows
from tests.trace.builders import read_records

NODE_COUNT = 16


def build_slow_spec(nodes, **tables):
    return build_spec(
        cluster={"node_count": NODE_COUNT},
        faults=[{"kind": "slow_disk", "nodes": nodes, "delay_ms": 600}],
        **{"duration_s": 40, "advisor": {"kind": "neutral"}} | tables,
    )


@pytest.mark.parametrize("host_count", [None, 2])
@pytest.mark.parametrize("nodes", ["0-2", "11-15", "all"])
def test_call_is_due_when_most_nodes_have_entered_the_round(tmp_path, nodes, host_count):
    hardware = {"clock_drift_ppm": 0, "host_count": host_count}
    run_sim(build_slow_spec(nodes, hardware=hardware), tmp_path)
    entry_times_us = defaultdict(list)
    for records in read_records(tmp_path).values():
        for entry, time_us in records:
            if isinstance(entry, entries.Observation) and entry.trigger != "timeout":
                entry_times_us[entry.round].append(time_us)
    call_times_us = {item.round: item.time_us for item in reversed(list(read_answers(tmp_path)))}
    assert len(call_times_us) > 25
    for round_number, time_us in call_times_us.items():
        assert time_us == sorted(entry_times_us[round_number])[NODE_COUNT // 2]


@pytest.mark.parametrize(
    ("guard", "allowed_rules"), [({}, {"late"}), ({"advice_deadline_ms": 15_000}, set())]
)
def test_slow_node_gets_all_its_hints_while_it_waits_for_a_sync(tmp_path, guard, allowed_rules):
    run_sim(build_slow_spec("0-2", duration_s=15, guard=guard), tmp_path)
    records = read_records(tmp_path)
    assert check_run(tmp_path).metrics.max_node_lag_ms > 3_000
    for node in range(NODE_COUNT):
        evaluation_count, hint_count, has_synced = 0, 0, False
        for entry, _ in records[node]:
            has_synced |= isinstance(entry, entries.LogSync)
            if isinstance(entry, entries.RecordedOutcome):
                hint_count += sum(set(hint.rules) <= allowed_rules for hint in entry.hints)
                assert hint_count == evaluation_count or not has_synced
                evaluation_count, has_synced = evaluation_count + 1, False
        assert hint_count > 15


def test_slow_node_rejects_exactly_the_hints_that_arrive_after_the_deadline(tmp_path):
    run_sim(build_slow_spec("0-2", duration_s=15, hardware={"clock_drift_ppm": 0}), tmp_path)
    call_times_us = {item.round: item.time_us for item in read_answers(tmp_path)}
    hint_counts, late_nodes = Counter(), set()
    for row in iterate_decision_rows(tmp_path, read_manifest(tmp_path)):
        if row.hint is not None:
            is_late = row.arrival_us - call_times_us[row.hint["observed_round"]] > 800_000
            assert row.rules == ("late",) * is_late
            hint_counts[row.node] += 1
            late_nodes |= {row.node} if is_late else set()
    assert late_nodes == {0, 1, 2}
    assert min(hint_counts[node] for node in range(NODE_COUNT)) > 15


def test_slow_nodes_do_not_mask_harmful_advice(tmp_path):
    tables = {"load": {"rate_per_s": 5000, "session_count": 2}, "guard": {"level": "envelope-only"}}
    latencies_ms = []
    for kind in ("none", "starve-batches"):
        spec = build_slow_spec("0-2", advisor={"kind": kind}, drain_timeout_s=5, **tables)
        run_sim(spec, tmp_path / kind)
        latencies_ms.append(check_run(tmp_path / kind).metrics.latency_mean_ms)
    assert latencies_ms[1] > 5 * latencies_ms[0]


def test_node_with_a_backlog_reads_no_hint_before_it_syncs(tmp_path):
    spec = build_spec(
        cluster={"node_count": 7, "direct_broadcast_bytes": 0},
        advisor={"kind": "neutral"},
        faults=[{"kind": "pause", "nodes": "0", "window_s": [5, 14]}],
    )
    run_sim(spec, tmp_path)
    hint_counts, previous_us, has_synced = [], 0, False
    for entry, value in read_records(tmp_path)[0]:
        has_synced |= isinstance(entry, entries.LogSync)
        if isinstance(entry, entries.Observation):
            is_busy, previous_us = value - previous_us < 2_500 and not has_synced, value
        elif isinstance(entry, entries.RecordedOutcome):
            hint_counts += [len(entry.hints)] * (is_busy and previous_us > 14_000_000)
            has_synced = False
    assert set(hint_counts) == {0}
    assert all(result.status != "fail" for result in check_run(tmp_path).promises.values())


@pytest.mark.parametrize("latency_ms", [3, 5, 8])
def test_answer_that_races_with_a_certificate_is_no_miss(tmp_path, latency_ms):
    """The answers arrive about when a leader forms its QC, or a collector its TC."""
    spec = build_spec(
        duration_s=60,
        cluster={"node_count": 7},
        faults=[{"kind": "crash", "nodes": "0"}],
        guard={"success_streak_round_count": 80},
        advisor={"kind": "neutral", "latency": {"p50_ms": latency_ms, "p99_ms": 3 * latency_ms}},
    )
    run_sim(spec, tmp_path)
    for node in range(1, 7):
        records = [entry for entry, _ in read_records(tmp_path)[node]]
        outcomes = [entry for entry in records if isinstance(entry, entries.RecordedOutcome)]
        assert not all(outcome.hints for outcome in outcomes[1:])
        assert outcomes[-1].mode == "advised"
    assert check_run(tmp_path).promises["fallback"].status == "pass"


@pytest.mark.parametrize("hint_count", [5, 12, 40])
def test_evaluation_accounts_for_whole_answers_of_a_slow_advisor(tmp_path, hint_count):
    advisor = {
        "kind": "scripted",
        "phases": [{"hint_count": hint_count}],
        "latency": dict.fromkeys(["p50_ms", "p99_ms", "p999_ms"], 900),
    }
    run_sim(build_spec(duration_s=15, cluster={"node_count": 4}, advisor=advisor), tmp_path)
    counts = {
        (len(entry.hints), entry.excess_count)
        for records in read_records(tmp_path).values()
        for entry, _ in records
        if isinstance(entry, entries.RecordedOutcome)
    }
    row_count = min(hint_count, 16)
    assert (row_count, hint_count - row_count) in counts
    assert counts <= {(n * row_count, n * (hint_count - row_count)) for n in range(3)}
    assert all(result.status != "fail" for result in check_run(tmp_path).promises.values())


def test_paused_node_applies_no_hint_from_before_its_pause(tmp_path):
    faults = [{"kind": "pause", "nodes": "2", "window_s": [12, 17]}]
    run_sim(build_spec(duration_s=22, advisor={"kind": "neutral"}, faults=faults), tmp_path)
    rows = iterate_decision_rows(tmp_path, read_manifest(tmp_path), node=2)
    [row] = [row for row in rows if row.hint and row.time_us - row.arrival_us > 4_000_000]
    assert (row.mode, row.rules) == ("advised", ("late",))
    assert check_run(tmp_path).promises["envelope"].status == "pass"
