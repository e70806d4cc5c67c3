"""Adds trials to a finished run: further forks, which its verdict has requested."""

import shutil
from collections.abc import Callable, Container, Iterable, Sequence
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp
from typing import NamedTuple

from msgspec.structs import replace

from gact.advisors.status import AdvisorCopyError
from gact.durable_files import sync_path, sync_tree, write_durably
from gact.errors import RunError
from gact.evidence.forks import ForkId, list_checkpoints, list_trial_directories
from gact.evidence.integrity import list_run_mismatches
from gact.evidence.layout import (
    ARM_SUMMARY_FILE,
    CHECKPOINTS_DIRECTORY,
    REFUSAL_FILE,
    TRIALS_DIRECTORY,
)
from gact.runtime.suspensions import SuspensionMonitor
from gact.spec.experiment import ExperimentSpec
from gact.verdict.experiment import assess_directory
from gact.verdict.pairs import PairRequest
from gact.verdict.summary import load_summary, read_summary
from gact.verdict.trials import list_trial_requests, store_trial_summary


class RunTrials(NamedTuple):
    spec: ExperimentSpec
    directory: Path  # of the run
    fork_ids: Sequence[ForkId]


def complete_trials(
    directory: Path,
    spec: ExperimentSpec,
    report_progress: Callable[[float], None] | None = None,
    add_in_parallel: Callable[[list[RunTrials]], None] | None = None,
) -> PairRequest | None:
    """Run the trials that the verdict of the experiment in `directory` requests, until it has all.

    Return the replicate pair that it then needs. `spec` says where the advisor's files are.
    This process runs the trials that `add_in_parallel` has not added.
    """
    previous_requests = None
    while requests := list_trial_requests(assessment := assess_directory(directory, load_summary)):
        if requests == previous_requests:
            raise RunError(
                f"{directory}: the trials of {min(requests)} are missing after their run"
            )
        previous_requests, runs = requests, []
        for path, fork_ids in requests.items():
            run_spec = assessment.arms[path].manifest.spec
            if run_spec.advisor.is_external:
                advisor = replace(run_spec.advisor, directory=spec.advisor.directory)
                run_spec = replace(run_spec, advisor=advisor)
            runs.append(RunTrials(run_spec, directory / path, fork_ids))
        if add_in_parallel is not None:
            add_in_parallel(runs)
        for run in runs:
            add_trials(*run, report_progress)
    return assessment.pair_request


def add_trials(
    spec: ExperimentSpec,
    run_directory: Path,
    fork_ids: Sequence[ForkId],
    report_progress: Callable[[float], None] | None = None,
) -> None:
    """The next `delete_checkpoints` removes what an interruption leaves behind."""
    if fork_ids := list_missing_forks(run_directory, fork_ids):
        (parent := run_directory / CHECKPOINTS_DIRECTORY).mkdir(exist_ok=True)
        with TemporaryDirectory(dir=parent) as name:
            execute_trials(spec, run_directory, fork_ids, Path(name), report_progress)
            publish_trials(Path(name), run_directory)


def execute_trials(
    spec: ExperimentSpec,
    run_directory: Path,
    fork_ids: Sequence[ForkId],
    output_directory: Path,
    report_progress: Callable[[float], None] | None,
) -> None:
    """Run and check the forks, and leave them in `output_directory` for `publish_trials`.

    Of the run, it reads only the manifest, the summary, the advisor's answers and the checkpoints.
    """
    from gact.runtime.sim.trials import iterate_trials

    run = read_summary(run_directory / ARM_SUMMARY_FILE)
    suspensions = SuspensionMonitor(spec) if spec.advisor.latency == "measured" else None
    if suspensions:
        suspensions.start_sampling()
    directories = []
    try:
        for directory in iterate_trials(spec, run_directory, fork_ids, output_directory):
            directories.append(directory)
            if report_progress is not None:
                report_progress(len(directories) / len(fork_ids))
    except AdvisorCopyError as error:
        (output_directory / TRIALS_DIRECTORY).mkdir(exist_ok=True)
        write_durably(output_directory / TRIALS_DIRECTORY / REFUSAL_FILE, f"{error}\n".encode())
    finally:
        host_failures = suspensions.stop_sampling() if suspensions else []
    if host_failures:
        raise RunError(f"the trials are void, because {host_failures[0]}")
    for directory in directories:
        store_trial_summary(directory, run)


def publish_trials(output_directory: Path, run_directory: Path) -> None:
    """Move each synced trial into its run. An existing one is kept unless it is damaged."""
    trials, checkpoints = run_directory / TRIALS_DIRECTORY, run_directory / CHECKPOINTS_DIRECTORY
    trials.mkdir(exist_ok=True)
    for source in list_trial_directories(output_directory):
        if not (destination := trials / source.name).exists() or list_run_mismatches(destination):
            shutil.rmtree(destination, ignore_errors=True)
            _move_path(source, destination)
    if (source := output_directory / TRIALS_DIRECTORY / REFUSAL_FILE).exists():
        write_durably(trials / REFUSAL_FILE, source.read_bytes())
    sync_path(trials)
    sync_path(run_directory)
    for source in list_checkpoints(output_directory).values():
        checkpoints.mkdir(exist_ok=True)
        shutil.move(source, checkpoints / source.name)


def list_missing_forks(run_directory: Path, fork_ids: Iterable[ForkId]) -> list[ForkId]:
    return [x for x in fork_ids if list_run_mismatches(run_directory / TRIALS_DIRECTORY / x.name)]


def delete_damaged_trials(run_directory: Path, kept_trials: Container[Path] = ()) -> None:
    """A verdict reads only a trial's summary. It requests a deleted trial again."""
    for directory in list_trial_directories(run_directory):
        if directory not in kept_trials and list_run_mismatches(directory):
            shutil.rmtree(directory)


def delete_checkpoints(run_directories: Iterable[Path]) -> None:
    for run_directory in run_directories:
        shutil.rmtree(run_directory / CHECKPOINTS_DIRECTORY, ignore_errors=True)


def _move_path(source: Path, destination: Path) -> None:
    """A linked run may be on another file system. A partial copy has a name that no fork has."""
    if source.stat().st_dev != destination.parent.stat().st_dev:
        copy = Path(mkdtemp(prefix=".", dir=destination.parent))
        sync_tree(source := shutil.copytree(source, copy, dirs_exist_ok=True))
    source.replace(destination)
