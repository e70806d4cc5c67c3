"""The trace of a standing cluster: rotation, sealing, retention and queries."""

import os
import shutil
from pathlib import Path

import pytest

from gact.evidence.frames import SIGNATURE, DamagedTraceError
from gact.evidence.layout import get_journal_path
from gact.trace.journal import JournalRecorder
from gact.trace.queries import select_decision_rows
from gact.trace.standing import recorder as recorder_module
from gact.trace.standing.files import get_node_directory, list_files, parse_name
from gact.trace.standing.reader import StandingReader
from gact.trace.standing.recorder import StandingRecorder
from tests.trace.builders import build_evaluation


def record_rounds(recorder, node, rounds):
    for round_number in rounds:
        for record in build_evaluation(round_number, round_number * 400_000):
            recorder.record_entry(node, *record)
        recorder.flush()
    recorder.close()


def append_rounds(directory, rounds, node=0, retention_bytes=None):
    """Record `rounds` as one process does."""
    record_rounds(StandingRecorder(directory, node, retention_bytes, 4000), node, rounds)


def query_trace(directory, nodes=(0,), **ranges):
    """Return the (node, evaluation_index, round) of each row, and the reported gaps."""
    gaps = []
    reader = StandingReader(directory, lambda node, text: gaps.append(text), **ranges)
    rows = select_decision_rows(reader.iterate_segments(nodes), "full", **ranges)
    return [(row.node, row.evaluation_index, row.round) for row in rows], gaps


def build_rows(rounds, nodes=(0,)):
    return [(node, round_number - 1, round_number) for round_number in rounds for node in nodes]


def list_parts(directory):
    return sorted(get_node_directory(directory, 0).glob("*.part"))


def test_every_record_is_kept_across_rotations_and_restarts(tmp_path):
    for node in (0, 2):
        for rounds in (range(1, 8), range(8, 200), range(200, 300)):
            append_rounds(tmp_path, rounds, node)
    rows, gaps = query_trace(tmp_path, range(3))
    assert gaps == []
    for node in (0, 2):
        assert [row for row in rows if row[0] == node] == build_rows(range(1, 300), [node])
    assert rows[:10] == build_rows(range(1, 6), (0, 2))
    assert len(list(get_node_directory(tmp_path, 0).glob("*.journal"))) == 1
    assert 0 < max(path.stat().st_size for path in list_parts(tmp_path)) < 1000


@pytest.mark.parametrize(
    "ranges", [{"rounds": (100, 130)}, {"time_range_us": (40_000_000, 52_000_000)}]
)
def test_query_opens_only_the_parts_in_its_range(tmp_path, ranges):
    append_rounds(tmp_path, range(1, 300))
    for path in list_parts(tmp_path):
        first_round, last_round = parse_name(path.name).rounds
        if last_round < 95 or first_round > 135:
            path.write_bytes(b"unreadable")
    assert query_trace(tmp_path, **ranges) == (build_rows(range(100, 131)), [])
    with pytest.raises(DamagedTraceError):
        query_trace(tmp_path)


def test_retention_bounds_the_parts_and_is_reported(tmp_path):
    append_rounds(tmp_path, range(1, 200))
    append_rounds(tmp_path, range(200, 300), retention_bytes=1500)
    assert sum(path.stat().st_size for path in list_parts(tmp_path)) <= 1500
    append_rounds(tmp_path, [300])
    rows, gaps = query_trace(tmp_path)
    removed_count = rows[0][1]
    assert removed_count > 0 and rows == build_rows(range(removed_count + 1, 301))
    assert gaps == [
        f"live.trace_retention_bytes = 1500 removed the first {removed_count} evaluations, "
        f"through round {removed_count}"
    ]


@pytest.mark.parametrize("index", [0, 2])
def test_deleted_part_is_reported(tmp_path, index):
    append_rounds(tmp_path, range(1, 100))
    path = list_parts(tmp_path)[index]
    part = parse_name(path.name)
    path.unlink()
    rows, [gap] = query_trace(tmp_path)
    missing = range(part.first_evaluation_index, part.end_evaluation_index)
    assert rows == [row for row in build_rows(range(1, 100)) if row[1] not in missing]
    assert f"evaluations {missing[0]} to {missing[-1]}" in gap


def test_part_that_is_cut_between_frames_is_damaged(tmp_path):
    append_rounds(tmp_path, range(1, 100))
    list_parts(tmp_path)[1].write_bytes(SIGNATURE)
    with pytest.raises(DamagedTraceError, match="is missing"):
        query_trace(tmp_path)


def test_torn_journal_is_reported_before_and_after_the_restart(tmp_path):
    append_rounds(tmp_path, range(1, 5))
    [path] = get_node_directory(tmp_path, 0).iterdir()
    path.write_bytes(path.read_bytes()[:-9])
    rows, gaps = query_trace(tmp_path)
    assert rows == build_rows(range(1, 4)) and "before evaluation 3 may be lost" in gaps[0]
    append_rounds(tmp_path, range(4, 60))
    assert query_trace(tmp_path) == (build_rows(range(1, 60)), gaps)


