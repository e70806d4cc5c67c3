"""Real nodes on a network that a test controls message by message."""

import heapq
from dataclasses import dataclass, field
from itertools import count

import numpy as np
from msgspec.structs import replace

from gact.core import effects
from gact.core.config import NO_NODE, ClusterConfig
from gact.core.effects import Effect, Transmission
from gact.core.parameters import Parameters
from gact.crypto.hashing import ZERO_DIGEST
from gact.crypto.tokens import TokenScheme
from gact.guard.policy import build_policy
from gact.node.node import Node
from gact.node.step import CorrectLogic
from gact.replication.effects import Commit, SaveCheckpoint
from gact.replication.messages.clients import Submit
from gact.replication.quorum.statements import build_header_statement
from gact.replication.records import RecoveredState
from gact.replication.shared import SharedWork
from gact.spec.guard import GuardSpec
from gact.state.commands import NO_VALUE, Commands, Request, build_request_statement

SECOND = 1_000_000


class ScriptedDecision(Effect, frozen=True):
    observation: object
    parameters: Parameters


class ScriptedLogic(CorrectLogic):
    """Gives consensus whatever parameters the test sets."""

    def __init__(self, shared):
        guard_spec = GuardSpec(timeout_envelope_ms=(50, 6000))
        super().__init__(shared, build_policy(guard_spec, shared.config))
        self.parameters = Parameters(2000, 10_000, NO_NODE, ())

    def evaluate_guard(self, state, observation, environment, output):
        output.append(ScriptedDecision(observation, self.parameters))
        return state, self.parameters


def list_destinations(effect, sender, node_count):
    if isinstance(effect, effects.Broadcast):
        return [node for node in range(node_count) if node != sender]
    return [effect.destination] if isinstance(effect, effects.Send) else effect.destinations


@dataclass
class Disk:
    status: str = "intact"
    checkpoint: object = None
    records: list = field(default_factory=list)
    synced_count: int = 0
    signed_round: int = 0
    conflict: str = ""
    replaced: list = field(default_factory=list)  # each `SaveCheckpoint` with the disk before it

    def recover_synced(self):
        records = tuple(self.records[: self.synced_count])
        return RecoveredState(
            self.status, self.checkpoint, records, self.signed_round, conflict=self.conflict
        )


