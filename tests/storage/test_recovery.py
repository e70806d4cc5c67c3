"""Torn tails, damage, and a crash between every two writes."""

import itertools

import pytest

from gact.replication.messages.blocks import Proposal
from gact.replication.records import RecoveredState, SafetyRecord
from gact.state.machine import restore_state
from gact.storage.damage import restore_image
from gact.storage.files import Extent
from gact.storage.memory import MemoryDirectory
from gact.storage.recovery import MARKER_NONCE_BYTES
from gact.storage.segments import encode_marker, encode_record
from gact.storage.store import NodeStore
from tests.storage.builders import (
    append_rounds,
    build_checkpoint,
    build_proposal,
    build_safety,
    build_states,
)
from tests.storage.crashes import CRASH_KINDS, CrashError, CrashingDirectory, read_contents
from tests.support.tables import EXACT

LOG_NAME = "log-0000000000"


def build_directory(contents):
    directory = MemoryDirectory()
    restore_image(directory, {name: [Extent(data)] for name, data in contents.items()})
    return directory


def build_unsynced_tail(unsynced_records):
    """Return the synced records, the files at that time, and the bytes appended afterwards."""
    directory = MemoryDirectory()
    store = NodeStore(directory)
    store.initialize()
    records = append_rounds(store, [1, 2])
    for record in unsynced_records:
        store.append(record)
    log = read_contents(directory)[LOG_NAME]
    directory.lose_power()
    contents = read_contents(directory)
    return records, contents, log[len(contents[LOG_NAME]) :]


def crash_repair_at_each_write(contents, kind):
    """Yield the directory and the interrupted operation; at last, None after a complete repair."""
    for operation_count in itertools.count():
        directory = build_directory(contents)
        crashing = CrashingDirectory(directory, operation_count)
        operation = None
        try:
            NodeStore(crashing).recover()
        except CrashError as error:
            operation = str(error)
        crashing.apply_crash(kind)
        yield directory, operation
        if operation is None:
            return


@pytest.mark.parametrize("kind", ["kill", "power-loss"])
def test_tail_cut_at_every_byte_is_repaired_despite_a_crash_during_the_repair(kind):
    unsynced = [build_proposal(3), build_safety(3)]
    synced, contents, tail = build_unsynced_tail(unsynced)
    record_ends = [len(tail) - encode_record(unsynced[1])[1], len(tail)]
    operations, kept_counts = set(), set()
    for cut in range(len(tail) + 1):
        kept_count = sum(end <= cut for end in record_ends)
        torn = {**contents, LOG_NAME: contents[LOG_NAME] + tail[:cut]}
        for directory, operation in crash_repair_at_each_write(torn, kind):
            store = NodeStore(directory)
            expected = synced + unsynced[:kept_count]
            assert store.recover() == RecoveredState(records=tuple(expected))
            expected += append_rounds(store, [4])
            directory.lose_power()
            assert NodeStore(directory).recover() == RecoveredState(records=tuple(expected))
            operations.add(operation)
            kept_counts.add(kept_count)
    assert kept_counts == {0, 1, 2}
    assert operations == {None, "open log", "sync log", "append log", "sync directory"}


def test_tail_with_an_unwritten_range_before_valid_records_is_not_damage():
    imitated_marker = bytes(encode_marker(bytes(MARKER_NONCE_BYTES), 0).data)
    unsynced = [build_proposal(3), build_proposal(4, imitated_marker), build_safety(4)]
    synced, contents, tail = build_unsynced_tail(unsynced)
    assert imitated_marker in tail
    record_counts = set()
    for start in range(len(tail) - 16):
        log = contents[LOG_NAME] + tail[:start] + bytes(16) + tail[start + 16 :]
        state = NodeStore(build_directory({**contents, LOG_NAME: log})).recover()
        assert state == RecoveredState(records=tuple(synced + unsynced)[: len(state.records)])
        record_counts.add(len(state.records) - len(synced))
    assert {0, 1, 2} <= record_counts <= {0, 1, 2, 3}


def test_tail_cut_at_every_byte_of_a_reused_file_is_not_damage():
    directory = MemoryDirectory()
    store = NodeStore(directory, segment_bytes=700)
    store.initialize()
    append_rounds(store, [1, 2, 3])
    stale = read_contents(directory)[LOG_NAME]
    store.save_checkpoint(build_checkpoint(3), build_safety(3))
    synced = [build_safety(3), *append_rounds(store, [4, 5, 6])]
    unsynced = append_rounds(store, [7])
    contents = read_contents(directory)
    assert LOG_NAME not in contents
    log, tails = contents["log-0000000002"], []
    for cut in range(len(log) + 1):
        torn = {**contents, "log-0000000002": log[:cut] + stale[cut:]}
        state = NodeStore(build_directory(torn)).recover()
        assert (state.status, list(state.records[: len(synced)])) == ("intact", synced)
        tails.append(list(state.records[len(synced) :]))
    assert (tails[0], tails[-1][:2]) == ([], unsynced)
    # Rounds of equal size align the frames, yet no replaced record reappears.
    assert all(tail == unsynced[: len(tail)] for tail in tails)


