"""Restores whose superseded rows `gact log` cannot derive from the trace and the anchors."""

import pytest
from msgspec.structs import replace

from gact.runtime.launcher.standing.directory import create_standing_cluster
from gact.spec.experiment import ExperimentSpec
from tests.cli.test_log_rows import build_commits, build_epoch, query_log, write_epochs


@pytest.fixture
def find_superseded_ranges(tmp_path, monkeypatch, capsys):
    directory = create_standing_cluster(tmp_path / "cluster", ExperimentSpec()).path

    def find_ranges(entries, *anchors):
        write_epochs(directory, monkeypatch, *anchors)
        return [(first, last) for _, first, last in query_log(directory, capsys, entries)[1]]

    return find_ranges


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kept height is not stored")
def test_restore_supersedes_empty_blocks_above_the_backup(find_superseded_ranges):
    """The backup ends at height 3."""
    empty_commits = [
        replace(item, header=replace(item.header, first_position=3, command_count=0))
        for item in build_commits(4, 9)
    ]
    entries = build_commits(1, 3) + empty_commits + build_epoch(1, (16, 3), 20)
    assert find_superseded_ranges(entries, (16, 3)) == [(4, 9)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kept block is not stored")
def test_second_restore_returns_to_the_discarded_history(find_superseded_ranges):
    """Both backups are of epoch 0. The first ends at height 3, and the second at height 40."""
    first, second = (16, 3), (48, 40)
    entries = build_commits(1, 40) + build_epoch(1, first, 20) + build_epoch(2, second, 50)
    assert find_superseded_ranges(entries, first, second) == [(17, 20)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rows do not store their epoch")
def test_restore_supersedes_high_rows_of_a_node_that_missed_its_start(find_superseded_ranges):
    """Retention has removed the heights below 60. The node joins epoch 1 from a snapshot."""
    entries = build_commits(60, 70) + build_commits(33, 34, 1, 13)
    assert find_superseded_ranges(entries, (16, 3)) == [(60, 70)]
