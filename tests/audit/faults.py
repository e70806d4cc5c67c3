"""Faults that an operator can cause on a standing cluster: signals and changes to its disks."""

import random
import re
import shutil
import subprocess
import time
from pathlib import Path

import psutil

from tests.audit.history import UNIQUE_MARKER
from tests.audit.results import CheckResult

COMMIT_DEADLINE_S = 42  # D of docs/reference/promises.md with the default timeouts, at its smallest
REJOIN_BLOCK_COUNT = 12  # three views: a restarted node has rejoined after these


def check_recoveries(recoveries):
    """`recoveries` are (fault, seconds to the first commit, seconds until all nodes commit)."""
    violations = [
        f"{fault}: first commit after {first_s:.1f} s, on all nodes after {all_s:.1f} s"
        for fault, first_s, all_s in recoveries
        if first_s > COMMIT_DEADLINE_S or all_s > 2 * COMMIT_DEADLINE_S
    ]
    return CheckResult(len(recoveries), violations)


class FaultInjector:
    """Byzantine nodes and lost disks together exceed f only in the `*_beyond_f*` faults."""

    def __init__(self, deployment, clients, byzantine_nodes, seed):
        self.recoveries, self.disk_scans, self.foreground_processes = [], [], []
        self.clients = clients
        self._deployment = deployment
        self._directory = deployment.directory
        self._random = random.Random(seed)
        self._locate_nodes()
        self._nodes = sorted(self._disks)
        self._correct_nodes = sorted(self._disks.keys() - byzantine_nodes)
        self._f = (len(self._nodes) - 1) // 3
        self._lost_disk_count = self._f - len(byzantine_nodes)
        self._required_block_count = 1
        self._killed_nodes = set()

    def inject_fault(self, name, delay_s):
        """Return whether the cluster recovered from the fault."""
        time.sleep(delay_s + self._random.random())
        self._required_block_count = 1
        getattr(self, name)()
        self.recoveries.append((name, *self._wait_for_recovery(self._correct_nodes)))
        return check_recoveries(self.recoveries).has_passed

    def kill_leader(self):
        (leader,) = self._select_nodes(1)
        self._kill_nodes([leader])
        time.sleep(self._random.uniform(0, 3))
        self._start_foreground_node(leader)

    def swap_stopped_nodes(self):
        """Every quorum needs f nodes that must first catch up. Requires no Byzantine node."""
        nodes = self._select_nodes(2 * self._f)
        lagging_nodes, stopped_nodes = nodes[self._f :], nodes[: self._f]
        self._kill_nodes(lagging_nodes)
        time.sleep(self._random.uniform(0, 1))
        self._kill_nodes(stopped_nodes)
        for node in lagging_nodes:
            self._start_foreground_node(node)
        running_nodes = set(self._nodes).difference(stopped_nodes)
        self.recoveries.append(("f nodes stopped", *self._wait_for_recovery(running_nodes)))
        self._start_nodes()

    def restart_nodes_in_turn(self):
        """Each node is killed as soon as the previous one has been started again."""
        for node in self._correct_nodes * 2:
            self._kill_nodes([node])
            self._start_nodes()

    def kill_quorum(self):
        self._kill_nodes(self._select_nodes(self._f + 1))
        time.sleep(3)
        self._start_nodes()

    def kill_all(self):
        self._kill_nodes(self._nodes)
        disks = [scan_disk(self._disks[node]) for node in self._correct_nodes]
        self.disk_scans.append((time.monotonic_ns(), disks))
        self._start_nodes()

    def kill_during_recovery(self):
        self.kill_all()
        for _ in range(3):
            time.sleep(self._random.uniform(0, 2))
            node_count = self._random.randint(1, len(self._nodes))
            self._kill_nodes(self._random.sample(self._nodes, node_count))
            self._start_nodes()

    def pause_leader(self):
        self._pause_nodes(self._select_nodes(self._f))

    def pause_all(self):
        self._pause_nodes(self._nodes)

    def wipe_disks(self):
        nodes = self._select_lost_disks()
        for _ in range(2):  # the second time interrupts the state transfer
            self._kill_nodes(nodes)
            self._remove_disks(nodes)
            self._start_nodes()
        self._kill_nodes(nodes)
        self._start_nodes()

    def wipe_disks_and_kill_all(self):
        nodes = self._select_lost_disks()
        self._kill_nodes(self._nodes)
        self._remove_disks(nodes)
        self._start_nodes()

    def damage_disks_and_kill_all(self):
        nodes = self._select_lost_disks()
        self._kill_nodes(self._nodes)
        for node in nodes:
            path = self._random.choice(list_disk_files(self._disks[node]))
            data = path.read_bytes()
            offset = self._random.randint(0, len(data))
            tail = self._random.choice([b"", b"\xff" * 8 + data[offset + 8 :]])
            path.write_bytes(data[:offset] + tail)
        self._start_nodes()

    def roll_back_disks(self, other_nodes=(), excess_count=0):
        nodes = self._select_lost_disks(excess_count)
        processes = self._suspend_nodes(nodes)
        for node in nodes:
            shutil.copytree(self._disks[node], self._directory / f"old-disk-{node}")
        for process in processes:
            process.resume()
        time.sleep(self._random.uniform(1, 5))
        self._kill_nodes({*nodes, *other_nodes})
        self._remove_disks(nodes)
        for node in nodes:
            shutil.move(self._directory / f"old-disk-{node}", self._disks[node])
        self._start_nodes()

    def roll_back_disks_and_kill_all(self):
        self.roll_back_disks(self._nodes)

    def roll_back_disks_beyond_f(self):
        """Safety must hold, because the signing records in keys/ are not rolled back."""
        self.roll_back_disks(excess_count=1)

    def roll_back_disks_beyond_f_and_kill_all(self):
        self.roll_back_disks(self._nodes, excess_count=1)

    def _locate_nodes(self):
        rows = self._deployment.read_status()
        self._disks = {row["node"]: Path(row["data_directory"]) for row in rows}
        self._hosts = {row["node"]: row["host"] for row in rows}

    def _select_nodes(self, node_count):
        """Return random correct nodes, with the leader first if it is correct."""
        leader = max(self._deployment.read_status(), key=lambda row: row["round"])["leader"]
        nodes = self._random.sample(self._correct_nodes, len(self._correct_nodes))
        return sorted(nodes, key=lambda node: node != leader)[:node_count]

    def _select_lost_disks(self, excess_count=0):
        self._required_block_count = REJOIN_BLOCK_COUNT
        return self._select_nodes(self._lost_disk_count + excess_count)

    def _find_processes(self, nodes):
        pids = {row["node"]: row["pid"] for row in self._deployment.read_status()}
        if exited_nodes := {node for node in pids if pids[node] is None} - self._killed_nodes:
            raise RuntimeError(f"nodes {exited_nodes} exited; see {self._directory}/logs")
        return [psutil.Process(pids[node]) for node in nodes]

    def _kill_nodes(self, nodes):
        for process in self._find_processes(nodes):
            process.kill()
        self._killed_nodes.update(nodes)
        while any(row["pid"] for row in self._deployment.read_status() if row["node"] in nodes):
            time.sleep(0.05)

    def _suspend_nodes(self, nodes):
        processes = self._find_processes(nodes)
        for process in processes:
            process.suspend()
        while any(process.status() != psutil.STATUS_STOPPED for process in processes):
            time.sleep(0.01)
        time.sleep(0.1)  # a background thread completes its system call
        return processes

    def _pause_nodes(self, nodes):
        processes = self._suspend_nodes(nodes)
        time.sleep(self._random.uniform(3, 6))
        for process in processes:
            process.resume()

    def _remove_disks(self, nodes):
        for node in nodes:
            shutil.rmtree(self._disks[node])

    def _start_nodes(self):
        self._killed_nodes.clear()
        self._deployment.run_on_all_hosts("up", "--no-wait")

    def _start_foreground_node(self, node):
        self._killed_nodes.remove(node)
        directory = self._deployment.host_directories[self._hosts[node]]
        command = [self._deployment.python, "-m", "gact", "node", "--directory", directory]
        command += ["--id", str(node)]
        with (directory / "logs" / f"foreground-{node}.log").open("a") as log_file:
            process = subprocess.Popen(command, stderr=log_file, start_new_session=True)  # as `up`
        self.foreground_processes.append(process)

    def _wait_for_recovery(self, nodes):
        start_s, first_s, all_s, start_height = time.monotonic(), float("inf"), float("inf"), None
        while time.monotonic() - start_s < 2 * COMMIT_DEADLINE_S:
            rows = [row for row in self._deployment.read_status() if row["node"] in nodes]
            elapsed_s = time.monotonic() - start_s
            heights = [row["committed_height"] for row in rows]
            is_caught_up = [row["pid"] is not None and row["is_caught_up"] for row in rows]
            if start_height is None:
                start_height = max(heights) if any(is_caught_up) else None
            elif max(heights) > start_height:
                first_s = min(first_s, elapsed_s)
                if all(is_caught_up) and min(heights) > start_height:
                    all_s = min(all_s, elapsed_s)
                    if min(heights) > start_height + self._required_block_count:
                        return first_s, all_s
            time.sleep(0.5)
        return first_s, float("inf")


def list_disk_files(data_directory):
    """Return the files from which the node starts, and so not its copies of replaced logs."""
    return sorted(path for path in data_directory.iterdir() if not path.is_dir())


def scan_disk(data_directory):
    """Return the ids of the puts to unique keys whose values are in a node's files."""
    pattern = re.compile(re.escape(UNIQUE_MARKER) + b"(.{8})", re.DOTALL)
    contents = (path.read_bytes() for path in list_disk_files(data_directory))
    return {int.from_bytes(match, "little") for data in contents for match in pattern.findall(data)}
