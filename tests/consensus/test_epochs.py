"""The chain that a recovery keeps, from disks that are incomplete or Byzantine."""

import pytest
from msgspec.structs import replace

from gact.consensus.restart.epochs import SurvivingBlocks, count_guaranteed_copies
from gact.replication.messages.blocks import Certificates, Proposal
from gact.replication.records import RecoveredState, SafetyRecord
from gact.replication.shared import SharedWork
from tests.support.scripted_network import ScriptedNetwork


def run_network(**settings):
    network = ScriptedNetwork(**settings)
    network.run_to_round(10)
    return network, network.disks[0].recover_synced()


def keep_chain(network, *disks):
    blocks = SurvivingBlocks(SharedWork(network.config, network.scheme))
    for disk in disks:
        blocks.add_disk(disk)
    return blocks.execute_highest_chain()


def split_records(disk):
    proposals = [record for record in disk.records if isinstance(record, Proposal)]
    return proposals, [record for record in disk.records if isinstance(record, SafetyRecord)]


def test_chain_is_joined_from_disks_that_each_lack_a_part():
    network, disk = run_network()
    proposals, safety_records = split_records(disk)
    parts = (proposals[::2], proposals[1::2], safety_records)
    kept = keep_chain(network, *(RecoveredState("damaged", None, tuple(part)) for part in parts))
    assert kept.tip.block.digest == safety_records[-1].certificates.high_qc.block_digest
    assert kept.tip.block.height >= 8 and not kept.has_dropped_commit


def test_missing_block_ends_the_chain_and_reports_the_later_commits():
    network, disk = run_network()
    missing = split_records(disk)[0][3]
    records = tuple(record for record in disk.records if record is not missing)
    kept = keep_chain(network, RecoveredState("damaged", None, records))
    assert (kept.tip.block.height, kept.has_dropped_commit) == (3, True)


def test_conflict_below_the_highest_checkpoint_is_reported():
    network, disk = run_network(snapshot_interval_block_count=4)
    other = ScriptedNetwork(snapshot_interval_block_count=4)
    other.submit_requests(other.build_request())
    other.run_to_round(10)
    network.run_to_round(30)
    disks = [network.disks[0].recover_synced(), disk]
    assert not keep_chain(network, *disks).has_conflict
    kept = keep_chain(network, *disks, other.disks[0].recover_synced())
    assert kept.has_conflict and not kept.has_dropped_commit


def test_forged_certificate_payload_and_checkpoint_are_ignored():
    network, disk = run_network(snapshot_interval_block_count=4)
    expected = keep_chain(network, disk)
    proposals, safety_records = split_records(disk)
    last = proposals[-1].header
    assert last.height == expected.tip.block.height + 1  # it has a vote, but no QC
    qc = replace(last.parent_qc, round=last.round, block_digest=last.digest)
    altered = [Proposal(proposal.header, (network.build_request(),)) for proposal in proposals]
    forged_record = replace(safety_records[-1], certificates=Certificates(qc, None))
    offer, snapshot = disk.checkpoint.offer, disk.checkpoint.snapshot
    anchor = replace(offer.anchor, height=1000)
    checkpoints = [
        replace(disk.checkpoint, snapshot=replace(snapshot, height=1000)),
        replace(
            disk.checkpoint,
            offer=replace(offer, anchor=anchor),
            snapshot=replace(snapshot, height=1000, block_digest=anchor.digest),
        ),
    ]
    forged = [RecoveredState("intact", item, (*altered, forged_record)) for item in checkpoints]
    kept = keep_chain(network, *forged, disk)
    assert kept.tip.state.digests == expected.tip.state.digests
    assert kept.last_round == expected.last_round


@pytest.mark.parametrize("node_count", [4, 5, 6, 7, 150])
def test_quorum_of_intact_disks_rules_out_a_loss(node_count):
    config = replace(ScriptedNetwork().config, node_count=node_count, f=(node_count - 1) // 3)
    assert count_guaranteed_copies(config, config.quorum) > config.f
    assert count_guaranteed_copies(config, node_count - config.quorum) == 0
