"""Which disks and copies `gact cluster recover` counts as intact and current."""

import shutil

import pytest

from gact.core.views import JOLTEON_VIEWS
from tests.support.scripted_hosts import ScriptedHosts, create_only_host
from tests.support.standing import invoke_command


@pytest.fixture
def hosts(tmp_path, stack):
    return ScriptedHosts(tmp_path, stack)


def list_sources(paths):
    return [f"--from={path}" for path in paths]


def test_recovery_counts_no_disk_that_was_copied_with_a_directory(hosts):
    hosts.stop_nodes([1])
    hosts.put_value(b"needs the disks of the quorum that ran last")
    hosts.stop_nodes()
    directory, *others = hosts.directories
    for name in ("nodes", "keys"):
        for other in others:
            shutil.copytree(other / name, directory / name, dirs_exist_ok=True)
    error = invoke_command(directory, "recover", expected_status=2)
    assert "intact: 0; copied from another host: 1-3" in error
    (others[0] / "nodes").rename(others[0] / "nodes.old")
    hosts.stop_nodes(should_fence=True)
    output = invoke_command(directory, "recover", *list_sources(others))
    assert "intact: 0,2-3" in output and "only if no host has run since its copy" in output


def test_recovery_counts_no_backup_of_a_host_that_was_not_fenced(hosts, tmp_path):
    directory = hosts.directories[0]
    hosts.stop_nodes()
    for node in (1, 2, 3):
        shutil.copytree(hosts.directories[node], tmp_path / f"backups/{node}")
    hosts.start_nodes([1, 2, 3])
    hosts.put_value(b"after the backups")
    for node in (1, 2, 3):
        hosts.replace_host(node)
    sources = [f"--from={tmp_path / 'backups'}"]
    error = invoke_command(directory, "recover", *sources, expected_status=2)
    assert "intact: 0; copied before `down --fence`: 1-3" in error and "copy the hosts" in error
    hosts.stop_nodes(should_fence=True)  # a replacement's fence says nothing about the backup
    sources += list_sources(hosts.directories)
    error = invoke_command(directory, "recover", *sources, expected_status=2)
    assert "intact: 0; copied before `down --fence`: 1-3" in error
    assert not (directory / "epochs").exists()


def test_own_signing_records_show_without_a_fence_that_a_copy_is_current(tmp_path, stack):
    create_only_host(directory := tmp_path / "cluster", stack).stop_nodes()
    source = f"--from={shutil.copytree(directory, tmp_path / 'backup')}"
    shutil.rmtree(directory / "nodes")
    unrecorded = tmp_path / "unrecorded"
    shutil.copytree(directory, unrecorded, ignore=shutil.ignore_patterns("*.signed"))
    error = invoke_command(unrecorded, "recover", source, expected_status=2)
    assert "copied before `down --fence`: 0-3" in error
    assert "intact: 0-3" in invoke_command(directory, "recover", source)


def test_recovery_of_a_fenced_cluster_counts_no_earlier_copy(hosts, tmp_path):
    hosts.stop_nodes()
    for node, directory in enumerate(hosts.directories):
        shutil.copytree(directory, tmp_path / f"backups/host-{node}")
    hosts.stop_nodes(should_fence=True)
    directory, *others = hosts.directories
    source = f"--from={tmp_path / 'backups'}"
    error = invoke_command(directory, "recover", source, expected_status=2)
    assert "intact: 0; copied before `down --fence`: 1-3" in error
    invoke_command(directory, "recover", *list_sources(others))
    shutil.copy(directory / "cluster.json", others[0])
    error = invoke_command(others[0], "up", "--host=127.0.0.2", expected_status=2)
    assert "epochs/1 is missing" in error


def test_recovery_counts_no_copies_that_are_older_than_a_signing_record(hosts, tmp_path):
    directory = hosts.directories[0]
    hosts.stop_nodes([1, 2, 3], should_fence=True)
    for node in (1, 2, 3):  # host 0 does not learn of the cancellation
        shutil.copytree(hosts.directories[node], tmp_path / f"backups/host-{node}")
        (hosts.directories[node] / f"keys/{node}.fenced").unlink()
    hosts.start_nodes([1, 2, 3])
    for index in range(4):
        hosts.put_value(b"after the backups %d" % index)
    hosts.stop_nodes(should_fence=True)
    shutil.rmtree(directory / "nodes")
    source = f"--from={tmp_path / 'backups'}"
    error = invoke_command(directory, "recover", source, expected_status=2)
    assert "the copies are not current" in error
    invoke_command(directory, "recover", *list_sources(hosts.directories))


