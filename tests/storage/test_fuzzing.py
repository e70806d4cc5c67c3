"""Recovery from arbitrary file contents."""

from hypothesis import example, given, settings
from hypothesis import strategies as st
from msgspec import Raw, msgpack

from gact.errors import InputError, VersionError
from gact.storage.files import Extent
from gact.storage.frames import encode_frame
from gact.storage.segments import encode_record, scan_segment
from gact.storage.store import NodeStore
from tests.storage.builders import append_rounds, build_proposal, build_safety
from tests.storage.test_recovery import build_directory, build_store_contents
from tests.support.mutations import EDITS, apply_edits

fuzz = settings(max_examples=400, derandomize=True, deadline=None)
CONTENTS = build_store_contents()
ORIGINAL = NodeStore(build_directory(CONTENTS)).recover()
NAMES = st.sampled_from(list(CONTENTS))


@fuzz
@given(st.dictionaries(NAMES, st.none() | EDITS, min_size=1))
@example({"log-0000000001": [(347, 1, b"")], "log-0000000002": [(0, 1, b"")]})
def test_recovery_returns_only_stored_values_and_leaves_a_usable_store(edits_by_name):
    contents = {
        name: apply_edits(data, edits)
        for name, data in CONTENTS.items()
        if (edits := edits_by_name.get(name, [])) is not None
    }
    store = NodeStore(build_directory(contents))
    state = store.recover()
    assert state.checkpoint in (None, ORIGINAL.checkpoint)
    assert all(record in ORIGINAL.records for record in state.records)
    if state.status == "intact":
        # Only the last segment that exists can look like an older one.
        assert state.checkpoint == ORIGINAL.checkpoint
        assert state.records == ORIGINAL.records[: len(state.records)]
        if "log-0000000002" in contents or "log-0000000001" not in edits_by_name:
            assert state.records[: len(ORIGINAL.records) - 2] == ORIGINAL.records[:-2]
    appended = append_rounds(store, [6])
    store.mark_rejoined()
    second = store.recover()
    assert (second.status, second.records) == ("intact", (*state.records, *appended))


BODIES = [
    *map(msgpack.encode, [build_proposal(1), build_safety(1), (build_safety(1), 1)]),
    msgpack.encode((1, (b"", bytes(12), "intact", 0))),
    b"\x91" * 100_000,
    b"\x92\x01" + b"\x91" * 100_000,
    b"\x93\x02\xdd\xff\xff\xff\xff",
]


@fuzz
@given(NAMES, st.sampled_from(BODIES), EDITS)
def test_arbitrary_body_with_a_valid_checksum_gives_a_status_or_a_clear_error(name, body, edits):
    frame = bytes(encode_frame(Raw(apply_edits(body, edits))).data)
    try:
        state = NodeStore(build_directory({**CONTENTS, name: frame})).recover()
    except (InputError, VersionError):
        assert name == "genesis"
    else:
        assert state.status == "damaged" or name in ("genesis", "log-0000000002")


@fuzz
@given(st.lists(st.binary(max_size=40), max_size=4), st.lists(st.integers(0, 1500), max_size=6))
def test_records_round_trip_for_any_division_into_extents(values, cuts):
    records = [build_proposal(height, value) for height, value in enumerate(values, 1)]
    data = b"".join(encode_record(record)[0].data for record in records)
    bounds = zip([0, *sorted(cuts)], [*sorted(cuts), None], strict=True)
    scan = scan_segment([Extent(data[start:end]) for start, end in bounds], 0)
    assert (scan.records, scan.valid_bytes, scan.remainder) == (records, len(data), b"")
