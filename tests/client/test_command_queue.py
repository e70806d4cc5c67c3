import pytest

from gact.client.session import SessionConflictError
from gact.core.config import MAX_RESULT_BYTES
from gact.replication.messages.clients import ReadResults, Submit
from tests.support.client_network import ClientNetwork, add_command, build_initial_get


def list_committed_puts(network):
    return [item for item in network.list_committed_commands() if item[1] is not None]


def test_batched_commands_run_in_order():
    network = ClientNetwork()
    queue = network.attach_queue()
    network.execute_command(queue, b"k")
    values = [None, b"1", None, b"", None]
    futures = [add_command(queue, b"k", value) for value in values]
    network.run_until(futures[-1].done)
    assert [future.result(0) for future in futures] == [None, None, b"1", None, b""]
    assert len(network.list_committed_requests()) == 2


@pytest.mark.parametrize("takeover_delay_s", [0, 0.1, 0.39, 0.5, 0.79, 0.9, 5])
def test_new_owner_commits_an_identical_command_exactly_once(takeover_delay_s):
    network = ClientNetwork()
    old_queue = network.attach_queue(owner_nonce=1)
    network.execute_command(old_queue, b"k", b"v")
    add_command(old_queue, b"k", b"v")
    network.run_for(takeover_delay_s)
    network.execute_command(network.attach_queue(owner_nonce=2), b"k", b"v")
    network.run_for(10)
    owners = [request.owner_nonce for request in network.list_committed_requests()]
    assert owners in ([1, 1, 2, 2], [1, 1, 1, 2, 2])
    old_puts = [(b"k", b"v")] * (owners.count(1) - 1)
    expected = [build_initial_get(1), *old_puts, build_initial_get(2), (b"k", b"v")]
    assert network.list_committed_commands() == expected


def test_concurrent_owner_is_an_error_and_not_a_duplicate():
    network = ClientNetwork()
    first_queue = network.attach_queue(owner_nonce=1)
    network.execute_command(first_queue, b"a", b"1")
    add_command(first_queue, b"b", b"2")
    network.run_for(0.5)
    network.execute_command(network.attach_queue(owner_nonce=2), b"c", b"3")
    network.run_for(1)  # followers commit one round after the leader
    network.attach_logic(first_queue, [0])
    with pytest.raises(SessionConflictError, match="another process committed request 5"):
        network.run_for(10)
    first_commands = [build_initial_get(1), (b"a", b"1"), (b"b", b"2")]
    second_commands = [build_initial_get(2), (b"c", b"3")]
    assert network.list_committed_commands() == first_commands + second_commands


def test_first_put_is_not_repeated_after_another_owner_extends_it():
    network = ClientNetwork()
    first_queue = network.attach_queue(owner_nonce=1)
    put = add_command(first_queue, b"k", b"old")
    network.run_until(
        lambda: any(item.commands.values for x in network.list_sent(Submit) for item in x.requests)
    )
    second_queue = network.attach_queue(owner_nonce=2)
    network.submit_requests(*first_queue._sessions.requests)
    network.run_until(lambda: list_committed_puts(network))
    network.execute_command(second_queue, b"k", b"new")
    network.run_for(1)  # followers commit one round after the leader
    network.attach_logic(first_queue, [0])
    with pytest.raises(SessionConflictError):
        network.run_for(10)
    assert not put.done()
    assert list_committed_puts(network) == [(b"k", b"old"), (b"k", b"new")]


def test_gets_beyond_the_result_size_limit_are_repeated():
    network = ClientNetwork()
    queue, value = network.attach_queue(), bytes(range(256)) * 4096
    network.execute_command(queue, b"k", value)
    get_count = MAX_RESULT_BYTES // len(value) + 2
    futures = [add_command(queue, b"k") for _ in range(get_count)]
    network.run_until(futures[-1].done)
    assert all(future.result(0) == value for future in futures)
    assert [request.command_count for request in network.list_committed_requests()] == [
        1,
        1,
        get_count,
        2,
    ]


def test_get_is_repeated_when_no_node_returns_its_result():
    network = ClientNetwork()
    queue = network.attach_queue()
    network.drop_messages(lambda sender, destination, message: isinstance(message, ReadResults))
    add_command(queue, b"k", b"v")
    future = add_command(queue, b"k")
    network.run_until(lambda: len(network.list_committed_requests()) == 3)
    network.drop_messages(lambda *delivery: False)
    network.run_until(future.done)
    assert future.result() == b"v"
    expected = [build_initial_get(1), (b"k", b"v"), (b"k", None), (b"k", None)]
    assert network.list_committed_commands() == expected
