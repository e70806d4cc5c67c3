"""Each fixture was written by the format version in its name, and must stay readable."""

import shutil
from itertools import product
from pathlib import Path

from msgspec.structs import replace

from gact.evidence.entries import (
    ENTRY_TYPES,
    PER_NODE,
    AdvisedWord,
    Arrival,
    Backlog,
    Balance,
    BlockHeader,
    CommittedBlock,
    DeliveredWord,
    Delivery,
    EffectiveWord,
    HintRecord,
    LogSync,
    LostTail,
    PendingSince,
    RecordedEvent,
    RequestSpan,
    SelectedSource,
    SentFinalizeVote,
    SentPayload,
    SentPieces,
    SentProposal,
    SentQuery,
    SentTimeout,
    SentVote,
    Start,
)
from gact.evidence.inputs import iterate_inputs
from gact.evidence.reader import iterate_segments
from gact.trace.compaction import compact_journals
from gact.trace.queries import select_decision_rows
from tests.trace.builders import OBSERVATION, OUTCOME, build_evaluation, read_records

FIXTURES = Path(__file__).parent / "fixtures"
EXPECTED_DIGEST = "c86f2131d167a97822342db8eef568101edf397113db62d165fa381dcab06fb2"
HEADER = BlockHeader(
    digest=b"block",
    parent_digest=b"parent",
    round=9,
    height=5,
    proposer=2,
    nominee=3,
    parent_round=4,
    locked_round=1,
    first_position=70,
    command_count=30,
)
SPAN = RequestSpan(
    session=1, first_sequence=6, last_sequence=8, command_count=30, last_digest=b"run"
)
EXPECTED_RECORDS = [
    [LostTail(), 17],
    [Start(disk_status="intact", voted_round=4, snapshot_height=2, block_digests=(b"parent",)), 10],
    *build_evaluation(9, 400_000),
    [LogSync(voted_round=9, payloads=(HEADER,)), 0],
    [SentVote(round=9, block_digest=b"block", nominee=3), 0],
    [CommittedBlock(HEADER, (SPAN,), state_digest=b"state", results_root=b"results"), 799_000],
    [Backlog(), 500],
    [PendingSince(), 650_000],
    *build_evaluation(11, 800_000),
    [RecordedEvent(kind="rejoined", value=11), 800_001],
]
VERSION_3_HEADER = replace(
    HEADER, payload_bytes=900, request_count=3, parent_voter_count=4, is_full=True
)
VERSION_3_RECORDS = [
    *EXPECTED_RECORDS,
    [Start("old", 4, 2, (), proposed_round=3), 900_000],
    [replace(OBSERVATION, previous_block_bytes=900, is_timeout_forced=True), 900_000],
    [replace(OUTCOME, binding_timeout_ms=2500, window_bytes=4096, baseline_window_bytes=2048), 0],
    [LogSync(voted_round=12, payloads=(VERSION_3_HEADER,), proposed_round=9), 0],
    [SentProposal(round=9, block_digest=b"block"), 0],
    [SentTimeout(round=12), 0],
]
VERSION_4_RECORDS = [
    *VERSION_3_RECORDS,
    [Balance("leader"), -250],
    [
        replace(
            OBSERVATION, block_round=7, block_session_counts=b"\5", block_wait_counts=((5,), (2,))
        ),
        990_000,
    ],
    [replace(OUTCOME, silent_nodes=(3,)), 0],
]
VERSION_5_RECORDS = [
    *VERSION_4_RECORDS,
    [SentPayload(round=9, relays=(1, 3), parent_voters=b"\7"), 0],
    [SelectedSource(voters=b"\13", scope="host-first"), 3],
    [SentQuery(), 3],
    [replace(OBSERVATION, block_wait_counts=((5,),) * 16), 995_000],
    [replace(OUTCOME, guard_level="full", excess_count=2, excess_packs=(b"pack",)), 0],
]
TEMPLATE = b'{"observed_round":11}\nper-node=1,0,2'
PEER_WORD = 4096 + 3 + (4096 + 1 << 16)
VERSION_6_RECORDS = [
    *VERSION_5_RECORDS[:-1],
    [replace(OUTCOME, guard_level="full"), 0],
    [SentPieces(round=10, roots=(2, 1), parent_voters=b"\7", sent_count=3, attempt=1), 0],
    [Delivery(TEMPLATE), 996_000],
    [DeliveredWord(0), 2600],
    [DeliveredWord(2), PEER_WORD],
    [AdvisedWord(0, 0), 2600],
    [AdvisedWord(2, 0), PEER_WORD],
    [EffectiveWord(0), 2250],
    [EffectiveWord(2), PEER_WORD],
    [Arrival(), 996_000],
    [OBSERVATION, 997_000],
    [
        replace(
            OUTCOME,
            hints=(HintRecord(TEMPLATE, "applied", ()),),
            timeout_ms=PER_NODE,
            binding_timeout_ms=PER_NODE,
            peers=(PER_NODE, PER_NODE),
        ),
        0,
    ],
    [SentFinalizeVote(round=10, block_digest=b"digest"), 0],
]


