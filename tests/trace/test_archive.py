import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec import msgpack
from msgspec.structs import replace

from gact.errors import VersionError
from gact.evidence.columns import StoredSegment
from gact.evidence.compare import NODE_OUTPUT_TYPES, find_first_difference, verify_trace
from gact.evidence.entries import (
    BlockHeader,
    CommittedBlock,
    Delivery,
    RecordedEvent,
    RequestSpan,
    SentVote,
)
from gact.evidence.frames import SIGNATURE, CompressedFrameWriter, DamagedTraceError, FrameReader
from gact.evidence.layout import get_archive_path
from gact.evidence.manifest import Manifest, write_manifest
from gact.spec.experiment import ExperimentSpec
from gact.trace import recorder
from gact.trace.archive import ArchiveRecorder
from tests.trace.builders import OBSERVATION, OUTCOME, build_evaluation, read_records, write_records

BLOCK = CommittedBlock(
    BlockHeader(b"b", b"a", 1, 1, 0, -1, 0, 0, 0, 0),
    (RequestSpan(0, 1, 2, 3, b"run"),),
    b"state",
    b"root",
)
VALUES = st.integers(-(2**63), 2**63 - 1)
FIELDS = st.integers(0, 3) | st.integers(-(2**62), 2**62)
SPANS = st.builds(RequestSpan, FIELDS, FIELDS, FIELDS, FIELDS, st.binary(min_size=1, max_size=4))
SINGLE_ENTRIES = st.one_of(
    st.lists(SPANS, max_size=4).map(lambda spans: replace(BLOCK, spans=tuple(spans))),
    st.builds(Delivery, st.binary(max_size=4)),
    st.sampled_from([BLOCK, SentVote(1, b"b", -1), RecordedEvent("started", 0)]),
)
RECORD_GROUPS = st.one_of(
    st.builds(lambda entry, value: [[entry, value]], SINGLE_ENTRIES, VALUES),
    st.builds(lambda first, second: [[OBSERVATION, first], [OUTCOME, second]], VALUES, VALUES),
    st.builds(build_evaluation, st.integers(1, 5), st.integers(0, 10**13)),
)
reuses_directory = settings(suppress_health_check=[HealthCheck.function_scoped_fixture])


def build_records():
    return {
        node: [
            record
            for round_number in range(1, 9)
            for record in build_evaluation(round_number, round_number * 400_000 + node)
        ]
        for node in range(4)
    }


def write_run(directory, records, window_us=1_000_000):
    summary = write_records(directory, records, 4, window_us)
    write_manifest(
        directory, Manifest(runtime="sim", spec=ExperimentSpec(), end_us=1, trace=summary)
    )
    return summary


@reuses_directory
@given(st.dictionaries(st.integers(0, 3), st.lists(RECORD_GROUPS, min_size=1, max_size=8)))
def test_any_records_round_trip(tmp_path, groups):
    records = {node: [item for group in items for item in group] for node, items in groups.items()}
    write_records(tmp_path, records, 4)
    assert read_records(tmp_path) == records


def test_segment_with_more_than_65536_entries_round_trips(tmp_path):
    records = {0: [[Delivery(b"%d" % index), index] for index in range(66_000)]}
    write_records(tmp_path, records, 1)
    assert read_records(tmp_path) == records


def test_nodes_of_alternating_regions_round_trip_with_that_stride(tmp_path):
    records = {node: [[BLOCK, 50_000 * (node % 3) + node]] for node in range(60) if node != 7}
    write_records(tmp_path, records, 60)
    [payload] = FrameReader(get_archive_path(tmp_path)).iterate_payloads()
    assert msgpack.decode(payload, type=StoredSegment).node_stride == 3
    assert read_records(tmp_path) == records


def test_digests_depend_on_records_and_not_on_segmentation(tmp_path):
    records = build_records()
    expected = write_run(tmp_path, records)
    resegmented = write_run(tmp_path, records, window_us=10**9)
    assert resegmented.digest == expected.digest
    assert resegmented.file_digests != expected.file_digests
    records[2][5][1] += 1
    changed = write_run(tmp_path, records)
    assert changed.digest != expected.digest
    assert list(map(str.__eq__, changed.node_digests, expected.node_digests)) == [1, 1, 0, 1]


