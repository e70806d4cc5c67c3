"""The signing record, on real files."""

import shutil
from contextlib import closing, contextmanager

import pytest
from msgspec.structs import replace

from gact.core.effects import LOST_COUNTERS
from gact.errors import InputError, VersionError
from gact.storage import genesis, signing_file
from gact.storage.damage import discard_unsynced
from gact.storage.disk import BLOCK_BYTES, DiskDirectory
from gact.storage.memory import MemoryDirectory
from gact.storage.signing import MemoryRegister, SignedRounds, SigningRecord
from gact.storage.signing_file import SigningFile
from gact.storage.store import NodeStore
from tests.storage.builders import append_rounds, build_checkpoint, build_safety
from tests.storage.crashes import CRASH_KINDS, CrashError, CrashingDirectory

COUNTERS = (("timeout", -750_000), ("leader", 2))


class NodeFiles:
    """A node that has voted in rounds 1 and 2."""

    def __init__(self, path):
        self.data_path, self.signing_path = path / "data", path / "0.signed"
        self.backup_path = path / "backup"
        with (
            closing(SigningFile(self.signing_path, b"node")) as register,
            closing(NodeStore(DiskDirectory(self.data_path), b"node", register=register)) as store,
        ):
            store.initialize()
        self.vote_in_rounds([1, 2])
        shutil.copytree(self.data_path, self.backup_path)
        self.old_record = self.signing_path.read_bytes()

    @contextmanager
    def open_store(self, may_be_abandoned=False):
        with closing(SigningFile(self.signing_path, b"node")) as register:
            store = NodeStore(DiskDirectory(self.data_path), b"node", register=register)
            with closing(store):
                self.state = store.recover(may_be_abandoned)
                yield store

    def recover_state(self, may_be_abandoned=False):
        with self.open_store(may_be_abandoned):
            return self.state

    def vote_in_rounds(self, rounds):
        with self.open_store() as store:
            append_rounds(store, rounds)

    def restore_data(self):
        shutil.rmtree(self.data_path)
        shutil.copytree(self.backup_path, self.data_path)


@pytest.fixture
def files(tmp_path):
    return NodeFiles(tmp_path)


@pytest.mark.parametrize(
    "record",
    [
        build_safety(3),
        replace(build_safety(2), proposed_round=2),
        replace(build_safety(2), voted_round=4),
        replace(build_safety(5), voted_round=2),
    ],
    ids=["vote", "proposal", "timeout", "timeout-while-abstaining"],
)
def test_rollback_past_one_signed_message_is_detected(files, record):
    files.restore_data()
    with files.open_store() as store:
        assert files.state.status == "intact"
        store.append(record)
        store.sync()
    files.restore_data()
    with files.open_store() as store:
        assert files.state.status == "old"
        assert "older than the signing record" in store.findings[0]


def test_old_status_lasts_until_the_node_has_rejoined(files):
    files.vote_in_rounds([3, 4])
    files.restore_data()
    assert files.recover_state().signed_round == 4
    files.signing_path.unlink()
    with files.open_store() as store:
        assert files.state.status == "old"
        append_rounds(store, [9])
        store.mark_rejoined()
    assert files.recover_state().status == "intact"


@pytest.mark.parametrize("defect", ["missing", "empty", "torn", "garbage"])
def test_rollback_is_detected_without_a_readable_record(files, defect):
    files.vote_in_rounds([3, 4])
    files.restore_data()
    content = files.signing_path.read_bytes()
    files.signing_path.unlink()
    contents = {"empty": b"", "torn": content[:30], "garbage": content[::-1]}
    if defect != "missing":
        files.signing_path.write_bytes(contents[defect])
    assert files.recover_state().status == "old"
    files.restore_data()  # the first start has not made up a record
    with files.open_store() as store:
        assert files.state.status == "old"
        append_rounds(store, [9])
        store.mark_rejoined()
    assert files.recover_state().status == "intact"
    files.restore_data()  # the rebuilt record detects the next rollback
    assert files.recover_state().status == "old"


@pytest.mark.parametrize("may_be_abandoned", [False, True])
def test_record_that_is_behind_is_rebuilt_from_the_directory(files, may_be_abandoned):
    files.vote_in_rounds([3, 4])
    files.signing_path.write_bytes(files.old_record)
    with files.open_store(may_be_abandoned) as store:
        assert files.state.status == "intact"
        assert store.findings == ["rebuilt the signing record from the data directory"]
    files.restore_data()
    assert files.recover_state(may_be_abandoned).status == "old"


def test_starts_on_an_empty_mount_point_leave_the_volume_intact(files):
    shutil.rmtree(files.data_path)
    for _ in range(2):
        with files.open_store() as store:
            store.append(replace(build_safety(5), voted_round=0))
            store.sync()
    files.restore_data()
    assert files.recover_state().status == "intact"


def test_rollback_of_both_looks_intact(files):
    files.vote_in_rounds([3, 4])
    files.restore_data()
    files.signing_path.write_bytes(files.old_record)
    assert files.recover_state().status == "intact"


