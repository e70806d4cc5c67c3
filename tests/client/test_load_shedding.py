"""Calls that arrive faster than they commit do not all time out."""

from concurrent.futures import Future

from gact.client.pending_command import PendingCommand
from tests.support.client_network import ClientNetwork


class OpenLoopClient:
    """Puts ascending keys, and withdraws each call at its timeout as `AsyncClient` does."""

    def __init__(self, network, timeout_s):
        self.network, self.queue, self.timeout_us = (
            network,
            network.attach_queue(),
            timeout_s * 10**6,
        )
        self.open_commands, self.withdrawn_keys, self.call_count = [], set(), 0

    def offer_puts(self, duration_s, rate_per_s):
        """Return the number of answered calls."""
        answered_count = 0
        for _ in range(10 * duration_s):
            for _ in range(rate_per_s // 10):
                self.call_count += 1
                key, deadline_us = (
                    self.call_count.to_bytes(4),
                    self.network.now_us + self.timeout_us,
                )
                self.open_commands.append(PendingCommand(key, bytes(1000), Future(), deadline_us))
                self.queue.add_command(self.open_commands[-1])
            self.network.run_for(0.1)
            commands, self.open_commands = self.open_commands, []
            for command in commands:
                if command.future.done() and command.future.exception():
                    assert self.queue.withdraw_command(command)
                    self.withdrawn_keys.add(command.key)
                elif command.future.done():
                    assert not self.open_commands  # no earlier put is still undecided
                    answered_count += 1
                elif self.network.now_us < command.deadline_us:
                    self.open_commands.append(command)
                elif command.future.cancel() and self.queue.withdraw_command(command):
                    self.withdrawn_keys.add(command.key)
        return answered_count


def test_overloaded_session_keeps_getting_answers_in_order():
    network = ClientNetwork()
    network.set_parameters(window_bytes=70_000)  # about 160 puts per second
    client = OpenLoopClient(network, timeout_s=3)
    assert min(client.offer_puts(15, rate_per_s=500) for _ in range(4)) > 100
    client.offer_puts(15, rate_per_s=0)
    keys = [key for key, value in network.list_committed_commands() if value]
    assert keys == sorted(set(keys))
    assert len(keys) + len(client.withdrawn_keys) == client.call_count
    assert client.withdrawn_keys.isdisjoint(keys)


def test_every_call_is_answered_soon_after_an_outage_that_outlasts_the_timeout():
    network = ClientNetwork()
    client = OpenLoopClient(network, timeout_s=2)
    client.offer_puts(5, rate_per_s=300)
    network.drop_messages(lambda sender, destination, _: 4 in (sender, destination))
    client.offer_puts(8, rate_per_s=300)
    network.drop_messages(lambda *delivery: False)
    client.offer_puts(10, rate_per_s=300)
    assert client.offer_puts(8, rate_per_s=300) == 8 * 300


def test_burst_is_answered_after_an_outage_under_a_light_continuous_load():
    network = ClientNetwork()
    client = OpenLoopClient(network, timeout_s=4)
    network.execute_command(client.queue, b"k", b"0")
    network.drop_messages(lambda sender, destination, _: 4 in (sender, destination))
    client.offer_puts(6, rate_per_s=10)
    network.drop_messages(lambda *delivery: False)
    client.offer_puts(8, rate_per_s=10)
    assert client.offer_puts(1, rate_per_s=900) + client.offer_puts(1, rate_per_s=0) >= 900


def test_every_call_is_answered_soon_after_the_commit_rate_recovers():
    network = ClientNetwork()
    network.set_parameters(window_bytes=70_000)
    client = OpenLoopClient(network, timeout_s=3)
    client.offer_puts(20, rate_per_s=500)
    assert client.withdrawn_keys
    network.set_parameters(window_bytes=1 << 20)
    client.offer_puts(10, rate_per_s=500)
    expected_count = len(client.open_commands) + 8 * 500
    assert client.offer_puts(8, rate_per_s=500) + client.offer_puts(3, 0) == expected_count


def test_periodic_bursts_get_answers_at_40_percent_of_the_commit_rate_and_all_once_it_recovers():
    network = ClientNetwork()
    network.set_parameters(window_bytes=70_000)  # about 160 puts per second
    client = OpenLoopClient(network, timeout_s=3)
    counts = [
        client.offer_puts(1, rate_per_s=1500) + client.offer_puts(3, rate_per_s=10)
        for _ in range(12)
    ]
    assert sum(counts[3:]) > 0.4 * 160 * 4 * len(counts[3:]) and min(counts[3:]) > 0
    network.set_parameters(window_bytes=4 << 20)
    client.offer_puts(4, rate_per_s=0)
    assert client.offer_puts(1, rate_per_s=900) + client.offer_puts(3, rate_per_s=0) == 900
