from itertools import chain

import pytest

from gact.evidence.clients import read_client_evidence
from gact.load import shards
from gact.load.generator import LoadGenerator
from gact.load.outcomes import read_request_outcomes
from gact.spec.loading import build_experiment
from gact.transport.client_status import ClientStatus, publish_status, read_published_status
from tests.support.client_network import LoadNetwork


@pytest.mark.parametrize(
    ("node_count", "load", "expected_count"),
    [
        (1000, {}, 1),
        (4, {"session_count": 4096}, 4),
        (4, {"session_count": 4096, "rate_per_s": 0}, 1),
        (150, {"session_count": 4096}, 4),
        (4, {"session_count": 4, "run_interval_ms": 1}, 3),
    ],
)
def test_shards_have_each_session_once(node_count, load, expected_count):
    spec = build_experiment({"cluster": {"node_count": node_count}, "load": load})
    ranges = shards.list_shards(spec)
    assert list(chain(*ranges)) == list(range(spec.load.session_count))
    assert len(ranges) == expected_count and all(ranges)


@pytest.mark.parametrize("closed_count", [3, 2])
def test_merged_evidence_is_complete_if_each_shard_is(tmp_path, monkeypatch, closed_count):
    monkeypatch.setattr(shards, "MAX_REQUEST_RATE_PER_S", 30)
    network, generators = LoadNetwork(tmp_path, 2, session_count=8), []
    for shard in shards.list_shards(network.spec):
        directory = shards.get_shard_directory(tmp_path, shard.start)
        signers = network.scheme.get_signer
        generators.append(LoadGenerator(network.spec, network.shared, signers, directory, shard))
        network.attach_logic(generators[-1], shard)
    network.run_until(lambda: all(generator.is_drained for generator in generators))
    network.run_for(1)
    for generator in generators[-closed_count:]:
        generator.close()
    shards.merge_shards(network.spec, tmp_path)
    assert len(generators) == 3 and [path.name for path in tmp_path.iterdir()] == ["clients"]
    assert read_client_evidence(tmp_path, 8).is_complete == (closed_count == 3)
    if closed_count == 3:
        assert read_request_outcomes(tmp_path, network.spec).acknowledged_us.min() > 0


def test_published_status_covers_every_shard(tmp_path):
    publish_status(tmp_path, ClientStatus(10, 30, 100, 1, 700, 5, 4, 9), 0)
    publish_status(tmp_path, ClientStatus(20, 10, 500, 2, 300, 6, 4, 1), 8)
    assert read_published_status(tmp_path) == ClientStatus(30, 40, 200, 3, 700, 11, 8, 10)
