"""Peers share the event loop's processor time."""

import asyncio
from collections import Counter
from functools import partial
from itertools import count
from unittest.mock import Mock

import pytest

from gact.transport.scheduler import MAX_CHARGE_S, MAX_SESSION_CREDIT_S, TIME_SLICE_S, PeerScheduler
from tests.transport.support import Member, RawPeer, build_message, run_in_event_loop, wait_until

NODE_COUNT = 4


class VirtualLoop:
    def __init__(self, monkeypatch):
        self.now_s, self.callbacks, self.used_s = 0.0, [], Counter()
        monkeypatch.setattr(
            "gact.transport.scheduler.time",
            Mock(thread_time=lambda: self.now_s, monotonic=lambda: self.now_s),
        )
        loop = Mock(call_soon=self.callbacks.append)
        monkeypatch.setattr("gact.transport.scheduler.asyncio", Mock(get_running_loop=lambda: loop))
        self.scheduler = PeerScheduler(NODE_COUNT)

    def add_job(self, peer, cost_s, is_repeated=False):
        self.scheduler.add_job(peer, partial(self._run_job, peer, cost_s, is_repeated))

    def _run_job(self, peer, cost_s, is_repeated):
        self.now_s += cost_s
        self.used_s[peer] += cost_s
        if is_repeated:
            self.add_job(peer, cost_s, is_repeated)

    def run_until(self, condition):
        while not condition():
            assert len(self.callbacks) == 1
            self.callbacks.pop()()


@pytest.fixture
def loop(monkeypatch):
    return VirtualLoop(monkeypatch)


def test_backlogged_nodes_get_equal_time_and_sessions_leave_them_a_quarter(loop):
    loop.add_job(1, 0.0005, is_repeated=True)
    for peer in (2, *range(NODE_COUNT, 104)):
        loop.add_job(peer, 0.02, is_repeated=True)
    loop.run_until(lambda: loop.now_s > 20)
    # The initial credit is 1 s. Nodes get a quarter of the other 19 s.
    assert [loop.used_s.pop(1), loop.used_s.pop(2)] == pytest.approx([2.375, 2.375], abs=0.025)
    assert list(loop.used_s.values()) == pytest.approx([0.1525] * 100, abs=0.021)
    assert max(loop.used_s.values()) - min(loop.used_s.values()) < 0.021


def test_requests_that_waited_for_a_sync_precede_a_vote(loop):
    for round_count in range(1, 11):
        loop.scheduler.pause_jobs()
        loop.now_s += 0.4
        loop.used_s.pop(1, None)
        for peer in (1, *range(NODE_COUNT, 204)):
            loop.add_job(peer, 0.002)
        loop.scheduler.resume_jobs()
        assert loop.scheduler.has_priority_jobs()
        loop.run_until(lambda: 1 in loop.used_s)
        assert loop.used_s[203] == pytest.approx(0.002 * round_count)
        while loop.callbacks:
            loop.callbacks.pop()()


@pytest.mark.parametrize("poll_s", [0, 0.002, 0.1])
def test_flooding_session_delays_a_timer_by_a_bounded_time(loop, poll_s):
    loop.add_job(NODE_COUNT, 0.001, is_repeated=True)
    while loop.scheduler.has_priority_jobs():
        assert loop.now_s < 1.2 * MAX_SESSION_CREDIT_S
        loop.callbacks.pop()()
        loop.now_s += poll_s


def test_light_peer_overtakes_the_backlogged_peers_of_its_group(loop):
    for peer in range(10, 50):
        loop.add_job(peer, 0.1 + peer / 1e4, is_repeated=True)
    loop.run_until(lambda: loop.now_s > 10)
    loop.add_job(NODE_COUNT, 0.001)
    loop.callbacks.pop()()
    assert NODE_COUNT in loop.used_s


def test_expensive_job_delays_its_peer_by_a_bounded_time(loop):
    loop.add_job(1, 10)
    loop.add_job(2, 0.001, is_repeated=True)
    loop.add_job(1, 0.001)
    loop.run_until(lambda: loop.used_s[1] > 10)
    assert loop.used_s[2] == pytest.approx(MAX_CHARGE_S, abs=2 * TIME_SLICE_S)


def test_jobs_wait_only_while_paused_or_after_the_time_slice(loop):
    loop.add_job(1, 0.001)
    loop.scheduler.add_job(1, loop.scheduler.pause_jobs)
    loop.add_job(2, TIME_SLICE_S)
    loop.add_job(3, 0.001)
    assert list(loop.used_s) == [1]
    loop.scheduler.resume_jobs()
    assert list(loop.used_s) == [1, 2]
    loop.callbacks.pop()()
    assert list(loop.used_s) == [1, 2, 3] and not loop.callbacks


def test_long_job_runs_after_a_poll_and_after_the_lighter_peers_that_it_finds(loop):
    loop.add_job(1, 0.001)
    loop.scheduler.add_job(1, lambda: loop.used_s.update(long=1), is_long=True)
    loop.add_job(2, 0.001)
    for expected in ([1, 2], [1, 2, "long"]):
        loop.callbacks.pop()()
        assert list(loop.used_s) == expected


def test_exception_in_a_job_does_not_block_the_other_jobs(loop):
    loop.scheduler.pause_jobs()
    loop.scheduler.add_job(1, Mock(side_effect=ValueError))
    loop.add_job(1, 0.001)
    with pytest.raises(ValueError):
        loop.scheduler.resume_jobs()
    loop.run_until(lambda: 1 in loop.used_s)


def delay_receiver(on_packet):
    return partial(asyncio.get_running_loop().call_soon, on_packet)


@pytest.mark.parametrize("kind", ["messages", "heartbeats", "shaped messages"])
@run_in_event_loop
async def test_message_overtakes_a_flood_that_was_read_earlier(
    directory, listeners, monkeypatch, kind
):
    clock = Mock(thread_time=partial(next, count(step=0.001)), monotonic=lambda: 0)
    monkeypatch.setattr("gact.transport.scheduler.time", clock)
    node = Member(directory, 0, Mock(wrap_receiver=delay_receiver) if "shaped" in kind else None)
    await node.accept_connections(listeners[0].dup())
    flooder, peer = [await RawPeer.connect(directory, address) for address in (1, 2)]
    await wait_until(lambda: len(node._inbound) == 2)
    build_frame = partial(flooder.build_frame, build_message(0))
    if kind == "heartbeats":
        build_frame = flooder.channel.outgoing.build_heartbeat
    frames = [build_frame() for _ in range(500)]
    flooder.writer.write(b"".join([*frames, flooder.build_frame(build_message(1))]))
    await asyncio.sleep(0)
    peer.writer.write(peer.build_frame(build_message(2)))
    message_count = 2 if kind == "heartbeats" else 502
    indexes = [(await node.received.get())[1].index for _ in range(message_count)]
    assert indexes.index(2) < 100 and indexes[-1] == 1
    for raw_peer in (flooder, peer):
        raw_peer.writer.close()
