"""Runs further forks of a finished run, each from the latest checkpoint that precedes it."""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from functools import partial
from math import inf
from pathlib import Path
from tempfile import mkdtemp

from gact.advisors.hosting.sim import SavedProcess
from gact.advisors.status import AdvisorCopyError
from gact.durable_files import open_unsynced_directory
from gact.errors import RunError
from gact.evidence.advisor_status import find_advisor_status
from gact.evidence.forks import ForkId
from gact.evidence.layout import TRIALS_DIRECTORY
from gact.evidence.manifest import read_manifest
from gact.faults.fork_times import group_forks_by_time
from gact.runtime.sim.checkpoints import (
    LIKELY_COST_RATIO,
    Checkpoint,
    CheckpointWriter,
    load_checkpoint,
)
from gact.runtime.sim.experiment import open_simulation
from gact.runtime.sim.forks import MAX_ATTEMPT_COUNT, ForkRunner, branch_advisor, reject_failed_copy
from gact.runtime.sim.simulation import Simulation
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.trace.archive import ArchiveRecorder


def iterate_trials(
    spec: ExperimentSpec, run_directory: Path, fork_ids: Sequence[ForkId], output_directory: Path
) -> Iterator[Path]:
    """Yield the directory of each fork once it is complete.

    They and any new checkpoints have the same paths below `output_directory` as below their run.
    `spec` is the run's, with the advisor's files on this host. Raise AdvisorCopyError if a new
    process of the advisor does not repeat the run's answers. One that is killed is replaced first.
    """
    output_directory.mkdir(parents=True, exist_ok=True)
    remaining_ids = list(fork_ids)
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        with open_unsynced_directory("scratch-", str(output_directory)) as name:
            try:
                for fork_id in _iterate_forks(
                    spec, run_directory, tuple(remaining_ids), output_directory, Path(name)
                ):
                    remaining_ids.remove(fork_id)
                    yield output_directory / TRIALS_DIRECTORY / fork_id.name
                return
            except RunError as error:
                scratches = list(Path(name).iterdir())
                is_killed = any(x and x.is_killed for x in map(find_advisor_status, scratches))
                if is_killed and attempt_count < MAX_ATTEMPT_COUNT:
                    continue
                for scratch in scratches if isinstance(error, AdvisorCopyError) else ():
                    reject_failed_copy(scratch)
                raise


def _iterate_forks(
    spec: ExperimentSpec,
    run_directory: Path,
    fork_ids: Sequence[ForkId],
    output_directory: Path,
    scratch_parent: Path,
) -> Iterator[ForkId]:
    """Each repetition of a part of the run has a new run directory in `scratch_parent`."""
    stored_spec = read_manifest(run_directory).spec
    runner, checkpoints = ForkRunner(stored_spec), CheckpointWriter(stored_spec, output_directory)
    with ExitStack() as stack:
        simulation, has_advisor = None, True
        for time_us, group in group_forks_by_time(spec, fork_ids).items():
            after_us = simulation.now_us if simulation else 0
            checkpoint = load_checkpoint(stored_spec, run_directory, after_us, time_us)
            if checkpoint and checkpoint.process and all(item.advisor_draw for item in fork_ids):
                # No fork continues the run's advisor, so its calls need not be repeated.
                checkpoint, has_advisor = checkpoint._replace(process=SavedProcess(None)), False
            if checkpoint or simulation is None:
                stack.close()
                scratch = Path(mkdtemp(dir=scratch_parent))
                simulation = continue_run(spec, run_directory, checkpoint, scratch, stack)
                checkpoints.restart_interval()
            checkpoints.run_to_fork(simulation, time_us, LIKELY_COST_RATIO if has_advisor else inf)
            reject_failed_copy(scratch)
            for fork_id in group:
                directory = output_directory / TRIALS_DIRECTORY / fork_id.name
                branch = partial(branch_advisor, spec, simulation.advisor, fork_id)
                runner.run_fork(simulation, fork_id, directory, branch)
                yield fork_id


def continue_run(
    spec: ExperimentSpec,
    run_directory: Path,
    checkpoint: Checkpoint | None,
    scratch_directory: Path,
    resources: ExitStack,
) -> Simulation:
    """Return a simulation that repeats the run from `checkpoint`, or else from time zero."""
    simulation = _open_simulation(spec, scratch_directory, checkpoint, resources)
    is_computed = not spec.advisor.is_external and spec.advisor.latency != "measured"
    if simulation.advisor and not is_computed:
        simulation.advisor.follow_recording(run_directory)
    return simulation


def _open_simulation(
    spec: ExperimentSpec, directory: Path, checkpoint: Checkpoint | None, resources: ExitStack
) -> Simulation:
    recorder = ArchiveRecorder(directory, spec.cluster.node_count)
    if checkpoint is None:
        simulation = resources.enter_context(open_simulation(spec, directory, recorder))
        if simulation.advisor:
            simulation.advisor.source.keep_history()
        return simulation
    resources.callback(lambda: checkpoint.buffers)  # they live until then
    simulation = checkpoint.simulation
    simulation.redirect_evidence(recorder, directory)
    if advisor := simulation.advisor:
        advisor.redirect_evidence(directory)
        if checkpoint.process:
            resources.callback(advisor.close)
            advisor.start_source(spec, build_cluster_config(spec), checkpoint.process)
    return simulation
