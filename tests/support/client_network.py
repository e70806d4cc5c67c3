"""Pure client logic attached to the real nodes of a `ScriptedNetwork`."""

from concurrent.futures import Future

from msgspec import convert

from gact.client.command_queue import CommandQueue
from gact.client.pending_command import PendingCommand
from gact.core.effects import Send
from gact.load.generator import LoadGenerator
from gact.replication.effects import Commit
from gact.spec.experiment import ExperimentSpec
from gact.state.columns import read_commands
from tests.support.scripted_network import ScriptedNetwork


class _ClientAdapter:
    """Gives client logic the interface of a node."""

    def __init__(self, logic, send_submissions):
        self._logic = logic
        self._send_submissions = send_submissions

    @property
    def deadline_us(self):
        return self._logic.deadline_us

    def handle_timer(self, now_us):
        self._send_submissions(self._logic.handle_timer(now_us))
        return []

    def handle_message(self, now_us, sender, message):
        self._send_submissions(self._logic.handle_reply(now_us, sender, message))
        return []


class ClientNetwork(ScriptedNetwork):
    def attach_queue(self, owner_nonce=1):
        """Replace the owner of session 0."""
        address = self.config.node_count
        queue = CommandQueue(self.shared, 0, self.scheme.get_signer(address), owner_nonce)
        self.attach_logic(queue, [0])
        return queue

    def attach_logic(self, logic, sessions):
        self.disks += [None] * len(sessions)
        adapter = _ClientAdapter(logic, self._send_submissions)
        self.nodes |= {self.config.node_count + session: adapter for session in sessions}

    def execute_command(self, queue, key, value=None, timeout_s=30):
        future = add_command(queue, key, value)
        self.run_until(future.done, timeout_s)
        return future.result()

    def list_committed_requests(self, node=0):
        return [
            request
            for commit in self.list_effects(Commit, node)
            for request in commit.proposal.requests
        ]

    def list_committed_commands(self, node=0):
        requests = self.list_committed_requests(node)
        return [command for request in requests for command in read_commands(request.commands)]

    def _send_submissions(self, submissions):
        for session, node, submit in submissions.iterate_messages() if submissions else ():
            self._perform(self.config.node_count + session, [Send(node, submit)])


class LoadNetwork(ClientNetwork):
    def __init__(self, run_directory, duration_s, node_count=4, settings=None, **load):
        load = {"rate_per_s": 500, "session_count": 2, "key_count": 50, **load}
        super().__init__(node_count, session_count=load["session_count"], **(settings or {}))
        self.spec = convert({"duration_s": duration_s, "load": load}, ExperimentSpec)
        self.generator = LoadGenerator(
            self.spec, self.shared, self.scheme.get_signer, run_directory
        )
        self.attach_logic(self.generator, range(load["session_count"]))

    def run_outage(self, duration_s):
        self.drop_messages(lambda *delivery: True)
        self.run_for(duration_s)
        self.drop_messages(lambda *delivery: False)

    def drain_load(self):
        self.run_until(lambda: self.generator.is_drained, self.spec.duration_s + 30)
        self.run_for(1)  # followers commit one round after the leader
        self.generator.close()


def run_load_with_expiry(run_directory):
    """Several whole chunks of each session expire during an outage."""
    network = LoadNetwork(
        run_directory,
        12,
        settings={"mempool_bytes": 4_000_000},
        command_size_bytes=2000,
        timeout_ms=500,
    )
    network.run_outage(10)
    network.drain_load()
    return network


def build_initial_get(owner_nonce):
    """Return the command that a session's new owner commits before its first put."""
    return owner_nonce.to_bytes(16), None


def add_command(queue, key, value=None):
    command = PendingCommand(key, value, Future())
    queue.add_command(command)
    return command.future
