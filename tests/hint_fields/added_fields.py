"""test_table.py runs these tests with two more rows in the table: `delay_ms` and `relays`."""

import io
import json
import shutil
from random import Random

import polars as pl
import pytest
from msgspec.structs import replace

import gact
from gact.checks.run import check_run
from gact.evidence.manifest import read_manifest
from gact.experiment.calls import tabulate_calls
from gact.explain.activity import Activity
from gact.explain.masks import HintFilter, HintSet, Mask
from gact.explain.mechanism import build_mechanism
from gact.runtime.sim.experiment import run_sim
from gact.search.description import describe_advisor
from gact.search.rules import RuleSpace, build_advisor
from gact.trace.parquet import write_decision_rows
from tests.campaign.support import run_gact
from tests.compatibility.test_results import ARCHIVE
from tests.defects import injected
from tests.runtime.sim.runs import build_spec
from tests.support.trace_rows import iterate_decision_rows

GUARD = {
    "success_streak_round_count": 3,
    "delay_envelope_ms": [5, 50],
    "forbid": [
        {"name": "odd-delay", "when": ["hint.delay_ms == 3 * observation.baseline_delay_ms"]}
    ],
}
PHASES = [
    {"delay_ms": 50, "relays": [2, 1]},
    {"window_s": [5, 5.7], "delay_ms": 51},
    {"window_s": [8, 8.7], "relays": [0, 1, 2]},
    {"window_s": [11, 11.7], "delay_ms": 30},
]
SPEC = build_spec(duration_s=14, guard=GUARD, advisor={"kind": "scripted", "phases": PHASES})


def list_failed_promises(run_directory):
    return [name for name, item in check_run(run_directory).promises.items() if item.violations]


def list_rows(run_directory):
    return list(iterate_decision_rows(run_directory, read_manifest(run_directory)))


@pytest.fixture(scope="module")
def output(tmp_path_factory):
    directory = tmp_path_factory.mktemp("output")
    gact.run_experiment(SPEC, directory, runtime="sim")
    return directory


def test_guard_applies_a_value_inside_the_envelope_and_rejects_others(output):
    rows = list_rows(output / "advised")
    assert {(row.delay_ms, row.relays) for row in rows if row.verdict == "applied"} == {
        (50, (2, 1))
    }
    assert {(row.delay_ms, row.relays) for row in rows if row.mode == "baseline"} == {(10, ())}
    assert {(row.rules, row.hint.get("delay_ms")) for row in rows if row.rules} == {
        (("delay-envelope",), 51),
        (("relays-envelope",), None),
        (("odd-delay",), 30),
    }


def test_run_replays_and_keeps_every_promise(output):
    assert run_gact("replay", output).stdout.count("identical") == 2
    run = check_run(output / "advised")
    assert {item.status for item in run.promises.values()} == {"pass"}
    effect_counts = run.advice.build_summary().effect_counts
    assert {name for name, count in effect_counts.items() if count} == {"delay_ms", "relays"}


def test_queries_and_exports_have_the_columns(output):
    assert "delay_ms" in run_gact("trace", output).stdout.splitlines()[0].split()
    file, directory = io.BytesIO(), output / "advised"
    write_decision_rows(iter(list_rows(directory)), file)
    columns = pl.read_parquet(file.getvalue()).select("delay_ms", "baseline_delay_ms", "relays")
    assert columns.row(-1) == (50, 10, [2, 1])
    calls = tabulate_calls(directory, read_manifest(directory))
    assert calls.select("hint_delay_ms", "hint_relays", "applied_delay_ms").row(8) == (
        50,
        [2, 1],
        50,
    )


def test_explanation_masks_and_describes_the_fields(output):
    hint_set = HintSet(("delay_ms", "relays"), frozenset(range(4)), (0, 14))
    hint_filter = HintFilter(SPEC, Mask(replace(hint_set, fields=("relays",)), keeps_set=True))
    lines = [b'{"observed_round":1,"delay_ms":%d,"relays":[1]}' % value for value in (50, 51)]
    assert [json.loads(line) for line in hint_filter.filter_lines(0, lines)] == [
        {"observed_round": 1, "relays": [1]},
        json.loads(lines[1]),
    ]
    arms = (Activity(output / arm, hint_set, 14) for arm in ("advised", "control"))
    mechanism = build_mechanism(SPEC, *arms)
    assert "most often 50 ms against the baseline's 10" in mechanism.description[0]
    assert set(mechanism.rules) == {"delay-envelope", "relays-envelope"}


def test_recorded_advice_can_omit_a_field(output, tmp_path):
    advisor = {"kind": "recorded", "source": str(output), "fields": ["relays"]}
    run_sim(build_spec(duration_s=4, guard=GUARD, advisor=advisor), tmp_path)
    assert {(row.delay_ms, row.relays) for row in list_rows(tmp_path)} == {(10, ()), (10, (2, 1))}


def test_search_tries_both_ends_of_the_envelope_and_the_list(tmp_path):
    values, sentences = set(), ""
    for index, rule in enumerate(RuleSpace(SPEC, Random(1)).iterate_constant_hints()):
        if rule.delay_ms or (rule.relays and rule.relays.pool == "all"):
            advisor = build_advisor(SPEC, (rule,))
            run_sim(replace(SPEC, advisor=advisor, duration_s=4), tmp_path / str(index))
            row = list_rows(tmp_path / str(index))[-1]
            values.add((row.delay_ms, row.relays))
            sentences += " ".join(describe_advisor(advisor))
    assert values == {(5, ()), (50, ()), (10, (0, 1))}
    assert "the largest accepted delay" in sentences and "as relays all nodes" in sentences


def change_baseline(patch):
    get_parameters = "gact.guard.baseline.BuiltinBaseline.get_parameters"
    patch.setattr(get_parameters, lambda *arguments: {"delay_ms": 11})


@pytest.mark.parametrize(
    ("inject_defect", "expected"),
    [
        (injected.enforce_other_policy(delay_envelope_ms=(5, 51)), "envelope"),
        (injected.enforce_other_policy(delay_envelope_ms=(5, 49)), "envelope"),
        (injected.enforce_other_policy(max_relay_count=3), "envelope"),
        (injected.enforce_other_policy(forbid=()), "envelope"),
        (injected.apply_value(is_traced=True, delay_ms=49), "trace"),
        (injected.apply_value(is_traced=True, delay_ms=10), "trace"),
        (injected.apply_value(is_traced=True, relays=(3,)), "trace"),
        (change_baseline, "trace"),
    ],
)
def test_faulty_guard_fails_a_promise(tmp_path, monkeypatch, inject_defect, expected):
    inject_defect(monkeypatch)
    run_sim(SPEC, tmp_path)
    assert list_failed_promises(tmp_path) == [expected]


def test_trace_of_a_release_has_the_baseline_values(tmp_path):
    shutil.unpack_archive(ARCHIVE, tmp_path)
    assert {row.delay_ms for row in list_rows(tmp_path / "sim/advised")} == {10}