def test_directory_that_missed_an_epoch_cannot_recover(tmp_path, stack):
    option = f"--set=live.data_directory={tmp_path / 'host/data'}"
    create_only_host(directory := tmp_path / "host/cluster", stack, option).stop_nodes()
    stale = shutil.copytree(directory, tmp_path / "stale")
    invoke_command(directory, "recover")
    for name in ("--from", "--restore"):
        arguments = (name, tmp_path / "host", "--accept-data-loss")
        assert "is of epoch 1" in invoke_command(stale, "recover", *arguments, expected_status=2)
    assert not (stale / "epochs").exists()


def test_recovery_counts_no_directory_of_a_replaced_host(hosts, tmp_path):
    directory = hosts.directories[0]
    hosts.stop_nodes([1], should_fence=True)
    retired = shutil.copytree(hosts.directories[1], tmp_path / "retired")
    hosts.replace_host(1)
    hosts.start_nodes([1])
    hosts.network.run_until(lambda: hosts.network.disks[1].status == "intact")
    hosts.stop_nodes([3])
    hosts.put_value(b"needs the replacement's vote")
    hosts.stop_nodes(should_fence=True)
    sources = list_sources([retired, hosts.directories[2]])
    error = invoke_command(directory, "recover", *sources, expected_status=2)
    assert "intact: 0,2; behind the node's own votes: 1" in error
    invoke_command(directory, "recover", *list_sources(hosts.directories))


def test_recovery_names_unrecorded_data_that_is_ahead_of_the_other_disks(tmp_path, stack):
    nodes = create_only_host(directory := tmp_path / "cluster", stack)
    nodes.stop_nodes()
    earlier = shutil.copytree(directory, tmp_path / "earlier")
    nodes.start_nodes(range(4))
    nodes.put_value(b"abandoned")
    nodes.stop_nodes()
    shutil.rmtree(earlier / "nodes/3")
    shutil.copytree(directory / "nodes/3", earlier / "nodes/3")
    (earlier / "keys/3.signed").unlink()
    error = invoke_command(earlier, "recover", expected_status=2)
    assert "leave out the data of node 3" in error
    shutil.rmtree(earlier / "nodes/3")
    assert "intact: 0-2" in invoke_command(earlier, "recover")


def test_host_cannot_be_fenced_from_another_machine(tmp_path):
    invoke_command(directory := tmp_path / "cluster", "create", "--advisor=none")
    path = directory / "cluster.json"
    path.write_text(path.read_text().replace("127.0.0.1", "192.0.2.1"))  # `down` connects nowhere
    arguments = "down", "--fence", "--host=192.0.2.1"
    assert "on that host" in invoke_command(directory, *arguments, expected_status=2)
    assert not list(directory.glob("keys/*.fenced"))


def test_copies_are_no_quorum_if_nodes_could_rejoin_between_their_fences(tmp_path, stack):
    nodes = create_only_host(directory := tmp_path / "cluster", stack, node_count=6)  # f = 1, q = 4
    nodes.stop_nodes([0, 1])
    view = JOLTEON_VIEWS.get_view(nodes.network.nodes[2].get_status().round)
    nodes.network.run_to_round(JOLTEON_VIEWS.get_last_round(view + 1) + 4)
    nodes.put_value(b"value")
    nodes.stop_nodes()
    path = directory / "cluster.json"
    path.write_text(path.read_text().replace("127.0.0.1", "127.0.0.2", 2))
    ignore_state = shutil.ignore_patterns("nodes", "status", "*.signed")
    replacement = shutil.copytree(directory, tmp_path / "replacement", ignore=ignore_state)
    invoke_command(directory, "down", "--fence")
    for node in "45":
        (directory / "nodes" / node).rename(tmp_path / node)
    arguments = "recover", f"--from={directory}"
    assert "may have rejoined" in invoke_command(replacement, *arguments, expected_status=2)
    arguments += (f"--from={tmp_path / '4'}",)  # a Byzantine node could commit with 0, 1 and 5
    assert "may have rejoined" in invoke_command(replacement, *arguments, expected_status=2)
    assert "intact: 0-5" in invoke_command(replacement, *arguments, f"--from={tmp_path / '5'}")
