"""Rebuilds the damaged files of finished experiments, and finds those that cannot be rebuilt."""

import os
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError
from msgspec.structs import replace
from zstandard import ZstdError

from gact.advisors.hosting.copies import AdvisorCopier, get_copy_root
from gact.campaign.estimates.resources import estimate_run
from gact.campaign.jobs import Job, build_trial_job, compute_default_timeout_s
from gact.campaign.layout import CONTROLS_DIRECTORY
from gact.campaign.outcomes import ExperimentOutcome
from gact.campaign.plan import read_plan
from gact.campaign.run_links import follow_link, list_replicate_runs, store_spec_file
from gact.campaign.run_summaries import has_damaged_verdict, list_linked_runs, read_stored_summary
from gact.errors import GactError
from gact.evidence.documents import write_document
from gact.evidence.forks import read_fork
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    ARM_SUMMARY_FILE,
    CONTROL_DIRECTORY,
    MANIFEST_FILE,
    TRIALS_DIRECTORY,
)
from gact.evidence.manifest import hash_evidence_files, read_manifest
from gact.experiment.integrity import describe_exchanged_run
from gact.experiment.recheck import read_stored_verdict
from gact.experiment.trials import delete_damaged_trials
from gact.spec.experiment import build_control_spec
from gact.verdict.experiment import assess_directory, store_assessment
from gact.verdict.summary import read_summary
from gact.verdict.trials import has_requests


