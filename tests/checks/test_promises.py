"""Each test alters the evidence of a correct run and expects exactly the right checkers to fail."""

import json
import shutil

import pytest
from msgspec.structs import replace

from gact.checks.run import check_run
from gact.evidence.entries import (
    CommittedBlock,
    Delivery,
    LogSync,
    LostTail,
    Observation,
    RecordedEvent,
    RecordedOutcome,
    SentProposal,
    SentVote,
    Start,
)
from gact.evidence.manifest import FaultRecord, read_manifest
from gact.spec.faults import ByzantineSpec
from gact.spec.guard import ForbidSpec
from tests.trace.builders import read_records, simulate_experiment, update_manifest, write_records

RESTARTED_NODE = 1


@pytest.fixture(scope="module")
def recorded_run(tmp_path_factory):
    faults = [{"kind": "crash", "nodes": str(RESTARTED_NODE), "window_s": [24, 26]}]
    directory = tmp_path_factory.mktemp("promises")
    advisor = {"kind": "scripted", "phases": [{"timeout_ms": 1900, "batch_limit": 20_000}]}
    simulate_experiment(directory, False, duration_s=40, faults=faults, advisor=advisor)
    return directory / "advised"


class Evidence:
    def __init__(self, directory, window_us):
        self.records = read_records(directory)
        self.manifest = read_manifest(directory)
        self._directory = directory
        self._window_us = window_us

    def find_index(self, node, entry_type, condition=lambda entry: True, after_s=15):
        time_us = 0
        for index, (entry, value) in enumerate(self.records[node]):
            time_us = value if isinstance(entry, Observation) else time_us
            if time_us >= after_s * 1e6 and isinstance(entry, entry_type) and condition(entry):
                return index
        raise LookupError(f"node {node} has no matching {entry_type.__name__}")

    def find_record(self, node, *arguments, **keywords):
        return self.records[node][self.find_index(node, *arguments, **keywords)]

    def change_entry(self, node, entry_type, condition=lambda entry: True, **changes):
        record = self.find_record(node, entry_type, condition)
        record[0] = replace(record[0], **changes)

    def map_entries(self, entry_type, function):
        for records in self.records.values():
            for record in records:
                if isinstance(record[0], entry_type):
                    record[0] = function(record[0])

    def change_applied_hint(self, **fields):
        """Change a hint wherever it appears, and leave the baseline values in force."""
        raw = self.find_record(0, RecordedOutcome, has_applied_hint)[0].hints[-1].raw
        changed = json.dumps(json.loads(raw) | fields).encode()

        def change_outcome(outcome):
            if outcome.hints and all(hint.raw != raw for hint in outcome.hints):
                return outcome
            hints = [
                replace(hint, raw=changed) if hint.raw == raw else hint for hint in outcome.hints
            ]
            return replace(restore_baseline(outcome), hints=tuple(hints))

        self.map_entries(Delivery, lambda entry: Delivery(changed) if entry.raw == raw else entry)
        self.map_entries(RecordedOutcome, change_outcome)

    def change_spec(self, table, **changes):
        spec = self.manifest.spec
        self.manifest.spec = replace(spec, **{table: replace(getattr(spec, table), **changes)})

    def check_promises(self):
        manifest = self.manifest
        summary = write_records(self._directory, self.records, 4, self._window_us)
        update_manifest(
            self._directory,
            trace=summary,
            spec=manifest.spec,
            faults=manifest.faults,
            end_us=manifest.end_us,
            protocol=manifest.protocol,
        )
        return check_run(self._directory).promises

    def assert_failures(self, **expected_messages):
        failures = {
            name: "\n".join(result.violations)
            for name, result in self.check_promises().items()
            if result.status == "fail"
        }
        assert failures.keys() == expected_messages.keys(), failures
        for name, message in expected_messages.items():
            assert message in failures[name]


@pytest.fixture(params=[10**12, 900_000], ids=["one-segment", "many-segments"])
def evidence(request, recorded_run, tmp_path):
    return Evidence(shutil.copytree(recorded_run, tmp_path / "run"), request.param)


