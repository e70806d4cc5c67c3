"""One arm of an experiment in virtual time."""

import time
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, ExitStack, closing
from functools import partial
from math import inf
from pathlib import Path

from msgspec.structs import replace

from gact.advisors.hosting.builtin import AnswerFunction
from gact.advisors.hosting.sim import open_sim_advisor
from gact.advisors.status import AdvisorCopyError
from gact.errors import InputError
from gact.evidence.forks import (
    FAILED_FORKS_KEY,
    MAX_ADVISOR_DRAW_COUNT,
    REFUSAL_KEY,
    ForkId,
    iterate_fork_ids,
)
from gact.evidence.manifest import Manifest, write_manifest
from gact.faults.episodes import list_episodes
from gact.faults.fork_times import group_forks_by_time
from gact.runtime.protocol import describe_protocol
from gact.runtime.sim.checkpoints import LIKELY_COST_RATIO, UNLIKELY_COST_RATIO, CheckpointWriter
from gact.runtime.sim.copying import GraphCopier
from gact.runtime.sim.forks import ForkError, ForkRunner, branch_advisor
from gact.runtime.sim.simulation import Simulation
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.spec.simulator import ForksSpec
from gact.system import measure_cpu_s
from gact.trace.archive import ArchiveRecorder
from gact.trace.recorder import Recorder


class SimRun(AbstractContextManager["SimRun"]):
    """A simulation that writes a run directory. The context's exit stops an external advisor."""

    def __init__(self, spec: ExperimentSpec, run_directory: Path) -> None:
        self.run_directory = run_directory
        self._spec = spec
        self._start_s, self._start_cpu_s = time.monotonic(), measure_cpu_s()
        self._recorder = ArchiveRecorder(run_directory, spec.cluster.node_count)
        self._details: dict[str, object] = {}
        self._resources: dict[str, int | float] = {}
        self.simulation = create_simulation(spec, run_directory, self._recorder)

    def __exit__(self, *_: object) -> None:
        self.simulation.close()

    def fork(self, run_directory: Path, compute_answer: AnswerFunction | None = None) -> "SimRun":
        """Return an independent copy, which continues in the new or empty `run_directory`.

        `compute_answer` replaces the copy's advisor. It is required if that is a process.
        """
        if run_directory.is_file() or any(run_directory.glob("*")):
            raise InputError(f"{run_directory}: a fork's run_directory must be new or empty")
        copier = GraphCopier(self.run_directory, run_directory)
        self.simulation.prepare_copier(copier, compute_answer)
        fork = copier.copy_object(self)
        fork._start_s, fork._start_cpu_s = time.monotonic(), measure_cpu_s()
        return fork

    def run_to_end(
        self,
        report_progress: Callable[[float], None] | None = None,
        forks: Sequence[ForksSpec] = (),
        keeps_checkpoints: bool = False,
    ) -> Manifest:
        """Also run `forks`, unless the advisor cannot be copied. They do not affect this run.

        The manifest names those that failed, so that the verdict requests them again.
        With `keeps_checkpoints`, further forks can follow cheaply.
        """
        simulation, advisor = self.simulation, self.simulation.advisor
        groups = group_forks_by_time(self._spec, iterate_fork_ids(forks))
        if advisor and (groups or keeps_checkpoints):
            advisor.source.keep_history()
        if advisor and advisor.source.process and groups and self._spec.advisor.seed is None:
            specs = (replace(self._spec, replicate=x + 1) for x in range(MAX_ADVISOR_DRAW_COUNT))
            advisor.source.process.record_seed_use(item.select_advisor_seed() for item in specs)
        try:
            # Trials may be added to a run without forks too. An isolated advisor then starts again.
            if advisor and not (advisor.source.can_copy or self._spec.advisor.is_isolated):
                raise AdvisorCopyError("the advisor is not isolated")
            self._run_forks(groups, keeps_checkpoints, report_progress)
        except AdvisorCopyError as error:
            self._details[REFUSAL_KEY] = str(error)
        simulation.run_until_drained(report_progress)
        return self.finish_run()

    def _run_forks(
        self,
        groups: dict[int, list[ForkId]],
        keeps_checkpoints: bool,
        report_progress: Callable[[float], None] | None,
    ) -> None:
        spec, simulation = self._spec, self.simulation
        runner, checkpoints = ForkRunner(spec), CheckpointWriter(spec, self.run_directory)
        episodes = list_episodes(spec) if keeps_checkpoints else []
        errors: dict[str, str] = {}
        for time_us in sorted({*groups, *(1_000_000 * item.fork_time_s for item in episodes)}):
            cost_ratio = LIKELY_COST_RATIO if time_us in groups else UNLIKELY_COST_RATIO
            checkpoints.run_to_fork(
                simulation, time_us, cost_ratio if keeps_checkpoints else inf, report_progress
            )
            for fork_id in groups.get(time_us, ()):
                branch = partial(branch_advisor, spec, simulation.advisor, fork_id)
                directory = fork_id.get_directory(self.run_directory)
                try:
                    runner.run_fork(simulation, fork_id, directory, branch)
                except ForkError as error:
                    errors[fork_id.name] = str(error)
                    self._details[FAILED_FORKS_KEY] = errors
                self._resources["fork_cpu_s"] = runner.cpu_s
        if checkpoints.cpu_s:
            self._resources["checkpoint_cpu_s"] = checkpoints.cpu_s

    def finish_run(self) -> Manifest:
        """End the run at the current time: complete the evidence, and write the manifest."""
        simulation = self.simulation
        simulation.run_until(simulation.now_us)  # `run_until_call` leaves records in the kernel
        simulation.close()
        manifest = Manifest(
            runtime="sim",
            spec=self._spec,
            protocol=describe_protocol(self._spec, self._spec.list_simulated_hosts()),
            end_us=simulation.now_us,
            trace=self._recorder.close(),
            faults=simulation.fault_log.list_records(),
            wall_s=time.monotonic() - self._start_s,
            cpu_s=measure_cpu_s() - self._start_cpu_s,
            resources=self._resources,
            runtime_details=self._details,
        )
        write_manifest(self.run_directory, manifest)
        return manifest


def run_sim(
    spec: ExperimentSpec,
    run_directory: Path,
    report_progress: Callable[[float], None] | None = None,
    forks: Sequence[ForksSpec] = (),
    keeps_checkpoints: bool = False,
) -> None:
    """Leave the run's evidence and manifest in `run_directory`."""
    with SimRun(spec, run_directory) as run:
        run.run_to_end(report_progress, forks, keeps_checkpoints)


def open_simulation(
    spec: ExperimentSpec,
    run_directory: Path,
    recorder: Recorder,
    recorded_directory: Path | None = None,
) -> AbstractContextManager[Simulation]:
    """With `recorded_directory`, the hints come from that run and no advisor is started."""
    return closing(create_simulation(spec, run_directory, recorder, recorded_directory))


def create_simulation(
    spec: ExperimentSpec,
    run_directory: Path,
    recorder: Recorder,
    recorded_directory: Path | None = None,
) -> Simulation:
    is_replay = recorded_directory is not None
    config = build_cluster_config(spec)
    with ExitStack() as resources:
        advisor = open_sim_advisor(spec, config, recorded_directory or run_directory, is_replay)
        if advisor is not None:
            resources.callback(advisor.close)
        simulation = Simulation(spec, run_directory, recorder, advisor)
        resources.pop_all()
        return simulation
