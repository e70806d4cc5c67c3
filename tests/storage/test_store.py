import errno
import os
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest
from msgspec.structs import replace

from gact.errors import InputError, VersionError
from gact.replication.messages.blocks import Proposal
from gact.replication.records import RecoveredState
from gact.storage import damage, disk, genesis
from gact.storage.checkpoints import StoredCheckpoint, write_checkpoint
from gact.storage.disk import DiskDirectory
from gact.storage.files import StorageError, join_extents
from gact.storage.memory import MemoryDirectory
from gact.storage.store import NodeStore
from tests.storage.builders import append_rounds, build_checkpoint, build_proposal, build_safety


@pytest.fixture(params=["memory", "disk"])
def directory(request, tmp_path):
    return MemoryDirectory() if request.param == "memory" else DiskDirectory(tmp_path / "a é" / "0")


@pytest.fixture
def store(directory):
    store = NodeStore(directory, segment_bytes=1000)
    store.initialize()
    yield store
    store.close()


def recover_state(directory, identity=b""):
    store = NodeStore(directory, identity)
    state = store.recover()
    store.close()
    return state


def list_heights(state):
    return [record.header.height for record in state.records if isinstance(record, Proposal)]


def test_new_store_recovers_the_default_state(store, directory):
    assert recover_state(directory) == RecoveredState()


def test_records_are_recovered_in_order_across_segments(store, directory):
    records = append_rounds(store, range(1, 20))
    assert len(directory.list_files()) > 4
    assert store.recover() == RecoveredState(records=tuple(records))
    records += append_rounds(store, range(20, 30))
    assert recover_state(directory) == RecoveredState(records=tuple(records))


def test_records_of_any_size_are_recovered_from_reused_files(store):
    rng, records = Random(1), []
    for height in range(1, 61):
        records.append(build_proposal(height, rng.randbytes(int(2 ** rng.uniform(0, 21.5)))))
        store.append(records[-1])
        if height % 3:
            store.sync()
        if height % 5 == 0:
            store.save_checkpoint(build_checkpoint(height - 2), build_safety(height))
        if height % 20 == 19:
            state = store.recover()
            assert (state.status, state.records[-6:]) == ("intact", tuple(records[-6:]))


def test_checkpoint_keeps_every_proposal_above_its_height(store, directory):
    append_rounds(store, range(1, 21))
    store.save_checkpoint(build_checkpoint(10), build_safety(20))
    state = recover_state(directory)
    assert (state.status, state.checkpoint) == ("intact", build_checkpoint(10))
    assert state.records[0] == build_safety(20)
    assert list_heights(state)[-10:] == list(range(11, 21))
    assert 1 not in list_heights(state)


@pytest.mark.parametrize("is_voting", [True, False])
def test_disk_usage_is_flat(directory, is_voting):
    store = NodeStore(directory)
    store.initialize()
    sizes = []
    for height in range(1, 301):
        store.append(build_proposal(height))
        if is_voting:
            store.sync()
        if height % 10 == 0:
            store.save_checkpoint(build_checkpoint(height - 3), build_safety(height))
            image = damage.capture_image(directory)
            sizes.append(sum(len(join_extents(extents)) for extents in image.values()))
    store.close()
    assert max(sizes[5:]) < 1.1 * max(sizes[:5])


def test_delayed_checkpoint_does_not_replace_a_later_one(store, directory):
    append_rounds(store, range(1, 11))
    write_first = store.begin_checkpoint(build_checkpoint(8), build_safety(10))
    append_rounds(store, range(11, 21))
    store.save_checkpoint(build_checkpoint(18), build_safety(20))
    write_first()
    state = recover_state(directory)
    assert (state.status, state.checkpoint) == ("intact", build_checkpoint(18))


def test_delayed_checkpoint_keeps_later_safety_records(store, directory):
    append_rounds(store, range(1, 11))
    write_checkpoint = store.begin_checkpoint(build_checkpoint(10), build_safety(10))
    for round_number in range(11, 100):
        store.append(build_safety(round_number))
        store.sync()
    write_checkpoint()
    assert recover_state(directory).records[-89:] == tuple(map(build_safety, range(11, 100)))


def test_checkpoints_run_concurrently_with_appends(tmp_path):
    store = NodeStore(DiskDirectory(tmp_path), segment_bytes=1000)
    store.initialize()
    with ThreadPoolExecutor(3) as executor:
        futures = []
        for height in range(5, 101, 5):
            append_rounds(store, range(height - 4, height + 1))
            job = store.begin_checkpoint(build_checkpoint(height - 2), build_safety(height))
            futures.append(executor.submit(job))
    assert [future.exception() for future in futures] == [None] * 20
    state = store.recover()
    store.close()
    assert (state.status, state.checkpoint) == ("intact", build_checkpoint(98))
    assert list_heights(state)[-2:] == [99, 100]


LOSSES = {
    "all files": ("empty", damage.erase_files),
    "genesis": ("empty", lambda directory: directory.remove_file("genesis")),
    "checkpoint": ("damaged", lambda directory: directory.remove_file("checkpoint")),
    "first segment": (
        "damaged",
        lambda directory: directory.remove_file(directory.list_files()[2]),
    ),
    "inner segment": (
        "damaged",
        lambda directory: directory.remove_file(directory.list_files()[3]),
    ),
    "all segments": (
        "damaged",
        lambda directory: list(map(directory.remove_file, directory.list_files()[2:])),
    ),
    "one byte": ("damaged", lambda directory: damage.damage_synced_record(directory, Random(1))),
}


