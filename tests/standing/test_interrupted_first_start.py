"""`--first-start` for a node that has waited alone until its first timeout. No node runs."""

import shutil
from contextlib import ExitStack

import pytest

from gact.errors import InputError
from gact.replication.messages.rounds import Timeout
from gact.replication.records import RecoveredState
from gact.runtime.launcher.node_disks import initialize_disk
from gact.standing.first_start import compute_rounds, initialize_nodes
from gact.storage.inspection import read_disk
from gact.storage.signing import SignedRounds
from tests.support.scripted_disks import create_cluster, create_network


@pytest.fixture
def cluster(tmp_path):
    with ExitStack() as stack:
        return create_cluster(tmp_path / "cluster", stack)


def write_timed_out_disk(cluster, is_leader):
    """Return the node. The first leader has voted for its own proposal."""
    network = create_network(cluster)
    network.drop_messages(lambda sender, destination, _: sender != destination)
    node = (network.get_leader(1) + (0 if is_leader else 1)) % 4
    network.run_until(lambda: network.list_sent(Timeout, node))
    initialize_disk(cluster, node, RecoveredState(records=tuple(network.disks[node].records)))
    return node


def test_node_that_has_only_timed_out_keeps_its_timeout(cluster):
    waiting_node = write_timed_out_disk(cluster, is_leader=False)
    initialize_nodes(cluster, range(4), should_ask_peers=False)
    for node in range(4):
        path, identity = cluster.get_data_directory(node), cluster.get_disk_identity(node)
        state = read_disk(path, identity, SignedRounds())
        assert state.status == "intact"
        assert compute_rounds(state).voted_round == (4 if node == waiting_node else 0)


def test_node_that_has_voted_before_its_timeout_is_refused(cluster):
    write_timed_out_disk(cluster, is_leader=True)
    with pytest.raises(InputError, match="shows that it has run"):
        initialize_nodes(cluster, range(4), should_ask_peers=False)


@pytest.mark.parametrize("fault", ["empty_disk", "old_disk", "no_signing_record"])
def test_timeout_that_may_hide_a_vote_is_refused(cluster, fault):
    node = write_timed_out_disk(cluster, is_leader=False)
    signing_path = cluster.get_signing_path(node)
    content = signing_path.read_bytes()
    signing_path.unlink()
    if fault != "no_signing_record":
        shutil.rmtree(cluster.get_data_directory(node))
        if fault == "old_disk":
            initialize_disk(cluster, node)
        signing_path.write_bytes(content)
    with pytest.raises(InputError, match="shows that it has run"):
        initialize_nodes(cluster, range(4), should_ask_peers=False)
