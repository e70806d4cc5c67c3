"""The operator's procedures of docs/guide/cluster.md, performed under load as documented."""

import shutil
import subprocess
import sys
import time

from tests.audit.cli import run_gact
from tests.audit.faults import FaultInjector, list_disk_files


def get_previous_directory(directory):
    """Return the copy of a host's directory, without its nodes' data, from before an upgrade."""
    return directory.with_name(f"previous-{directory.name}")


class Operator(FaultInjector):
    """No procedure may lose an acknowledged command."""

    max_outage_s = 0  # from the operator's stop of all nodes to the start of the new epoch

    def wipe_every_disk_in_turn(self):
        """Only the exit status of `up` separates two wipes. Odd nodes lose their record too."""
        for node in self._random.sample(self._nodes, len(self._nodes)):
            self._kill_nodes([node])
            self._remove_disks([node])
            if node % 2:
                self._get_signing_path(node).unlink()
            self._killed_nodes.clear()
            self._deployment.run_on_host(self._hosts[node], "up")

    def replace_every_host_in_turn(self):
        """Each host has at most f nodes."""
        for address in self._deployment.host_directories:
            self._kill_nodes([node for node in self._nodes if self._hosts[node] == address])
            self._deployment.run_on_host(address, "down")
            self._deployment.install_host(address)
            self._killed_nodes.clear()
            self._deployment.run_on_host(address, "up")

    def recover_with_quorum_of_disks(self):
        self._lose_disks(len(self._nodes) - self._quorum)
        self._recover_cluster()

    def recover_with_stale_byzantine_disks(self):
        """Byzantine nodes present old data and old signing records as part of the quorum."""
        nodes = set(self._nodes).difference(self._correct_nodes)
        processes = self._suspend_nodes(nodes)
        paths = [path for node in nodes for path in list_disk_files(self._disks[node])]
        paths += map(self._get_signing_path, nodes)
        contents = {path: path.read_bytes() for path in paths}
        for process in processes:
            process.resume()
        time.sleep(self._random.uniform(3, 6))
        self._lose_disks(len(self._nodes) - self._quorum)
        self._remove_disks(nodes)
        for path, data in contents.items():
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(data)
        self._recover_cluster()

    def recover_after_interruption(self):
        """`recover` gets SIGKILL once it has begun to write the new epoch. Requires one host."""
        self._lose_disks(len(self._nodes) - self._quorum)
        previous_paths = set(self._directory.glob("epochs/*"))
        command = [sys.executable, "-m", "gact", "cluster", "recover", "--directory"]
        with subprocess.Popen([*command, self._directory], stdout=subprocess.DEVNULL) as process:
            while (
                process.poll() is None and set(self._directory.glob("epochs/*")) == previous_paths
            ):
                time.sleep(0.001)
            time.sleep(self._random.uniform(0, 0.1))
            process.kill()
        self._recover_cluster()

    def recover_halted_cluster(self):
        """The fewest disks survive of which one must hold each acknowledged command."""
        self._lose_disks(self._quorum - 1)
        statuses = (2, 3) if self._may_refuse_epoch() else (3,)
        for result in self._deployment.run_on_all_hosts("up", allowed_statuses=statuses).values():
            is_refused = "version 0.2.0 or earlier began this epoch" in result.stderr
            assert result.returncode == (2 if is_refused else 3), result.stderr
        self._deployment.run_on_all_hosts("down")
        self._run_recover(allowed_statuses=(2,))
        self._recover_cluster("--accept-data-loss")

    def upgrade_after_kill(self):
        """The previous release's nodes and clients die under load, and this one's replace them."""
        self._stop_s = time.monotonic()
        self._kill_nodes(self._nodes)
        self._deployment.run_on_all_hosts("down")
        self._switch_release()
        if len(self._deployment.host_directories) > 1:
            self._recover_cluster()
        else:
            self._start_nodes()
        self.clients.restart_all()

    def upgrade_with_lost_disks(self):
        """f nodes receive the previous release's blocks and snapshots from upgraded peers."""
        self._lose_disks(self._f)
        self._switch_release()
        self._start_nodes()
        self.clients.restart_all()

    def upgrade_halted_cluster(self):
        """`recover` reads disks that only the previous release has written."""
        self._lose_disks(self._quorum - 1)
        self._switch_release()
        self._recover_cluster("--accept-data-loss")

    @property
    def _quorum(self):
        return (len(self._nodes) + self._f) // 2 + 1

    def _may_refuse_epoch(self):
        """On one host, `up` may refuse an epoch that 0.2.0 or earlier began, instead of halting."""
        is_first_epoch = not any(self._directory.glob("epochs/*"))
        is_one_host = len(self._deployment.host_directories) == 1
        return is_first_epoch and is_one_host and self._deployment.read_first_version() < (0, 3)

    def _switch_release(self):
        for directory in self._deployment.host_directories.values():
            copy = get_previous_directory(directory)
            shutil.copytree(directory, copy, ignore=shutil.ignore_patterns("nodes"))
        self._deployment.python = sys.executable

    def _get_signing_path(self, node):
        return self._disks[node].parents[1] / "keys" / f"{node}.signed"

    def _lose_disks(self, disk_count):
        nodes = self._select_nodes(disk_count)
        self._stop_s = time.monotonic()
        self._kill_nodes(self._nodes)
        self._deployment.run_on_all_hosts("down")
        self._remove_disks(nodes)

    def _run_recover(self, *arguments, allowed_statuses=(0,)):
        first, *others = self._deployment.host_directories.values()
        if others:
            self._deployment.run_on_all_hosts("down", "--fence")
        copies = [option for directory in others for option in ("--from", directory)]
        arguments = "cluster", "recover", "--directory", first, *copies, *arguments
        run_gact(*arguments, allowed_statuses=allowed_statuses)

    def _recover_cluster(self, *arguments):
        self._run_recover(*arguments)
        first, *others = self._deployment.host_directories.values()
        epoch = max(int(path.name) for path in (first / "epochs").iterdir())
        for directory in [*others, self._deployment.directory] if others else []:
            shutil.copytree(first / "epochs" / str(epoch), directory / "epochs" / str(epoch))
            shutil.copy(first / "cluster.json", directory)
        self._killed_nodes.clear()
        self.max_outage_s = max(self.max_outage_s, time.monotonic() - self._stop_s)
        self._deployment.run_on_all_hosts("up", *(["--first-start"] if others else []))
        self._locate_nodes()
        self.clients.restart_all()
