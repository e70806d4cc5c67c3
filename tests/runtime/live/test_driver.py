"""The order of a live node's I/O, with a scripted node and mocks for the files and sockets."""

import asyncio
import threading
import time
from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from gact.core.effects import (
    Broadcast,
    ExitProcess,
    Multicast,
    Persist,
    SaveConflict,
    SaveCounters,
    Send,
    TraceEvent,
)
from gact.core.environment import NEVER
from gact.faults.conditions import FaultConditions
from gact.node.interface import NodeStatus
from gact.replication.effects import SaveCheckpoint
from gact.replication.messages.restart import RestartQuery
from gact.replication.messages.rounds import Vote
from gact.replication.records import RecoveredState
from gact.runtime.live.conflicts import ConflictError
from gact.runtime.live.disk import NodeDisk
from gact.runtime.live.driver import NodeDriver
from gact.runtime.replay.recording import InputRecorder
from gact.storage.files import StorageError
from gact.transport.clock import Clock
from gact.transport.packets import encode_packet
from tests.transport.support import run_in_event_loop, wait_until

NODE_COUNT = 20
QUERY = RestartQuery(b"nonce")
VOTE = Vote(1, bytes(32), -1, b"share", b"signature")
SYNCED_VOTE = [Persist("record", sync=True), Send(1, VOTE)]


class ScriptedProcess:
    def __init__(self, run_directory, stops_on_conflict=False, data_path=None):
        self.io, self.conditions = Mock(), FaultConditions()
        self.io.journal.record_sent = lambda node, time_us, message: (
            message == VOTE and self.io.journal.record_vote()
        )
        self.node = Mock(deadline_us=NEVER, start=lambda *_: [])
        self.node.get_status.return_value = NodeStatus(1, 0, 0, "baseline", True)
        self.disk = NodeDisk(
            0,
            self.io.store,
            self.io.journal,
            checkpoint_delay_s=0,
            get_conditions=lambda: self.conditions,
            on_error=lambda error: self.driver.stop(error),
            data_path=data_path,
        )
        self.driver = NodeDriver(
            0,
            NODE_COUNT,
            self.node,
            clock=Clock(time.time_ns()),
            disk=self.disk,
            journal=self.io.journal,
            inputs=InputRecorder(run_directory, 0, Mock(), self.io.journal.record_input),
            publish_status=Mock(),
            stops_on_conflict=stops_on_conflict,
        )
        self.transport = Mock(send_packet=self.io.send_packet)
        self.transport.scheduler.has_priority_jobs.return_value = False
        self.driver.start(self.transport, Mock(), RecoveredState(), None)
        self.io.reset_mock()

    def deliver_event(self, effects):
        self.node.handle_message.return_value = effects
        packet = encode_packet(QUERY)
        self.driver.receive_packet(1, packet)
        return packet

    def list_calls(self):
        return [name for name, _, _ in self.io.mock_calls]

    def list_sent_messages(self):
        return [call.args[1].message for call in self.io.send_packet.mock_calls]


@run_in_event_loop
async def test_vote_leaves_after_the_trace_and_the_log_are_synced(tmp_path):
    process = ScriptedProcess(tmp_path)
    received = process.deliver_event(
        [Multicast((2,), QUERY), *SYNCED_VOTE, TraceEvent("view_change", 1)]
    )
    await wait_until(lambda: VOTE in process.list_sent_messages())
    assert process.list_calls() == [
        "journal.record_trace_event",
        "journal.record_input",
        "journal.flush",
        "send_packet",
        "store.append",
        "journal.sync",
        "store.sync",
        "journal.record_sync",
        "journal.record_vote",
        "journal.flush",
        "send_packet",
    ]
    assert process.io.send_packet.mock_calls[0].args[1] is received


@run_in_event_loop
async def test_later_events_wait_for_a_running_sync(tmp_path):
    process, may_finish = ScriptedProcess(tmp_path), threading.Event()
    process.io.store.sync.side_effect = lambda: may_finish.wait(30)
    process.deliver_event(SYNCED_VOTE)
    process.deliver_event([Send(2, QUERY)])
    await wait_until(lambda: process.io.store.sync.called)
    assert process.list_sent_messages() == []
    assert process.transport.pause_reading.called and not process.transport.resume_reading.called
    may_finish.set()
    await wait_until(lambda: process.transport.resume_reading.called)
    assert process.list_sent_messages() == [VOTE, QUERY]


