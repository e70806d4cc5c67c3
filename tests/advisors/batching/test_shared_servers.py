from contextlib import closing

from gact.advisors.hosting.batching import connection
from gact.spec.advisor import AdvisorSpec


def test_large_host_divides_its_models_but_not_their_runs_or_its_gpus(tmp_path, monkeypatch):
    def select_server(size, **settings):
        options = {"target": "model.py:Model", "options": {"size": size}, "max_batch_size": 1}
        [value] = servers.build_variables(
            AdvisorSpec(kind="python", **options, **settings)
        ).values()
        return value

    monkeypatch.setattr(connection, "count_available_cores", lambda: 16)
    with closing(connection.SharedServers(tmp_path)) as servers:
        first, second, third = map(select_server, range(3))
        assert first == third != second == select_server(1, seed=5)
        assert select_server(3, gpu_count=1) == select_server(4, gpu_count=1)
