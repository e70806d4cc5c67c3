"""Records for storage tests. The store checks no signature, so they carry none."""

from gact.replication.messages.blocks import Certificates, Header, Proposal, QuorumCertificate
from gact.replication.messages.sync import SnapshotOffer
from gact.replication.records import Checkpoint, SafetyRecord
from gact.state.columns import build_commands
from gact.state.digests import ExecutionDigests
from gact.state.machine import create_genesis_state
from tests.support.tables import EXACT, build_request


def build_qc(round_number):
    return QuorumCertificate(round_number, b"block", -1, b"\x07", b"", b"")


def build_proposal(height, value=b"value"):
    commands = build_commands(
        [(b"key-%d" % (height % 3), value + b"%d" % height), (b"key-0", None)]
    )
    request = build_request(0, height, commands)
    header = Header(
        round=height,
        height=height,
        proposer=0,
        parent_qc=build_qc(height - 1),
        entry_tc=None,
        nominee=-1,
        recent_leaders=(),
        payload_digest=b"",
        payload_bytes=request.size_bytes,
        first_position=0,
        command_count=2,
        is_full=False,
        sessions_root=b"",
        execution=ExecutionDigests(),
        signature=b"",
    )
    return Proposal(header, (request,))


def build_safety(round_number):
    return SafetyRecord(round_number, 0, Certificates(build_qc(round_number - 1), None))


def build_states(block_count, snapshot_interval_block_count):
    """Return the state at each height from 0 to `block_count`."""
    states = [create_genesis_state(EXACT, 1, 1 << 20, snapshot_interval_block_count)]
    for proposal in map(build_proposal, range(1, block_count + 1)):
        states.append(
            states[-1].execute(proposal.header.digest, EXACT.tabulate_requests(proposal.requests))
        )
    return states


def build_checkpoint(height, snapshot_interval_block_count=1):
    snapshot = build_states(height, snapshot_interval_block_count)[-1].snapshot
    assert snapshot.height == height
    anchor, certified = build_proposal(height).header, build_proposal(height + 2).header
    offer = SnapshotOffer(anchor, (), snapshot.chunk_digests, certified, build_qc(height + 2))
    return Checkpoint(offer, snapshot)


def append_rounds(store, rounds):
    """Store what a voter does in `rounds`, and return the records."""
    records = []
    for round_number in rounds:
        for record in (build_proposal(round_number), build_safety(round_number)):
            store.append(record)
            records.append(record)
        store.sync()
    return records
