import pytest

from gact.spec.loading import build_experiment
from tests.audit.procedures import Operator
from tests.audit.runner import build_tables
from tests.audit.scenarios import FULL_SCENARIOS


@pytest.mark.parametrize("scenario", FULL_SCENARIOS, ids=lambda scenario: scenario.name)
def test_scenario_has_a_valid_experiment_and_known_faults(scenario, tmp_path):
    """The test suite does not run these scenarios."""
    spec = build_experiment(build_tables(scenario, tmp_path, seed=1, probe_port=1))
    assert spec.cluster.node_count == scenario.node_count
    assert set(scenario.faults) <= set(dir(Operator))
