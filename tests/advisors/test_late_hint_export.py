"""The row of the export in which a command's late hint appears."""

import pytest

import gact
from gact.evidence.manifest import read_manifest
from gact.experiment.calls import tabulate_calls
from gact.spec.loading import build_experiment
from tests.advisors.builders import create_command

COMMAND = """
import json, sys
for line in sys.stdin:
    round_number = json.loads(line)["round"]
    if round_number != 2:
        print(json.dumps({"observed_round": round_number, "batch_limit": 50000}))
    late_hint = '{"observed_round":2,"batch_limit":55555}\\n' * (round_number == 6)
    sys.stdout.write(%s)
"""
OUTSIDE, INSIDE = r'"\n" + late_hint', r'late_hint + "\n"'
LOOKS_STALE = pytest.mark.xfail(
    reason="journal/bug-late-hint-in-a-later-row.md", raises=AssertionError, strict=True
)


@pytest.mark.parametrize(
    ("runtime", "ending"),
    [
        pytest.param("sim", OUTSIDE, id="sim"),
        pytest.param("live", OUTSIDE, id="live", marks=pytest.mark.live),
        pytest.param("sim", INSIDE, id="inside_a_later_answer", marks=LOOKS_STALE),
    ],
)
def test_late_hint_is_exported_with_the_call_of_its_round(tmp_path, runtime, ending):
    table = {
        "duration_s": 5,
        "drain_timeout_s": 1,
        "cluster": {"node_count": 4},
        "load": {"rate_per_s": 20},
        "advisor": create_command(COMMAND % ending),
    }
    spec, run_directory = build_experiment(table, "test", tmp_path), tmp_path / "output/advised"
    gact.run_experiment(spec, run_directory.parent, runtime, control=False)
    rows = tabulate_calls(run_directory, read_manifest(run_directory)).to_dicts()
    (row,) = (row for row in rows if row["hint_batch_limit"] == 55555)
    assert (row["round"], row["hint_count"], row["rejected_count"]) == (2, 1, 4)
    later_row = next(row for row in rows if row["round"] == 6)
    assert (later_row["hint_count"], later_row["hint_batch_limit"]) == (1, 50000)
    assert row["answer_latency_us"] >= later_row["time_us"] - row["time_us"]