def build_store_contents():
    directory = MemoryDirectory()
    store = NodeStore(directory, segment_bytes=400)
    store.initialize()
    append_rounds(store, [1, 2, 3])
    store.save_checkpoint(build_checkpoint(2), build_safety(3))
    append_rounds(store, [4, 5])
    contents = read_contents(directory)
    assert list(contents) == ["checkpoint", "genesis", "log-0000000001", "log-0000000002"]
    return contents


def flip_bit(contents, name, offset):
    data = bytearray(contents[name])
    data[offset] ^= 1 << offset % 8
    return {**contents, name: bytes(data)}


def test_damage_to_any_synced_byte_is_reported():
    contents = build_store_contents()
    marker_bytes = len(encode_marker(bytes(MARKER_NONCE_BYTES), 0).data)
    for name, data in contents.items():
        synced_bytes = len(data) - marker_bytes * (name == "log-0000000002")
        for offset in range(synced_bytes):
            store = NodeStore(build_directory(flip_bit(contents, name, offset)))
            assert store.recover().status == "damaged", (name, offset)
            assert any(name in finding for finding in store.findings)
            store.mark_rejoined()
            assert store.recover().status == "intact", (name, offset)


@pytest.mark.parametrize("name", ["checkpoint", "genesis", "log-0000000001"])
def test_truncation_of_a_complete_file_at_any_byte_is_reported(name):
    contents = build_store_contents()
    for size in range(len(contents[name])):
        directory = build_directory({**contents, name: contents[name][:size]})
        assert NodeStore(directory).recover().status == "damaged", size


@pytest.mark.parametrize("kind", CRASH_KINDS)
@pytest.mark.parametrize("name", ["checkpoint", "genesis", "log-0000000001", "log-0000000002"])
def test_crash_during_repair_does_not_hide_damage(name, kind):
    operations = set()
    damaged = flip_bit(build_store_contents(), name, 20)
    for directory, operation in crash_repair_at_each_write(damaged, kind):
        assert NodeStore(directory).recover().status == "damaged", operation
        operations.add(operation)
    assert {"rename genesis.tmp", "sync log"} <= operations


def test_recovered_records_are_synced():
    directory = MemoryDirectory()
    store = NodeStore(directory)
    store.initialize()
    store.append(build_proposal(1))
    assert NodeStore(directory).recover().records == (build_proposal(1),)
    directory.lose_power()
    assert NodeStore(directory).recover().records == (build_proposal(1),)


@pytest.mark.parametrize("kind", CRASH_KINDS)
def test_crash_between_every_two_writes_gives_equal_digests_at_equal_heights(kind):
    last_round, interval = 19, 4
    states = build_states(last_round, interval)
    checkpoints = {height + 2: build_checkpoint(height, interval) for height in (8, 12, 16)}
    operations, checkpoint_heights = set(), set()
    for operation_count in itertools.count():
        directory = MemoryDirectory()
        NodeStore(directory).initialize()
        crashing = CrashingDirectory(directory, operation_count)
        store, voted_round = NodeStore(crashing, segment_bytes=400), 0
        try:
            store.recover()
            for round_number in range(1, last_round + 1):
                append_rounds(store, [round_number])
                voted_round = round_number
                if round_number in checkpoints:
                    store.save_checkpoint(checkpoints[round_number], build_safety(round_number))
            break
        except CrashError as error:
            operations.add(str(error))
        crashing.apply_crash(kind)

        recovered = NodeStore(directory).recover()
        directory.lose_power()
        assert NodeStore(directory).recover() == recovered
        assert recovered.status == "intact"
        votes = [record for record in recovered.records if isinstance(record, SafetyRecord)]
        assert max((vote.voted_round for vote in votes), default=0) >= voted_round
        state = (
            restore_state(EXACT, recovered.checkpoint.snapshot)
            if recovered.checkpoint
            else states[0]
        )
        checkpoint_heights.add(state.digests.height)
        for record in recovered.records:
            if isinstance(record, Proposal) and record.header.height > state.digests.height:
                state = state.execute(
                    record.header.digest, EXACT.tabulate_requests(record.requests)
                )
            assert state.digests == states[state.digests.height].digests
        assert state.digests.height >= voted_round
    assert checkpoint_heights == {0, 8, 12, 16}
    assert operations == {
        *(f"{verb} log" for verb in ("open", "append", "sync", "reuse", "remove")),
        *(f"{verb} checkpoint.tmp" for verb in ("open", "append", "sync", "rename")),
        "sync directory",
    }
