"""The compiled mempool against a naive one."""

import random
from collections import deque
from itertools import groupby

import numpy as np
import pytest
from msgspec.structs import replace

from gact.node.inputs import tabulate_submits
from gact.replication.mempool.requests import EMPTY_MEMPOOL
from gact.replication.messages.clients import Refusal, Submit
from gact.state.commands import SessionHead
from gact.state.heads import pack_heads
from tests.support.client_network import LoadNetwork
from tests.support.scripted_network import ScriptedNetwork
from tests.support.tables import build_request

NETWORK = ScriptedNetwork(session_count=3, mempool_bytes=4500, max_run_bytes=1024)
CONFIG, CONTENT = NETWORK.config, NETWORK.shared.validator.content
NO_HEADS = (SessionHead(),) * 3


def get_head(request):
    return SessionHead(request.sequence, request.digest)


def sign_chain(session, count, parent=None, nonce=0):
    requests, head = [], get_head(parent) if parent else SessionHead()
    for _ in range(count):
        request = build_request(session, head.sequence + 1, [(b"key", b"value")])
        request = replace(request, previous_digest=head.request_digest, owner_nonce=nonce)
        requests.append(NETWORK.sign_request(request))
        head = get_head(requests[-1])
    return requests


def list_requests(mempool):
    return mempool.select_requests(np.arange(len(mempool.order)))


def add_requests(mempool, session, requests, heads=NO_HEADS, acknowledged_sequence=0, now_us=0):
    submit = Submit(tuple(requests), 0, acknowledged_sequence, 0)
    item, rows = tabulate_submits(CONTENT, [(session, submit)]), pack_heads(heads)
    return mempool.add_requests(NETWORK.shared, item.submits, item.requests, rows, rows, now_us)


def create_mempool(requests):
    known_sequence = requests[0].sequence - 1
    mempool, refusals = add_requests(EMPTY_MEMPOOL, 0, requests, NO_HEADS, known_sequence)
    assert refusals == []
    return mempool


class NaiveMempool:
    def __init__(self):
        self.queues = [{} for _ in NO_HEADS]

    def list_requests(self):
        return tuple(queue[sequence] for queue in self.queues for sequence in sorted(queue))

    def add_requests(self, session, requests, head, acknowledged_sequence):
        queue, known_sequence = self.queues[session], max(head.sequence, acknowledged_sequence)
        for request in requests:
            sequence, is_next = request.sequence, request.sequence == head.sequence + 1
            if sequence <= head.sequence or (
                sequence in queue and queue[sequence].digest == request.digest
            ):
                continue
            previous = get_head(queue[sequence - 1]) if sequence - 1 in queue else None
            previous = head if is_next else previous
            if (previous and request.previous_digest != previous.request_digest) or (
                sequence > known_sequence + 1 and not previous
            ):
                return [Refusal(session, sequence, "gap")]
            if not NETWORK.shared.validator.is_signed_request(request):
                return [Refusal(session, sequence, "invalid")]
            if sequence in queue:
                for replaced in [held for held in queue if held >= sequence]:
                    del queue[replaced]
            size_bytes = sum(item.size_bytes for item in (*queue.values(), request))
            if size_bytes > CONFIG.session_quota_bytes and not is_next:
                return [Refusal(session, sequence, "overloaded")]
            queue[sequence] = request
        return []

    def remove_committed(self, heads):
        for queue, head in zip(self.queues, heads, strict=True):
            successor = queue.get(head.sequence + 1)
            has_conflict = successor and successor.previous_digest != head.request_digest
            for sequence in [item for item in queue if has_conflict or item <= head.sequence]:
                del queue[sequence]

    def select_batch(self, heads, batch_limit, rotation):
        turns = deque(
            (queue, head) for queue, head in zip(self.queues, heads, strict=True) if queue
        )
        turns.rotate(-rotation)
        batch, is_full = [], False
        while turns:
            queue, head = turns.popleft()
            request = queue.get(head.sequence + 1)
            if request and request.previous_digest == head.request_digest:
                if len(batch) == batch_limit:
                    is_full = True
                else:
                    batch.append(request)
                    turns.append((queue, get_head(request)))
        return tuple(sorted(batch, key=lambda request: request.session)), is_full


