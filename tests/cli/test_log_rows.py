"""The heights that `gact log` prints for a standing cluster, and those that it warns of."""

import json
import re
from contextlib import closing
from unittest.mock import Mock

import pytest

from gact.cli import log_rows
from gact.cli.log import LogFormat, show_log
from gact.cli.trace import show_trace
from gact.evidence.entries import BlockHeader, CommittedBlock, Start
from gact.runtime.launcher.standing.directory import create_standing_cluster
from gact.spec.experiment import ExperimentSpec
from gact.trace.standing.recorder import StandingRecorder


def build_digest(epoch, height):
    return f"{epoch}/{height}".encode()


def build_commits(first, last, epoch=0, skipped_count=0):
    """Each block has one command, except for `skipped_count` blocks below the height `first`."""
    headers = (
        BlockHeader(
            *(build_digest(epoch, height), build_digest(epoch, height - 1), height, height),
            *(0, 0, height - 1, 0),
            first_position=height - 1 - skipped_count,
            command_count=1,
        )
        for height in range(first, last + 1)
    )
    return [CommittedBlock(header, (), b"", b"") for header in headers]


def build_start(first, last, epoch=0):
    digests = tuple(build_digest(epoch, height) for height in range(first, last + 1))
    return [Start("intact", last, first - 1, digests)]


@pytest.fixture
def directory(tmp_path):
    return create_standing_cluster(tmp_path / "cluster", ExperimentSpec()).path


@pytest.fixture
def restored_directory(directory, monkeypatch):
    """Epoch 1 keeps the blocks up to height 3, and has its anchor at height 16."""
    anchor = Mock(height=16, round=16, first_position=3, digest=build_digest(1, 16))
    child = Mock(first_position=3, digest=build_digest(1, 17))
    stored = Mock(checkpoint=Mock(offer=Mock(anchor=anchor, certified_header=child)))
    monkeypatch.setattr(log_rows, "read_checkpoint", lambda _: stored, raising=False)
    (directory / "epochs/1").mkdir(parents=True)
    (directory / "epochs/1/checkpoint").touch()
    path = directory / "cluster.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"epoch": 1}))
    return directory


def query_log(directory, capsys, *entries_by_node):
    """Return the printed heights, and the (node, first, last) of the superseded and missing."""
    for node, entries in enumerate(entries_by_node):
        with closing(StandingRecorder(directory, node)) as recorder:
            for time_us, entry in enumerate(entries):
                recorder.record_entry(node, entry, time_us)
    show_log(directory, output_format=LogFormat.jsonl)
    output, warnings = capsys.readouterr()

    def find_ranges(text):
        matches = re.findall(rf"warning: node (\d+): .*heights (\d+) to (\d+) {text}", warnings)
        return [tuple(map(int, match)) for match in matches]

    heights = [json.loads(line)["height"] for line in output.splitlines()]
    return heights, find_ranges("are superseded"), find_ranges("have no row")


def test_log_reports_missing_and_abandoned_heights(directory, capsys):
    skipping = build_commits(1, 2) + build_commits(6, 6)
    replaced = build_commits(1, 3) + build_commits(2, 3, epoch=1)
    header = BlockHeader(build_digest(1, 2), build_digest(0, 1), 2, 2, 0, 0, 1, 0, 1, 1)
    replaced[3] = CommittedBlock(header, (), b"", b"")
    expected = [1, 1, 2, 2, 6, 3, 2, 3], [(1, 2, 3)], [(0, 3, 5)]
    assert query_log(directory, capsys, skipping, replaced) == expected


def test_restart_repeats_no_row_that_retention_has_removed(directory, capsys):
    entries = build_commits(5, 8) + build_start(1, 9) + build_commits(1, 10)
    assert query_log(directory, capsys, entries) == ([5, 6, 7, 8, 9, 10], [], [])


def test_blocks_below_an_unsaved_snapshot_supersede_nothing(directory, capsys):
    entries = build_commits(1, 2) + build_commits(6, 7) + build_start(1, 3) + build_commits(1, 8)
    assert query_log(directory, capsys, entries) == ([1, 2, 6, 7, 3, 4, 5, 8], [], [])


def test_old_data_of_one_node_supersedes_nothing(restored_directory, capsys):
    entries = build_commits(40, 41, 1, 13) + build_start(17, 19, 1) + build_commits(17, 18, 1, 13)
    assert query_log(restored_directory, capsys, entries)[1:] == ([], [(0, 19, 39)])


@pytest.mark.parametrize(
    ("first", "last", "expected_gaps"), [(1, 9, [(0, 4, 16)]), (1, 40, [(0, 4, 16)]), (30, 40, [])]
)
def test_restore_supersedes_each_later_block(
    restored_directory, capsys, first, last, expected_gaps
):
    entries = build_commits(first, last) + build_start(17, 17, 1) + build_commits(17, 20, 1, 13)
    expected = [(0, max(first, 4), last)], expected_gaps
    assert query_log(restored_directory, capsys, entries)[1:] == expected


def test_node_that_missed_the_start_of_the_epoch_reports_the_restore(restored_directory, capsys):
    entries = build_commits(1, 9) + build_commits(49, 50, 1, 13)
    assert query_log(restored_directory, capsys, entries)[1:] == ([(0, 4, 9)], [(0, 4, 48)])


@pytest.mark.parametrize("show_rows", [show_log, show_trace])
def test_node_without_a_trace_is_reported_with_its_host(directory, capsys, show_rows):
    StandingRecorder(directory, 0).close()
    show_rows(directory, node=0)
    assert capsys.readouterr().err == ""
    show_rows(directory, node=3)
    assert re.search("node 3: .* has no trace .* host 127.0.0.1", capsys.readouterr().err)