def has_applied_hint(outcome):
    return any(hint.verdict == "applied" for hint in outcome.hints)


def restore_baseline(outcome):
    timeout_ms, batch_limit = outcome.baseline_timeout_ms, outcome.baseline_batch_limit
    outcome = replace(outcome, limits=("cost-budget",))
    return replace(outcome, timeout_ms=timeout_ms, batch_limit=batch_limit, nominee=-1, peers=())


def test_unaltered_evidence_passes_with_non_zero_counts(evidence):
    promises = evidence.check_promises()
    assert promises.pop("replay").status == "not_checked"
    assert all(item.status == "pass" and item.checked_count for item in promises.values()), promises


def test_fork_fails_agreement_unless_the_node_is_byzantine(evidence):
    header = evidence.find_record(3, CommittedBlock)[0].header
    evidence.change_entry(3, CommittedBlock, header=replace(header, digest=bytes(32)))
    evidence.assert_failures(agreement=f"different blocks at height {header.height}")
    evidence.manifest.spec = replace(evidence.manifest.spec, byzantine=(ByzantineSpec(nodes="3"),))
    evidence.assert_failures()


def test_diverging_execution_fails_agreement(evidence):
    evidence.change_entry(3, CommittedBlock, state_digest=bytes(32))
    evidence.assert_failures(agreement="execution digests")


def test_block_committed_twice_fails_agreement(evidence):
    index = evidence.find_index(2, CommittedBlock)
    evidence.records[2].insert(index, evidence.records[2][index])
    evidence.assert_failures(agreement="node 2 committed height")


def test_conflicting_commit_certificate_fails_agreement(evidence):
    evidence.records[2].append([RecordedEvent("commit_conflict", 7), 40_000_000])
    evidence.assert_failures(agreement="height 7 that conflicts")


def test_double_vote_fails_agreement(evidence):
    index = evidence.find_index(2, SentVote)
    (sync, _), (vote, _) = evidence.records[2][index - 1 : index + 1]
    rival = replace(sync.payloads[-1], digest=bytes(32))
    rival_records = [
        [LogSync(vote.round, (rival,)), 0],
        [SentVote(vote.round, rival.digest, -1), 0],
    ]
    evidence.records[2][index + 1 : index + 1] = rival_records
    evidence.assert_failures(agreement="after another vote in that round")


def test_vote_against_the_lock_fails_agreement(evidence):
    header = evidence.find_record(2, CommittedBlock, lambda item: item.header.proposer != 2)[
        0
    ].header
    unsafe = replace(header, digest=bytes(32), round=1001, locked_round=header.parent_round + 1)
    evidence.records[2] += [[LogSync(1001, (unsafe,)), 0], [SentVote(1001, unsafe.digest, -1), 0]]
    evidence.assert_failures(agreement="parent is below a QC")


def test_vote_after_a_timeout_in_the_same_view_fails_agreement(evidence):
    evidence.change_entry(2, Observation, lambda entry: entry.round % 4 == 1, trigger="timeout")
    evidence.assert_failures(
        agreement="after a timeout in that view",
        trace="timer of node 2",
        envelope="'timeout-hold' must withhold",
        fallback="'premature-timeout' holds",
    )


def test_vote_before_rejoining_fails_agreement(evidence):
    evidence.change_entry(RESTARTED_NODE, Start, disk_status="empty")
    evidence.assert_failures(durability="no fault changed its disk", agreement="it rejoined")
    evidence.manifest.faults = (replace(evidence.manifest.faults[0], restart_disk="empty"),)
    index = evidence.find_index(RESTARTED_NODE, RecordedEvent, lambda item: item.kind == "rejoined")
    del evidence.records[RESTARTED_NODE][index]
    evidence.assert_failures(agreement="before it rejoined")


def test_vote_before_the_sync_fails_durability(evidence):
    records, index = evidence.records[2], evidence.find_index(2, SentVote)
    records[index - 1], records[index] = records[index], records[index - 1]
    evidence.assert_failures(durability="before it synced the payload")


