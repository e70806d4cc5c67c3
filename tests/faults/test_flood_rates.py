import pytest

import gact
from gact.spec.loading import build_experiment


@pytest.mark.parametrize("behavior", ["timeout-flood", "replay-messages"])
@pytest.mark.parametrize("rate_per_s", [1e-15, 5e-324])
def test_smallest_rates_run(tmp_path, behavior, rate_per_s):
    byzantine = [{"behavior": behavior, "rate_per_s": rate_per_s}]
    spec = build_experiment({"duration_s": 5, "load": {"rate_per_s": 50}, "byzantine": byzantine})
    assert not gact.run_experiment(spec, tmp_path, "sim", control=False).has_failed_promise
