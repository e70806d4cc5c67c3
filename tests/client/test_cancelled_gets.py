"""See journal/bug-cancelled-gets-starve-small-gets.md."""

from concurrent.futures import Future

from gact.client.pending_command import PendingCommand
from gact.replication.messages.clients import ReadResults, ResultNotice
from tests.support.client_network import ClientNetwork, add_command
from tests.support.limited_network import LimitedNetwork

TASK_COUNT = 8
SMALL_GET_COUNT = 12
TIMEOUT_S = 60  # the client's default
STEPS_PER_S = 10


def run_small_gets(cancel_after_s):
    """Return the small gets' values, or None for each that is pending after `TIMEOUT_S`."""
    network = LimitedNetwork(4, client_bytes_per_s=500_000)
    queue = network.attach_session(0)
    queue.attach_connections(network.links)
    network.execute_command(queue, b"small", b"value")
    network.execute_command(queue, b"large", bytes(1_000_000))
    values = []

    def get_value(key, timeout_s):
        command = PendingCommand(key, None, Future())
        queue.add_command(command)
        deadline_us = network.now_us + timeout_s * 1e6
        while not command.future.done() and network.now_us < deadline_us:
            yield
        if command.future.cancel():
            queue.withdraw_command(command)
            return None
        return command.future.result()

    def poll_large_value(delay_steps):
        yield from range(delay_steps)
        while True:
            yield from get_value(b"large", cancel_after_s)

    def record_small_value(delay_s):
        yield from range(delay_s * STEPS_PER_S)
        values.append((yield from get_value(b"small", TIMEOUT_S)))

    tasks = [poll_large_value(index) for index in range(TASK_COUNT)]
    tasks += [record_small_value(2 + 2 * index) for index in range(SMALL_GET_COUNT)]
    while len(values) < SMALL_GET_COUNT:
        for task in tasks:
            next(task, None)
        network.run_for(1 / STEPS_PER_S)
    return values


def test_small_gets_are_answered_while_large_gets_are_awaited():
    assert run_small_gets(cancel_after_s=float("inf")) == [b"value"] * SMALL_GET_COUNT


def test_small_gets_are_answered_while_large_gets_are_repeatedly_cancelled():
    assert run_small_gets(cancel_after_s=1) == [b"value"] * SMALL_GET_COUNT


def test_false_notices_repeat_a_get_at_most_three_times_and_it_sees_the_earlier_put():
    network = ClientNetwork()
    queue = network.attach_queue()
    network.execute_command(queue, b"k", b"old")
    network.drop_messages(lambda *delivery: type(delivery[2]) is ReadResults)
    cancelled = [add_command(queue, b"other") for _ in range(8)]
    network.run_for(0.1)
    assert all(get.cancel() for get in cancelled)
    put, get = add_command(queue, b"k", b"new"), add_command(queue, b"k")
    for _ in range(80):
        network.deliver(3, 4, ResultNotice(0, 1, 1 << 62, 1 << 20, is_sent=True))
        network.run_for(0.1)
    assert put.done() and network.list_committed_commands().count((b"k", None)) == 1 + 3
    network.drop_messages(lambda *delivery: False)
    network.run_until(get.done)
    assert get.result() == b"new"