def test_mempool_equals_the_naive_one_under_gaps_forgeries_and_rival_owners():
    chains, reasons = [], set()
    for session in range(3):
        chain = sign_chain(session, 40)
        chains.append([chain, chain[:5] + sign_chain(session, 35, chain[4], nonce=1)])
    for seed in range(60):
        generator, heads = random.Random(seed), list(NO_HEADS)
        mempool, naive = EMPTY_MEMPOOL, NaiveMempool()
        for _ in range(40):
            session = generator.randrange(3)
            start = max(heads[session].sequence + generator.randrange(-2, 7), 0)
            requests = generator.choice(chains[session])[start : start + generator.randrange(9)]
            if requests and generator.random() < 0.15:
                index = generator.randrange(len(requests))
                requests[index] = replace(requests[index], signature=bytes(32))
            acknowledged = generator.choice([0, start])
            mempool, refusals = add_requests(mempool, session, requests, heads, acknowledged)
            assert refusals == naive.add_requests(session, requests, heads[session], acknowledged)
            reasons |= {refusal.reason for refusal in refusals}
            limit, rotation = generator.randrange(1, 12), generator.randrange(100)
            batch, is_full = mempool.select_batch((), pack_heads(heads), limit, 1 << 20, rotation)
            assert (tuple(batch), is_full) == naive.select_batch(heads, limit, rotation)
            if generator.random() < 0.3:
                for session, group in groupby(batch, lambda request: request.session):
                    rival = generator.choice(chains[session])[list(group)[-1].sequence - 1]
                    heads[session] = get_head(rival)
                mempool = mempool.remove_committed(pack_heads(heads), pack_heads(heads), 0)
                naive.remove_committed(heads)
            assert tuple(list_requests(mempool)) == naive.list_requests()
    assert reasons == {"gap", "invalid", "overloaded"}


def test_versions_that_extend_one_mempool_do_not_change_each_other():
    first, second = sign_chain(0, 3), sign_chain(1, 1)
    mempool, held = create_mempool(first[:2]), tuple(first[:2])
    longer, _ = add_requests(mempool, 0, first[2:3])
    other, _ = add_requests(mempool, 1, second)
    assert longer.storage is mempool.storage
    assert [list_requests(item) for item in (mempool, longer, other)] == [
        held,
        (*held, first[2]),
        (*held, *second),
    ]


@pytest.mark.parametrize("index", [1, 2])
def test_former_owners_request_replaces_none_that_extends_the_tip(index):
    current, former = sign_chain(0, 4), sign_chain(0, 4, nonce=1)
    submit = tabulate_submits(CONTENT, [(0, Submit((former[index],), 0, 0, 0))])
    heads = pack_heads(NO_HEADS), pack_heads((get_head(current[1]), *NO_HEADS[1:]))
    mempool, _ = create_mempool(current).add_requests(
        NETWORK.shared, submit.submits, submit.requests, *heads, 0
    )
    assert list(list_requests(mempool)) == current


def test_conflicting_head_removes_all_requests():
    heads = pack_heads([SessionHead(2, b"x" * 32), *NO_HEADS[1:]])
    assert not list_requests(create_mempool(sign_chain(0, 5)).remove_committed(heads, heads, 0))


def test_queue_advances_when_it_begins_and_when_a_request_of_it_commits():
    first, second = sign_chain(0, 3), sign_chain(1, 2)
    mempool, _ = add_requests(EMPTY_MEMPOOL, 0, first[:2], now_us=10)
    mempool, _ = add_requests(mempool, 1, second, now_us=20)
    mempool, _ = add_requests(mempool, 0, first[2:], now_us=30)
    assert mempool.advanced_us[:2].tolist() == [10, 20]
    heads = pack_heads([SessionHead(), get_head(second[0]), SessionHead()])
    assert mempool.remove_committed(heads, heads, 40).advanced_us[:2].tolist() == [10, 40]
    assert np.array_equal(mempool.advanced_us[:2], [10, 20])


