"""Three correct nodes and two twins of a Byzantine node, all of them the real `Node`."""

import heapq
from collections import Counter
from copy import copy
from dataclasses import dataclass
from functools import cache
from itertools import count

from msgspec.structs import replace

from gact.consensus import rounds
from gact.consensus.restart.epochs import (
    SurvivingBlocks,
    build_epoch_checkpoint,
    build_initial_state,
    count_guaranteed_copies,
)
from gact.consensus.rounds import adopt_entry
from gact.core import effects
from gact.core.effects import Transmission
from gact.crypto.hashing import hash_fields
from gact.guard.policy import build_policy
from gact.guard.records import Decision
from gact.node.node import Node
from gact.node.step import CorrectLogic
from gact.replication.conflicts import HAS_SHARED_KEY
from gact.replication.effects import Commit, SaveCheckpoint
from gact.replication.messages.blocks import Certificates, Proposal
from gact.replication.messages.clients import Submit
from gact.replication.records import RecoveredState
from gact.replication.shared import SharedWork
from gact.spec.guard import GuardSpec
from gact.state.commands import build_request_statement
from gact.storage.memory import MemoryDirectory
from gact.storage.store import NodeStore
from tests.support.scripted_network import ScriptedNetwork, list_destinations

NODE_COUNT = 4
SECOND_TWIN = 4
INSTANCES = range(5)
"""Instances 0 to 3 are the nodes with those ids. SECOND_TWIN has the Byzantine node's key too."""

LATENCY_US = 10_000


class ViolationError(Exception):
    """The first argument is the property: "agreement", "durability" or "recovery"."""


@dataclass(frozen=True)
class Setup:
    byzantine_view: int  # the first view that the Byzantine node leads, 1 to 3; 0: none of these
    stale_qc_round: int | None = None  # makes the second twin a `StaleLogic`
    protocol: str = "jolteon"


@dataclass(frozen=True)
class Phase:
    duration_ms: int
    isolated: tuple[int, ...] = ()  # these instances reach each other and no other
    is_delaying: bool = False  # the partition holds messages until it ends, instead of dropping
    parameters: tuple[tuple[int, str, object], ...] = ()  # (instance, field, value)
    # (instance, disk status), at the start. "forgotten" is an empty disk that counts as intact.
    restarts: tuple[tuple[int, str], ...] = ()
    starts_epoch: bool = False  # the operator stops every node and runs `cluster recover`


class OverridingLogic(CorrectLogic):
    """Runs the real baseline controller, then replaces its output with unchecked values."""

    def __init__(self, shared, policy, overrides):
        super().__init__(shared, policy)
        self._overrides = overrides

    def evaluate_guard(self, *arguments):
        state, parameters = super().evaluate_guard(*arguments)
        return state, replace(parameters, **self._overrides)


class StaleLogic(OverridingLogic):
    """Ignores other leaders' QCs above `qc_round`, so that it proposes a fork after a TC."""

    def __init__(self, shared, policy, overrides, qc_round):
        super().__init__(copy(shared), policy, overrides)
        self._qc_round = qc_round
        verifier = self.shared.verifier = copy(shared.verifier)
        verifier.merge_certificates = lambda candidates: verifier.get_entry(candidates[-1])

    def step(self, state, event, environment):
        safety = replace(state.replica.safety, locked_round=0)
        state = replace(state, replica=replace(state.replica, safety=safety))
        rounds.adopt_entry = self._adopt_entry
        try:
            return super().step(state, event, environment)
        finally:
            rounds.adopt_entry = adopt_entry

    def _adopt_entry(self, replica, entry):
        qc, tc = entry.high_qc, entry.certificates.entry_tc
        if tc is None:
            block = replica.tree.find_block(qc.block_digest)
            is_own = block and block.header.proposer == replica.environment.node_id
            if qc.round <= self._qc_round or is_own:
                adopt_entry(replica, entry)
        elif tc.round >= replica.entry.round:
            certificates = Certificates(replica.entry.high_qc, tc)
            adopt_entry(replica, self.shared.verifier.get_entry(certificates))


@cache
def get_fixtures(protocol="jolteon"):
    """Return the network, the policy, and one signed request for each of 3 sessions."""
    network = ScriptedNetwork(
        NODE_COUNT,
        session_count=3,
        snapshot_interval_block_count=3,
        has_leader_reputation=True,
        protocol=protocol,
    )
    requests = [network.build_request(session) for session in range(3)]
    return network, build_policy(GuardSpec(), network.config), requests


def get_byzantine_node(setup):
    leaders = [get_fixtures()[0].get_leader(view) for view in (1, 2, 3)]
    return [*(set(range(NODE_COUNT)) - set(leaders)), *leaders][setup.byzantine_view]