def test_vote_without_a_safety_record_fails_durability(evidence):
    evidence.change_entry(
        2, LogSync, lambda sync: sync.payloads and sync.payloads[-1].proposer != 2, voted_round=0
    )
    evidence.assert_failures(durability="before it synced the safety record")


def test_only_the_first_copy_of_a_proposal_needs_a_sync(evidence):
    records = evidence.records[RESTARTED_NODE]
    proposal = evidence.find_record(RESTARTED_NODE, SentProposal, after_s=0)[0]
    evidence.change_entry(RESTARTED_NODE, Start, proposed_round=0)
    index = evidence.find_index(RESTARTED_NODE, Start) + 1
    records.insert(index, [proposal, 0])
    evidence.assert_failures()
    records[index][0] = replace(proposal, round=proposal.round + 1000)
    evidence.assert_failures(durability="before it synced the safety record")


def test_commit_with_too_few_copies_fails_durability(evidence):
    vote = evidence.find_record(0, SentVote, after_s=16)[0]
    evidence.records[0].remove([vote, 0])
    evidence.assert_failures()
    evidence.records[2].pop(evidence.find_index(2, SentVote, lambda item: item.round == vote.round))
    expected = {"durability": "only 2 correct nodes synced it", "agreement": "at most 2 votes"}
    evidence.assert_failures(**expected)
    evidence.records[2].append([LostTail(), 0])
    evidence.assert_failures(**expected)
    index = evidence.find_index(2, SentVote, lambda item: item.round > vote.round)
    del evidence.records[2][index:-1]
    evidence.assert_failures()
    assert evidence.check_promises()["durability"].status == "not_checked"
    # A process that only exited has traced each vote that it sent.
    evidence.records[2].pop()
    fault = FaultRecord(index=-1, kind="crash", nodes=(2,), start_us=17_000_000, end_us=None)
    evidence.manifest.faults += (fault,)
    evidence.assert_failures(**expected)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"block_digests": ()}, "restarted without the block"),
        ({"voted_round": 1}, "voted_round = 1"),
    ],
)
def test_loss_of_synced_data_fails_durability_unless_it_was_injected(evidence, changes, message):
    evidence.change_entry(RESTARTED_NODE, Start, **changes)
    evidence.assert_failures(durability=message)
    evidence.manifest.faults = (replace(evidence.manifest.faults[0], restart_disk="old"),)
    evidence.assert_failures(durability=message)  # the signing record must reveal the old disk
    spec = evidence.manifest.spec
    fault = replace(spec.faults[0], restart_disk="old", rollback_signing_record=True)
    evidence.manifest.spec = replace(spec, faults=(fault,))
    evidence.assert_failures()


def remove_commits(evidence, nodes, start_s):
    for node in nodes:
        evidence.records[node] = [
            [entry, value]
            for entry, value in evidence.records[node]
            if not (isinstance(entry, CommittedBlock) and value > start_s * 1e6)
        ]


def test_acknowledged_run_that_no_node_committed_fails_durability(evidence):
    remove_commits(evidence, range(4), start_s=38)
    evidence.assert_failures(durability="acknowledged but is not in the log")


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"timeout_ms": 6001}, "timeout_ms is outside the envelope"),
        ({"batch_limit": 999}, "batch_limit is outside the envelope"),
        ({"leader_order": [1, 1]}, "leader_order is not a list"),
        ({"peers": [4]}, "peers is not a list"),
        ({"timeout_ms": True}, "malformed"),
        ({"observed_round": 10**6}, "only in round"),
        ({"observed_round": 20}, "later than advice_deadline_ms"),
        ({"timeout_ms": 501, "batch_limit": 1000}, "'timeout-near-round-time' matches"),
        ({"timeout_ms": 1000, "batch_limit": 65_536}, "'timeout-short-for-batch' matches"),
    ],
)
def test_accepted_illegal_hint_fails_envelope(evidence, fields, message):
    evidence.change_applied_hint(**fields)
    evidence.assert_failures(envelope=message)


