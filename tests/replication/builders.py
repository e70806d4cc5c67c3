"""Correctly signed values of any content, so that a test isolates one check from the signature."""

from msgspec.structs import replace

from gact.core.config import NO_NODE
from gact.replication.messages.blocks import (
    Certificates,
    Proposal,
    QuorumCertificate,
    TimeoutCertificate,
)
from gact.replication.quorum import statements
from gact.replication.quorum.certificates import Verifier
from tests.support.scripted_network import ScriptedNetwork

NETWORK = ScriptedNetwork(13)
CLUSTER_ID = NETWORK.config.cluster_id
VERIFIER = Verifier(
    NETWORK.config, NETWORK.scheme, NETWORK.shared.schedule, NETWORK.shared.genesis_qc
)
GENESIS = NETWORK.shared.validator.genesis.block
QUORUM = range(9)


def encode_nodes(nodes):
    return sum(1 << node for node in nodes).to_bytes(2, "little")


def aggregate_statements(signed):
    scheme = NETWORK.scheme
    return scheme.aggregate(scheme.get_signer(node).sign_share(item) for node, item in signed)


def build_qc(round_number, voters=QUORUM, endorsers=(), nominee=NO_NODE, digest=bytes(32)):
    nominees = dict.fromkeys(voters, NO_NODE) | dict.fromkeys(endorsers, nominee)
    signature = aggregate_statements(
        (node, statements.build_vote_statement(CLUSTER_ID, round_number, digest, item))
        for node, item in nominees.items()
    )
    bitmaps = encode_nodes(voters), encode_nodes(endorsers)
    return QuorumCertificate(round_number, digest, nominee, *bitmaps, signature)


def build_tc(round_number, *groups, certificate_type=TimeoutCertificate):
    """Each group is a reported QC round and its signers."""
    signature = aggregate_statements(
        (node, statements.build_group_statement(NETWORK.config, round_number, group))
        for group, nodes in groups
        for node in nodes
    )
    bitmaps = tuple((group, encode_nodes(nodes)) for group, nodes in groups)
    return certificate_type(round_number, bitmaps, signature)


def build_entry(qc, tc=None):
    return VERIFIER.get_entry(Certificates(qc, tc))


def build_header(qc, tc=None, **fields):
    entry = build_entry(qc, tc)
    fields = {"round": entry.round, "proposer": entry.leader, **fields}
    return NETWORK.sign_header(replace(GENESIS.header, parent_qc=qc, entry_tc=tc, **fields))


def build_block(qc, tc=None, **fields):
    proposal = Proposal(build_header(qc, tc, **fields), ())
    return NETWORK.shared.validator.create_block(proposal, GENESIS.head_rows)[0]
