"""Each refusal of block validation, and the commit rule on a bare tree."""

import pytest
from msgspec.structs import replace

from gact.core.effects import TraceEvent
from gact.crypto.scheme import MAX_SIGNATURE_BYTES
from gact.replication import block_tree
from gact.replication.blocks import BlockValidator, extend_recent_leaders
from gact.replication.effects import Commit
from gact.replication.messages.blocks import Proposal
from tests.replication.builders import GENESIS, NETWORK, build_block, build_qc
from tests.support.scripted_network import ScriptedNetwork

JOLTEON = NETWORK.shared.protocol
REQUEST = NETWORK.build_request(command_count=2)


def create_validator(**settings):
    return BlockValidator(replace(NETWORK.config, **settings), NETWORK.scheme)


@pytest.mark.parametrize(
    ("signed_request", "settings", "is_legal"),
    [
        (replace(REQUEST, session=-1), {}, False),
        (replace(REQUEST, session=1), {}, True),
        (replace(REQUEST, session=2), {}, False),
        (NETWORK.build_request(command_count=0), {}, False),
        (REQUEST, {"max_run_command_count": 2, "max_run_bytes": REQUEST.size_bytes}, True),
        (REQUEST, {"max_run_command_count": 1}, False),
        (REQUEST, {"max_run_bytes": REQUEST.size_bytes - 1}, False),
        (replace(REQUEST, signature=bytes(MAX_SIGNATURE_BYTES)), {}, True),
        (replace(REQUEST, signature=bytes(MAX_SIGNATURE_BYTES + 1)), {}, False),
        (replace(REQUEST, previous_digest=bytes(33)), {}, False),
    ],
)
def test_request_is_within_each_limit(signed_request, settings, is_legal):
    validator = create_validator(**settings)
    requests = validator.content.tabulate_requests([signed_request])
    assert validator.are_legal_requests(requests) == is_legal


def build_child(parent, round_number):
    qc = build_qc(parent.round, digest=parent.digest)
    return build_block(qc, round=round_number, height=parent.height + 1)


def build_tree(*blocks):
    tree = block_tree.create_tree(NETWORK.shared.validator.genesis, NETWORK.shared.genesis_qc)
    return replace(tree, blocks=(GENESIS, *blocks))


def certify_block(tree, block):
    qc = build_qc(block.round, digest=block.digest)
    return block_tree.certify_block(JOLTEON, create_validator(), tree, block, qc)


@pytest.mark.parametrize("qc_round", [0, 1])
def test_parent_qc_is_of_the_round_of_the_parent(qc_round):
    header = build_block(
        build_qc(qc_round), height=1, recent_leaders=(NETWORK.get_leader(1),)
    ).header
    block = create_validator().validate_block(Proposal(header, ()), GENESIS)
    assert (block is not None) == (qc_round == 0)


def test_recent_leaders_are_the_last_f_plus_1():
    parent = replace(GENESIS.header, recent_leaders=tuple(range(5)))
    assert extend_recent_leaders(NETWORK.config, parent, 1, 5) == (1, 2, 3, 4, 5)


def test_only_a_child_of_the_next_round_commits():
    first = build_child(GENESIS, 1)
    second = build_child(first, 5)
    third = build_child(second, 6)
    tree, effects = certify_block(build_tree(first, second, third), second)
    assert (tree.tip, tree.committed, effects) == (second, GENESIS, ())
    assert tree.get_committed_block(1) is JOLTEON.get_child_execution(tree, third) is None
    tree, effects = certify_block(tree, third)
    assert [effect.proposal for effect in effects] == [first.proposal, second.proposal]
    assert effects[-1] == Commit(second.proposal, JOLTEON.get_child_execution(tree, third))
    assert tree.commit_proof == (third.header, tree.build_generation().last_qc)
    assert block_tree.prune_abandoned_blocks(tree).blocks == (second, third)


def test_commit_on_another_branch_is_reported_and_not_executed():
    first, rival = build_child(GENESIS, 1), build_child(GENESIS, 5)
    second, rival_child = build_child(first, 2), build_child(rival, 6)
    tree, _ = certify_block(build_tree(first, second, rival, rival_child), second)
    tree, effects = certify_block(tree, rival_child)
    assert (tree.committed, effects) == (first, (TraceEvent("commit_conflict", 1),))
    assert JOLTEON.get_child_execution(tree, rival_child) is None


def test_checkpoint_is_built_once_and_keeps_the_last_pruned_blocks():
    network = ScriptedNetwork(snapshot_interval_block_count=8)
    network.run_until_commits(10)
    tree = network.get_replica(0).tree
    assert [block.header.height for block in tree.pruned_blocks] == list(range(3, 9))
    assert block_tree.build_checkpoint(tree) is None


def test_genesis_depends_on_the_cluster():
    assert create_validator(cluster_id=b"d" * 32).genesis.block.digest != GENESIS.digest


def test_session_counts_add_up_and_saturate():
    proposal = Proposal(GENESIS.header, (REQUEST,) * 128)
    block, _ = create_validator().create_block(proposal, GENESIS.head_rows)
    assert block.session_counts == bytes([255, 0])
