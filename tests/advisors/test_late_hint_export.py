"""The row of the export in which a command's late hint appears."""

import pytest

import gact
from gact.evidence.manifest import read_manifest
from gact.experiment.calls import tabulate_calls
from gact.spec.loading import build_experiment
from tests.advisors.builders import create_command

COMMAND = """
while read_call():
    if calls[-1]["round"] == 6:
        index = next(index for index, call in enumerate(calls) if call["round"] == 2)
        send_answer({"batch_limit": 55555}, index=index)
    send_answer(*[{"batch_limit": 50000}] * (calls[-1]["round"] != 2))
"""


@pytest.mark.parametrize("runtime", ["sim", pytest.param("live", marks=pytest.mark.live)])
def test_late_hint_is_exported_with_its_own_call(tmp_path, runtime):
    table = {
        "duration_s": 5,
        "drain_timeout_s": 1,
        "cluster": {"node_count": 4},
        "load": {"rate_per_s": 20},
        "advisor": create_command(COMMAND),
    }
    spec, run_directory = build_experiment(table, "test", tmp_path), tmp_path / "output/advised"
    gact.run_experiment(spec, run_directory.parent, runtime, control=False)
    rows = tabulate_calls(run_directory, read_manifest(run_directory)).to_dicts()
    (row,) = (row for row in rows if row["hint_batch_limit"] == 55555)
    assert (row["round"], row["hint_count"], row["rejected_count"]) == (2, 1, 4)
    later_row = next(row for row in rows if row["round"] == 6)
    assert (later_row["hint_count"], later_row["hint_batch_limit"]) == (1, 50000)
    assert row["answer_latency_us"] >= later_row["time_us"] - row["time_us"]
