"""The trials that are added to a finished run. Each has its own summary, so it is checked once."""

from collections.abc import Container, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
import zstandard
from msgspec import Struct
from msgspec.structs import replace

from gact.errors import GactError
from gact.evidence.forks import ForkId, iterate_fork_ids, list_trial_directories
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    ARM_SUMMARY_FILE,
    CONTROL_DIRECTORY,
    PRUNED_FILE,
    REFUSAL_FILE,
    TRIALS_DIRECTORY,
    get_pair_paths,
)
from gact.evidence.manifest import get_versions
from gact.verdict.assessment import Assessment
from gact.verdict.comparison import Pair
from gact.verdict.partners import find_partner_ids
from gact.verdict.summary import (
    ArmSummary,
    ForkSummary,
    add_forks,
    read_compressed_json,
    summarize_fork,
    write_summary,
)

TrialRequests = dict[str, tuple[ForkId, ...]]
"""The forks that a verdict lacks, by the path of their run in the experiment."""


class TrialSummary(Struct, frozen=True):
    code_digest: str
    fork: ForkSummary


def list_trial_requests(assessment: Assessment) -> TrialRequests:
    """A shared control may already have some of them."""
    requests = {}
    for index, forks in assessment.fork_request.items():
        paths = get_pair_paths(index) if index else (ADVISED_DIRECTORY, CONTROL_DIRECTORY)
        fork_ids = set(iterate_fork_ids(forks))
        pair = assessment.arms[paths[0]], assessment.arms[paths[1]]
        advised_ids, control_ids = (fork_ids - set(_iterate_sampled_ids(run)) for run in pair)
        partner_ids = set(find_partner_ids(pair, control_ids).values())
        for path, missing_ids in zip(paths, (advised_ids, partner_ids), strict=True):
            if missing_ids:
                requests[path] = tuple(sorted(missing_ids))
    return requests


def has_requests(assessment: Assessment) -> bool:
    return assessment.pair_request is not None or bool(list_trial_requests(assessment))


def add_pair_trials(directories: tuple[Path, Path], pair: Pair, rechecks: bool) -> Pair:
    """The control gets only the partners of the advised run's forks, under the ids of those.

    With `rechecks`, no stored summary is used. Otherwise the caller verifies the evidence.
    """
    advised = _add_trials(directories[0], pair[0], None, rechecks)
    partner_ids = find_partner_ids(pair, _iterate_sampled_ids(advised))
    names = {item.name for item in partner_ids.values()}
    if not (directories[0] / PRUNED_FILE).exists():  # a new experiment requests these again
        markers = directories[1].glob(f"{TRIALS_DIRECTORY}/*/{PRUNED_FILE}")
        names -= {marker.parent.name for marker in markers}
    control = _add_trials(directories[1], pair[1], names, rechecks)
    own_ids = {partner_id: item for item, partner_id in partner_ids.items() if item != partner_id}
    samples = [
        replace(x, fork_id=own_ids[x.fork_id]) if x.fork_id in own_ids else x
        for x in control.samples
    ]
    return advised, replace(control, samples=samples)


def store_trial_summary(directory: Path, run: ArmSummary) -> ForkSummary:
    """Check the fork in `directory`. Raise GactError if its evidence is damaged."""
    fork = summarize_fork(directory, run.commit_times_us)
    with suppress(OSError):  # the results may be read-only
        write_summary(directory / ARM_SUMMARY_FILE, TrialSummary(get_versions().code_digest, fork))
    return fork


def _add_trials(
    run_directory: Path, run: ArmSummary, names: Container[str] | None, rechecks: bool
) -> ArmSummary:
    forks, lost_evidence = {}, list(run.lost_evidence)
    for directory in list_trial_directories(run_directory):
        if names is None or directory.name in names:
            try:
                forks[directory.name] = (
                    summarize_fork(directory, run.commit_times_us, run.manifest.spec.verdict)
                    if rechecks
                    else _load_trial_summary(directory, run)
                )
            except GactError as error:
                lost_evidence.append(str(error))
    path = run_directory / TRIALS_DIRECTORY / REFUSAL_FILE
    refusal = path.read_text(errors="replace").strip() if path.exists() else None
    run = add_forks(run, forks.values(), refusal)
    return replace(
        run,
        lost_evidence=lost_evidence,
        trial_digests={name: item.trace_digest for name, item in forks.items()},
    )


def _load_trial_summary(directory: Path, run: ArmSummary) -> ForkSummary:
    with suppress(OSError, zstandard.ZstdError, msgspec.DecodeError):
        summary = read_compressed_json(directory / ARM_SUMMARY_FILE, TrialSummary)
        if summary.code_digest == get_versions().code_digest:
            return summary.fork
    return store_trial_summary(directory, run)


def _iterate_sampled_ids(run: ArmSummary) -> Iterator[ForkId]:
    return (sample.fork_id for sample in run.samples if sample.fork_id)
