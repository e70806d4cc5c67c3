import pytest

from gact.core.views import JOLTEON_VIEWS
from gact.replication.schedule import LeaderSchedule
from gact.runtime.protocol import describe_protocol
from gact.spec.experiment import build_cluster_config
from gact.spec.loading import build_experiment


@pytest.mark.parametrize("node_count", [4, 6, 31])
def test_stored_constants_give_the_views_and_leaders_of_consensus(node_count):
    spec = build_experiment({"seed": 5, "cluster": {"node_count": node_count}})
    protocol, schedule = describe_protocol(spec), LeaderSchedule(build_cluster_config(spec))
    for number in range(1, 400):
        assert protocol.get_view(number) == JOLTEON_VIEWS.get_view(number)
        assert protocol.get_baseline_leader(number) == schedule.get_baseline_leader(number)
