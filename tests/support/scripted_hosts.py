"""A standing cluster without processes: its nodes run in virtual time, and commands in the test."""

import json
import shutil
from contextlib import closing

from gact.runtime.launcher.ports import reserve_ports
from gact.runtime.live.status import ProcessStatus, StatusWriter
from gact.standing.first_start import read_initial_state
from gact.transport.membership import ClusterDirectory
from tests.campaign.support import read_files
from tests.support.scripted_disks import create_network, write_disk
from tests.support.scripted_network import Disk
from tests.support.standing import assign_free_ports, invoke_command


class ScriptedNodes:
    """`directories` has each node's cluster directory, where its files appear when it stops."""

    def __init__(self, directories):
        self.directories = directories
        cluster = ClusterDirectory(directories[0])
        initial, self.network = read_initial_state(cluster), create_network(cluster)
        for node in range(len(directories)) if initial.checkpoint else ():
            records = list(initial.records)
            self.network.disks[node] = Disk("intact", initial.checkpoint, records, len(records))
            self.network.start_node(node)
        self.network.run_until_commits(2)

    def start_nodes(self, nodes):
        for node in nodes:
            self.network.start_node(node)

    def stop_nodes(self, nodes=None, should_fence=False):
        """Stop all nodes by default. Without a quorum, the others certify nothing meanwhile."""
        for node in range(len(self.directories)) if nodes is None else nodes:
            cluster = ClusterDirectory(self.directories[node])
            if node in self.network.nodes:
                self._stop_node(cluster, node)
            if should_fence:
                host = cluster.membership.endpoints[node].host
                invoke_command(cluster.path, "down", "--fence", f"--host={host}")

    def put_value(self, value, block_count=6):
        """Return once `block_count` blocks follow, as they do between two commands of a client."""
        self.network.run_until_commits(1)  # a node refuses requests until it has caught up
        request = self.network.build_request(value=value)
        self.network.submit_requests(request)
        self.network.run_until_commits(block_count)
        for node in self.network.nodes:
            assert (
                self.network.get_replica(node).tree.committed.heads[0].sequence == request.sequence
            )

    def _stop_node(self, cluster, node):
        status, disk = self.network.nodes[node].get_status(), self.network.disks[node]
        self.network.stop_node(node)
        disk.synced_count = len(disk.records)
        write_disk(cluster, self.network, node)
        with closing(StatusWriter(cluster.path, node)) as writer:
            values = status.round, status.leader, status.committed_height, status.mode
            writer.write_status(ProcessStatus(1, *values, is_caught_up=True, sync_wait_ns=0))


def create_only_host(directory, stack, *options, node_count=4):
    invoke_command(directory, "create", "--advisor=none", f"--nodes={node_count}", *options)
    assign_free_ports(directory, stack)
    return ScriptedNodes([directory] * node_count)


class ScriptedHosts(ScriptedNodes):
    """Four hosts on loopback addresses, each with one node and its own copy of `template`."""

    def __init__(self, root, stack):
        addresses = [f"127.0.0.{node + 1}" for node in range(4)]
        port = reserve_ports("127.0.0.1", None, 4, stack)[0]
        settings = f"--set=live.hosts={json.dumps(addresses)}", f"--set=live.base_port={port}"
        self.template = root / "template"
        invoke_command(self.template, "create", "--advisor=none", *settings)
        super().__init__([shutil.copytree(self.template, root / f"host-{x}") for x in range(4)])

    def replace_host(self, node):
        """The replacement has no files of its node until that has started and stopped."""
        self.network.nodes.pop(node, None)
        self.network.disks[node] = Disk("empty")
        shutil.rmtree(self.directories[node])
        shutil.copytree(self.template, self.directories[node])


def assert_restore_in_place_is_refused(directory):
    for path in directory.glob("keys/*.signed"):
        path.unlink()
    files = read_files(directory / "nodes")
    assert "recover --restore" in invoke_command(directory, "up", expected_status=2)
    assert read_files(directory / "nodes") == files
