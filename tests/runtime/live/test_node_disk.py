import threading
from unittest.mock import Mock

from gact.core.effects import Persist, SaveCounters
from gact.faults.conditions import FaultConditions
from gact.replication.messages.blocks import Proposal
from gact.runtime.live import disk as disk_module
from gact.storage.memory import MemoryDirectory
from gact.storage.store import NodeStore
from gact.transport.packets import encode_packet
from tests.support.scripted_network import ScriptedNetwork
from tests.transport.support import run_in_event_loop, wait_until


@run_in_event_loop
async def test_sync_blocks_the_event_loop_only_if_nothing_else_is_pending(monkeypatch):
    monkeypatch.setattr(disk_module, "time", Mock(monotonic_ns=lambda: 0))
    store, may_block, may_finish, was_blocking = Mock(), Mock(), threading.Event(), []
    event_loop_thread = threading.get_ident()
    store.sync.side_effect = lambda: was_blocking.append(threading.get_ident() == event_loop_thread)
    store.sync_signing_record.side_effect = lambda: may_finish.wait(30)
    disk = disk_module.NodeDisk(
        0,
        store,
        Mock(),
        checkpoint_delay_s=0,
        get_conditions=FaultConditions,
        on_error=Mock(),
        may_block=may_block,
    )

    def start_sync(has_pending_output):
        may_block.return_value, on_synced = not has_pending_output, Mock()
        assert disk.perform_effect(Persist("record", sync=True), on_synced)
        return wait_until(lambda: on_synced.called)

    await start_sync(has_pending_output=False)
    await start_sync(has_pending_output=True)
    disk.perform_effect(SaveCounters(()), Mock())
    await wait_until(lambda: store.sync_signing_record.called)
    synced = start_sync(has_pending_output=False)
    may_finish.set()
    await synced
    assert was_blocking == [True, False, False]


@run_in_event_loop
async def test_only_the_received_proposal_is_logged_with_the_received_bytes():
    network, directory = ScriptedNetwork(), MemoryDirectory()
    NodeStore(directory).initialize()
    store = Mock(wraps=NodeStore(directory))
    store.recover()
    network.submit_requests(network.build_request())
    network.run_to_round(3)
    received, other = network.list_sent(Proposal)[:2]
    disk = disk_module.NodeDisk(
        0, store, Mock(), checkpoint_delay_s=0, get_conditions=FaultConditions, on_error=Mock()
    )
    disk.received_proposal = encode_packet(received)
    for proposal in (other, received):
        disk.perform_effect(Persist(proposal, sync=False), Mock())
    store.sync()
    assert [call.args for call in store.append.mock_calls] == [(other,)]
    assert received.requests and NodeStore(directory).recover().records == (other, received)
