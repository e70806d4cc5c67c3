"""The heights that `gact log` prints for a standing cluster, and those that it warns of."""

import json
import re
from contextlib import closing
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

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


def write_epochs(directory, monkeypatch, *anchors):
    """Each anchor is (height, position). Equal ones share a digest, unlike their children."""
    checkpoints = []
    for epoch, (height, position) in enumerate(anchors, 1):
        digest = build_digest(anchors.index((height, position)) + 1, height)
        anchor = Mock(height=height, round=height, first_position=position, digest=digest)
        child = Mock(first_position=position, digest=build_digest(epoch, height + 1))
        checkpoints.append(Mock(checkpoint=Mock(offer=Mock(anchor=anchor, certified_header=child))))
        (directory / f"epochs/{epoch}").mkdir(parents=True)
        (directory / f"epochs/{epoch}/checkpoint").touch()
    monkeypatch.setattr(log_rows, "read_checkpoint", Mock(side_effect=checkpoints))
    path = directory / "cluster.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"epoch": len(anchors)}))


def build_epoch(epoch, anchor, last):
    """Return a node's first start in `epoch`, and its commits up to the height `last`."""
    height, position = anchor
    commits = build_commits(height + 1, last, epoch, height - position)
    return build_start(height + 1, height + 1, epoch) + commits


@pytest.fixture
def restored_directory(directory, monkeypatch):
    """Epoch 1 keeps the blocks up to height 3, and has its anchor at height 16."""
    write_epochs(directory, monkeypatch, (16, 3))
    return directory


def query_log(directory, capsys, *entries_by_node):
    """Return the printed heights, and the (node, first, last) of the superseded and missing."""
    for node, entries in enumerate(entries_by_node):
        with closing(StandingRecorder(directory, node)) as recorder:
            for time_us, entry in enumerate(entries):
                recorder.record_entry(node, entry, time_us)
    show_log(directory, output_format=LogFormat.jsonl)
    output, warnings = capsys.readouterr()

    def find_ranges(prefix, suffix):
        pattern = rf"^warning: node (\d+): {prefix}heights (\d+) to (\d+) {suffix}"
        matches = re.findall(pattern, warnings, re.MULTILINE)
        return [tuple(map(int, match)) for match in matches]

    heights = [json.loads(line)["height"] for line in output.splitlines()]
    superseded = find_ranges("the earlier rows of ", "are superseded")
    missing = find_ranges("", "have no row")
    assert len(warnings.splitlines()) == len(superseded) + len(missing)
    return heights, superseded, missing


def test_log_reports_missing_and_abandoned_heights(directory, capsys):
    skipping = build_commits(1, 2) + build_commits(6, 6)
    replaced = build_commits(1, 3) + build_commits(2, 3, epoch=1)
    header = BlockHeader(build_digest(1, 2), build_digest(0, 1), 2, 2, 0, 0, 1, 0, 1, 1)
    replaced[3] = CommittedBlock(header, (), b"", b"")
    expected = [1, 1, 2, 2, 6, 3, 2, 3], [(1, 2, 3)], [(0, 3, 5)]
    assert query_log(directory, capsys, skipping, replaced) == expected
    show_log(directory, output_format=LogFormat.jsonl)
    output, warnings = capsys.readouterr()
    rows = [(row["node"], row["time_us"]) for row in map(json.loads, output.splitlines())]
    assert rows == [(0, 0), (1, 0), (0, 1), (1, 1), (0, 2), (1, 2), (1, 3), (1, 4)]
    assert re.findall(r"warning: node (\d+)", warnings) == ["0", "1"]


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


@pytest.mark.parametrize("has_start", [True, False])
@pytest.mark.parametrize("has_commit", [True, False])
def test_second_restore_of_one_backup_supersedes_both_earlier_epochs(
    directory, monkeypatch, capsys, has_start, has_commit
):
    restored, recovered = (16, 3), (32, 7)
    write_epochs(directory, monkeypatch, restored, recovered, restored)
    start, commit = build_epoch(3, restored, 17)
    commit = replace(commit, header=replace(commit.header, parent_digest=build_digest(1, 16)))
    entries = build_commits(1, 3) + build_epoch(1, restored, 20) + build_epoch(2, recovered, 36)
    entries += [start] * has_start + [commit] * has_commit
    expected = [(0, 17, 20), (0, 33, 36)], [(0, 4, 16)] * has_commit
    assert query_log(directory, capsys, entries)[1:] == expected


def test_repeated_first_start_of_an_epoch_supersedes_nothing(restored_directory, capsys):
    entries = build_epoch(1, (16, 3), 20) + build_epoch(1, (16, 3), 18)
    assert query_log(restored_directory, capsys, entries) == ([17, 18, 19, 20], [], [])


@pytest.mark.parametrize("show_rows", [show_log, show_trace])
def test_node_without_a_trace_is_reported_with_its_host(directory, capsys, show_rows):
    StandingRecorder(directory, 0).close()
    show_rows(directory, node=0)
    assert capsys.readouterr().err == ""
    show_rows(directory, node=3)
    assert re.search("node 3: .* has no trace .* host 127.0.0.1", capsys.readouterr().err)