@run_in_event_loop
async def test_broadcast_is_encoded_once_and_synced_to_the_trace_before_it_leaves(tmp_path):
    process = ScriptedProcess(tmp_path)
    process.deliver_event([Broadcast(RestartQuery(b"own nonce"))])
    await wait_until(process.list_sent_messages)
    assert process.list_calls()[2:5] == ["journal.flush", "journal.sync", "send_packet"]
    sent = dict(call.args for call in process.io.send_packet.mock_calls)
    assert list(sent) == list(range(1, NODE_COUNT))
    assert sent[1].is_recorded and all(packet is sent[1] for packet in sent.values())


@pytest.mark.parametrize("method", ["store.append", "store.sync", "journal.flush", "journal.sync"])
@run_in_event_loop
async def test_disk_error_stops_the_node_before_its_vote(tmp_path, method):
    process = ScriptedProcess(tmp_path)
    process.io.configure_mock(**{f"{method}.side_effect": OSError("disk failure")})
    process.deliver_event(SYNCED_VOTE)
    with pytest.raises(OSError, match="disk failure"):
        await process.driver.stopped
    process.deliver_event([Send(2, QUERY)])
    assert process.list_sent_messages() == []


@run_in_event_loop
async def test_full_disk_fault_stops_the_node_before_its_vote(tmp_path):
    process = ScriptedProcess(tmp_path)
    process.conditions = Mock(full_disk_nodes={0})
    process.deliver_event(SYNCED_VOTE)
    with pytest.raises(StorageError, match="No space left"):
        await process.driver.stopped
    assert process.list_sent_messages() == []


@run_in_event_loop
async def test_slow_disk_fault_holds_the_vote_after_the_real_sync(tmp_path):
    process = ScriptedProcess(tmp_path)
    process.conditions.fsync_delay_us[0] = 3_600_000_000
    process.deliver_event(SYNCED_VOTE)
    await asyncio.to_thread(process.disk.close)  # completes after the sync's own callback
    assert process.io.store.sync.called and process.list_sent_messages() == []


@run_in_event_loop
async def test_background_checkpoint_holds_no_message_and_its_failure_stops_the_node(tmp_path):
    process = ScriptedProcess(tmp_path)
    jobs = process.io.store.begin_checkpoint.side_effect = [Mock(), Mock(side_effect=StorageError)]
    process.deliver_event([SaveCheckpoint(None, None, sync=False)] * 2 + [Send(2, QUERY)])
    assert process.list_sent_messages() == [QUERY]
    with pytest.raises(StorageError):
        await process.driver.stopped
    assert [job.called for job in jobs] == [False, True]


@run_in_event_loop
async def test_counters_hold_no_message_and_a_failed_write_stops_the_node(tmp_path):
    process = ScriptedProcess(tmp_path)
    process.io.store.sync_signing_record.side_effect = StorageError
    process.deliver_event([SaveCounters((("leader", -5),)), Send(2, QUERY)])
    assert process.list_sent_messages() == [QUERY]
    process.io.store.set_counters.assert_called_once_with((("leader", -5),))
    with pytest.raises(StorageError):
        await process.driver.stopped


@run_in_event_loop
async def test_node_connects_to_all_nodes_once_when_it_becomes_the_leader(tmp_path):
    process, connection_counts = ScriptedProcess(tmp_path), []
    for leader in (1, 0, 0):
        process.transport.reset_mock()
        process.node.get_status.return_value = NodeStatus(1, leader, 0, "baseline", True)
        process.deliver_event([TraceEvent("view_change", 1)])
        connection_counts.append(process.transport.connect_peer.call_count)
    assert connection_counts == [0, NODE_COUNT - 1, 0]


