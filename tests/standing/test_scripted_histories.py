"""`recover` on disks that no stored block links, written in virtual time."""

from contextlib import ExitStack
from itertools import count

import pytest

from gact.core.views import JOLTEON_VIEWS
from gact.errors import InputError
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.rounds import Vote
from gact.standing.fences import write_fences
from gact.standing.recovery.commands import recover_cluster, restore_cluster
from gact.transport.membership import ClusterDirectory
from tests.support.scripted_disks import (
    create_cluster,
    create_host_directories,
    read_initial_snapshot,
    run_scripted_history,
    write_disk,
)
from tests.support.scripted_hosts import create_only_host
from tests.support.scripted_network import Disk, ScriptedNetwork
from tests.support.standing import run_command


@pytest.fixture
def cluster(tmp_path):
    with ExitStack() as stack:
        yield create_cluster(tmp_path / "cluster", stack)


def write_fenced_disks(hosts, network, nodes):
    for node in nodes:
        write_disk(hosts[node], network, node)
        write_fences(hosts[node], [node])


def replace_host_unnoticed(hosts, network, node):
    """Fence `node`, and let a replacement rejoin whose votes and proposals are dropped."""
    write_fenced_disks(hosts, network, [node])
    network.drop_messages(
        lambda sender, _, message: sender == node and isinstance(message, Vote | Proposal)
    )
    network.disks[node] = Disk("empty")
    network.start_node(node)
    network.run_until(lambda: network.get_replica(node).restart.is_rejoined, 600)


def test_recovery_is_refused_if_a_checkpoint_hides_the_conflict(cluster):
    write_disk(cluster, run_scripted_history(cluster, [b"abandoned"] * 4, 40), 0)
    later = run_scripted_history(cluster, [b"later"], 14)
    for node in (1, 2, 3):
        write_disk(cluster, later, node)
    with pytest.raises(InputError, match="may hold conflicting histories"):
        recover_cluster(cluster, [], True)
    assert not (cluster.path / "epochs").exists()
    paths = list(map(cluster.get_data_directory, (1, 2, 3)))
    assert b"later" in read_initial_snapshot(restore_cluster(cluster.path, paths, True))


def write_two_histories(cluster, abandoned, later):
    """Node 0 has the abandoned history, whose log starts above the end of the later one."""
    for node in range(4):
        write_disk(cluster, later if node else abandoned, node)
    assert abandoned.get_height(0) > later.get_height(1) + 8
    checkpoint = abandoned.disks[0].checkpoint
    assert checkpoint is None or checkpoint.snapshot.height > later.get_height(1) + 8


@pytest.mark.parametrize("block_count", [1000, 8], ids=["blocks", "checkpoint"])
def test_recovery_keeps_the_history_of_the_quorum_over_a_higher_one(tmp_path, stack, block_count):
    setting = f"--set=cluster.snapshot_interval_block_count={block_count}"
    cluster = create_cluster(tmp_path / "cluster", stack, setting)
    assert cluster.config.snapshot_interval_block_count == block_count
    abandoned = run_scripted_history(cluster, [b"abandoned"], 40)
    write_two_histories(cluster, abandoned, run_scripted_history(cluster, [b"later"], 14))
    with pytest.raises(InputError, match="conflicting histories") as error:
        recover_cluster(cluster, [], False)
    assert error.match(r"last block is in the data of nodes? [-,1-3]+\.")
    assert b"later" in read_initial_snapshot(recover_cluster(cluster, [], True))


def test_recovery_keeps_the_put_of_nodes_that_have_met_the_higher_history(tmp_path, stack):
    """They stop at the conflict, after they have adopted the abandoned history's certificates."""
    setting = "--set=cluster.snapshot_interval_block_count=8"
    cluster = create_cluster(tmp_path / "cluster", stack, setting)
    abandoned = run_scripted_history(cluster, [b"abandoned"], 80)
    later = run_scripted_history(cluster, [b"later"], 14, stopped_nodes=[0])
    later_round = later.nodes[1].get_status().round
    later.disks[0] = abandoned.disks[0]
    later.start_node(0)
    later.run_until(lambda: all(later.list_trace_events("stopped", n) for n in (1, 2, 3)))
    assert later.nodes[1].get_status().round >= 80 > later_round
    for node in range(4):
        write_disk(cluster, later, node)
    assert b"later" in read_initial_snapshot(recover_cluster(cluster, [], True))


