"""Standing clusters that a release stored must restart whole. Never regenerate these fixtures.

Each release ran `store_cluster.py ARCHIVE advisor.kind=good`, and c901cd1 `store_halted_cluster`.
"""

import json
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

import gact
from gact.state.snapshots import is_legacy_snapshot
from gact.storage.checkpoints import read_checkpoint
from gact.storage.disk import DiskDirectory
from gact.storage.frames import encode_frame
from gact.storage.genesis import FORMAT_VERSION, read_genesis
from tests.compatibility.store_halted_cluster import limit_memory
from tests.runtime.launcher.processes import wait_until
from tests.support.standing import (
    assign_free_ports,
    kill_nodes,
    query_rows,
    read_rows_by_node,
    read_statuses,
    read_values,
    run_command,
    stop_on_exit,
)

pytestmark = pytest.mark.live


@pytest.fixture(params=["99cec7e", "66a7e1c", "c901cd1", "3562ee88", "1d686f08"])
def directory(request, tmp_path):
    archive_path = Path(__file__).with_name("fixtures") / f"cluster-{request.param}.tar.xz"
    shutil.unpack_archive(archive_path, tmp_path)
    with ExitStack() as stack:
        assign_free_ports(tmp_path / "cluster", stack)
        yield stack.enter_context(stop_on_exit(tmp_path / "cluster"))


def load_values(directory):
    table = json.loads(directory.with_name("values.json").read_text())
    return {bytes.fromhex(key): bytes.fromhex(value) for key, value in table.items()}


def test_cluster_restarts_with_every_value_and_every_row(directory):
    old_rows = {command: query_rows(directory, command) for command in ("trace", "log")}
    for command, rows_by_node in old_rows.items():
        expected = read_rows_by_node(directory.with_name(f"{command}.jsonl").read_text())
        names = expected[0][0].keys()
        for rows, expected_rows in zip(rows_by_node, expected, strict=True):
            assert [{name: row[name] for name in names} for row in rows] == expected_rows
    values = load_values(directory)
    run_command(directory, "cluster", "up")
    assert read_values(directory, values) == values
    with ExitStack() as stack:
        for session in range(3):  # each continues the hash chain that the release began
            key = b"overwritten-%d" % session
            values[key] = b"upgraded"
            stack.enter_context(gact.Client(directory)).put(key, values[key])
    kill_nodes(directory, range(4))
    run_command(directory, "cluster", "up")  # each log now has records of both versions
    assert read_values(directory, values) == values
    for node in range(4):
        assert "damaged" not in (directory / f"logs/node-{node}.log").read_text()
        files = DiskDirectory(directory / f"nodes/{node}")
        genesis_frame = encode_frame((FORMAT_VERSION, read_genesis(files)))
        assert files.read_file("genesis")[0].data.startswith(genesis_frame.data)
    for command, rows_by_node in old_rows.items():
        for rows, expected_rows in zip(query_rows(directory, command), rows_by_node, strict=True):
            assert rows[: len(expected_rows)] == expected_rows != rows


@pytest.mark.parametrize("directory", ["99cec7e", "66a7e1c", "c901cd1"], indirect=True)
def test_all_nodes_take_one_small_snapshot_within_a_memory_limit(directory):
    def load_snapshots():
        paths = [directory / f"nodes/{node}" for node in range(4)]
        return {read_checkpoint(DiskDirectory(path)).checkpoint.snapshot for path in paths}

    assert all(map(is_legacy_snapshot, load_snapshots()))
    run_command(directory, "cluster", "up", preexec_fn=limit_memory)
    wait_until(lambda: len(items := load_snapshots()) == 1 and not is_legacy_snapshot(*items))
    values = load_values(directory)
    assert read_values(directory, values) == values
    snapshot_bytes = sum(map(len, load_snapshots().pop().chunks))
    assert snapshot_bytes < sum(map(len, values.values())) + 10_000


def test_empty_node_verifies_the_stored_snapshot_and_blocks_of_its_peers(directory):
    shutil.rmtree(directory / "nodes/3")
    run_command(directory, "cluster", "up")
    wait_until(lambda: read_statuses(directory)[3]["is_caught_up"])
    kill_nodes(directory, [0])
    values = load_values(directory)
    assert read_values(directory, values) == values


def test_halted_cluster_is_recovered_from_the_stored_blocks(directory):
    for node in (0, 1):
        shutil.rmtree(directory / f"nodes/{node}")
    run_command(directory, "cluster", "recover", "--accept-data-loss")
    run_command(directory, "cluster", "up")
    values = load_values(directory)
    assert read_values(directory, values) == values
