"""Which calls a replica pool puts in one batch. A function stands for the replica's process."""

from contextlib import closing
from types import SimpleNamespace

import pytest

from gact.advisors.hosting.batching import pool
from gact.advisors.hosting.batching.messages import Batch, BatchResult, Model, ModelInfo
from gact.advisors.hosting.batching.worker import ADVISE
from gact.spec.advisor import AdvisorSpec


@pytest.fixture
def compute_results(monkeypatch, tmp_path):
    def submit_calls(calls, compute_answers):
        """Each call is a node count and an input. All are queued before the first batch."""

        def compute_batch(requests, padded_size, limit_s):
            answers = compute_answers([payload for _, payload, _ in requests])
            return BatchResult([(answer, b"") for answer in answers], 0, 0)

        class Replica(SimpleNamespace):
            __hash__ = object.__hash__

        replica = Replica(compute_batch=compute_batch, start_process=lambda: ModelInfo(None, (), 0))
        replica.interrupt_batch = replica.stop_process = lambda: None
        monkeypatch.setattr(pool, "Replica", lambda *_: replica)
        monkeypatch.setattr(pool, "PinnedAdvisor", lambda *_: None)
        model = Model(AdvisorSpec(max_batch_size=2), None, tmp_path, {}, 0)
        with closing(pool.ReplicaPool(model, tmp_path / "log", is_shared=False)) as replicas:
            with replicas._condition:
                futures = [
                    replicas.submit_batch(index, Batch([(ADVISE, payload, b"")], node_count))
                    for index, (node_count, payload) in enumerate(calls)
                ]
            return [future.result(60) for future in futures]

    return submit_calls


def test_batch_has_one_cluster_size(compute_results):
    calls = [(4, b"a"), (7, b"b"), (4, b"c"), (4, b"d"), (7, b"e")]
    results = compute_results(calls, lambda inputs: [b"".join(inputs)] * len(inputs))
    assert [result.replies[0][0] for result in results] == [b"ac", b"be", b"ac", b"d", b"be"]


@pytest.mark.parametrize(("compute_answers", "expected"), [(list, False), (sorted, True)])
def test_dependence_on_the_call_of_another_run_is_reported(
    compute_results, compute_answers, expected
):
    results = compute_results([(4, b"b"), (4, b"a")], compute_answers)
    assert [result.is_batch_dependent for result in results] == [expected] * 2
