import pytest

import gact
from gact.spec.loading import build_experiment
from gact.verdict.risks import is_advice_suspect
from gact.verdict.summary import compute_summary

MODEL = """
import gact

class Model(gact.Advisor):
    def advise(self, observation):
        return [{"nodes": "0-4", "timeout_ms": 2000}, {"nodes": "5-6", "timeout_ms": %d}]
"""


@pytest.mark.parametrize(("timeout_ms", "is_suspect"), [(1499, True), (1500, False)])
def test_timeout_below_the_envelope_is_suspect_beside_a_more_common_hint(
    tmp_path, timeout_ms, is_suspect
):
    (tmp_path / "model.py").write_text(MODEL % timeout_ms)
    table = {
        "duration_s": 4,
        "cluster": {"node_count": 7},
        "load": {"rate_per_s": 50},
        "guard": {"level": "off", "timeout_envelope_ms": [1500, 6000]},
        "advisor": {"kind": "python", "target": "model.py:Model"},
    }
    spec = build_experiment(table, "test", tmp_path)
    gact.run_experiment(spec, tmp_path / "output", "sim", control=False)
    summary = compute_summary(tmp_path / "output/advised")
    assert {item.timeout_ms for item in summary.advice_in_force} == {2000}
    assert is_advice_suspect(summary) == is_suspect