def test_later_rounds_at_lower_heights_show_which_history_ran_last(cluster):
    later = run_scripted_history(cluster, [b"later"], 2, stopped_nodes=[0])
    later.run_until(
        lambda: (
            later.nodes[1].get_status().round - later.get_height(1)
            > JOLTEON_VIEWS.get_last_round(8)
        ),
        600,
    )
    later.run_until_commits(2)
    abandoned = run_scripted_history(cluster, [b"abandoned"] * 6, later.get_height(1) + 24)
    write_two_histories(cluster, abandoned, later)
    assert b"later" in read_initial_snapshot(recover_cluster(cluster, [], True))


def test_recovery_keeps_a_chain_that_extends_the_rolled_back_disks(tmp_path, stack):
    nodes = create_only_host(directory := tmp_path / "cluster", stack)
    for node in (1, 2, 3):
        write_disk(cluster := ClusterDirectory(directory), nodes.network, node)
    nodes.put_value(b"current", block_count=12)
    nodes.stop_nodes([0])
    assert b"current" in read_initial_snapshot(recover_cluster(cluster, [], True))


def test_recovery_accepts_unfenced_copies_of_one_history_that_differ_in_age(cluster):
    older, newer, _, _ = create_host_directories(cluster)
    network = run_scripted_history(cluster, [b"earlier"], 14)
    write_disk(older, network, 0)
    network.stop_node(3)  # each later QC has the vote of node 0
    network.submit_requests(network.build_request(value=b"later"))
    network.run_to_round(50)
    write_disk(newer, network, 1)
    with pytest.raises(InputError, match="confirm with --accept-data-loss"):
        recover_cluster(older, [newer.path], False)
    result = recover_cluster(older, [newer.path], True)
    assert "intact: 0; copied before `down --fence`: 1" in result.summary[0]
    assert b"later" in read_initial_snapshot(result)


@pytest.mark.parametrize("abandoned_round", [6, 8], ids=["lower", "higher"])
def test_conflict_names_the_disks_of_the_kept_history(cluster, abandoned_round):
    write_disk(cluster, run_scripted_history(cluster, [b"abandoned"], abandoned_round), 0)
    later = run_scripted_history(cluster, [b"later"], 7)
    for node in (1, 2, 3):
        write_disk(cluster, later, node)
    error = run_command(cluster.path, "cluster", "recover", expected_status=2)
    assert "conflicting histories" in error and "last block is in the data of nodes 1-3." in error


@pytest.mark.parametrize("round_offset", [-1, 1])
def test_nodes_may_have_rejoined_on_a_qc_that_no_copy_has(tmp_path, round_offset):
    with ExitStack() as stack:
        cluster = create_cluster(tmp_path / "cluster", stack, "--nodes=6")  # f = 1, q = 4
        hosts = create_host_directories(cluster)
        network = run_scripted_history(
            cluster, [b"value"], JOLTEON_VIEWS.get_last_round(3) + round_offset
        )
        leaders = {network.get_leader(view) for view in (3, 4, 5)}
        nodes = sorted(range(6), key=lambda node: node in leaders)
        early_nodes, late_nodes = nodes[:2], nodes[2:4]
        network.run_until(
            lambda: all(
                network.get_replica(node).safety.voted_round
                >= JOLTEON_VIEWS.get_last_round(3) + round_offset
                for node in early_nodes
            )
        )
        write_fenced_disks(hosts, network, early_nodes)
        for node in early_nodes:
            network.stop_node(node)
        rejoin_round = JOLTEON_VIEWS.get_last_round(4) + 2
        network.run_until(
            lambda: all(
                network.get_replica(node).safety.voted_round == rejoin_round for node in late_nodes
            )
        )
        write_fenced_disks(hosts, network, late_nodes)
        with pytest.raises(InputError, match="may have rejoined"):
            recover_cluster(hosts[nodes[3]], [hosts[node].path for node in nodes[:3]], False)


