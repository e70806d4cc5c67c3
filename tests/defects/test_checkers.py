"""Each experiment passes on the shipped code, and fails the expected promise with a defect."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from gact.checks.run import check_run
from gact.evidence.manifest import read_manifest
from gact.explore.findings import run_for_findings
from gact.replication.payloads.relay_tree import RelayTree
from gact.runtime.sim.experiment import run_sim
from gact.runtime.sim.replay import replay_sim
from gact.spec.loading import build_experiment
from tests.defects import injected
from tests.defects.experiments import LIGHT, inject_fault, script_advice
from tests.support.trace_rows import iterate_decision_rows

FORBID = {"name": "no-long-timeouts", "when": ["hint.timeout_ms > 3000"]}


CASES = {
    "vote-before-fsync": (injected.vote_before_fsync, {}, "durability"),
    "one-chain-commit": (
        injected.commit_on_one_chain,
        inject_fault("partition", "leader"),
        "agreement",
    ),
    "no-lock-check": (
        injected.skip_lock_check,
        {
            "cluster": {"node_count": 31},
            "duration_s": 60,
            "advisor": {"kind": "none"},
            "byzantine": [{"behavior": "forge-command", "nodes": "f"}],
        },
        "agreement",
    ),
    "one-round-timeout": (
        injected.abandon_one_round_only,
        {"guard": {"level": "off"}, **script_advice({"nodes": "0", "timeout_ms": 100})},
        "agreement",
    ),
    "vote-with-empty-disk": (
        injected.vote_at_once_after_restart,
        inject_fault("crash", "1", restart_disk="empty"),
        "agreement",
    ),
    "executed-twice": (injected.execute_a_request_twice, {}, "validity"),
    "forged-command": (
        injected.accept_forged_commands,
        {"byzantine": [{"behavior": "forge-command", "nodes": "f"}]},
        "validity",
    ),
    "wrong-read-result": (injected.return_wrong_read_results, {}, "validity"),
    "outside-envelope": (
        injected.enforce_other_policy(
            timeout_envelope_ms=(500, 6001), baseline_max_timeout_ms=6000
        ),
        script_advice({"timeout_ms": 6001}),
        "envelope",
    ),
    "forbid-rule-ignored": (
        injected.enforce_other_policy(forbid=()),
        {"guard": {"forbid": [FORBID]}, **script_advice({"timeout_ms": 4000})},
        "envelope",
    ),
    "hint-without-record": (injected.apply_hint_without_a_record, {}, "trace"),
    "untraced-timeout": (
        injected.apply_value(timeout_ms=900, binding_timeout_ms=900),
        {"advisor": {"kind": "none"}, **inject_fault("crash", "leader")},
        "trace",
    ),
    "untraced-nominee": (
        injected.apply_value(nominee=1),
        {"advisor": {"kind": "none"}},
        "trace",
    ),
    "fallback-after-4-misses": (
        injected.enforce_other_policy(fallback_round_count=4),
        script_advice({"timeout_ms": 3000, "window_s": [0, 12]}),
        "fallback",
    ),
    "return-before-the-streak": (
        injected.enforce_other_policy(success_streak_round_count=19),
        {},
        "fallback",
    ),
    "timeout-sent-once": (
        injected.send_each_timeout_once,
        {"duration_s": 90, **inject_fault("partition", "0-1")},
        "progress",
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_defect_fails_its_promise(name, monkeypatch):
    inject_defect, table, promise = CASES[name]
    spec = build_experiment(LIGHT | table)
    assert run_for_findings(spec, with_harm=False) == {}
    inject_defect(monkeypatch)
    assert promise in run_for_findings(spec, with_harm=False)


def test_quorum_of_99_forks_150_nodes_and_100_does_not(monkeypatch, tmp_path, protocol):
    equivocators = {"behavior": "equivocate", "nodes": "0-48"}  # the rest split 51 and 50
    cluster = {"node_count": 150, "protocol": protocol}
    spec = build_experiment(LIGHT | {"cluster": cluster, "byzantine": [equivocators]})
    assert run_for_findings(spec, with_harm=False) == {}
    injected.use_quorum_of_2f_plus_1(monkeypatch)
    run_sim(spec, tmp_path)
    agreement = check_run(tmp_path).promises["agreement"]
    assert agreement.status == "fail"
    assert "height" in agreement.violations[0]


@pytest.mark.parametrize("drift_ppm", [0, 100_000])
@pytest.mark.parametrize("segment_decision_count", [1, 64_000])
def test_late_timer_that_follows_a_rejected_hint_fails_trace(
    monkeypatch, limit_segments, segment_decision_count, drift_ppm
):
    limit_segments(segment_decision_count)
    table = script_advice({"timeout_ms": 6001}) | inject_fault("crash", "leader", (5.1, 15))
    spec = build_experiment(LIGHT | table | {"hardware": {"clock_drift_ppm": drift_ppm}})
    assert run_for_findings(spec, with_harm=False) == {}
    injected.apply_field_of_any_hint("timeout_ms")(monkeypatch)
    findings = run_for_findings(spec, with_harm=False)
    assert findings.keys() == {"trace"}
    assert "but the traced timeout is 2000" in findings["trace"]


def test_timer_that_a_slow_disk_delays_passes_trace(tmp_path):
    disk = dict.fromkeys(["fsync_p50_ms", "fsync_p99_ms", "fsync_p999_ms"], 3000)
    table = script_advice({"timeout_ms": 3002}) | {"hardware": {"disk": disk}}
    run_sim(build_experiment(LIGHT | table), tmp_path)
    rows = iterate_decision_rows(tmp_path, read_manifest(tmp_path))
    assert any(
        row.trigger == "timeout"
        and row.time_us - previous.time_us > 1000 * (previous.binding_timeout_ms + 500)
        for previous, row in pairwise(sorted(rows, key=lambda row: row.node))
    )
    assert check_run(tmp_path).promises["trace"].status == "pass"


def test_dependence_on_process_state_fails_replay(monkeypatch, tmp_path):
    run_sim(build_experiment(LIGHT), tmp_path / "correct")
    assert replay_sim(tmp_path / "correct").difference is None
    injected.depend_on_process_state(monkeypatch)
    run_sim(build_experiment(LIGHT), tmp_path / "defective")
    assert replay_sim(tmp_path / "defective").difference


def test_starved_session_fails_progress_among_many_with_full_blocks(assert_detection):
    load = {"rate_per_s": 100, "session_count": 64, "key_count": 10}
    table = {"duration_s": 150, "load": load, "advisor": {"kind": "none"}}
    assert_detection(injected.starve_first_session, table, "progress", "session 0 had pending")


@pytest.mark.parametrize("session_count", [300, 1500])
def test_sessions_that_take_turns_in_full_blocks_pass_progress(tmp_path, session_count):
    """A block holds one request, so that a session waits beyond its deadline of 5.5 s."""
    load = {"rate_per_s": 100, "session_count": session_count, "client_count": 3000}
    table = {
        "duration_s": 30,
        "drain_timeout_s": 200,
        "load": load | {"command_size_bytes": 3000, "timeout_ms": 300_000},
        "cluster": {"max_run_bytes": 4096, "max_block_bytes": 4096},
        "advisor": {"kind": "none"},
        "verdict": {"progress_deadline_ms": 2000},
    }
    run_sim(build_experiment(table), tmp_path)
    run = check_run(tmp_path)
    assert run.metrics.latency_p50_ms > 60_000
    assert run.promises["progress"].violations == run.promises["trace"].violations == ()


def test_untraced_batch_limit_fails_trace_although_one_request_was_large(assert_detection):
    """The burst's requests would not fit the traced limit, but they are not the ones left out."""
    burst = {"window_s": [18, 18.2], "rate_multiplier": 100}
    table = {
        "load": LIGHT["load"] | {"bursts": [burst]},
        "guard": {"batch_limit_envelope": [100, 120]},
        "advisor": {"kind": "none"},
    }
    defect = injected.change_parameters(
        lambda item: replace(
            item.parameters,
            batch_limit=item.parameters.batch_limit if item.observation.round > 20 else 30,
        )
    )
    assert_detection(defect, table, "trace", "left out a request that fits")