def test_batch_limit_below_the_last_block_fails_envelope(evidence):
    evidence.change_applied_hint(batch_limit=2000)
    evidence.assert_failures()
    record = evidence.records[0][evidence.find_index(0, RecordedOutcome, has_applied_hint) - 1]
    record[0] = replace(record[0], block_command_count=1900)
    evidence.assert_failures(envelope="'batch-below-load' matches")


def test_shortened_timeout_after_a_long_round_fails_envelope(evidence):
    record = evidence.find_record(
        0, RecordedOutcome, lambda item: item.timeout_ms < item.baseline_timeout_ms
    )
    record[1] = 1000 * record[0].timeout_ms
    evidence.assert_failures(envelope="matches: its bound is 2000")


@pytest.mark.parametrize(
    ("when", "is_match"),
    [
        (("hint.timeout_ms == 2345", "observation.backlog_count >= 0"), True),
        (("hint.timeout_ms == 2345", "observation.time_us > 14000000"), True),
        (("hint.timeout_ms == 2345", "observation.time_us < 14000000"), False),
        (("hint.timeout_ms == 2345", "observation.node in hint.peers"), True),
        (("hint.timeout_ms == 2345", "0 not in hint.peers"), False),
        (("hint.timeout_ms == 2345", "hint.batch_limit > 0"), False),
        (("hint.timeout_ms >= 1.1725 * observation.baseline_timeout_ms",), True),
        (("hint.timeout_ms > 1.1725 * observation.baseline_timeout_ms",), False),
        (("2.5 * hint.batch_limit == observation.baseline_batch_limit",), True),
        (("hint.timeout_ms == 2345", "observation.time_ms < 14000"), False),
        (("hint.timeout_ms == 2345", "observation.time_ms < 17000"), True),
        (("9999999.9999 * observation.time_us < 0.0001 * observation.previous_round_us",), False),
    ],
)
def test_accepted_forbidden_hint_fails_envelope(evidence, when, is_match):
    evidence.change_applied_hint(timeout_ms=2345, batch_limit=None, peers=[0])
    evidence.change_spec("guard", forbid=(ForbidSpec(name="mine", when=when),))
    evidence.assert_failures(**({"envelope": "'mine' matches"} if is_match else {}))


def test_rule_on_the_backlog_fails_envelope_only_if_the_guard_ignored_it(tmp_path):
    when = ["observation.backlog_count > 10", "observation.oldest_pending_age_us > 1000"]
    simulate_experiment(tmp_path, False, guard={"forbid": [{"name": "mine", "when": when}]})
    run = check_run(tmp_path / "advised")
    assert run.promises["envelope"].status == "pass"
    assert run.advice.build_summary().rejection_counts["mine"] > 0
    unguarded = simulate_experiment(tmp_path / "unguarded", False) / "advised"
    update_manifest(unguarded, spec=run.manifest.spec)
    assert check_run(unguarded).promises["envelope"].status == "fail"


def test_guard_promises_are_not_checked_with_the_guard_off(evidence):
    evidence.change_applied_hint(timeout_ms=6001)
    evidence.change_spec("guard", level="off")
    promises = evidence.check_promises()
    statuses = [promises[name].status for name in ("envelope", "fallback", "trace")]
    assert statuses == ["not_checked", "not_checked", "pass"]


def test_delivered_hint_without_a_verdict_fails_trace(evidence):
    index = evidence.find_index(2, Delivery)
    evidence.records[2].insert(index, [Delivery(b"untraced"), evidence.records[2][index][1]])
    evidence.assert_failures(trace="node 2 has no record of 1 delivered hints")


def test_verdict_without_a_delivery_fails_trace(evidence):
    evidence.change_entry(2, Delivery, raw=b"another hint")
    evidence.assert_failures(trace="had not been delivered")


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"timeout_ms": 3999, "binding_timeout_ms": 2000}, "value for timeout_ms"),
        ({"batch_limit": 65_000}, "value for batch_limit"),
        ({"nominee": 9}, "value for leader_order"),
        ({"peers": (9,)}, "value for peers"),
        ({"timeout_ms": 5999, "baseline_timeout_ms": 5999}, "not a baseline timeout"),
    ],
)
def test_parameter_without_an_applied_hint_fails_trace(evidence, changes, message):
    record = evidence.find_record(2, RecordedOutcome, after_s=3)
    record[0] = replace(record[0], **changes)
    evidence.assert_failures(trace=message)