class ScriptedNetwork:
    """`intercept(sender, destination, message)` returns the messages to deliver in its place."""

    def __init__(self, node_count=4, **settings):
        settings = {"f": (node_count - 1) // 3, "session_count": 2, "seed": 1, **settings}
        self.config = ClusterConfig(cluster_id=b"c" * 32, node_count=node_count, **settings)
        self.scheme = TokenScheme(1, node_count)
        self.shared = SharedWork(self.config, self.scheme)
        self.logics = [ScriptedLogic(self.shared) for _ in range(node_count)]
        self.disks = [Disk() for _ in range(node_count)]
        self.nodes = {}
        self.now_us = 0
        self.delay_us = 1_000
        self.transcript = []  # (time_us, node, effect)
        self.drop_messages(lambda sender, destination, message: False)
        self._queue = []
        self._order = count()
        self._last_requests = {}
        for node in range(node_count):
            self.start_node(node, is_new=True)

    def drop_messages(self, predicate):
        self.intercept = lambda *delivery: [] if predicate(*delivery) else [delivery[2]]

    def set_parameters(self, nodes=None, **values):
        for node in range(self.config.node_count) if nodes is None else nodes:
            self.logics[node].parameters = replace(self.logics[node].parameters, **values)

    def start_node(self, node, is_new=False):
        disk = self.disks[node]
        del disk.records[disk.synced_count :]
        self.nodes[node] = Node(node, self.logics[node], self.scheme.get_signer(node))
        nonce = None if is_new else str(next(self._order)).encode()
        self._perform(node, self.nodes[node].start(self.now_us, disk.recover_synced(), nonce))

    def stop_node(self, node):
        del self.nodes[node]

    def deliver(self, sender, destination, message):
        output = self.nodes[destination].handle_message(self.now_us, sender, message)
        self._perform(destination, output)
        return output

    def run_for(self, duration_s):
        end_us = self.now_us + round(duration_s * SECOND)
        while self._step(end_us):
            pass
        self.now_us = end_us

    def run_until(self, condition, timeout_s=60):
        """Return the virtual seconds that passed."""
        start_us = self.now_us
        while not condition():
            if not self._step(start_us + round(timeout_s * SECOND)):
                raise AssertionError(f"the condition is still false after timeout_s={timeout_s}")
        return (self.now_us - start_us) / SECOND

    def run_to_round(self, round_number, timeout_s=60):
        return self.run_until(
            lambda: all(node.get_status().round >= round_number for node in self.nodes.values()),
            timeout_s,
        )

    def run_until_commits(self, block_count=1, timeout_s=60):
        height = max(map(self.get_height, self.nodes)) + block_count
        return self.run_until(lambda: min(map(self.get_height, self.nodes)) >= height, timeout_s)

    def get_height(self, node):
        return self.nodes[node].get_status().committed_height

    def get_replica(self, node):
        return self.nodes[node].state.replica

    def get_leader(self, view):
        return self.shared.schedule.get_baseline_leader(view)

    def list_effects(self, effect_type, node=None):
        return [
            effect
            for _, source, effect in self.transcript
            if isinstance(effect, effect_type) and node in (None, source)
        ]

    def list_sent(self, message_type, node=None):
        sent = (effect.message for effect in self.list_effects(Transmission, node))
        return [message for message in sent if isinstance(message, message_type)]

    def list_trace_events(self, kind, node=None):
        trace_events = self.list_effects(effects.TraceEvent, node)
        return [trace_event.value for trace_event in trace_events if trace_event.kind == kind]

    def list_committed_headers(self, node):
        return [commit.proposal.header for commit in self.list_effects(Commit, node)]

    def has_fork(self):
        commits = {
            (commit.proposal.header.height, commit.proposal.header.digest, commit.execution)
            for commit in self.list_effects(Commit)
        }
        has_rivals = len(commits) > len({commit[0] for commit in commits})
        return has_rivals or bool(self.list_trace_events("commit_conflict"))

    def build_request(self, session=0, command_count=2, value=b"v", owner_nonce=0):
        """Return the session's next request: puts of `value`, or gets if it is None."""
        last = self._last_requests.get(session)
        commands = Commands(
            np.full(command_count, 1, "<u2").tobytes(),
            np.full(command_count, NO_VALUE if value is None else len(value), "<u4").tobytes(),
            b"k" * command_count,
            (value or b"") * command_count,
        )
        link = (last.sequence + 1, last.digest) if last else (1, ZERO_DIGEST)
        request = self._last_requests[session] = self.sign_request(
            Request(session, *link, owner_nonce, commands, b"")
        )
        return request

    def reset_sessions(self):
        """Make each session's next request its first."""
        self._last_requests.clear()

    def sign_request(self, request):
        signer = self.scheme.get_signer(self.config.node_count + request.session)
        statement = build_request_statement(self.config.cluster_id, request.digest)
        return replace(request, signature=signer.sign(statement))

    def sign_header(self, header):
        statement = build_header_statement(self.config.cluster_id, header)
        return replace(header, signature=self.scheme.get_signer(header.proposer).sign(statement))

    def submit_requests(self, *requests, nodes=None):
        address = self.config.node_count + requests[0].session
        for node in list(self.nodes) if nodes is None else nodes:
            self.deliver(address, node, Submit(requests, 0, 0, 0))

    def _step(self, end_us):
        timer_us, timer_node = min((node.deadline_us, index) for index, node in self.nodes.items())
        if self._queue and self._queue[0][0] <= min(timer_us, end_us):
            self.now_us, _, sender, destination, message = heapq.heappop(self._queue)
            if destination in self.nodes:
                self.deliver(sender, destination, message)
            return True
        if timer_us > end_us:
            return False
        self.now_us = max(self.now_us, timer_us)
        self._perform(timer_node, self.nodes[timer_node].handle_timer(self.now_us))
        return True

    def _perform(self, node, output):
        disk = self.disks[node]
        for effect in output:
            self.transcript.append((self.now_us, node, effect))
            if isinstance(effect, Transmission):
                for destination in list_destinations(effect, node, self.config.node_count):
                    for message in self.intercept(node, destination, effect.message):
                        arrival_us = self.now_us + self.delay_us
                        item = (arrival_us, next(self._order), node, destination, message)
                        heapq.heappush(self._queue, item)
            elif isinstance(effect, effects.Persist):
                disk.records.append(effect.record)
            elif isinstance(effect, SaveCheckpoint):
                if effect.replaces_votes:
                    disk.replaced.append(
                        (
                            effect,
                            Disk(disk.status, disk.checkpoint, disk.records[:], len(disk.records)),
                        )
                    )
                disk.checkpoint = effect.checkpoint
                disk.records.append(effect.safety)
            elif isinstance(effect, effects.MarkRejoined):
                disk.status = "intact"
            elif isinstance(effect, effects.SaveConflict):
                disk.conflict, disk.synced_count = effect.finding, len(disk.records)
            if getattr(effect, "sync", False):
                disk.synced_count = len(disk.records)
