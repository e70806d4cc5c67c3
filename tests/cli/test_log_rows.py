"""The heights that `gact log` prints for a standing cluster, and those that it warns of."""

import json
import re
import shutil
from contextlib import ExitStack, closing
from itertools import groupby

import pytest
from msgspec.structs import replace

from gact.cli.log import LogFormat, show_log
from gact.cli.trace import show_trace
from gact.evidence.entries import BlockHeader, CommittedBlock, Start
from gact.replication.effects import Commit
from gact.spec.experiment import ExperimentSpec
from gact.standing.creation import create_standing_cluster
from gact.standing.recovery.commands import recover_cluster, restore_cluster
from gact.trace.journal import JournalRecorder
from gact.trace.kept_blocks import (
    KEPT_BLOCKS_FILE,
    build_chain_block,
    read_kept_blocks,
    write_kept_blocks,
)
from gact.trace.standing.recorder import StandingRecorder
from tests.support.scripted_disks import create_cluster, run_scripted_history, write_disk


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


def write_epoch(directory, epoch, commits_by_epoch):
    """Make `epoch` the current one. It descends from the commits in `commits_by_epoch`."""
    (epoch_path := directory / f"epochs/{epoch}").mkdir(parents=True)
    blocks = {
        key: [build_chain_block(item.header) for item in commits]
        for key, commits in commits_by_epoch.items()
    }
    write_kept_blocks(epoch_path, blocks)
    path = directory / "cluster.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"epoch": epoch}))


def build_epoch(epoch, anchor, last):
    """Return a node's first start in `epoch`, and its commits up to the height `last`."""
    height, position = anchor
    commits = build_commits(height + 1, last, epoch, height - position)
    return build_start(height + 1, height + 1, epoch) + commits


@pytest.fixture
def restored_directory(directory):
    """Epoch 1 keeps the blocks up to height 3, and has its anchor at height 16."""
    write_epoch(directory, 1, {0: build_commits(3, 3)})
    return directory


def get_epoch(entry):
    digest = entry.block_digests[0] if isinstance(entry, Start) else entry.header.digest
    return int(digest.split(b"/")[0])


def write_trace(directory, node, entries, has_epochs=True):
    """Without `has_epochs`, write the commits as version 0.2.0 did."""
    record_entry = (StandingRecorder if has_epochs else JournalRecorder).record_entry
    for epoch, records in groupby(enumerate(entries), lambda item: get_epoch(item[1])):
        with closing(StandingRecorder(directory, node, epoch=epoch)) as recorder:
            for time_us, entry in records:
                record_entry(recorder, node, entry, time_us)


def query_log(directory, capsys, *entries_by_node, has_epochs=True):
    """Return the printed heights, and the (node, first, last) of the superseded and missing."""
    for node, entries in enumerate(entries_by_node):
        write_trace(directory, node, entries, has_epochs)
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
    assert query_log(directory, capsys, skipping, replaced, has_epochs=False) == expected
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
    directory, capsys, has_start, has_commit
):
    restored, recovered = (16, 3), (32, 7)
    write_epoch(directory, 3, {0: build_commits(3, 3)})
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


@pytest.mark.parametrize("has_epochs", [True, False])
def test_restore_supersedes_empty_blocks_above_the_backup(restored_directory, capsys, has_epochs):
    empty_commits = [
        replace(item, header=replace(item.header, first_position=3, command_count=0))
        for item in build_commits(4, 9)
    ]
    write_trace(restored_directory, 0, build_commits(1, 3) + empty_commits, has_epochs)
    assert query_log(restored_directory, capsys, build_epoch(1, (16, 3), 20))[1] == [(0, 4, 9)]


def test_second_restore_returns_to_the_discarded_history(directory, capsys):
    write_epoch(directory, 2, {0: build_commits(40, 40)})
    entries = build_commits(1, 40) + build_epoch(1, (16, 3), 20) + build_epoch(2, (48, 40), 50)
    assert query_log(directory, capsys, entries)[1] == [(0, 17, 20)]


def test_restore_supersedes_high_rows_of_a_node_that_missed_its_start(restored_directory, capsys):
    """Retention has removed the heights below 60. The node joins epoch 1 from a snapshot."""
    entries = build_commits(60, 70) + build_commits(33, 34, 1, 13)
    assert query_log(restored_directory, capsys, entries)[1] == [(0, 60, 70)]


def test_restore_supersedes_the_rivals_of_its_uncommitted_blocks(directory, capsys):
    kept = build_commits(3, 6, epoch=9)
    kept[0] = replace(kept[0], header=replace(kept[0].header, parent_digest=build_digest(0, 2)))
    write_epoch(directory, 1, {0: kept})
    assert query_log(directory, capsys, build_commits(1, 9))[1] == [(0, 3, 9)]


def test_rows_before_a_recovery_without_kept_blocks_are_uncertain(restored_directory, capsys):
    (restored_directory / "epochs/1" / KEPT_BLOCKS_FILE).unlink()
    write_trace(restored_directory, 0, build_commits(1, 9) + build_epoch(1, (16, 3), 20))
    show_log(restored_directory)
    uncertain, superseded, _ = capsys.readouterr().err.splitlines()
    assert "heights 1 to 3 may include" in uncertain and "4 to 9 are superseded" in superseded


def test_each_recovery_stores_the_blocks_that_its_epoch_descends_from(tmp_path, capsys):
    with ExitStack() as stack:
        cluster = create_cluster(tmp_path / "cluster", stack)
        network = run_scripted_history(cluster, [b"value"], 6)
        write_disk(cluster, network, 0)
        backup = shutil.copytree(cluster.get_data_directory(0), tmp_path / "backup/0")
        network.run_to_round(30)
        write_disk(cluster, network, 0)
        with closing(StandingRecorder(cluster.path, 0)) as recorder:
            for commit in network.list_effects(Commit, 0):
                recorder.record_commit(0, 0, commit)
        result = restore_cluster(cluster.path, [backup], True)
        kept_height = int(re.search(r"has (\d+) blocks", result.summary[1])[1])
        recovered = recover_cluster(result.cluster, [], False).cluster
        assert list(read_kept_blocks(recovered.epoch_path)) == [0, 1]
        assert query_log(cluster.path, capsys)[1] == [(0, kept_height + 1, network.get_height(0))]
        restore_cluster(cluster.path, [cluster.get_data_directory(0)], True)
        assert query_log(cluster.path, capsys)[1] == []
