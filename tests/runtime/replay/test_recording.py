"""What a sender and a receiver record, and that replay restores the complete input from it."""

import random

import pytest
from msgspec.structs import replace

from gact.core.config import ClusterConfig
from gact.crypto.tokens import TokenScheme
from gact.replication.blocks import BlockValidator
from gact.replication.messages.blocks import Proposal
from gact.replication.messages.clients import Submit
from gact.replication.messages.payloads import PayloadResponse, Piece
from gact.replication.messages.sync import ChunkResponse, SyncResponse
from gact.replication.messages.unions import Encapsulated
from gact.replication.payloads.coders import split_requests
from gact.replication.payloads.piece_sender import PIECE_ORIGINS
from gact.replication.records import RecoveredState
from gact.runtime.replay.index import SharedIndex, decode_record, write_index
from gact.runtime.replay.recording import InputRecorder
from gact.runtime.replay.records import SharedRecord
from gact.runtime.replay.restoration import InputRestorer, ReplayDifference
from gact.state.commands import Commands, Request, build_request_statement, hash_payload
from gact.transport.packets import decode_packet, encode_packet
from tests.replication.test_stripes import (
    build_loaded_network,
    list_leader_pieces,
    withhold_payloads,
)

CONFIG = ClusterConfig(cluster_id=bytes(32), seed=1, node_count=4, f=1, session_count=1)
SCHEME = TokenScheme(1, 4)
VALIDATOR = BlockValidator(CONFIG, SCHEME)
VALUE_BYTES = 10_000


def generate_commands(session, sequence):
    value = random.Random(sequence).randbytes(VALUE_BYTES)
    return Commands(b"\1\0", VALUE_BYTES.to_bytes(4, "little"), b"k", value)


def build_signed_request(sequence, previous_digest):
    request = Request(0, sequence, previous_digest, 0, generate_commands(0, sequence), b"")
    statement = build_request_statement(CONFIG.cluster_id, request.digest)
    return replace(request, signature=SCHEME.get_signer(4).sign(statement))


FIRST_REQUEST = build_signed_request(1, bytes(32))
REQUESTS = (FIRST_REQUEST, build_signed_request(2, FIRST_REQUEST.digest))
HEADER = replace(VALIDATOR.genesis.block.header, proposer=0, payload_digest=hash_payload(REQUESTS))
PROPOSAL = Proposal(HEADER, REQUESTS)
FORGED_PROPOSAL = Proposal(
    HEADER, (replace(FIRST_REQUEST, commands=generate_commands(0, 9)), REQUESTS[1])
)


class RecordedCluster:
    def __init__(self, directory, validator=VALIDATOR):
        self.directory, self.records = directory, []
        self.nodes = [
            InputRecorder(directory, node, validator, self.records.append) for node in range(4)
        ]

    def transfer_packet(self, sender, receiver, packet):
        self.nodes[sender].record_outgoing(packet, 1)
        recorded = self.nodes[receiver].prepare_received(packet)
        self.nodes[receiver].record_message(0, sender, recorded, b"")
        return decode_record(self.records[-1]).message

    def create_restorer(self, get_commands=generate_commands):
        pairs = [(decode_record(encoded), encoded) for encoded in self.records]
        shared = [(record.key, data) for record, data in pairs if isinstance(record, SharedRecord)]
        write_index(self.directory / "index", shared)
        return InputRestorer(self.directory, SharedIndex(self.directory / "index"), get_commands)


@pytest.mark.parametrize(
    ("message", "stored_request_count"),
    [
        (HEADER, 0),
        (PROPOSAL, 0),
        (Submit(REQUESTS, 0, 0, 0), 0),
        (Encapsulated(1, PayloadResponse(PROPOSAL)), 0),
        (ChunkResponse(1, 0, bytes(VALUE_BYTES)), 0),
        (FORGED_PROPOSAL, 1),
        (SyncResponse((FORGED_PROPOSAL, PROPOSAL), HEADER.parent_qc), 1),
    ],
)
def test_only_forged_commands_are_stored(tmp_path, message, stored_request_count):
    cluster = RecordedCluster(tmp_path)
    recorded = cluster.transfer_packet(0, 1, encode_packet(message))
    assert cluster.create_restorer().restore_message(recorded) == message
    assert sum(map(len, cluster.records)) // VALUE_BYTES == stored_request_count