def test_write_that_is_torn_at_any_byte_leaves_the_previous_record(tmp_path):
    path, contents = tmp_path / "0.signed", []
    records = [SigningRecord(SignedRounds(index, index, index)) for index in (1, 2, 3)]
    for record in records:
        with closing(SigningFile(path, b"node")) as register:
            register.write_record(record)
        contents.append(path.read_bytes())
    frame_bytes = len(contents[2][:BLOCK_BYTES].rstrip(b"\0"))
    for offset in range(frame_bytes + 1):
        path.write_bytes(contents[2][:offset].ljust(BLOCK_BYTES, b"?") + contents[1][BLOCK_BYTES:])
        with closing(SigningFile(path, b"node")) as register:
            assert register.read_record() == records[2 if offset == frame_bytes else 1]


@pytest.mark.parametrize("kind", CRASH_KINDS)
def test_record_is_never_ahead_of_the_log_after_a_crash(kind):
    for operation_count in range(1000):
        directory, register, voted_round = MemoryDirectory(), MemoryRegister(), 0
        NodeStore(directory, register=register).initialize()
        crashing = CrashingDirectory(directory, operation_count)
        store = NodeStore(crashing, segment_bytes=400, register=register)
        try:
            store.recover()
            for round_number in range(1, 7):
                append_rounds(store, [round_number])
                voted_round = round_number
                if round_number % 3 == 0:
                    store.save_checkpoint(build_checkpoint(round_number), build_safety(voted_round))
        except CrashError:
            crashing.apply_crash(kind)
        else:
            break
        assert (register.record or SigningRecord()).rounds.voted_round == voted_round
        assert NodeStore(directory, register=register).recover().status == "intact"
    assert 30 < operation_count < 999


def test_counters_survive_a_power_loss_and_store_no_unsynced_round(files):
    with files.open_store() as store:
        store.append(build_safety(3))
        store.set_counters(COUNTERS)
        store.sync_signing_record()
    assert discard_unsynced(DiskDirectory(files.data_path)) > 0
    files.vote_in_rounds([3])
    state = files.recover_state()
    assert (state.status, state.counters) == ("intact", COUNTERS)


def test_lost_disk_keeps_and_updates_the_counters_but_not_the_rounds(files):
    with files.open_store() as store:
        store.set_counters(COUNTERS)
        store.sync()
    shutil.rmtree(files.data_path)
    state = files.recover_state()
    assert (state.status, state.counters, state.signed_round) == ("empty", COUNTERS, 2)
    with files.open_store() as store:
        store.append(build_safety(9))
        store.set_counters((("peers", 7),))
        store.sync()
    record = signing_file.read_signing_record(files.signing_path, b"node")
    assert (record.rounds.get_last_round(), record.counters) == (2, (("peers", 7),))


def test_counters_of_a_lost_signing_record_stay_marked_until_they_are_replaced(files):
    files.signing_path.unlink()
    assert files.recover_state().counters == LOST_COUNTERS
    with files.open_store() as store:
        store.mark_rejoined()
    state = files.recover_state()
    assert (state.status, state.counters) == ("intact", LOST_COUNTERS)


def test_record_of_another_node_or_version_is_refused_and_unchanged(files, monkeypatch):
    with pytest.raises(InputError, match="another node or cluster"):
        SigningFile(files.signing_path, b"other")
    monkeypatch.setattr(signing_file, "FORMAT_VERSION", 99)
    with pytest.raises(VersionError, match="has format version 1"):
        files.recover_state()
    assert files.signing_path.read_bytes() == files.old_record


@pytest.mark.parametrize("field", SignedRounds.__struct_fields__)
def test_last_round_covers_each_signed_round(field):
    register = MemoryRegister(SigningRecord(SignedRounds(**{field: 7})))
    assert register.read_record().rounds.get_last_round() == 7


@pytest.mark.parametrize("version", [3, 4])
def test_earlier_data_far_ahead_of_the_record_is_refused_and_unchanged(files, monkeypatch, version):
    files.vote_in_rounds(range(3, 20))
    directory = DiskDirectory(files.data_path)
    stored_genesis = genesis.read_genesis(directory)
    with monkeypatch.context() as patch:
        patch.setattr(genesis, "FORMAT_VERSION", version)
        genesis.write_genesis(directory, stored_genesis)
    files.signing_path.write_bytes(files.old_record)
    contents = {path: path.read_bytes() for path in files.data_path.iterdir()}
    with pytest.raises(InputError, match="17 votes that the signing record lacks"):
        files.recover_state(may_be_abandoned=True)
    assert {path: path.read_bytes() for path in files.data_path.iterdir()} == contents
    assert files.signing_path.read_bytes() == files.old_record


@pytest.mark.parametrize(("last_round", "expected_status"), [(4, "intact"), (5, "damaged")])
def test_checkpoint_does_not_hide_a_missing_last_segment(files, last_round, expected_status):
    """Round 4 ends segment 0, so segment 1 is missing harmlessly unless it had round 5."""
    with files.open_store() as store:
        append_rounds(store, [3])
        store.save_checkpoint(build_checkpoint(1), build_safety(3))
        append_rounds(store, range(4, last_round + 1))
        store.save_checkpoint(build_checkpoint(2), build_safety(last_round))
    (files.data_path / "log-0000000001").unlink()
    assert files.recover_state().status == expected_status