def test_requests_after_a_gap_are_no_backlog_until_the_gap_closes():
    chain, heads = sign_chain(0, 4), pack_heads(NO_HEADS)
    mempool, _ = add_requests(EMPTY_MEMPOOL, 0, chain[3:], NO_HEADS, 3, now_us=10)
    mempool = mempool.remove_committed(heads, heads, 20)
    assert (len(mempool.order), mempool.command_count, mempool.pending_since_us) == (1, 0, 0)
    mempool, _ = add_requests(mempool, 0, chain[:1], now_us=30)
    assert (mempool.command_count, mempool.pending_since_us) == (chain[0].command_count, 30)
    heads = pack_heads([get_head(chain[0]), *NO_HEADS[1:]])
    assert mempool.remove_committed(heads, heads, 40).command_count == 0
    mempool = mempool.remove_committed(heads, pack_heads([get_head(chain[2]), *NO_HEADS[1:]]), 40)
    assert (mempool.command_count, mempool.pending_since_us) == (chain[3].command_count, 40)


@pytest.mark.parametrize("indexes", [[0, 1, 1], [0, 1, 0]])
def test_requests_of_a_submit_must_ascend(indexes):
    requests = sign_chain(0, 2)
    mempool, refusals = add_requests(EMPTY_MEMPOOL, 0, [requests[index] for index in indexes])
    assert (list_requests(mempool), refusals) == (
        tuple(requests),
        [Refusal(0, indexes[2] + 1, "invalid")],
    )


def test_request_of_another_session_is_refused():
    mempool, refusals = add_requests(EMPTY_MEMPOOL, 0, sign_chain(1, 1))
    assert (len(list_requests(mempool)), refusals) == (0, [Refusal(0, 1, "invalid")])


@pytest.mark.parametrize(("window_bytes", "expected_count"), [(1, 1), (283, 1), (284, 2), (710, 5)])
def test_batch_fits_the_window_or_has_one_request(window_bytes, expected_count):
    requests = sign_chain(0, 5)
    batch = create_mempool(requests).select_batch((), pack_heads(NO_HEADS), 1000, window_bytes, 0)
    assert batch == (tuple(requests[:expected_count]), expected_count < 5)


def test_blocks_of_one_request_serve_the_sessions_in_turn(tmp_path):
    network = LoadNetwork(tmp_path, 20, session_count=8)
    network.set_parameters(window_bytes=1)
    network.run_for(20)
    network.generator.close()
    sessions = [request.session for request in network.list_committed_requests()]
    assert len(sessions) > 40
    assert all(len(set(sessions[start : start + 8])) == 8 for start in range(32))


def test_missing_sequence_is_the_first_that_the_session_does_not_hold():
    mempool, chains = EMPTY_MEMPOOL, {session: sign_chain(session, 6) for session in (0, 2)}
    for session, requests in ((2, chains[2][:2]), (0, chains[0][:2]), (0, chains[0][4:])):
        mempool, refusals = add_requests(mempool, session, requests, acknowledged_sequence=4)
        assert refusals == []
    missing = [
        [mempool.find_missing_sequence(session, known) for known in range(7)]
        for session in range(3)
    ]
    assert missing == [[3, 3, 3, 4, 7, 7, 7], [1, 2, 3, 4, 5, 6, 7], [3, 3, 3, 4, 5, 6, 7]]


def test_batch_of_forged_submits_takes_a_linear_number_of_signature_checks(monkeypatch):
    """Each pass checks all of its signatures at once, so one pass per forgery is quadratic."""
    validator, check_counts = NETWORK.shared.validator, []
    find_forged_request = validator.find_forged_request

    def count_checks(requests, indexes):
        check_counts.append(len(indexes))
        return find_forged_request(requests, indexes)

    monkeypatch.setattr(validator, "find_forged_request", count_checks)
    forged = [
        replace(sign_chain(1, 1, nonce=nonce)[0], signature=bytes(32)) for nonce in range(100)
    ]
    first, last = sign_chain(0, 2), sign_chain(2, 2)
    groups = [first, *[[request] for request in forged], last]
    submits = [(group[0].session, Submit(tuple(group), 0, 0, 0)) for group in groups]
    item, rows = tabulate_submits(CONTENT, submits), pack_heads(NO_HEADS)
    mempool, refusals = EMPTY_MEMPOOL.add_requests(
        NETWORK.shared, item.submits, item.requests, rows, rows, 0
    )
    assert tuple(list_requests(mempool)) == (*first, *last)
    assert refusals == [Refusal(1, 1, "invalid")] * len(forged)
    assert sum(check_counts) <= 2 * len(item.requests)
