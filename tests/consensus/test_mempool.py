import pytest

from gact.client.session import Session
from gact.consensus.mempool import SessionQueue, select_batch
from gact.consensus.shared import SharedWork
from gact.core.config import ClusterConfig
from gact.crypto.tokens import TokenScheme
from gact.state.columns import build_commands
from gact.state.commands import SessionHead
from tests.support.client_network import LoadNetwork

CONFIG = ClusterConfig(cluster_id=bytes(32), seed=1, node_count=4, f=1, session_count=1)
SCHEME = TokenScheme(1, CONFIG.node_count)


def sign_requests(count):
    session = Session(0, CONFIG.cluster_id, SCHEME.get_signer(CONFIG.node_count), 0)
    for _ in range(count):
        session.append_request(build_commands([(b"key", b"value")]), False, 0)
    return session.requests


def create_queue(requests):
    empty = SessionQueue(0, SessionHead(), {}, 0, 0, 0)
    queue, refusal = empty.add_requests(
        requests, requests[0].sequence - 1, SharedWork(CONFIG, SCHEME)
    )
    assert refusal is None
    return queue


@pytest.mark.parametrize("committed_sequences", [[3, 10, 11, 11, 14, 20], [12, 19, 30], [30]])
def test_commits_remove_exactly_the_requests_up_to_the_head(committed_sequences):
    requests = sign_requests(30)
    held_requests = requests[10:20]
    queue = create_queue(held_requests)
    for sequence in committed_sequences:
        queue = queue.remove_committed(SessionHead(sequence, requests[sequence - 1].digest), 0)
        assert queue.command_count == sum(request.sequence > sequence for request in held_requests)


def test_conflicting_head_removes_all_requests():
    queue = create_queue(sign_requests(5))
    queue = queue.remove_committed(SessionHead(2, b"x" * 32), 0)
    assert queue.command_count == 0


@pytest.mark.parametrize(("window_bytes", "expected_count"), [(1, 1), (283, 1), (284, 2), (710, 5)])
def test_batch_fits_the_window_or_has_one_request(window_bytes, expected_count):
    requests = sign_requests(5)
    batch = select_batch((create_queue(requests),), (), [SessionHead()], 1000, window_bytes, 0)
    assert batch == (tuple(requests[:expected_count]), expected_count < 5)


def test_blocks_of_one_request_serve_the_sessions_in_turn(tmp_path):
    network = LoadNetwork(tmp_path, 20, session_count=8)
    network.set_parameters(window_bytes=1)
    network.run_for(20)
    network.generator.close()
    sessions = [request.session for request in network.list_committed_requests()]
    assert len(sessions) > 40
    assert all(len(set(sessions[start : start + 8])) == 8 for start in range(32))
