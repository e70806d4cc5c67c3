import pytest
from msgspec.structs import replace

from gact.checks.validity import check_validity
from gact.evidence.clients import EvidenceWriter, get_evidence_path
from gact.replication.effects import Commit
from gact.replication.messages.clients import ReadResults
from gact.trace.conversion import convert_commit
from tests.support.client_network import LoadNetwork, run_load_with_expiry
from tests.support.tables import list_entries


def list_blocks(network):
    return list(map(convert_commit, network.list_effects(Commit, 0)))


def run_load(run_directory, duration_s=3, **load):
    network = LoadNetwork(run_directory, duration_s, **load)
    network.drain_load()
    return network


@pytest.mark.parametrize("run", [run_load, run_load_with_expiry])
def test_every_command_and_read_of_a_correct_run_is_checked(tmp_path, run):
    network = run(tmp_path)
    result = check_validity(tmp_path, network.spec, list_blocks(network))
    values = [value for _, value in network.list_committed_commands()]
    assert (result.status, result.checked_count) == ("pass", len(values) + values.count(None))


def test_results_that_nodes_truncated_pass(tmp_path):
    load = {"command_size_bytes": 200_000, "read_fraction": 0.97, "key_count": 1}
    network = run_load(tmp_path, 1, **load)
    entries = [
        entry
        for reply in network.list_sent(ReadResults)
        for entry in list_entries(reply.proof.entries)
    ]
    assert any(len(entry.value_lengths) < 4 * sum(entry.read_counts) for entry in entries)
    assert check_validity(tmp_path, network.spec, list_blocks(network)).status == "pass"


@pytest.mark.parametrize(
    ("change_span", "expected_message"),
    [
        (lambda span: (span, span), "repeat or skip a request"),
        (lambda span: (), "repeat or skip a request"),
        (lambda span: (replace(span, last_digest=bytes(32)),), "differ from those that the client"),
        (lambda span: (replace(span, command_count=1),), "differ from those that the client"),
        (lambda span: (replace(span, last_sequence=10**9),), "never sent"),
        (lambda span: (span, replace(span, session=2)), "belong to no client"),
    ],
)
def test_changed_log_fails(tmp_path, change_span, expected_message):
    network = run_load(tmp_path)
    blocks = list_blocks(network)
    first_span, second_span = blocks[3].spans
    blocks[3] = replace(blocks[3], spans=(*change_span(first_span), second_span))
    result = check_validity(tmp_path, network.spec, blocks)
    assert result.status == "fail" and expected_message in result.violations[0]


def test_wrong_digest_fails_in_every_block(tmp_path):
    network = run_load(tmp_path)
    blocks = list_blocks(network)
    for index, block in enumerate(blocks):
        if block.spans:
            spans = (replace(block.spans[0], last_digest=bytes(32)), *block.spans[1:])
            changed_blocks = [*blocks[:index], replace(block, spans=spans), *blocks[index + 1 :]]
            result = check_validity(tmp_path, network.spec, changed_blocks)
            assert result.violations[0].startswith(f"height {index + 1},")


def test_load_of_another_seed_fails_without_reads(tmp_path):
    network = run_load(tmp_path, 1, read_fraction=0, arrivals="uniform")
    spec = replace(network.spec, seed=network.spec.seed + 1)
    assert check_validity(tmp_path, spec, list_blocks(network)).status == "fail"


def test_reads_of_another_execution_order_fail(tmp_path):
    network = run_load(tmp_path)
    blocks = list_blocks(network)
    blocks[3] = replace(blocks[3], spans=blocks[3].spans[::-1])
    result = check_validity(tmp_path, network.spec, blocks)
    assert "height 4, session 1: the read results" in result.violations[0]


def test_one_wrong_result_byte_fails(tmp_path, monkeypatch):
    handle_results = EvidenceWriter.handle_results

    def corrupt_results(writer, now_us, entries):
        entry = list_entries(entries)[-1]
        if entries.view_rows()[-1, 0] == 1 and entry.first_sequence <= 20 <= entry.last_sequence:
            entries = replace(entries, values=entries.values[:-1] + bytes([entries.values[-1] ^ 1]))
        handle_results(writer, now_us, entries)

    monkeypatch.setattr(EvidenceWriter, "handle_results", corrupt_results)
    network = run_load(tmp_path)
    assert check_validity(tmp_path, network.spec, list_blocks(network)).violation_count == 1


def test_lost_evidence_is_not_a_violation(tmp_path):
    network = run_load_with_expiry(tmp_path)
    get_evidence_path(tmp_path).unlink()
    assert check_validity(tmp_path, network.spec, list_blocks(network)).status == "not_checked"


def test_empty_log_is_not_checked(tmp_path):
    assert check_validity(tmp_path, run_load(tmp_path).spec, []).status == "not_checked"


@pytest.mark.parametrize("batch_count", [1, 150, 1 << 17])
def test_size_of_the_batches_changes_no_result(tmp_path, monkeypatch, batch_count):
    network = run_load(tmp_path, session_count=3)
    blocks, spec = list_blocks(network), network.spec
    wrong_span = replace(blocks[5].spans[1], last_digest=b"")
    wrong_block = replace(blocks[5], spans=(blocks[5].spans[0], wrong_span))
    logs = [blocks, [*blocks[:5], wrong_block]]
    expected = [check_validity(tmp_path, spec, log) for log in logs]
    assert [result.status for result in expected] == ["pass", "fail"]
    monkeypatch.setattr("gact.checks.validity._MAX_BATCH_COMMAND_COUNT", batch_count)
    assert [check_validity(tmp_path, spec, log) for log in logs] == expected


def test_log_that_is_longer_than_the_load_fails(tmp_path):
    network = run_load(tmp_path, arrivals="uniform")
    result = check_validity(tmp_path, replace(network.spec, duration_s=1), list_blocks(network))
    assert result.status == "fail" and "differ from those" in result.violations[0]
