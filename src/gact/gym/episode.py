"""A simulation that stops at each advisor call, and keeps no trace."""

from collections.abc import Sequence
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
from msgspec.structs import replace

from gact.advisors.answers import Answer
from gact.advisors.api import Record
from gact.advisors.context import build_context
from gact.advisors.conversion import decode_context, encode_hints, wrap_observation
from gact.advisors.hosting.encoding import encode_observation
from gact.advisors.hosting.latency import LatencyModel
from gact.advisors.hosting.sim import AnswerSource, SimAdvisor
from gact.advisors.observation import Observation
from gact.arrays import IntArray
from gact.errors import InputError
from gact.evidence.entries import Entry
from gact.runtime.sim.simulation import Simulation
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.trace.recorder import Recorder


class _DiscardingRecorder(Recorder):
    def flush(self) -> None: ...

    def record_rows(self, entries: Sequence[Entry], rows: IntArray) -> None: ...

    def record_entry(self, node: int, entry: Entry, value: int) -> None: ...


def build_policy_context(spec: ExperimentSpec) -> Record:
    """Return the context that a Python advisor with the table `spec.advisor` would get."""
    advisor = replace(spec.advisor, knows_byzantine=bool(spec.advisor.knows_byzantine))
    context = build_context(replace(spec, advisor=advisor), build_cluster_config(spec))
    return decode_context(msgspec.json.encode(context))


class Episode:
    """It takes the same course as a sim run of `spec` whose Python advisor sends the same hints."""

    def __init__(self, spec: ExperimentSpec) -> None:
        self.has_ended = False
        config = build_cluster_config(spec)
        context = build_context(spec, config)
        self._latency = LatencyModel(replace(spec.advisor, kind="silent"), context.seed)
        self._directory = TemporaryDirectory(prefix="gact-gym-")  # for the clients' records
        # `send_hints` answers every call, so the source is never asked.
        source = AnswerSource(lambda item: Answer(item.time_us, item.round, 0, []))
        self._simulation = Simulation(
            spec,
            Path(self._directory.name),
            _DiscardingRecorder(0),
            SimAdvisor(spec, config, source, None),
        )
        self._latest: Observation | None = None
        self._call_id = 0

    def wait_for_call(self) -> Record:
        """At the end of the run, return the last call's observation with the final `clients`."""
        simulation = self._simulation
        if observation := simulation.run_until_call():
            self._latest = observation
        elif self._latest is None:
            raise InputError("the experiment has no advisor call; expected most nodes to run")
        else:
            self.has_ended = True
            clients = simulation.generator.measure_status(simulation.now_us)
            observation = replace(self._latest, time_us=simulation.now_us, clients=clients)
        return wrap_observation(msgspec.json.decode(encode_observation(observation, self._call_id)))

    def list_live_verdicts(self, observation: Record) -> list[str]:
        """A crashed node stays in `live_nodes` for three rounds, which a stall may never end."""
        live_nodes = self._simulation.get_states().keys() & set(observation.live_nodes)
        reports = zip(observation.nodes.node, observation.nodes.last_verdict, strict=True)
        return [verdict for node, verdict in reports if node in live_nodes]

    def send_hints(self, hints: object, round_number: int) -> None:
        lines = encode_hints(hints, round_number)
        self._simulation.answer_call(lines, self._latency.draw_latency_us())
        self._call_id += 1

    def close(self) -> None:
        self._directory.cleanup()