def apply_disk_effect(store, effect):
    if type(effect) is effects.Persist:
        store.append(effect.record)
        if effect.sync:
            store.sync()
    elif type(effect) is SaveCheckpoint:
        store.save_checkpoint(effect.checkpoint, effect.safety)
    elif type(effect) is effects.MarkRejoined:
        store.mark_rejoined()


class TwinsCluster:
    """Checks agreement after every event. `coverage` counts the cases that the run reached."""

    def __init__(self, setup, shared):
        self._setup, self._shared = setup, shared
        self._network, self._policy, self._requests = get_fixtures(setup.protocol)
        self._byzantine = get_byzantine_node(setup)
        self._node_ids = [*range(NODE_COUNT), self._byzantine]
        self._correct = [node for node in range(NODE_COUNT) if node != self._byzantine]
        self._directories = [MemoryDirectory() for _ in INSTANCES]
        self._initial = RecoveredState()
        self._overrides = [{} for _ in INSTANCES]
        self._nodes, self._stores = {}, {}
        self._phase = Phase(0)
        self._now_us = 0
        self._queue, self._held, self._order = [], [], count()
        self._commits, self._proposals = {}, {}  # by height; by round
        self._headers = {}  # by digest
        self._acknowledged = []  # the headers that any instance committed in this epoch
        self.coverage = Counter()

    def run_phase(self, phase):
        self._begin_phase(phase)
        end_us = self._now_us + 1000 * phase.duration_ms
        while self._run_event(end_us):
            pass
        self._now_us = end_us

    def check_recovery(self, deadline_us):
        """Heal the network, restore the baseline and stop the twins, so that every vote is needed.

        Return the time until each correct node has committed a request that is submitted now.
        A lost disk cannot rejoin without the twins, so the operator recovers the cluster.
        """
        replicas = [self._nodes[node].state.replica for node in self._correct if self._nodes]
        self._begin_phase(Phase(0, starts_epoch=any(r.restart.has_lost_disk for r in replicas)))
        del self._nodes[self._byzantine], self._nodes[SECOND_TWIN]
        start_us = resend_us = self._now_us
        for node in self._correct:
            while not self._nodes[node].state.replica.tree.committed.heads[2].sequence:
                if self._now_us >= resend_us:  # a node refuses requests while it catches up
                    resend_us += 2_000_000
                    for destination in self._correct:
                        self._submit_request(destination, self._requests[2])
                if not self._run_event(start_us + deadline_us):
                    raise ViolationError("recovery", f"node {node}, deadline_us={deadline_us}")
        return self._now_us - start_us

    def _begin_phase(self, phase):
        self._phase = phase
        for overrides in self._overrides:
            overrides.clear()
        for instance, field, value in phase.parameters:
            self._overrides[instance][field] = value
        if not self._nodes:
            for instance in INSTANCES:
                self._start_instance(instance, None)
            self._submit_twin_requests()
        if phase.starts_epoch:
            self._start_epoch()
        for instance, status in phase.restarts:
            if status != "intact":
                self._directories[instance] = MemoryDirectory()
            if status == "forgotten":
                NodeStore(self._directories[instance]).initialize(self._initial)
            self._directories[instance].lose_power()
            self._start_instance(instance, b"%d" % next(self._order))
        held, self._held = self._held, []
        for delivery in held:
            self._enqueue_message(*delivery)

    def _submit_twin_requests(self):
        """Different payloads make the twins' blocks differ."""
        self._submit_request(self._byzantine, self._requests[0])
        self._submit_request(SECOND_TWIN, self._requests[1])

    def _start_epoch(self):
        """The Byzantine disk shows nothing, and the keys stay, which helps only the twins.

        No connection spans two epochs, so the Byzantine node replays the messages in flight.
        """
        self._queue = [(*item[:2], SECOND_TWIN, *item[3:]) for item in self._queue]
        blocks, intact_count = SurvivingBlocks(self._shared), 0
        blocks.add_disk(self._initial)
        for node in self._correct:
            self._directories[node].lose_power()
            blocks.add_disk(state := NodeStore(self._directories[node]).recover())
            intact_count += state.status == "intact"
        kept = blocks.execute_highest_chain()
        self._check_kept_chain(kept.tip.block.header, intact_count)
        config, scheme = self._shared.config, self._network.scheme
        config = replace(config, cluster_id=hash_fields("epoch", config.cluster_id))
        self._shared = SharedWork(config, scheme)
        signers = [scheme.get_signer(node) for node in range(NODE_COUNT)]
        checkpoint = build_epoch_checkpoint(kept, self._shared, signers)
        self._initial = build_initial_state(checkpoint)
        self._headers[checkpoint.offer.certified_header.digest] = checkpoint.offer.certified_header
        self._requests = [self._sign_request(request) for request in self._requests]
        self._commits, self._proposals, self._acknowledged = {}, {}, []
        for instance in INSTANCES:
            self._directories[instance] = MemoryDirectory()
            NodeStore(self._directories[instance]).initialize(self._initial)
            self._start_instance(instance, b"%d" % next(self._order))
        self.coverage["epoch"] = 1

    def _check_kept_chain(self, header, intact_count):
        kept_digests = set()
        while header is not None:
            kept_digests.add(header.digest)
            header = self._headers.get(header.parent_qc.block_digest)
        if lost := [item.height for item in self._acknowledged if item.digest not in kept_digests]:
            self.coverage["announced_loss"] = 1
            # With the Byzantine disk counted as intact, `cluster recover` would report no risk.
            config = self._shared.config
            if count_guaranteed_copies(config, intact_count + 1) > config.f:
                raise ViolationError("durability", f"recovery lost the blocks at heights {lost}")

    def _sign_request(self, request):
        signer = self._network.scheme.get_signer(NODE_COUNT + request.session)
        statement = build_request_statement(self._shared.config.cluster_id, request.digest)
        return replace(request, signature=signer.sign(statement))

    def _start_instance(self, instance, nonce):
        node_id = self._node_ids[instance]
        store = self._stores[instance] = NodeStore(self._directories[instance])
        if nonce is None:
            store.initialize()
        recovered = RecoveredState() if nonce is None else store.recover()
        arguments = (self._shared, self._policy, self._overrides[instance])
        if instance == SECOND_TWIN and self._setup.stale_qc_round is not None:
            logic = StaleLogic(*arguments, self._setup.stale_qc_round)
        else:
            logic = OverridingLogic(*arguments)
        signer = self._network.scheme.get_signer(node_id)
        node = self._nodes[instance] = Node(node_id, logic, signer)
        node.environment[HAS_SHARED_KEY] = int(node_id == self._byzantine)
        self._perform_effects(instance, node.start(self._now_us, recovered, nonce))

    def _submit_request(self, instance, request):
        submit, address = Submit((request,), 0, 0, 0), NODE_COUNT + request.session
        output = self._nodes[instance].handle_message(self._now_us, address, submit)
        self._perform_effects(instance, output)

    def _enqueue_message(self, sender, destination, message):
        arrival_us = self._now_us + LATENCY_US
        heapq.heappush(self._queue, (arrival_us, next(self._order), sender, destination, message))

    def _run_event(self, end_us):
        """Run the next event before `end_us`; return whether there was one."""
        timer_us, instance = min([(node.deadline_us, key) for key, node in self._nodes.items()])
        if self._queue and self._queue[0][0] < min(timer_us + 1, end_us):
            self._now_us, _, sender, instance, message = heapq.heappop(self._queue)
            if (sender in self._phase.isolated) != (instance in self._phase.isolated):
                if self._phase.is_delaying:
                    self._held.append((sender, instance, message))
            elif (node := self._nodes.get(instance)) is not None:
                output = node.handle_message(self._now_us, self._node_ids[sender], message)
                self._perform_effects(instance, output)
        elif timer_us < end_us:
            self._now_us = max(self._now_us, timer_us)
            self._perform_effects(instance, self._nodes[instance].handle_timer(self._now_us))
        else:
            return False
        return True

    def _perform_effects(self, instance, output):
        for effect in output:
            if isinstance(effect, Transmission):
                for node in list_destinations(effect, self._node_ids[instance], NODE_COUNT):
                    if node < NODE_COUNT:
                        self._enqueue_message(instance, node, effect.message)
                    if node == self._byzantine:
                        self._enqueue_message(instance, SECOND_TWIN, effect.message)
                continue
            apply_disk_effect(self._stores[instance], effect)
            if type(effect) is effects.Persist and type(effect.record) is Proposal:
                self._headers[effect.record.header.digest] = effect.record.header
            elif type(effect) is Commit:
                self._acknowledged.append(effect.proposal.header)
            if instance in self._correct:
                self._check_effect(instance, effect)

    def _check_effect(self, node, effect):
        if type(effect) is Decision:
            self.coverage["advised_leader"] |= effect.observation.is_leader_advised
            self.coverage["forced_timeout"] |= effect.observation.is_timeout_forced
        elif type(effect) is effects.Persist and type(effect.record) is Proposal:
            header = effect.record.header
            first_digest = self._proposals.setdefault(header.round, header.digest)
            self.coverage["equivocation"] |= first_digest != header.digest
        elif type(effect) is Commit:
            header = effect.proposal.header
            commit = (header.digest, effect.execution)
            if self._commits.setdefault(header.height, commit) != commit:
                raise ViolationError("agreement", f"node {node} forked at height {header.height}")
        elif type(effect) is effects.TraceEvent:
            self.coverage[effect.kind] = 1
            if effect.kind == "node_banned" and effect.value != self._byzantine:
                raise ViolationError("recovery", f"node {node} banned correct node {effect.value}")
            if effect.kind == "commit_conflict":
                raise ViolationError("agreement", f"node {node} holds a conflicting commit proof")
            if effect.kind == "stopped":
                raise ViolationError("recovery", f"node {node} has stopped")
