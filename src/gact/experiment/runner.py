"""Runs one experiment: the advised run, its control, further trials and the verdict."""

import shutil
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from itertools import count
from pathlib import Path
from typing import get_args

from msgspec.structs import replace

from gact.advisors.hosting.copies import create_run_copier
from gact.errors import EvidenceError, GactError, InputError
from gact.evidence.documents import Document, read_document, write_document
from gact.evidence.integrity import list_run_mismatches
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    CONTROL_DIRECTORY,
    MANIFEST_FILE,
    UNVERIFIED_FILE,
    VERDICT_FILE,
    get_pair_paths,
)
from gact.evidence.manifest import get_versions
from gact.evidence.source import store_source
from gact.experiment.advisor_trials import (
    apply_trial,
    complete_advisor,
    read_stored_advisor,
    restore_trial,
)
from gact.experiment.control_worker import open_control_worker, wait_for_success
from gact.experiment.identity import compute_input_digest
from gact.experiment.output import lock_output_directory, write_spec_file
from gact.experiment.parallel import ParallelWork, count_workers
from gact.experiment.runtimes import execute_run
from gact.experiment.trials import complete_trials, delete_checkpoints, delete_damaged_trials
from gact.experiment.variables import require_equal_variables, store_variables
from gact.spec.experiment import ExperimentSpec, Runtime, build_control_spec
from gact.spec.plugins.consent import require_consent
from gact.spec.schema import validate_table
from gact.verdict.experiment import read_verdict, write_verdict
from gact.verdict.pairs import list_pair_runs
from gact.verdict.results import Verdict
from gact.verdict.summary import load_summary

IDENTITY_FILE = "identity.json"


class ExperimentIdentity(Document, kw_only=True):
    input_digest: str
    code_digest: str


def run_experiment(
    spec: ExperimentSpec,
    output_directory: str | Path,
    runtime: Runtime = "live",
    control: bool = True,
    ray_address: str | None = None,
    report_progress: Callable[[float, str], None] | None = None,
    overlap_runs: bool = False,
) -> Verdict:
    """Run `spec` and its control, write the results, and return the verdict.

    Forks and replicate pairs follow for as long as the verdict needs more.
    If the same experiment was interrupted in `output_directory`, its finished runs are kept.
    `report_progress` receives the completed fraction and the name of the current step.
    `overlap_runs` executes a sim control in a second process, which saves a third of the time
    (journal/first-use.md), and further trials and pairs on all cores (journal/trial-cost.md).
    Set it only if those cores and the memory of two runs are free.
    """
    try:
        validate_table(spec)  # a caller may have changed it since it was loaded
    except ValueError as error:
        raise InputError(f"spec: {error}") from None
    require_consent(spec.plugins)  # before anything of the experiment starts
    if runtime not in get_args(Runtime):
        raise InputError(f'runtime = {runtime!r}: expected "live" or "sim"')
    if ray_address is not None and runtime != "live":
        raise InputError(
            f"--ray {ray_address}: a sim run is one process; expected --runtime live, "
            "or `gact campaign --ray` to distribute sim experiments"
        )
    directory = Path(output_directory).absolute()
    copier = create_run_copier(spec.advisor, directory)
    advisor_digest = copier.compute_digest(spec.advisor, directory)
    identity = ExperimentIdentity(
        input_digest=compute_input_digest(spec, runtime, advisor_digest),
        code_digest=get_versions().code_digest,
    )
    report_progress = report_progress or (lambda fraction, step: None)
    with lock_output_directory(directory, IDENTITY_FILE):
        variable_names = spec.advisor.environment if spec.advisor.is_external else ()
        is_resumed = _prepare_directory(directory, identity, control, variable_names)
        spec = replace(spec, advisor=copier.copy_files(spec.advisor, directory))
        if is_resumed:
            trial = restore_trial(spec, read_stored_advisor(directory), directory)
            spec = apply_trial(spec, runtime, trial)
        else:
            spec = complete_advisor(spec, runtime)
        write_spec_file(directory, spec)
        store_source(directory)
        execute_arms = partial(_execute_arms, runtime, ray_address, overlap_runs, report_progress)
        runs = {directory / ADVISED_DIRECTORY: spec}
        if control:
            runs[directory / CONTROL_DIRECTORY] = build_control_spec(spec)
        execute_arms(runs, "")
        report_progress(1.0, "checking")
        worker_count = count_workers(spec) if overlap_runs and runtime == "sim" else 1
        _complete_replicates(spec, directory, worker_count, execute_arms, report_progress)
        verdict = write_verdict(directory)
        delete_checkpoints(directory / name for name in verdict.evidence_digests)
        return verdict


