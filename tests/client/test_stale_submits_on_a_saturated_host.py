from collections import deque

from gact.core.environment import NEVER
from gact.replication.messages.clients import Submit
from tests.support.client_network import LoadNetwork

NODE_COUNT, SESSION_COUNT, RATE_PER_S, DURATION_S = 4, 384, 1000, 20
SUBMIT_COST_US = 10_000  # wall time; measured on a leader with about 4% of a core
COMMAND_COUNT_WITH_FEW_RETRIES = 10_900  # committed with retry_interval_ms = 15_000


class ThrottledNode:
    """Handles one `Submit` per SUBMIT_COST_US in arrival order, and other messages at once."""

    def __init__(self, node):
        self._node, self._submits, self._ready_us = node, deque(), 0

    @property
    def deadline_us(self):
        return min(self._node.deadline_us, self._ready_us if self._submits else NEVER)

    def handle_message(self, now_us, sender, message):
        if not isinstance(message, Submit):
            return self._node.handle_message(now_us, sender, message)
        self._submits.append((sender, message))
        return []

    def handle_timer(self, now_us):
        if now_us >= self._node.deadline_us:
            return self._node.handle_timer(now_us)
        self._ready_us = now_us + SUBMIT_COST_US
        return self._node.handle_message(now_us, *self._submits.popleft())


def test_retries_cost_under_a_third_of_the_throughput_of_saturated_nodes(tmp_path):
    network = LoadNetwork(
        tmp_path, DURATION_S, NODE_COUNT, session_count=SESSION_COUNT, rate_per_s=RATE_PER_S
    )
    network.nodes |= {node: ThrottledNode(network.nodes[node]) for node in range(NODE_COUNT)}
    network.run_for(DURATION_S)
    command_count = len(network.list_committed_commands())
    assert command_count > COMMAND_COUNT_WITH_FEW_RETRIES * 2 / 3
