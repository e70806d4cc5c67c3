"""Bytes that remain from a segment file's earlier use are never read as records."""

from gact.replication.records import RecoveredState
from gact.storage.frames import encode_frame
from gact.storage.genesis import Genesis
from gact.storage.memory import MemoryDirectory
from gact.storage.segments import END_MARKER, encode_marker
from gact.storage.store import NodeStore
from tests.storage.builders import append_rounds, build_proposal, build_safety
from tests.storage.crashes import read_contents
from tests.storage.test_recovery import LOG_NAME, build_directory


def test_value_that_imitates_a_record_is_not_read_at_any_end_of_the_log():
    directory = MemoryDirectory()
    store = NodeStore(directory)
    store.initialize()
    records = tuple(append_rounds(store, [1, 2]))
    contents, value = read_contents(directory), bytes(encode_frame(build_safety(2**31)).data)
    record_counts = set()
    # Offset 0 of a reused file holds its earlier start marker, so no value begins there.
    for cut in range(1, len(contents[LOG_NAME]) + 1):
        reused = build_directory({**contents, LOG_NAME: contents[LOG_NAME][:cut] + value})
        state = NodeStore(reused).recover()
        assert state == RecoveredState(records=records[: len(state.records)]), cut
        record_counts.add(len(state.records))
    assert record_counts == {0, 1, 2, 3, 4}


def test_segments_of_version_3_are_read_and_continued():
    nonce, records = bytes(range(12)), [build_proposal(1), build_safety(1)]
    frames = {
        "genesis": [encode_frame((3, Genesis(b"", nonce, "intact", 0)))],
        LOG_NAME: [encode_marker(nonce, 0), encode_frame(records[0]), END_MARKER],
        "log-0000000001": [encode_marker(nonce, 1), encode_frame(records[1])],
    }
    directory = build_directory(
        {name: b"".join(frame.data for frame in items) for name, items in frames.items()}
    )
    store = NodeStore(directory, segment_bytes=1000)
    for round_number in range(2, 12):
        assert store.recover() == RecoveredState(records=tuple(records))
        records += append_rounds(store, [round_number])
        directory.lose_power()
    assert "log-0000000003" in directory.list_files()