def _complete_replicates(
    spec: ExperimentSpec,
    directory: Path,
    worker_count: int,
    execute_arms: Callable[[dict[Path, ExperimentSpec], str], None],
    report_progress: Callable[[float, str], None],
) -> None:
    """Run the trials and the pairs that the verdict requests."""

    def report_step(step: str, fraction: float) -> None:
        report_progress(fraction, step)

    report_trials = partial(report_step, "further trials")
    with closing(ParallelWork(directory, max(1, worker_count))) as work:
        add_trials = partial(work.add_trials, report_progress=report_trials)
        while request := complete_trials(
            directory, spec, report_trials, add_trials if worker_count > 1 else None
        ):
            index = request.needed_count
            prefix = f"replicate pair {index} of at most {request.max_count}: "
            if worker_count > 1:
                work.add_pair(spec, request, partial(report_step, f"{prefix}both runs"))
            pair = list_pair_runs(spec, index, request.duration_s, request.advisor_seed)
            execute_arms({directory / run.path: run.spec for run in pair}, prefix)


def _execute_arms(
    runtime: Runtime,
    ray_address: str | None,
    overlap_runs: bool,
    report_progress: Callable[[float, str], None],
    runs: dict[Path, ExperimentSpec],
    step_prefix: str,
) -> None:
    """`runs` has an advised run and then any control, by directory. Existing ones are skipped."""
    names = (ADVISED_DIRECTORY, CONTROL_DIRECTORY)
    paths = {name: path for name, path in zip(names, runs, strict=False) if not path.exists()}
    fractions = dict.fromkeys(paths, 0.0)
    worker = None

    def report_run_progress(name: str, fraction: float) -> None:
        fractions[name], step = min(fraction, 1.0), f"{name} run"
        if worker is not None and name != CONTROL_DIRECTORY:
            fractions[CONTROL_DIRECTORY], step = worker.fraction, "both runs"
        report_progress(sum(fractions.values()) / len(paths), step_prefix + step)

    with ExitStack() as resources:
        if overlap_runs and runtime == "sim" and len(paths) == 2:
            path = paths[CONTROL_DIRECTORY]
            worker = resources.enter_context(open_control_worker("run", runs[path], path))
        for name, path in paths.items():
            report_step = partial(report_run_progress, name)
            if worker is not None and name == CONTROL_DIRECTORY:
                load_summary(paths[ADVISED_DIRECTORY])  # the worker checks the control
                if wait_for_success(worker, report_step):
                    continue
                shutil.rmtree(path, ignore_errors=True)
            execute_run(
                runs[path], path, runtime, report_step, ray_address, has_forks=len(runs) > 1
            )


def _prepare_directory(
    directory: Path,
    identity: ExperimentIdentity,
    expects_control: bool,
    variable_names: tuple[str, ...],
) -> bool:
    """Refuse a directory with other results, and delete the runs that did not finish.

    Return whether an advised run is kept.
    """
    runs = [directory / name for name in (ADVISED_DIRECTORY, CONTROL_DIRECTORY)]
    for index in count(1):  # other names in the directory of the pairs are the user's
        pair = [directory / path for path in get_pair_paths(index)]
        if not any(map(Path.exists, pair)):
            break
        runs += pair
    finished_runs = [
        run
        for run in runs
        if (run / MANIFEST_FILE).exists() and not (run / UNVERIFIED_FILE).exists()
    ]
    identity_path = directory / IDENTITY_FILE
    previous = read_document(identity_path, ExperimentIdentity) if identity_path.exists() else None
    has_advised_run = directory / ADVISED_DIRECTORY in finished_runs
    has_results = (directory / VERDICT_FILE).exists()
    if has_results and has_advised_run:
        with suppress(GactError):  # `gact check` may have stored it before the control started
            has_results = read_verdict(directory).is_complete(expects_control)
    if has_results or (has_advised_run and previous != identity):
        raise InputError(
            f"{directory}: the output directory already holds results; "
            "expected a new or empty directory"
        )
    advised_runs = runs[::2]
    are_variables_used = previous == identity and any(run in finished_runs for run in advised_runs)
    if are_variables_used:
        require_equal_variables(directory, variable_names)
    for run in runs:
        if run in finished_runs and previous == identity:
            if mismatches := list_run_mismatches(run):
                raise EvidenceError(f"{mismatches[0]}; delete {run} to repeat that run")
            delete_damaged_trials(run)
        elif run.exists():  # unfinished, or the control of an advisor that did not start
            shutil.rmtree(run)
    write_document(identity_path, identity)
    if not are_variables_used:
        store_variables(directory, variable_names)
    return are_variables_used
