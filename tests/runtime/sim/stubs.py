"""The simulator without clients, and with a test's step function in place of the protocol."""

from types import SimpleNamespace
from unittest.mock import Mock, patch

from gact.core.environment import NEVER, Timer
from gact.crypto.tokens import TokenScheme
from gact.guard.policy import build_policy
from gact.replication.shared import SharedWork
from gact.runtime.sim import simulation
from gact.spec.experiment import build_cluster_config
from tests.runtime.sim.runs import build_spec

TIMER = Timer("test")
NODE_COUNT = 10


class StubState(tuple):
    def get_status(self):
        return SimpleNamespace(round=0)


class StubLogic:
    """A subclass implements `step`. Receiving a message takes no CPU time."""

    def __init__(self, drift_ppm=0, node_count=NODE_COUNT, **tables):
        cpu = {"receive_us": 0, "payload_mb_per_s": 1e9, "restart_ms": 0}
        hardware = {"cpu": cpu, "clock_drift_ppm": drift_ppm}
        self.spec = build_spec(cluster={"node_count": node_count}, hardware=hardware, **tables)
        self.shared = SharedWork(build_cluster_config(self.spec), TokenScheme(1, node_count))
        self.policy = build_policy(self.spec.guard, self.shared.config)

    def create_state(self):
        return StubState()

    def run_until(self, end_us):
        generator = SimpleNamespace(deadline_us=NEVER)
        with (
            patch.object(simulation.LogicFactory, "get_logic", return_value=self),
            patch.object(simulation, "LoadGenerator", return_value=generator),
        ):
            instance = simulation.Simulation(self.spec, None, Mock())
        instance.run_until(end_us)
        return instance