class CampaignRepair:
    """A deleted file is not damage, because users may delete traces."""

    def __init__(self, directory: Path, outcomes: Sequence[ExperimentOutcome]) -> None:
        self._directory = Path(os.path.normpath(directory))
        self._outcomes = [outcome for outcome in outcomes if outcome.verdict is not None]
        self._damaged_runs: list[Path] = []
        self._damaged_outcomes = [
            outcome
            for outcome in outcomes
            if outcome.status == "failed" and has_damaged_verdict(outcome.directory)
        ]

    def restore_files(self, copier: AdvisorCopier) -> None:
        """Restore what takes no run: manifests, verdicts, `experiment.toml` and advisors."""
        for outcome in self._damaged_outcomes:
            for name in list_linked_runs(outcome.directory):
                _restore_manifest(outcome.directory / name, None)
            with suppress(GactError, OSError, ZstdError, DecodeError):  # its job reports the error
                self._restore_verdict(outcome)
        for outcome in self._outcomes:
            for name, digest in outcome.verdict.evidence_digests.items() if outcome.verdict else ():
                _restore_manifest(outcome.directory / name, digest)
            with suppress(GactError):  # the advised run may have been deleted
                spec = read_manifest(outcome.directory / ADVISED_DIRECTORY).spec
                if outcome.verdict and outcome.verdict.thresholds:  # its limits may be later ones
                    spec = replace(spec, verdict=outcome.verdict.thresholds)
                store_spec_file(outcome.directory, self._directory, spec)
                if (planned := outcome.experiment.spec) and get_copy_root(spec.advisor):
                    copier.copy_files(planned.advisor, self._directory)

    def delete_damaged_trials(self, jobs: Sequence[Job]) -> None:
        """Verify the trials that the verdicts among `jobs` may read, unless a verdict has."""
        verdict_jobs = [job for job in jobs if job.kind == "verdict"]
        used_trials = {
            follow_link((outcome.directory / name).parents[1]) / TRIALS_DIRECTORY / Path(name).name
            for outcome in self._outcomes
            for name in (outcome.verdict.trial_digests if outcome.verdict else ())
        }
        # A damaged verdict does not say which trials it has used.
        damaged_ids = {
            name
            for x in self._damaged_outcomes
            for name in (x.experiment.id, x.experiment.control_id)
        }
        runs = {}  # by the id of their experiment or control
        for job in verdict_jobs:
            directory = self._directory / job.directory
            runs[directory.name] = directory / ADVISED_DIRECTORY
            if job.control_directory is not None:
                runs[Path(job.control_directory).name] = self._directory / job.control_directory
        owners = runs.keys() - damaged_ids
        for run in (*map(runs.__getitem__, owners), *list_replicate_runs(self._directory, owners)):
            delete_damaged_trials(run, used_trials)

    def list_control_jobs(self) -> list[Job]:
        """Verify each run that a verdict used, and return the jobs that repeat damaged controls."""
        jobs, visited_runs = [], set()
        for outcome in self._outcomes:
            for name in outcome.verdict.evidence_digests if outcome.verdict else ():
                run = follow_link(outcome.directory / name)
                if run not in visited_runs and _describe_damage(run):
                    self._damaged_runs.append(run)
                    if not name.endswith(ADVISED_DIRECTORY) and run.is_relative_to(self._directory):
                        with suppress(GactError):  # without its manifest, it is only reported
                            jobs.append(self._build_job(outcome, run, is_replicate="/" in name))
                visited_runs.add(run)
        repeated_runs = {job.directory for job in jobs}
        return jobs + [x for x in self._iterate_trial_jobs() if x.directory not in repeated_runs]

    def _iterate_trial_jobs(self) -> Iterator[Job]:
        visited_trials = set()
        for outcome in self._outcomes:
            for name in outcome.verdict.trial_digests if outcome.verdict else ():
                link = (outcome.directory / name).parents[1]
                run = follow_link(link)
                trial = run / TRIALS_DIRECTORY / Path(name).name
                if trial not in visited_trials and _describe_damage(trial):
                    self._damaged_runs.append(trial)
                    if not link.name.endswith(ADVISED_DIRECTORY) and run.is_relative_to(
                        self._directory
                    ):
                        with suppress(GactError):
                            owner = self._build_job(outcome, run, link.name != CONTROL_DIRECTORY)
                            fork_ids = [read_fork(trial)[0].id]
                            yield build_trial_job(owner, owner.directory, owner.spec, fork_ids)
                visited_trials.add(trial)

    def list_remaining_damage(self) -> list[str]:
        advised_runs = [
            follow_link(outcome.directory / name)
            for outcome in self._damaged_outcomes
            for name in list_linked_runs(outcome.directory)
            if name.endswith(ADVISED_DIRECTORY)
        ]
        runs = dict.fromkeys((*self._damaged_runs, *advised_runs))
        damage = [text for run in runs for text in _describe_damage(run)]
        for outcome in self._outcomes:
            for name, digest in outcome.verdict.evidence_digests.items() if outcome.verdict else ():
                damage += describe_exchanged_run(outcome.directory / name, name, digest)
        return damage

    def _restore_verdict(self, outcome: ExperimentOutcome) -> None:
        """Read the summaries before a job can repeat a shared control for another experiment."""
        directory = outcome.directory
        control = self._directory / CONTROLS_DIRECTORY / outcome.experiment.control_id
        may_have_control = control.exists() or read_plan(self._directory).has_controls
        if may_have_control and not os.path.lexists(directory / CONTROL_DIRECTORY):
            return  # its job restores the links
        read_stored_verdict(directory)  # raises EvidenceError if a control is lost
        thresholds = outcome.experiment.spec.verdict if outcome.experiment.spec else None
        assessment = assess_directory(directory, read_stored_summary, thresholds)
        if not has_requests(assessment):
            self._outcomes.append(replace(outcome, verdict=store_assessment(directory, assessment)))

    def _build_job(self, outcome: ExperimentOutcome, run: Path, is_replicate: bool) -> Job:
        experiment, directory = outcome.experiment, str(run.relative_to(self._directory))
        spec = read_manifest(run).spec if is_replicate or not experiment.spec else experiment.spec
        spec = build_control_spec(spec)
        estimate = estimate_run(spec, experiment.runtime)
        name = "-".join(Path(directory).parts[1:])
        return Job(
            id=f"{name}.{'replicate' if is_replicate else 'control'}",
            kind="run",
            directory=directory,
            control_directory=directory,
            spec=spec,
            runtime=experiment.runtime,
            estimate=estimate,
            timeout_s=experiment.timeout_s or compute_default_timeout_s(estimate),
        )


def _restore_manifest(run: Path, evidence_digest: str | None) -> None:
    """A run's summary has a copy of its manifest. A damaged verdict has no `evidence_digest`."""
    try:
        read_manifest(run)
    except GactError:
        with suppress(FileNotFoundError, ZstdError, DecodeError):
            summary = read_summary(run / ARM_SUMMARY_FILE)
            if evidence_digest in (None, summary.evidence_digest):
                write_document(run / MANIFEST_FILE, summary.manifest)


def _describe_damage(run: Path) -> list[str]:
    try:
        expected = read_manifest(run).file_digests or {}
    except GactError as error:
        return [str(error)] if (run / MANIFEST_FILE).exists() else []
    return [
        f"{run / name}: its digest differs from the manifest's"
        for name, digest in hash_evidence_files(run).items()
        if expected.get(name, digest) != digest
    ]
