"""The simulator shares states between nodes, so a step must not depend on or change their past."""

from collections import defaultdict
from copy import copy

from gact.node.step import CorrectLogic
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.payloads import PayloadResponse, Piece
from gact.replication.messages.restart import RestartAnswer
from gact.replication.messages.rounds import Timeout
from gact.replication.messages.sync import ChunkResponse, SyncResponse
from gact.replication.replica import Replica, ReplicaState
from tests.support.scripted_network import Disk, ScriptedNetwork


def copy_scope(scope):
    result = copy(scope)
    result.registers = scope.registers.copy()
    result.tables = defaultdict(dict, {key: item.copy() for key, item in scope.tables.items()})
    result.children = {routine: copy_scope(child) for routine, child in scope.children.items()}
    return result


def list_contents(scope):
    return scope.state, scope.registers.copy(), [*map(list_contents, scope.children.values())]


def copy_environment(environment):
    """Copy the runtime's containers, and share the values in them, which must be immutable."""
    result = copy(environment)
    result.scope = copy_scope(environment.scope)
    result._slots = environment._slots.copy()
    return result


def test_each_step_gives_the_same_result_when_repeated_after_all_later_ones():
    steps = []

    class RecordingLogic(CorrectLogic):
        def step(self, state, event, environment):
            arguments = (state, event, copy_environment(environment))
            state, effects = super().step(state, event, environment)
            steps.append((arguments, (state, list(effects)), list_contents(environment.scope)))
            return state, effects

    network = ScriptedNetwork(
        7, snapshot_interval_block_count=4, direct_broadcast_bytes=0, egress_bytes_per_s=400_000
    )
    policy = network.logics[0].policy
    network.logics = [RecordingLogic(network.shared, policy)] * 7
    network.drop_messages(lambda _, node, message: node == 1 and type(message) in (Proposal, Piece))
    network.stop_node(0)
    for node in range(1, 7):
        network.start_node(node, is_new=True)
    for _ in range(5):
        network.submit_requests(
            network.build_request(value=bytes(100_000)), network.build_request(value=None)
        )
        network.run_until_commits(8)
    network.disks[0] = Disk("empty")
    network.start_node(0)
    network.run_until(lambda: network.list_trace_events("rejoined", 0))
    assert {type(arguments[1]) for arguments, _, _ in steps} >= {
        Timeout,
        PayloadResponse,
        SyncResponse,
        ChunkResponse,
        RestartAnswer,
    }
    logic = CorrectLogic(network.shared, policy)
    for arguments, expected, expected_registers in reversed(steps):
        assert logic.step(*arguments) == expected
        assert list_contents(arguments[2].scope) == expected_registers


def test_working_copy_ends_with_the_fields_of_the_state_in_their_order():
    names = ReplicaState.__struct_fields__
    assert Replica.__struct_fields__[-len(names) :] == names