@pytest.mark.parametrize("changes", [{"command_count": 65_537}, {"nominee": 9}])
def test_proposal_that_ignores_the_traced_parameters_fails_trace(evidence, changes):
    header = evidence.find_record(0, CommittedBlock, lambda item: item.header.round % 4 == 0)[
        0
    ].header
    proposal = replace(header, digest=bytes(32), **changes)
    evidence.records[header.proposer].append([LogSync(0, (proposal,)), 0])
    evidence.assert_failures(trace=f"node {header.proposer} proposed")


def test_endorsement_of_an_untraced_nominee_fails_trace(evidence):
    vote = evidence.find_record(2, SentVote, lambda item: item.round % 4 == 0)[0]
    evidence.change_entry(2, SentVote, vote.__eq__, nominee=(vote.nominee + 1) % 4)
    evidence.assert_failures(trace="node 2 endorsed")


@pytest.mark.parametrize("miss_count", [2, 3])
def test_advised_mode_after_the_third_miss_fails_fallback(evidence, miss_count):
    records = evidence.records[2][evidence.find_index(2, RecordedOutcome, has_applied_hint) :]
    outcome_records = [record for record in records if isinstance(record[0], RecordedOutcome)]
    start = next(
        index
        for index in range(len(outcome_records))
        if all(record[0].hints for record in outcome_records[index : index + 5])
    )
    for record in outcome_records[start + 1 : start + 1 + miss_count]:
        hints = [replace(hint, verdict="rejected", rules=("late",)) for hint in record[0].hints]
        record[0] = replace(restore_baseline(record[0]), hints=tuple(hints))
    expected = {"fallback": "3 consecutive misses"} if miss_count == 3 else {}
    evidence.assert_failures(envelope="the rule 'late' does not match", **expected)


def test_return_before_the_streak_fails_fallback(evidence):
    evidence.change_spec("guard", success_streak_round_count=21)
    evidence.assert_failures(fallback="after a streak of 20")


def test_run_is_judged_by_the_constants_in_its_manifest(evidence, monkeypatch):
    monkeypatch.setattr("gact.core.views.RESERVED_VIEW_PERIOD", 3)
    evidence.assert_failures()
    protocol = evidence.manifest.protocol
    evidence.manifest.protocol = replace(protocol, reserved_view_period=3)
    evidence.assert_failures(envelope="is the substitute of view 3", budget="the log")


def test_value_that_is_withheld_without_a_limit_fails_trace(evidence):
    evidence.change_entry(2, RecordedOutcome, has_applied_hint, batch_limit=50_000)
    evidence.assert_failures(trace="withheld its batch_limit")


def test_second_proposal_in_a_round_fails_agreement(evidence):
    index = evidence.find_index(2, SentProposal)
    rival = replace(evidence.records[2][index][0], block_digest=bytes(32))
    evidence.records[2].insert(index, [rival, 0])
    evidence.assert_failures(agreement="node 2 proposed two blocks")


def test_stall_fails_progress_only_past_the_deadline_and_within_the_fault_model(evidence):
    end_us = evidence.manifest.end_us
    evidence.manifest.end_us = end_us + 20_000_000
    assert evidence.check_promises()["progress"].status == "not_checked"
    evidence.manifest.end_us = end_us + 100_000_000
    evidence.assert_failures(progress="no correct node committed")
    outage = FaultRecord(index=0, kind="crash", nodes=(2, 3), start_us=end_us, end_us=None)
    evidence.manifest.faults += (outage,)
    evidence.assert_failures()
    assert evidence.check_promises()["progress"].status == "not_checked"


def test_node_that_stops_committing_never_passes_progress(evidence):
    remove_commits(evidence, [2], start_s=15)
    assert evidence.check_promises()["progress"].status == "not_checked"
    evidence.change_spec("verdict", progress_deadline_ms=10_000)
    evidence.assert_failures(progress="node 2 committed nothing")