@run_in_event_loop
async def test_timer_fires_and_a_message_to_the_node_itself_is_an_input(tmp_path):
    process = ScriptedProcess(tmp_path)
    node = process.node

    def handle_timer(now_us):
        assert now_us >= node.deadline_us
        node.deadline_us = NEVER
        return [Send(0, VOTE)]

    node.deadline_us, node.handle_timer = 30_000, handle_timer
    process.deliver_event([])
    await wait_until(lambda: node.handle_message.call_count == 2)
    assert node.handle_message.call_args.args[1:] == (0, VOTE)
    assert process.list_sent_messages() == []


@pytest.mark.parametrize(
    "effect", [SaveCheckpoint("checkpoint", "safety", sync=False), SaveCounters(())]
)
@run_in_event_loop
async def test_thread_that_cannot_start_stops_the_node(tmp_path, monkeypatch, effect):
    process = ScriptedProcess(tmp_path)
    with monkeypatch.context() as patch, pytest.raises(StorageError, match="no thread"):
        patch.setattr(threading.Thread, "start", Mock(side_effect=RuntimeError("no thread")))
        process.deliver_event([effect])
        await asyncio.wait_for(process.driver.stopped, 5)


@run_in_event_loop
async def test_timer_follows_the_packets_that_await_the_next_time_slice(tmp_path):
    process, loop = ScriptedProcess(tmp_path), asyncio.get_running_loop()
    node, message_counts = process.node, []

    def handle_timer(now_us):
        node.deadline_us = NEVER
        message_counts.append(node.handle_message.call_count)
        return []

    node.deadline_us = process.driver._clock.get_time_us() + 200_000
    node.handle_timer = handle_timer
    loop.call_later(0.001, loop.call_soon, process.deliver_event, [])
    process.deliver_event([])
    threading.Event().wait(0.3)  # blocks the loop, so that both timers expire in one iteration
    await wait_until(lambda: message_counts)
    assert message_counts == [2]


@run_in_event_loop
async def test_timer_waits_for_the_priority_jobs_of_sessions(tmp_path):
    process = ScriptedProcess(tmp_path)
    node, has_priority_jobs = process.node, process.transport.scheduler.has_priority_jobs
    has_priority_jobs.side_effect = lambda: has_priority_jobs.call_count < 20

    def handle_timer(now_us):
        node.deadline_us = NEVER
        return []

    node.deadline_us, node.handle_timer = 0, handle_timer
    process.deliver_event([])
    await wait_until(lambda: node.deadline_us == NEVER)
    assert has_priority_jobs.call_count == 20


@pytest.mark.parametrize("is_standing", [True, False])
@run_in_event_loop
async def test_conflict_is_stored_before_its_notice_and_ends_only_a_standing_node(
    tmp_path, is_standing
):
    process = ScriptedProcess(tmp_path, stops_on_conflict=is_standing)
    process.deliver_event([SaveConflict("has a finding"), Send(1, QUERY)])
    await wait_until(process.list_sent_messages)
    names = [call[0] for call in process.io.mock_calls]
    assert names.index("store.save_conflict") < names.index("send_packet")
    process.deliver_event([ExitProcess()])
    assert process.driver.stopped.done() == is_standing
    if is_standing:
        with pytest.raises(ConflictError, match="node 0 has a finding"):
            process.driver.stopped.result()


@run_in_event_loop
async def test_log_is_copied_before_a_snapshot_replaces_it(tmp_path):
    (data_path := tmp_path / "data").mkdir()
    (data_path / "checkpoint").write_text("own")
    process, checkpoint = ScriptedProcess(tmp_path, data_path=data_path), Mock()
    checkpoint.offer.anchor.round, store = 7, process.io.store
    store.hold_files = nullcontext
    store.save_checkpoint = lambda *_: (data_path / "checkpoint").write_text("fetched")
    effect = SaveCheckpoint(checkpoint, None, sync=True, replaces_votes=True)
    process.deliver_event([effect, Send(1, QUERY)])
    await wait_until(process.list_sent_messages)
    assert (data_path / "checkpoint").read_text() == "fetched"
    assert (data_path / "replaced/round-7/0/checkpoint").read_text() == "own"
