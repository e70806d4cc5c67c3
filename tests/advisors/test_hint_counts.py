import pytest

import gact
from gact.evidence.manifest import read_manifest
from gact.spec.loading import build_experiment
from gact.trace.queries import iterate_decision_rows

MODEL = """
import gact

class Model(gact.Advisor):
    remaining_call_count = 10

    def advise(self, observation):
        if observation.trigger == "qc" and self.remaining_call_count:
            self.remaining_call_count -= 1
            return [{"timeout_ms": 2000 + index} for index in range(%d)]
"""


@pytest.mark.parametrize("hint_count", [100, 1500])
@pytest.mark.parametrize("runtime", ["sim", pytest.param("live", marks=pytest.mark.live)])
def test_every_hint_reaches_the_trace_as_a_row_or_a_count(tmp_path, runtime, hint_count):
    (tmp_path / "model.py").write_text(MODEL % hint_count)
    table = {
        "duration_s": 12,
        "cluster": {"node_count": 4},
        "load": {"rate_per_s": 50},
        "advisor": {"kind": "python", "target": "model.py:Model"},
    }
    spec, run_directory = build_experiment(table, "test", tmp_path), tmp_path / "output/advised"
    verdict = gact.run_experiment(spec, run_directory.parent, runtime, control=False)
    rows = list(iterate_decision_rows(run_directory, read_manifest(run_directory)))
    excess_counts = {(row.node, row.evaluation_index): row.excess_count for row in rows}
    row_count = sum(row.hint is not None for row in rows)
    assert row_count + sum(excess_counts.values()) == 4 * 10 * hint_count
    assert "fail" not in {result.status for result in verdict.promises.values()}