@pytest.mark.parametrize(
    "table",
    [
        {"advisor": {"kind": "none"}},
        {"hardware": {"host_count": 3}, **script_advice({"peers": [9]})},
        {"network": {"preset": "wan"}, **inject_fault("crash", "0-3")},
    ],
    ids=["baseline", "advised-peer", "absent-voters"],
)
def test_relay_selection_that_bypasses_the_parameters_fails_trace(assert_detection, table):
    def inject_defect(monkeypatch):
        select_relays = RelayTree.select_relays
        monkeypatch.setattr(
            RelayTree, "select_relays", lambda tree, header, _: select_relays(tree, header, (5,))
        )

    cluster = {"node_count": 16, "direct_broadcast_bytes": 0}
    assert_detection(inject_defect, table | {"cluster": cluster}, "trace", "used the relays [5]")


FETCHING = {
    "duration_s": 20,
    "cluster": {"node_count": 16, "direct_broadcast_bytes": 0},
    "faults": [{"kind": "crash", "nodes": "6-9", "window_s": [10.3, 16]}],
    "byzantine": [{"behavior": "withhold-payload", "nodes": "1"}],
}
PEER_ADVISOR = {"kind": "scripted", "phases": [{"peers": [2, 3]}]}


def select_fixed_source(replica, *_, **__):
    return 5 + (replica.environment.node_id == 5)


@pytest.mark.parametrize("advisor", [{"kind": "none"}, PEER_ADVISOR], ids=["baseline", "advised"])
@pytest.mark.parametrize(
    ("name", "function", "message"),
    [
        ("sources._select_baseline_source", select_fixed_source, "selected the source 5"),
        ("sources.select_source", select_fixed_source, "queried node 5"),
        (
            "payloads.dissemination._select_peers",
            lambda replica, _: [select_fixed_source(replica)],
            "queried node 5",
        ),
    ],
    ids=["rotation", "unreported", "payload"],
)
def test_source_selection_that_bypasses_the_parameters_fails_trace(
    assert_detection, advisor, name, function, message
):
    def inject_defect(monkeypatch):
        monkeypatch.setattr(f"gact.replication.{name}", function)

    assert_detection(inject_defect, FETCHING | {"advisor": advisor}, "trace", message)


def test_budget_charge_grows_with_the_wait_that_advised_leaders_add(tmp_path):
    def measure_costs(delay_ms):
        censor = {"behavior": "censor", "nodes": "0-2", "sessions": [0, 1], "delay_ms": delay_ms}
        table = {
            "duration_s": 90,
            "cluster": {"node_count": 16},
            "guard": {"level": "off"},
            "advisor": {"kind": "faulty-leaders"},
            "byzantine": [censor],
        }
        run_sim(build_experiment(LIGHT | table), tmp_path / str(delay_ms))
        run = check_run(tmp_path / str(delay_ms))
        return run.metrics.latency_mean_ms, run.max_budget_deficit_us

    (short_ms, short_us), (long_ms, long_us) = map(measure_costs, (1200, 4800))
    assert long_us / short_us >= long_ms / short_ms
