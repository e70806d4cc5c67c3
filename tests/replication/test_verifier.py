"""Each refusal of the verifier, on values whose signatures are valid."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gact.core.config import NO_NODE
from gact.crypto.scheme import MAX_SIGNATURE_BYTES
from gact.replication.messages.blocks import Certificates
from gact.replication.messages.rounds import SIGNAL_GROUP, SignalCertificate
from gact.replication.quorum.certificates import Verifier
from tests.replication.builders import (
    NETWORK,
    QUORUM,
    VERIFIER,
    build_entry,
    build_header,
    build_qc,
    build_tc,
    encode_nodes,
)


@pytest.mark.parametrize(
    ("fields", "is_valid"),
    [
        ({}, True),
        ({"voters": range(4, 13)}, True),
        ({"voters": range(8)}, False),
        ({"round_number": 0}, False),
        ({"round_number": -1}, False),
        ({"digest": bytes(33)}, False),
        ({"endorsers": [1], "nominee": 0}, True),
        ({"endorsers": QUORUM, "nominee": 12}, True),
        ({"endorsers": [1], "nominee": 25}, True),  # a substitute
        ({"endorsers": [1], "nominee": 26}, False),
        ({"endorsers": [1], "nominee": NO_NODE}, False),
        ({"endorsers": [9], "nominee": 0}, False),
        ({"nominee": 0}, False),
    ],
)
def test_qc_needs_a_quorum_and_a_consistent_endorsement(fields, is_valid):
    assert VERIFIER.is_valid_qc(build_qc(**{"round_number": 1, **fields})) == is_valid


def split_quorum(group_count):
    return [(group, QUORUM[group::group_count]) for group in range(group_count)]


@pytest.mark.parametrize(
    ("round_number", "groups", "is_tc", "is_signal_certificate"),
    [
        (4, [(0, range(8)), (3, [8])], True, True),
        (3, [(0, QUORUM)], False, True),
        (4, [(SIGNAL_GROUP, [8]), (0, range(8))], False, True),
        (4, [(SIGNAL_GROUP - 1, QUORUM)], False, False),
        (4, [(4, QUORUM)], False, False),
        (4, [(0, range(8))], False, True),
        (4, [(0, range(4))], False, False),
        (4, [(SIGNAL_GROUP, [7]), (0, range(7))], False, False),
        (4, [(0, QUORUM), (1, [8])], False, False),
        (4, [(0, QUORUM), (1, [])], False, False),
        (4, [(3, range(8)), (0, [8])], False, False),
        (4, [(1, range(8)), (1, [8])], False, False),
        (4, [], False, False),
        (12, split_quorum(8), True, True),
        (12, split_quorum(9), False, False),
    ],
)
def test_groups_are_few_disjoint_ascending_and_a_quorum(
    round_number, groups, is_tc, is_signal_certificate
):
    assert VERIFIER.is_valid_tc(build_tc(round_number, *groups)) == is_tc
    signals = build_tc(round_number, *groups, certificate_type=SignalCertificate)
    assert VERIFIER.is_valid_signal_certificate(signals) == is_signal_certificate


def test_sizes_and_membership_are_checked_whatever_the_scheme_accepts():
    shared, scheme = NETWORK.shared, SimpleNamespace(verify_aggregate=lambda *_: True)
    verifier = Verifier(shared.config, scheme, shared.schedule, shared.genesis_qc)
    qc, tc = build_qc(1), build_tc(4, (0, QUORUM))
    for is_valid, value in ((verifier.is_valid_qc, qc), (verifier.is_valid_tc, tc)):
        assert is_valid(replace(value, signature=bytes(MAX_SIGNATURE_BYTES)))
        assert not is_valid(replace(value, signature=bytes(MAX_SIGNATURE_BYTES + 1)))
    for bitmap in (qc.voters + b"\0", encode_nodes([*range(8), 13])):
        assert not verifier.is_valid_qc(replace(qc, voters=bitmap, endorsers=bytes(len(bitmap))))
        assert not verifier.is_valid_tc(replace(tc, groups=((0, bitmap),)))
    assert not verifier.is_valid_qc(replace(qc, endorsers=b""))
    assert not verifier.is_valid_tc(build_tc(4, (0, QUORUM), (1, [])))


@pytest.mark.parametrize(("qc_round", "is_valid"), [(4, True), (5, False)])
def test_entry_tc_is_not_below_the_qc(qc_round, is_valid):
    certificates = Certificates(build_qc(qc_round), build_tc(4, (0, QUORUM)))
    assert (VERIFIER.check_certificates(certificates) is not None) == is_valid


@pytest.mark.parametrize(("qc_round", "has_tc"), [(2, False), (3, True), (4, True), (5, False)])
def test_merged_tc_needs_a_qc_between_its_highest_report_and_its_round(qc_round, has_tc):
    qc, tc = build_qc(qc_round), build_tc(4, *split_quorum(4))
    entry = VERIFIER.merge_certificates([Certificates(build_qc(1), tc), Certificates(qc, None)])
    assert entry.certificates == Certificates(qc, tc if has_tc else None)


def test_merge_takes_the_first_of_the_highest_tcs():
    tcs = [build_tc(number, (group, QUORUM)) for number, group in ((4, 0), (8, 0), (8, 1), (4, 1))]
    entry = VERIFIER.merge_certificates([Certificates(build_qc(1), tc) for tc in tcs])
    assert entry.certificates.entry_tc == tcs[1]


@pytest.mark.parametrize(("tc_round", "expected_count"), [(None, 0), (4, 0), (8, 1), (12, 2)])
def test_failed_views_are_those_without_a_qc(tc_round, expected_count):
    tc = tc_round and build_tc(tc_round, (0, QUORUM))
    assert build_entry(build_qc(2), tc).failed_view_count == expected_count


@pytest.mark.parametrize(("endorser_count", "is_advised"), [(6, False), (7, True)])
def test_advised_leader_needs_a_majority_of_all_nodes_and_no_tc(endorser_count, is_advised):
    qc = build_qc(4, endorsers=range(endorser_count), nominee=NETWORK.get_leader(3))
    assert build_entry(qc).is_advised == is_advised
    assert build_entry(qc, build_tc(4, (0, QUORUM))).leader == NETWORK.get_leader(2)


@pytest.mark.parametrize(
    ("fields", "is_valid"),
    [
        ({}, True),
        ({"round": 3}, False),
        ({"proposer": NETWORK.get_leader(2)}, False),
        ({"payload_bytes": -1}, False),
        ({"payload_bytes": NETWORK.config.max_block_bytes}, True),
        ({"payload_bytes": NETWORK.config.max_block_bytes + 1}, False),
        ({"qc": build_qc(1, range(8))}, False),
        ({"tc": build_tc(4, (0, range(8)))}, False),
    ],
)
def test_header_follows_from_its_certificates(fields, is_valid):
    header = build_header(**{"qc": build_qc(1), **fields})
    assert (VERIFIER.check_header(header) is not None) == is_valid


@pytest.mark.parametrize(
    ("qc", "expected"),
    [
        pytest.param(build_qc(1), {NO_NODE}, id="baseline-leader"),
        pytest.param(build_qc(5, endorsers=QUORUM, nominee=3), {3}, id="advised-leader"),
        pytest.param(build_qc(5, endorsers=QUORUM, nominee=16), {16}, id="substitute"),
        pytest.param(build_qc(3), {NO_NODE, *range(26)} - {NETWORK.get_leader(1)}, id="last-round"),
        pytest.param(build_qc(11), {NO_NODE, *range(13, 26)}, id="before-reserved-view"),
    ],
)
def test_header_may_name_exactly_the_legal_nominees(qc, expected):
    headers = [build_header(qc, nominee=nominee) for nominee in range(-2, 28)]
    assert {header.nominee for header in headers if VERIFIER.check_header(header)} == expected


@pytest.mark.parametrize(
    ("name", "legal", "illegal"),
    [
        *[
            (name, bytes(32), bytes(size_bytes))
            for name in (
                "payload_digest",
                "sessions_root",
                "execution.state_digest",
                "execution.results_root",
                "execution.snapshot_digest",
            )
            for size_bytes in (31, 33)
        ],
        *[
            (name, 1 << 62, value)
            for name in (
                "height",
                "first_position",
                "command_count",
                "execution.height",
                "execution.snapshot_height",
            )
            for value in (-1, 1 << 63)
        ],
        ("recent_leaders", (0,) * 8, (0,) * 9),
    ],
)
def test_header_has_no_unbounded_field(name, legal, illegal):
    def is_accepted(value):
        outer, _, inner = name.partition(".")
        if inner:
            value = replace(NETWORK.shared.validator.genesis.state.digests, **{inner: value})
        return VERIFIER.check_header(build_header(build_qc(1), **{outer: value})) is not None

    assert is_accepted(legal) and not is_accepted(illegal)
