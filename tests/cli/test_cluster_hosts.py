"""The procedures of docs/guide/cluster.md on four hosts."""

import os
import signal
from contextlib import ExitStack

import pytest

import gact
from tests.runtime.launcher.processes import wait_until
from tests.support.standing import SHORT_ROUNDS, Hosts, read_values

pytestmark = pytest.mark.live


@pytest.fixture
def hosts(tmp_path):
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack, *SHORT_ROUNDS)
        hosts.start_first_time()
        yield hosts


def put_value(directory, value):
    with gact.Client(directory) as client:
        client.put(b"key", value)


def test_replaced_host_abstains_until_a_quorum_of_the_others_answers(hosts):
    hosts.run_command(3, "down")
    put_value(hosts.directories[0], b"value")  # the last certificate has node 1's signature
    hosts.replace_host(1)
    (hosts.directories[1] / "uninitialized").mkdir()  # as in a copy that 66a7e1c created
    (hosts.directories[1] / "uninitialized/1").touch()
    error = hosts.run_command(1, "up", "--first-start", expected_status=2).stderr
    assert "holds a certificate that node 1 has signed" in error
    assert hosts.read_status(1)["pid"] is None

    error = hosts.run_command(1, "up", "--set=live.start_timeout_s=8", expected_status=3).stderr
    assert "node 1 did not rejoin" in error
    halt = wait_until(lambda: hosts.read_status(1)["halt"])
    assert "lost disks: 1; unreachable: 3" in halt
    with gact.Client(hosts.directories[0], timeout_s=3) as client, pytest.raises(TimeoutError):
        client.get(b"key")  # three nodes run, so one vote of node 1 would answer it

    hosts.run_command(3, "up")
    wait_until(lambda: hosts.read_status(1)["disk"] == "intact")
    hosts.run_command(2, "down")
    assert read_values(hosts.directories[0], [b"key"]) == {b"key": b"value"}


def test_first_start_beside_a_running_quorum_joins_as_a_lost_disk(hosts):
    hosts.replace_host(1)
    put_value(hosts.directories[0], b"value")  # no recent certificate names node 1
    assert "the disk is lost (empty)" in hosts.run_command(1, "up", "--first-start").stderr
    assert hosts.read_status(1)["disk"] == "intact"
    assert "has run" in hosts.run_command(1, "up", "--first-start", expected_status=2).stderr
    assert hosts.read_status(1)["is_caught_up"]


def test_status_names_a_halt_without_a_cause_on_this_host(hosts):
    pids = [hosts.read_status(node)["pid"] for node in (2, 3)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    assert "committed no block" in wait_until(lambda: hosts.read_status(0)["halt"])
    output = hosts.run_command(0, "status").stdout  # a partition would look the same
    assert "stalled" in output and "This host is cut off, or the cluster is halted" in output
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: hosts.read_status(0)["halt"] is None)
