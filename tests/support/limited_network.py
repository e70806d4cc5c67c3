"""A `ClientNetwork` whose links have rates that no member knows, shared as by TCP connections."""

from collections import Counter, deque

from msgspec.msgpack import encode

from gact.client.command_queue import CommandQueue
from gact.core.environment import NEVER
from gact.deferred import encode_deferred
from tests.support.client_network import ClientNetwork

TICK_US = 5_000
FRAME_BYTES = 100


class _Links:
    """Each connection is a queue, and gets an equal part of the links at both of its ends."""

    def __init__(self, network, rates):
        self.deadline_us = NEVER
        self.sent_bytes, self.received_bytes = Counter(), Counter()
        self._network, self.rates, self._queues = network, rates, {}

    def queue_message(self, sender, destination, message):
        size_bytes = FRAME_BYTES + len(encode(message, enc_hook=encode_deferred))
        self.sent_bytes[sender] += size_bytes
        self.received_bytes[destination] += size_bytes
        if sender not in self.rates and destination not in self.rates:
            return [message]
        self._queues.setdefault((sender, destination), deque()).append([size_bytes, message])
        self.deadline_us = min(self.deadline_us, self._network.now_us + TICK_US)
        return []

    def measure_transfers(self, session, node):
        address = self._network.config.node_count + session
        outgoing, incoming = (self._queues.get(pair) for pair in ((address, node), (node, address)))
        return sum(item[0] for item in outgoing or ()), incoming[0][0] if incoming else 0

    def has_connection(self, session, node):
        return node in self._network.nodes

    def abort_connection(self, session, node):
        address = self._network.config.node_count + session
        for sender, destination in (address, node), (node, address):
            unsent_bytes = sum(item[0] for item in self._queues.pop((sender, destination), ()))
            self.sent_bytes[sender] -= unsent_bytes
            self.received_bytes[destination] -= unsent_bytes

    def handle_timer(self, now_us):
        senders, receivers = (Counter(pair[end] for pair in self._queues) for end in (0, 1))
        arrivals = []
        for (sender, destination), queue in list(self._queues.items()):
            shares = [(sender, senders), (destination, receivers)]
            rate = min(self.rates[end] / counts[end] for end, counts in shares if end in self.rates)
            rate = self.rates.get((sender, destination), rate)  # of this connection alone
            queue[0][0] -= rate * TICK_US / 1e6
            while queue and queue[0][0] <= 0:
                remaining_bytes, message = queue.popleft()
                arrivals.append((sender, destination, message))
                if queue:
                    queue[0][0] += remaining_bytes
            if not queue:
                del self._queues[sender, destination]
        self.deadline_us = now_us + TICK_US if self._queues else NEVER
        for sender, destination, message in arrivals:
            if destination in self._network.nodes:
                self._network.deliver(sender, destination, message)
        return []


class LimitedNetwork(ClientNetwork):
    def __init__(self, node_count, node_bytes_per_s=None, client_bytes_per_s=None, **settings):
        super().__init__(node_count, **{"session_count": 16, **settings})
        addresses = range(node_count + self.config.session_count)
        rates = [node_bytes_per_s] * node_count + [client_bytes_per_s] * self.config.session_count
        self.links = _Links(self, {item: rates[item] for item in addresses if rates[item]})
        self.intercept = self.links.queue_message
        self.disks += [None] * (self.config.session_count + 1)
        self.nodes[len(addresses)] = self.links

    def attach_session(self, session):
        signer = self.scheme.get_signer(self.config.node_count + session)
        queue = CommandQueue(self.shared, session, signer, 1)
        self.attach_logic(queue, [session])
        return queue