@pytest.mark.parametrize("round_count", [3, 52])
@pytest.mark.parametrize("damage", ["cut-at-a-frame", "emptied", "deleted", "deleted-with-a-part"])
def test_shortened_journal_is_reported_before_and_after_the_restart(tmp_path, round_count, damage):
    append_rounds(tmp_path, range(1, round_count))
    [path] = get_node_directory(tmp_path, 0).glob("*.journal")
    size_bytes = path.stat().st_size
    append_rounds(tmp_path, [round_count])
    assert query_trace(tmp_path) == (build_rows(range(1, round_count + 1)), [])
    os.truncate(path, size_bytes if damage == "cut-at-a-frame" else 0)
    if damage.startswith("deleted"):
        path.unlink()
    if damage == "deleted-with-a-part":
        for part_path in list_parts(tmp_path)[-1:]:
            part_path.unlink()
    rows, gaps = query_trace(tmp_path)
    assert len(rows) < round_count and "lacks the last" in gaps[-1]
    for rounds in (range(100, 102), range(102, 200)):
        append_rounds(tmp_path, rounds)
        [gap] = [gap for gap in query_trace(tmp_path)[1] if "nothing before" not in gap]
        assert f"before evaluation {len(rows)} may be lost" in gap


def test_closed_journal_that_is_emptied_before_its_sealing_is_reported(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(StandingRecorder, "_seal_closed_journals", lambda *arguments: None)
        append_rounds(tmp_path, range(1, 100))
    _, path, next_path, *_ = sorted(get_node_directory(tmp_path, 0).glob("*.journal"))
    first, end = (parse_name(item.name).first_evaluation_index for item in (path, next_path))
    path.write_bytes(SIGNATURE)
    for _ in range(2):
        [gap] = query_trace(tmp_path)[1]
        assert f"lacks evaluations {first} to {end - 1}" in gap
        append_rounds(tmp_path, [])


def test_journal_that_is_sealed_during_a_query_is_read_from_its_part(tmp_path):
    append_rounds(tmp_path, range(1, 50))
    journal = list_files(get_node_directory(tmp_path, 0))[-1]
    segments = StandingReader(tmp_path, lambda node, text: pytest.fail(text)).iterate_segments([0])
    first_segment = next(segments)
    append_rounds(tmp_path, range(50, 100))
    assert journal not in list_files(get_node_directory(tmp_path, 0))
    rounds = [row.round for row in select_decision_rows([first_segment, *segments], "full")]
    assert rounds[:49] == list(range(1, 50))


def write_unindexed_journals(directory, previous_rounds, current_rounds):
    path = get_journal_path(directory, 0)
    record_rounds(JournalRecorder(path.with_suffix(".previous"), 0), 0, previous_rounds)
    record_rounds(JournalRecorder(path, 0), 0, current_rounds)


def test_records_that_an_earlier_version_dropped_are_reported(tmp_path):
    write_unindexed_journals(tmp_path, range(94, 100), range(100, 105))
    for new_rounds in ([], [105]):
        rows, gaps = query_trace(tmp_path)
        assert [row[1:] for row in rows] == list(enumerate(range(94, 105)))
        assert gaps == ["the trace has nothing before round 94"]
        append_rounds(tmp_path, new_rounds)


class InlineExecutor:
    def __init__(self, *arguments):
        self.submit = lambda function, *arguments: function(*arguments)
        self.shutdown = lambda: None


def test_crash_before_any_file_operation_loses_no_record_silently(tmp_path, monkeypatch):
    """The operations are those of migration, rotation, sealing and retention."""
    directory, images, flushed_rounds = tmp_path / "cluster", [], [9]
    write_unindexed_journals(directory, range(1, 5), range(5, 10))

    def iterate_rounds():
        for round_number in range(10, 90):
            yield round_number
            flushed_rounds.append(round_number)

    def capture_before(function):
        def call_function(*arguments, **keywords):
            image = shutil.copytree(directory, tmp_path / str(len(images)))
            images.append((image, flushed_rounds[-1]))
            return function(*arguments, **keywords)

        return call_function

    with monkeypatch.context() as patch:
        patch.setattr(recorder_module, "ThreadPoolExecutor", InlineExecutor)
        for owner, name in ((os, "fsync"), (os, "fdatasync"), (os, "replace"), (Path, "unlink")):
            patch.setattr(owner, name, capture_before(getattr(owner, name)))
        append_rounds(directory, iterate_rounds(), retention_bytes=900)
    removed_counts = set()
    for image, flushed_round in images:
        before, gaps = query_trace(image)
        removed_count, last_round = before[0][1], before[-1][2]
        assert last_round >= flushed_round
        assert not removed_count or f"removed the first {removed_count} " in gaps[0]
        append_rounds(image, range(last_round + 1, 120))
        rows, gaps = query_trace(image)
        assert rows == build_rows(range(removed_count + 1, 120))
        assert len(gaps) == (removed_count > 0)
        removed_counts.add(removed_count)
    assert len(images) > 40 and len(removed_counts) > 2
