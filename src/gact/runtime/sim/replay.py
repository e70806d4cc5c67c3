"""Re-executes a simulated run and its forks from its specification and its recorded hints."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from pathlib import Path

from gact.advisors.hosting.sim import SavedProcess, open_sim_advisor
from gact.durable_files import open_unsynced_directory
from gact.errors import InputError
from gact.evidence.clients import get_evidence_path
from gact.evidence.compare import find_first_difference
from gact.evidence.forks import ForkId, get_fork_record, read_forks
from gact.evidence.frames import FrameReader
from gact.evidence.manifest import ReplayResult, read_manifest
from gact.evidence.summary import TraceSummary
from gact.faults.fork_times import group_forks_by_time
from gact.runtime.sim.checkpoints import load_checkpoint
from gact.runtime.sim.experiment import open_simulation
from gact.runtime.sim.forks import ForkRunner
from gact.runtime.sim.simulation import Simulation
from gact.runtime.sim.trials import continue_run
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.trace.archive import ArchiveRecorder


def replay_sim(
    run_directory: Path,
    report_progress: Callable[[float], None] | None = None,
    includes_trials: bool = True,
) -> ReplayResult:
    """One fork of each time starts from the run's checkpoint, if it has one, as its trials do."""
    manifest, forks = read_manifest(run_directory), read_forks(run_directory, includes_trials)
    if get_fork_record(manifest):
        raise InputError(f"{run_directory} is a fork; expected its run, whose replay includes it")
    spec, runner = manifest.spec, ForkRunner(manifest.spec)

    def replay_fork(simulation: Simulation, fork_id: ForkId) -> None:
        recorded, replayed = map(fork_id.get_directory, (run_directory, output_directory))
        branch = nullcontext(partial(replay_answers, simulation, spec, recorded))
        runner.run_fork(simulation, fork_id, replayed, lambda: branch)

    with open_unsynced_directory("gact-replay-") as name:
        output_directory, previous_us = Path(name), 0
        recorder = ArchiveRecorder(output_directory, spec.cluster.node_count)
        with open_simulation(spec, output_directory, recorder, run_directory) as simulation:
            groups = group_forks_by_time(spec, (record.id for record, _ in forks))
            for time_us, (first_id, *other_ids) in groups.items():
                simulation.run_steps(time_us, report_progress)
                with _restore_run(spec, run_directory, previous_us, time_us) as restored:
                    replay_fork(restored or simulation, first_id)
                for fork_id in other_ids:
                    replay_fork(simulation, fork_id)
                previous_us = time_us
            simulation.run_until_drained(report_progress)
        trace = recorder.close()
        difference = _compare_evidence(run_directory, manifest.trace, output_directory, trace)
        checked_count = trace.record_count
        for record, fork in forks if difference is None else ():
            recorded, replayed = map(record.id.get_directory, (run_directory, output_directory))
            trace = read_manifest(replayed).trace
            checked_count += trace.record_count
            if text := _compare_evidence(recorded, fork.trace, replayed, trace):
                difference = difference or f"fork {recorded.name}: {text}"
    return ReplayResult(
        trace_digest=manifest.trace.digest, checked_count=checked_count, difference=difference
    )


def replay_answers(simulation: Simulation, spec: ExperimentSpec, run_directory: Path) -> None:
    """From now on, answer the advisor's calls as `run_directory` has recorded them."""
    recorded = open_sim_advisor(spec, build_cluster_config(spec), run_directory, is_replay=True)
    if simulation.advisor and recorded:
        simulation.advisor.source = recorded.source


@contextmanager
def _restore_run(
    spec: ExperimentSpec, run_directory: Path, after_us: int, time_us: int
) -> Iterator[Simulation | None]:
    """Yield the run at `time_us`, or None if it has no checkpoint after `after_us`."""
    if (checkpoint := load_checkpoint(spec, run_directory, after_us, time_us)) is None:
        yield None
        return
    if checkpoint.process:  # the recorded answers replace it
        checkpoint = checkpoint._replace(process=SavedProcess(None))
    with open_unsynced_directory("gact-replay-") as name, ExitStack() as resources:
        simulation = continue_run(spec, run_directory, checkpoint, Path(name), resources)
        simulation.run_steps(time_us)
        yield simulation


def _compare_evidence(
    recorded: Path, recorded_trace: TraceSummary, replayed: Path, replayed_trace: TraceSummary
) -> str | None:
    """A summary covers its files, which the caller has verified against the recorded one."""
    if recorded_trace != replayed_trace and (text := find_first_difference(recorded, replayed)):
        return text
    if _read_client_records(recorded) != _read_client_records(replayed):
        return f"{get_evidence_path(recorded)}: the replayed client records differ"
    if recorded_trace.digest != replayed_trace.digest:
        return f"trace digest: recorded {recorded_trace.digest}; replayed {replayed_trace.digest}"
    return None


def _read_client_records(run_directory: Path) -> list[bytes]:
    return list(map(bytes, FrameReader(get_evidence_path(run_directory)).iterate_payloads()))