def test_version_6_archive_is_read():
    assert {type(entry) for entry, _ in VERSION_6_RECORDS} == set(ENTRY_TYPES)
    assert read_records(FIXTURES / "archive-v6") == {0: VERSION_6_RECORDS}
    segments = iterate_segments(FIXTURES / "archive-v6")
    *_, row = select_decision_rows(segments, "full")
    assert row.hint == {"observed_round": 11, "nodes": 0, "timeout_ms": 2600, "peers": [3, 1]}
    assert (row.timeout_ms, row.binding_timeout_ms, row.peers) == (2250, 2250, (3, 1))


def test_version_5_archive_is_read():
    assert {type(entry) for entry, _ in VERSION_5_RECORDS} == set(ENTRY_TYPES[:18])
    assert read_records(FIXTURES / "archive-v5") == {0: VERSION_5_RECORDS}


def test_version_4_archive_is_read():
    assert {type(entry) for entry, _ in VERSION_4_RECORDS} == set(ENTRY_TYPES[:15])
    assert read_records(FIXTURES / "archive-v4") == {0: VERSION_4_RECORDS}


def test_version_3_archive_is_read():
    assert {type(entry) for entry, _ in VERSION_3_RECORDS} == set(ENTRY_TYPES[:14])
    assert read_records(FIXTURES / "archive-v3") == {0: VERSION_3_RECORDS}


def test_version_2_archive_is_read():
    assert {type(entry) for entry, _ in EXPECTED_RECORDS} == set(ENTRY_TYPES[:12])
    assert read_records(FIXTURES / "archive-v2") == {0: EXPECTED_RECORDS}
    assert list(iterate_inputs(FIXTURES / "archive-v2", 0)) == [b"input"]


def test_version_2_journal_compacts_to_the_same_digest(tmp_path):
    directory = shutil.copytree(FIXTURES / "journal-v2", tmp_path / "run")
    assert compact_journals(directory, 1).digest == EXPECTED_DIGEST
    assert read_records(directory) == {0: EXPECTED_RECORDS}


def build_clustered_records():
    """The times form ten clusters, so that the encoder uses and replaces each candidate."""
    records = {node: [] for node in range(40)}
    for node, round_number in product(records, range(1, 7)):
        time_us = 400_000 * round_number + 9_000 * (node**2 * round_number % 19) + node % 7
        block = CommittedBlock(replace(HEADER, round=round_number), (), b"state", b"results")
        evaluation = build_evaluation(round_number, time_us, b"%d" % round_number)
        records[node] += [[block, time_us - 100 * node], *evaluation]
    return records


def test_version_3_predictions_are_unchanged():
    assert read_records(FIXTURES / "archive-v3-clusters") == build_clustered_records()