def test_each_changed_byte_and_each_truncation_is_located(tmp_path):
    write_run(tmp_path, build_records(), window_us=2_000_000)
    path = get_archive_path(tmp_path)
    content = path.read_bytes()
    assert verify_trace(tmp_path) is None
    for offset in range(len(content)):
        changed = content[:offset] + bytes([content[offset] ^ 0x10]) + content[offset + 1 :]
        for damaged in (changed, content[:offset]):
            path.write_bytes(damaged)
            assert "byte offset" in verify_trace(tmp_path)


def test_other_format_version_is_not_reported_as_damage(tmp_path):
    write_run(tmp_path, build_records())
    path = get_archive_path(tmp_path)
    path.write_bytes(path.read_bytes().replace(SIGNATURE, SIGNATURE[:-2] + bytes((1, 254))))
    with pytest.raises(VersionError, match="version is 1"):
        verify_trace(tmp_path)


@settings(reuses_directory, max_examples=400)
@given(st.lists(st.tuples(st.floats(0, 1), st.integers(0, 3), st.binary(max_size=3)), max_size=3))
def test_corrupt_segment_with_a_valid_chain_is_read_or_reported(tmp_path, edits):
    write_records(
        tmp_path, {0: [*build_evaluation(1, 5), [BLOCK, 9]], 1: build_evaluation(1, 8)}, 2
    )
    path = get_archive_path(tmp_path)
    [payload] = map(bytearray, FrameReader(path).iterate_payloads())
    for fraction, length, replacement in edits:
        offset = int(fraction * len(payload))
        payload[offset : offset + length] = replacement
    CompressedFrameWriter(path).append_frame(bytes(payload))
    try:
        assert sum(map(len, read_records(tmp_path).values())) <= len(payload)
    except DamagedTraceError as error:
        assert "invalid segment" in str(error)


def test_first_difference_names_the_node_and_the_record(tmp_path):
    recorded, replayed, records = tmp_path / "recorded", tmp_path / "replayed", build_records()
    write_run(recorded, records)
    write_run(replayed, records, window_us=700_000)
    assert find_first_difference(recorded, replayed) is None

    records[3][20][1] += 1  # a delivery, which is not the node's output
    write_run(replayed, records)
    assert find_first_difference(recorded, replayed).startswith("node 3, record 20:")
    assert find_first_difference(recorded, replayed, NODE_OUTPUT_TYPES) is None

    records[1][7][0] = replace(records[1][7][0], timeout_ms=1234)
    write_run(replayed, records)
    difference = find_first_difference(recorded, replayed)
    assert difference.startswith("node 1, record 7:")
    assert "timeout_ms=1234" in difference
    assert find_first_difference(recorded, replayed, nodes=[0, 2]) is None


def test_shorter_trace_differs_at_its_end(tmp_path):
    longer, shorter, records = tmp_path / "longer", tmp_path / "shorter", build_records()
    write_run(longer, records)
    del records[2][-4:]
    write_run(shorter, records)
    assert find_first_difference(longer, shorter).endswith("replayed the end of the trace")
    assert "node 2, record 28: recorded the end" in find_first_difference(shorter, longer)


@pytest.mark.parametrize("node", [-1, 4])
def test_record_of_an_unknown_node_is_refused(tmp_path, node):
    with pytest.raises(ValueError, match="expected one below 4"):
        write_records(tmp_path, {node: build_evaluation(1, 5)}, 4)


def test_records_without_decisions_do_not_accumulate_in_one_frame(tmp_path, monkeypatch):
    monkeypatch.setattr(recorder, "_MAX_BUFFERED_ROW_COUNT", 1000)
    archive = ArchiveRecorder(tmp_path, node_count=1)
    for _ in range(30):
        archive.record_rows([RecordedEvent("timer_late", 0)], np.zeros((100, 2), np.int64))
    assert archive.close().record_count == 3000
    assert len(list(FrameReader(get_archive_path(tmp_path)).iterate_payloads())) == 3
