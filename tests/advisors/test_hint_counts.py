import json
from collections import Counter

import pytest
import zstandard
from msgspec.structs import replace

import gact
from gact.advisors.answers import read_answers
from gact.crypto.hashing import hash_bytes
from gact.evidence.manifest import read_manifest
from gact.experiment.calls import tabulate_calls
from gact.spec.advisor import AdvisorSpec
from gact.spec.loading import build_experiment
from tests.campaign.support import run_gact
from tests.support.trace_rows import iterate_decision_rows

MODEL = """
import gact

class Model(gact.Advisor):
    remaining_call_count = 10

    def advise(self, observation):
        if observation.trigger == "qc" and self.remaining_call_count:
            self.remaining_call_count -= 1
            return %s
"""
RUNTIMES = ["sim", pytest.param("live", marks=pytest.mark.live)]
ENDS_WHILE_THROTTLED = pytest.mark.xfail(
    reason="hints that are throttled when a run ends have no row",
    raises=AssertionError,
    strict=True,
)


def run_model(directory, runtime, expression, duration_s=12):
    """Return the rows that have a hint, and the sum of the evaluations' `excess_count`."""
    (directory / "model.py").write_text(MODEL % expression)
    table = {
        "duration_s": duration_s,
        "cluster": {"node_count": 4},
        "load": {"rate_per_s": 50},
        "advisor": {"kind": "python", "target": "model.py:Model"},
    }
    spec, run_directory = build_experiment(table, "test", directory), directory / "output/advised"
    verdict = gact.run_experiment(spec, run_directory.parent, runtime, control=False)
    assert "fail" not in {result.status for result in verdict.promises.values()}
    run_gact("replay", run_directory.parent)
    rows = list(iterate_decision_rows(run_directory, read_manifest(run_directory)))
    excess_counts = {(row.node, row.evaluation_index): row.excess_count for row in rows}
    return [row for row in rows if row.hint is not None], sum(excess_counts.values())


@pytest.mark.parametrize("hint_count", [100, 1500])
@pytest.mark.parametrize("runtime", RUNTIMES)
def test_every_hint_has_a_row(tmp_path, runtime, hint_count):
    expression = f'[{{"timeout_ms": 2000 + index}} for index in range({hint_count})]'
    rows, excess_count = run_model(tmp_path, runtime, expression)
    assert (len(rows), excess_count) == (4 * 10 * hint_count, 0)
    counts = Counter((row.node, row.hint["timeout_ms"] - 2000) for row in rows)
    assert counts == {(node, index): 10 for node in range(4) for index in range(hint_count)}


def test_excess_hint_has_a_row_only_at_its_own_nodes(tmp_path):
    expression = '[{"nodes": [i % 3, 3], "batch_limit": 50000 + i // 2} for i in range(90)] * 2'
    rows, excess_count = run_model(tmp_path, "sim", expression)
    assert excess_count == 0
    for node in range(4):
        limits = [50_000 + index // 2 for index in range(90) if node in (index % 3, 3)]
        assert [row.hint["batch_limit"] for row in rows if row.node == node] == limits * 20
    assert {(row.verdict, row.rules) for row in rows} == {("rejected", ("rate",))}


@pytest.mark.parametrize("runtime", RUNTIMES)
def test_long_hint_is_whole_within_the_budget_and_described_beyond_it(tmp_path, runtime):
    rows, _ = run_model(tmp_path, runtime, '[{"peers": list(range(n))} for n in (200, 2500, 2501)]')
    assert Counter(len(row.hint["peers"]) for row in rows) == {200: 40, 2500: 40, 5: 40}
    for row in rows:
        assert "peers-envelope" in row.rules
        hint = {"observed_round": row.hint["observed_round"], "peers": list(range(2501))}
        line = json.dumps(hint, separators=(",", ":")).encode()
        expected = (len(line), hash_bytes(line).hex()[:32])
        if len(row.hint["peers"]) > 5:
            expected = (None, None)
        assert (row.original_bytes, row.original_digest) == expected


@pytest.mark.parametrize("runtime", RUNTIMES)
def test_long_malformed_lines_take_little_disk_space(tmp_path, runtime):
    expression = '[__import__("os").urandom(8000).hex() for _ in range(100)]'
    rows, excess_count = run_model(tmp_path, runtime, expression, duration_s=20)
    assert (len(rows), excess_count) == (4 * 10 * 100, 0)
    assert {(len(row.hint), row.original_bytes) for row in rows} == {(256, 16_002)}
    lines = [line for answer in read_answers(tmp_path / "output/advised") for line in answer.lines]
    assert len(lines) == 10 * 100 and max(map(len, lines)) < 320
    assert not run_gact("trace", tmp_path / "output", "--rounds", 1).stderr


@pytest.mark.parametrize("runtime", RUNTIMES)
def test_trace_reports_an_answer_that_is_throttled_when_the_run_ends(tmp_path, runtime):
    expression = '[__import__("os").urandom(100).hex() for _ in range(3000)]'
    rows, _ = run_model(tmp_path, runtime, expression, duration_s=2)
    assert len(rows) < 4 * 3000
    assert "answer for round 2 was throttled" in run_gact("trace", tmp_path / "output").stderr


@pytest.mark.parametrize(
    ("runtime", "duration_s"),
    [
        pytest.param("sim", 2, marks=ENDS_WHILE_THROTTLED),
        pytest.param("live", 2, marks=[ENDS_WHILE_THROTTLED, pytest.mark.live]),
        ("sim", 20),
    ],
)
def test_every_line_of_a_throttled_answer_has_a_row(tmp_path, runtime, duration_s):
    """Only the first call has lines, so the advisor writes all of them in either duration."""
    line_count = "1000 * (self.remaining_call_count == 9)"
    expression = f'[__import__("os").urandom(100).hex() for _ in range({line_count})]'
    rows, excess_count = run_model(tmp_path, runtime, expression, duration_s)
    assert (len(rows), excess_count) == (4 * 1000, 0)


def test_recorded_advisor_repeats_the_trace_of_a_flood(tmp_path):
    run_model(tmp_path, "sim", '[{"peers": [0] * 200 + [index]} for index in range(1500)]')
    manifest = read_manifest(tmp_path / "output/advised")
    advisor = AdvisorSpec(kind="recorded", source=str(tmp_path / "output"))
    gact.run_experiment(
        replace(manifest.spec, advisor=advisor), tmp_path / "copy", "sim", control=False
    )
    assert read_manifest(tmp_path / "copy/advised").trace.digest == manifest.trace.digest


def test_export_has_one_row_for_the_parts_of_an_answer(tmp_path):
    run_model(tmp_path, "sim", '[{"timeout_ms": 2000}] * 1500')
    calls = tabulate_calls(tmp_path / "output/advised", read_manifest(tmp_path / "output/advised"))
    assert list(filter(None, calls["hint_count"])) == [1500] * 10


def test_trace_digest_does_not_depend_on_the_output_of_zstandard(tmp_path, monkeypatch):
    run_model(tmp_path, "sim", '[{"timeout_ms": 2000 + index} for index in range(100)]')
    manifest = read_manifest(tmp_path / "output/advised")
    compressor = zstandard.ZstdCompressor(level=19, write_checksum=True)
    monkeypatch.setattr(zstandard, "compress", lambda data, level=3: compressor.compress(data))
    gact.run_experiment(manifest.spec, tmp_path / "copy", "sim", control=False)
    assert read_manifest(tmp_path / "copy/advised").trace.digest == manifest.trace.digest