@pytest.mark.parametrize("loss", LOSSES)
def test_loss_is_reported_until_the_node_has_rejoined(store, directory, loss):
    expected_status, apply_loss = LOSSES[loss]
    append_rounds(store, range(1, 30))
    store.save_checkpoint(build_checkpoint(10), build_safety(29))
    store.recover()  # removes the replaced segments
    apply_loss(directory)
    assert store.recover().status == expected_status
    assert store.findings
    records = append_rounds(store, range(30, 40))
    assert store.recover().status == expected_status
    store.mark_rejoined()
    state = recover_state(directory)
    assert (state.status, state.records[-20:]) == ("intact", tuple(records))


def test_emulated_power_loss_removes_exactly_the_unsynced_records(store, directory):
    records = append_rounds(store, range(1, 7))
    store.append(build_proposal(7))
    store.close()
    assert damage.discard_unsynced(directory) > 0
    assert damage.discard_unsynced(directory) == 0
    assert recover_state(directory) == RecoveredState(records=tuple(records))


def test_emulated_power_loss_keeps_what_an_earlier_recovery_returned(store, directory):
    store.append(build_proposal(1))
    assert list_heights(store.recover()) == [1]
    damage.discard_unsynced(directory)
    assert list_heights(store.recover()) == [1]


def test_injected_torn_tail_is_truncated_and_reported(store, directory):
    records = append_rounds(store, range(1, 7))
    damage.tear_tail(directory, Random(1))
    assert store.recover() == RecoveredState(records=tuple(records))
    assert "truncated" in store.findings[0]


def test_old_image_is_recovered_as_intact(store, directory):
    records = append_rounds(store, range(1, 7))
    image = damage.capture_image(directory)
    append_rounds(store, range(7, 20))
    store.save_checkpoint(build_checkpoint(15), build_safety(19))
    damage.restore_image(directory, image)
    assert recover_state(directory) == RecoveredState(records=tuple(records))


def test_foreign_or_existing_store_is_refused_and_unchanged(store, directory, monkeypatch):
    append_rounds(store, [1])
    before = {name: join_extents(directory.read_file(name)) for name in directory.list_files()}
    with pytest.raises(InputError, match="already holds a store"):
        NodeStore(directory).initialize()
    with pytest.raises(InputError, match="another node or cluster"):
        recover_state(directory, identity=b"other")
    monkeypatch.setattr(genesis, "FORMAT_VERSION", 1)
    with pytest.raises(VersionError, match="has format version 6"):
        recover_state(directory)
    assert before == {
        name: join_extents(directory.read_file(name)) for name in directory.list_files()
    }


def test_failed_fsync_is_never_followed_by_a_successful_one(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    store = NodeStore(DiskDirectory(tmp_path))
    store.initialize()
    with monkeypatch.context() as patch:
        patch.setattr(disk, "_sync_data", fail_sync)
        with pytest.raises(StorageError, match=r"cannot sync .*log-0+: Input/output error"):
            append_rounds(store, [1])
    with pytest.raises(StorageError, match="Input/output error"):
        store.sync()


def test_full_disk_stops_the_store_and_loses_nothing():
    directory = MemoryDirectory()
    store = NodeStore(directory)
    store.initialize()
    records = append_rounds(store, range(1, 4))
    directory.is_full = True
    with pytest.raises(StorageError, match="no space"):
        store.save_checkpoint(build_checkpoint(2), build_safety(3))
    with pytest.raises(StorageError, match="no space"):
        store.append(build_proposal(4))
    directory.is_full = False
    with pytest.raises(StorageError, match="no space"):
        store.sync()
    assert recover_state(directory) == RecoveredState(records=tuple(records))


def test_simulated_nodes_recover_shared_objects():
    proposal, checkpoint = build_proposal(3), build_checkpoint(2)
    states = []
    for _ in range(2):
        directory = MemoryDirectory()
        store = NodeStore(directory)
        store.initialize()
        store.append(proposal)
        store.sync()
        store.save_checkpoint(checkpoint, build_safety(3))
        directory.lose_power()
        damage.tear_tail(directory, Random(1))
        states.append(recover_state(directory))
    assert states[0].records[1] == proposal
    assert states[0].records[1] is states[1].records[1]
    assert states[0].checkpoint.snapshot.chunks[-1] is checkpoint.snapshot.chunks[-1]


@pytest.mark.parametrize(("first_round", "expected"), [(3, "intact"), (9, "damaged")])
def test_deleted_checkpoint_is_a_loss_unless_the_log_has_every_block(
    store, directory, first_round, expected
):
    """A fetched snapshot, unlike the node's own, leaves a gap in the first segment."""
    append_rounds(store, [1, 2, first_round])
    proposal = build_proposal(first_round + 1)
    execution = replace(proposal.header.execution, snapshot_height=first_round - 1)
    store.append(replace(proposal, header=replace(proposal.header, execution=execution)))
    store.sync()
    write_checkpoint(directory, StoredCheckpoint(build_checkpoint(8), build_safety(2), 0))
    assert recover_state(directory).status == "intact"
    directory.remove_file("checkpoint")
    assert recover_state(directory).status == expected
