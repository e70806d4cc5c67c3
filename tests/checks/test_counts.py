"""The verdict's and the export's counts agree with the rows that they summarize."""

import gymnasium
import pytest

import gact.gym
from gact.checks.run import check_run
from gact.experiment.calls import tabulate_calls
from tests.support.trace_rows import iterate_decision_rows
from tests.trace.builders import simulate_experiment


class SilentAdapter(gact.PolicyAdapter):
    def build_hints(self, action, observation):
        return None


def test_excess_hints_count_as_rejected(tmp_path):
    simulate_experiment(tmp_path, False, duration_s=2, advisor={"kind": "flood"})
    run = check_run(directory := tmp_path / "advised")
    row_count = sum(
        row.verdict == "rejected" for row in iterate_decision_rows(directory, run.manifest)
    )
    assert run.metrics.rejected_hint_count == row_count
    assert run.advice.build_summary().rejection_counts["rate"] == row_count
    assert tabulate_calls(directory, run.manifest)["rejected_count"].sum() == row_count


def test_export_omits_requests_that_were_not_due_before_the_end(tmp_path):
    load = {"rate_per_s": 300, "run_interval_ms": 700}
    tables = {"drain_timeout_s": 0, "load": load, "advisor": {"kind": "silent"}}
    directory = simulate_experiment(tmp_path, False, duration_s=5, **tables) / "advised"
    run = check_run(directory)
    with gymnasium.make(
        "gact/Consensus-v0", experiment=run.manifest.spec, adapter=SilentAdapter
    ) as environment:
        environment.reset(seed=run.manifest.spec.seed)
        is_truncated = False
        while not is_truncated:
            _, reward, _, is_truncated, info = environment.step([0, 0, 0, 0])
    row = tabulate_calls(directory, run.manifest).row(-1, named=True)
    assert (row["step_offered_count"], row["reward"]) == (
        info["offered_count"],
        pytest.approx(reward, abs=1e-5),
    )
