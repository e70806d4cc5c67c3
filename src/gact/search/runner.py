"""Runs or resumes a search in its output directory."""

import shutil
from collections.abc import Callable
from pathlib import Path
from typing import get_args

from msgspec.structs import replace

from gact.advisors.hosting.copies import AdvisorCopier
from gact.campaign.layout import STAGING_DIRECTORY
from gact.campaign.runner import create_backend, require_worker_count
from gact.checks.results import RECOVERY_METRICS
from gact.errors import InputError
from gact.evidence.documents import hash_table, read_document, write_document
from gact.evidence.manifest import get_versions
from gact.experiment.advisor_trials import apply_trial, complete_advisor, restore_trial
from gact.experiment.output import lock_output_directory
from gact.experiment.variables import require_equal_variables, store_variables
from gact.faults.windows import iterate_disturbed_windows_s
from gact.search.evaluation import RUNS_DIRECTORY, Evaluator
from gact.search.results import (
    CODE_INPUT,
    IDENTITY_FILE,
    TRIALS_FILE,
    Objective,
    SearchIdentity,
    SearchSummary,
)
from gact.search.settings import SearchInput
from gact.search.stages import Stages, read_finished_trial_count
from gact.spec.experiment import ExperimentSpec
from gact.system import count_available_cores


def run_search(
    search: SearchInput,
    output_directory: str | Path,
    trial_count: int = 1000,
    objective: Objective | None = None,
    seed: int = 1,
    worker_count: int | None = None,
    ray_address: str | None = None,
    report_progress: Callable[[float, str], None] | None = None,
) -> SearchSummary:
    """`report_progress` receives the completed fraction and the name of the current step."""
    objective = objective or search.settings.default_objective
    if objective not in get_args(Objective):
        raise InputError(f"objective = {objective!r}: expected {', '.join(get_args(Objective))}")
    require_worker_count(worker_count)
    has_recovery = any(map(_has_recovery, search.list_extreme_scenarios()))
    if objective in RECOVERY_METRICS and not (has_recovery or search.settings.varies_faults):
        raise InputError(
            f"objective = {objective!r} needs a fault, a Byzantine window or a burst that ends "
            "within the run"
        )
    if trial_count < 1 or not 0 <= seed < 2**32:
        raise InputError(
            f"trial_count = {trial_count}, seed = {seed}: expected at least one trial, and a seed "
            f"from 0 to {2**32 - 1}"
        )
    directory, code_digest = Path(output_directory).absolute(), get_versions().code_digest
    with lock_output_directory(directory, IDENTITY_FILE):
        search = _prepare_directory(directory, search, objective, seed)
        finished_count = read_finished_trial_count(directory)
        if trial_count < finished_count:
            raise InputError(
                f"{directory} holds a finished search of {finished_count} trials, and trial_count "
                f"= {trial_count}; expected --trials {finished_count} or more, or a new output "
                "directory"
            )
        backend = create_backend(code_digest, directory, ray_address)
        try:
            evaluator = Evaluator(directory, backend, worker_count)
            stages = Stages(search, evaluator, directory, objective, seed, report_progress)
            return stages.run_stages(trial_count, worker_count or count_available_cores())
        finally:
            backend.close()
            shutil.rmtree(directory / STAGING_DIRECTORY, ignore_errors=True)


def _has_recovery(spec: ExperimentSpec) -> bool:
    stop_s = spec.duration_s + spec.drain_timeout_s
    return any(end_s < stop_s for _, end_s in iterate_disturbed_windows_s(spec))


def _prepare_directory(
    directory: Path, search: SearchInput, objective: Objective, seed: int
) -> SearchInput:
    """Refuse the results of other inputs. Return `search` with the copy of a kept advisor."""
    spec, copier, versions = search.scenario, AdvisorCopier(), get_versions()
    inputs = {
        "scenario": spec,
        "advisor program": copier.compute_digest(spec.advisor, directory),
        "--objective": objective,
        "--seed": seed,
        CODE_INPUT: versions.code_digest,
        "version of Python": versions.python.split(".")[:2],  # its random draws may change
        **{
            f"search.{key}": getattr(search.settings, key)
            for key in ("vary", "sampler", "generation_size", "trial_duration_s", "ranges")
        },
    }
    digests = {name: hash_table(value) for name, value in inputs.items()}
    stored = None
    if (directory / RUNS_DIRECTORY).exists() or (directory / TRIALS_FILE).exists():
        stored = read_document(directory / IDENTITY_FILE, SearchIdentity)
        if names := [x for x, digest in digests.items() if stored.digests.get(x, digest) != digest]:
            raise InputError(
                f"{directory} holds a search with another {' and '.join(names)}; expected the "
                "same inputs to resume it, or a new output directory"
            )
    else:
        write_document(directory / IDENTITY_FILE, SearchIdentity(digests=digests))
    if search.settings.varies_advice:
        return search
    spec = replace(spec, advisor=copier.copy_files(spec.advisor, directory))
    variable_names = spec.advisor.environment if spec.advisor.is_external else ()
    if stored:
        require_equal_variables(directory, variable_names)
        spec = apply_trial(spec, "sim", restore_trial(spec, stored.advisor, directory))
    else:
        spec = complete_advisor(spec, "sim")
        store_variables(directory, variable_names)
        identity = SearchIdentity(digests=digests, advisor=spec.advisor)
        write_document(directory / IDENTITY_FILE, identity)
    return search.replace_advisor(spec.advisor)