def test_only_the_first_sender_stores_and_syncs_a_payload(tmp_path):
    cluster, packet = RecordedCluster(tmp_path), encode_packet(PROPOSAL)
    cluster.transfer_packet(0, 1, packet)
    relayed = cluster.transfer_packet(1, 2, packet)
    fetched = cluster.transfer_packet(2, 3, encode_packet(PayloadResponse(PROPOSAL)))
    assert [node.needs_sync for node in cluster.nodes] == [True, False, False, False]
    restorer = cluster.create_restorer()
    assert restorer.restore_message(relayed) == PROPOSAL
    assert restorer.restore_message(fetched) == PayloadResponse(PROPOSAL)


@pytest.mark.parametrize("index", [1, 5], ids=["data", "parity"])
def test_relayed_and_fetched_piece_is_encoded_again_and_not_stored(tmp_path, index):
    piece = Piece(HEADER, 2, 6, 0, split_requests(REQUESTS, 2, [index])[0], b"signature")
    PIECE_ORIGINS.store_value(piece, (PROPOSAL, index))
    cluster, packet = RecordedCluster(tmp_path), encode_packet(piece)
    cluster.transfer_packet(0, 1, packet)
    packet = decode_packet(packet.body, packet.digest, packet.is_recorded)
    relayed = cluster.transfer_packet(1, 2, packet)
    fetched = cluster.transfer_packet(2, 3, encode_packet(packet.message))
    assert [node.needs_sync for node in cluster.nodes] == [True, False, False, False]
    assert sum(map(len, cluster.records)) < VALUE_BYTES and not list(tmp_path.iterdir())
    restorer = cluster.create_restorer()
    assert restorer.restore_message(relayed) == restorer.restore_message(fetched) == piece


def test_pieces_of_each_attempt_of_a_leader_are_encoded_again(tmp_path):
    network = build_loaded_network(7, ())
    withhold_payloads(network, [network.get_leader(1)])
    network.run_for(2)
    pieces = [piece for _, piece in list_leader_pieces(network, 2)]
    assert {piece.attempt for piece in pieces} == {0, 1, 2}
    cluster = RecordedCluster(tmp_path, network.shared.validator)
    records = [cluster.transfer_packet(0, 1, encode_packet(piece)) for piece in pieces]
    assert not list(tmp_path.iterdir())
    proposal, _ = PIECE_ORIGINS.get_value(pieces[0])
    commands = {(item.session, item.sequence): item.commands for item in proposal.requests}
    restorer = cluster.create_restorer(lambda *key: commands[key])
    assert list(map(restorer.restore_message, records)) == pieces


def test_piece_of_no_known_payload_is_stored(tmp_path):
    cluster, piece = RecordedCluster(tmp_path), Piece(HEADER, 2, 6, 0, b"forged", b"signature")
    recorded = cluster.transfer_packet(0, 1, encode_packet(piece))
    assert cluster.create_restorer().restore_message(recorded) == piece


def test_recovered_proposal_that_was_never_sent_is_restored(tmp_path):
    cluster, recovered = RecordedCluster(tmp_path), RecoveredState(records=(PROPOSAL,))
    cluster.nodes[0].record_start(0, recovered, b"nonce", b"")
    start = decode_record(cluster.records[-1])
    assert cluster.create_restorer().restore_recovered_state(start) == recovered


def test_other_generated_commands_and_a_changed_chunk_are_differences(tmp_path):
    cluster = RecordedCluster(tmp_path)
    proposal = cluster.transfer_packet(0, 1, encode_packet(PROPOSAL))
    chunk = cluster.transfer_packet(0, 1, encode_packet(ChunkResponse(1, 0, b"chunk")))
    (path,) = (tmp_path / "inputs").iterdir()
    path.write_bytes(b"chunK")
    restorer = cluster.create_restorer(lambda session, sequence: generate_commands(0, 9))
    with pytest.raises(ReplayDifference, match="the seed does not generate"):
        restorer.restore_message(proposal)
    with pytest.raises(ReplayDifference, match=path.name):
        restorer.restore_message(chunk)