def test_bare_quorum_needs_no_confirmation_after_views_without_a_block(cluster):
    hosts = create_host_directories(cluster)
    network = run_scripted_history(cluster, [b"value"], 10)
    network.drop_messages(lambda sender, destination, message: isinstance(message, Proposal))
    network.run_to_round(30, timeout_s=600)
    write_fenced_disks(hosts, network, [0, 1, 2])
    result = recover_cluster(hosts[0], [hosts[1].path, hosts[2].path], False)
    assert b"value" in read_initial_snapshot(result)


def test_fenced_host_refuses_a_first_start_before_any_change(cluster):
    hosts = create_host_directories(cluster)
    write_fenced_disks(hosts, run_scripted_history(cluster, [b"value"], 10), [0])
    options = "--host=127.0.0.2", "--unfence", "--first-start"
    error = run_command(hosts[0].path, "cluster", "up", *options, expected_status=2)
    assert "cannot be combined" in error and hosts[0].get_signing_path(0).exists()


def test_copies_that_were_fenced_in_three_views_need_a_confirmation(cluster):
    hosts = create_host_directories(cluster)
    network = run_scripted_history(cluster, [b"value"], 6)
    second = network.get_leader(6)
    first, third, _ = (node for node in range(4) if node != second)
    replace_host_unnoticed(hosts, network, first)
    network.run_until(lambda: network.get_replica(second).entry.view == 6, 600)
    network.run_until(
        lambda: network.get_replica(second).safety.voted_round > JOLTEON_VIEWS.get_last_round(5)
    )
    write_fenced_disks(hosts, network, [second])
    network.stop_node(second)
    network.run_until(
        lambda: network.get_replica(third).safety.voted_round > JOLTEON_VIEWS.get_last_round(6)
    )
    write_fenced_disks(hosts, network, [third])
    with pytest.raises(InputError, match="may have rejoined"):
        recover_cluster(hosts[third], [hosts[first].path, hosts[second].path], False)


def test_replacement_can_commit_with_a_byzantine_node_that_ignores_its_fence(cluster):
    hosts = create_host_directories(cluster)
    network = run_scripted_history(cluster, [b"value"], 6)
    replace_host_unnoticed(hosts, network, 0)
    write_fenced_disks(hosts, network, [1, 2])
    network.stop_node(2)
    network.drop_messages(lambda sender, destination, message: False)
    network.run_until_commits(8, 600)
    with pytest.raises(InputError, match="node 0 stopped before the others"):
        recover_cluster(hosts[2], [hosts[0].path, hosts[1].path], False)


def test_copies_of_all_hosts_need_no_confirmation_if_one_stops_after_a_timeout(cluster):
    hosts = create_host_directories(cluster)
    network = run_scripted_history(cluster, [b"value"], 6)
    view = next(
        item
        for item in count(5)
        if len(set(map(network.get_leader, range(item - 1, item + 2)))) == 3
    )
    first, second = network.get_leader(view), network.get_leader(view - 1)
    write_fenced_disks(hosts, network, [first])
    network.stop_node(first)
    network.submit_requests(network.build_request(value=b"later"))
    network.run_until(lambda: network.get_replica(second).entry.view > view, 600)
    write_fenced_disks(hosts, network, [second])
    network.stop_node(second)
    network.run_for(30)
    write_fenced_disks(hosts, network, list(network.nodes))
    result = recover_cluster(hosts[0], [host.path for host in hosts[1:]], False)
    assert b"later" in read_initial_snapshot(result)


@pytest.mark.parametrize("round_number", range(5, 9))
def test_replacement_rejoins_no_earlier_than_the_second_qc_after_its_abstention(round_number):
    network = ScriptedNetwork()
    node = min(set(range(4)).difference(map(network.get_leader, (2, 4, 5))))
    network.run_to_round(round_number)
    network.disks[node] = Disk("empty")
    network.start_node(node)
    network.run_until(lambda: network.get_replica(node).restart.may_sign)
    assert network.get_replica(node).tree.tip.round >= JOLTEON_VIEWS.get_last_round(3) + 2
