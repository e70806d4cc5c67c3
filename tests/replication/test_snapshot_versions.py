"""A log whose first blocks and snapshots have the legacy format continues in the current one."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from gact.crypto.hashing import hash_fields
from gact.replication.messages.blocks import Header, Proposal
from gact.state import snapshots
from tests.replication.builders import GENESIS, NETWORK, build_header
from tests.support.scripted_network import ScriptedNetwork


def test_legacy_header_has_the_digest_of_its_stored_encoding():
    header = build_header(NETWORK.shared.genesis_qc)
    stored_fields = msgpack.decode(msgpack.encode(header))[:-1]
    assert msgpack.decode(msgpack.encode(stored_fields), type=Header) == header
    assert header.digest == hash_fields("block", stored_fields)
    assert replace(header, snapshot_version=2).digest != header.digest


@pytest.mark.parametrize(
    ("parent_version", "version", "is_valid"),
    [
        (1, 1, True),
        (1, 2, True),
        (2, 2, True),
        (2, 3, True),
        (3, 2, False),
        (2, 1, False),
        (3, 4, False),
        (1, 0, False),
    ],
)
def test_version_never_decreases(parent_version, version, is_valid):
    network = ScriptedNetwork(13)
    network.run_until_commits()
    header = replace(network.list_committed_headers(0)[0], snapshot_version=version)
    parent = replace(GENESIS, header=replace(GENESIS.header, snapshot_version=parent_version))
    validator = ScriptedNetwork(13).shared.validator
    assert (validator.validate_block(Proposal(header, ()), parent) is not None) == is_valid


@pytest.mark.parametrize("legacy_height", [3, 8, 21])
def test_first_current_block_takes_a_snapshot_on_every_node(monkeypatch, legacy_height):
    with monkeypatch.context() as patch:
        patch.setattr(snapshots, "FORMAT_VERSION", snapshots.LEGACY_FORMAT_VERSION)
        network = ScriptedNetwork(snapshot_interval_block_count=8)
        network.submit_requests(network.build_request(), network.build_request(value=None))
        network.run_until(lambda: network.get_height(0) >= legacy_height)
        for node in range(4):
            network.stop_node(node)
    for node in range(4):
        network.start_node(node)
    network.run_until(lambda: all(disk.checkpoint for disk in network.disks))
    first = next(item for item in network.list_committed_headers(0) if not item.is_legacy)
    assert {disk.checkpoint.offer.anchor for disk in network.disks} == {first}
    network.run_until_commits(20)
    assert network.disks[0].checkpoint.snapshot.height == first.height + 16
    assert not network.has_fork()
