"""What the campaign commands print."""

import sys
from collections.abc import Iterable, Sequence
from contextlib import closing
from pathlib import Path

import msgspec
from rich.filesize import decimal as format_bytes

from gact.campaign.advisors import restore_trials, try_advisors
from gact.campaign.estimates.copies import measure_copied_bytes
from gact.campaign.estimates.forecast import estimate_wall_s
from gact.campaign.estimates.pilots import correct_estimates
from gact.campaign.estimates.replicates import add_expected_replicates
from gact.campaign.estimates.resources import (
    estimate_campaign_overhead,
    measure_local_capacity,
)
from gact.campaign.jobs import Job, JobFailure, build_jobs
from gact.campaign.outcomes import ExperimentOutcome, OutcomeSet, read_outcomes
from gact.campaign.plan import CampaignPlan
from gact.campaign.progress import CampaignProgress, read_progress
from gact.campaign.resumption import list_remaining_jobs
from gact.campaign.runner import create_backend
from gact.campaign.scheduling.hosts import sum_capacities
from gact.campaign.scheduling.supervisor import CampaignObserver
from gact.campaign.summary import summarize_outcomes
from gact.cli.progress import ProgressDisplay, format_timing
from gact.errors import InputError, RunError
from gact.experiment.output import is_locked
from gact.load.capacity import describe_capacity_warning
from gact.report.findings_text import format_findings
from gact.report.formatting import escape_controls, escape_line, format_count, format_duration
from gact.report.ranking import rank_outcomes
from gact.system import measure_free_bytes
from gact.verdict.experiment import read_verdict
from gact.verdict.results import DIMENSIONS, Verdict

_MAX_ROW_COUNT = 20


class TerminalObserver(CampaignObserver):
    def __init__(self, plan: CampaignPlan, display: ProgressDisplay) -> None:
        self._plan = plan
        self._display = display
        self._experiments = {experiment.id: experiment for experiment in plan.experiments}
        self._valid_count = sum(experiment.spec is not None for experiment in plan.experiments)
        self._finished_count = 0
        self._job_ids_by_error: dict[str, str] = {}

    def handle_start(self, remaining_experiment_count: int) -> None:
        self._finished_count = self._valid_count - remaining_experiment_count
        self._display.print_line(
            f"{escape_line(self._plan.name)}: {remaining_experiment_count} experiments to run, "
            f"{self._finished_count} already finished"
        )
        for message in _describe_invalid_experiments(self._plan):
            self._display.print_line(message)

    def handle_progress(self, progress: CampaignProgress) -> None:
        label = f"{self._finished_count}/{self._valid_count} finished"
        label += f", {len(progress.running)} running"
        self._display.show_estimate(progress.fraction, label, progress.remaining_s)

    def handle_verdict(self, experiment_directory: Path) -> None:
        self._finished_count += 1
        experiment = self._experiments[experiment_directory.name]
        verdict = read_verdict(experiment_directory)
        findings = [f"{dimension} {getattr(verdict, dimension)}" for dimension in DIMENSIONS]
        findings += [f"{name} FAILED" for name in verdict.list_failed_promises()]
        ablation = f" (guard {experiment.guard_label})" if experiment.is_ablation else ""
        self._display.print_line(
            f"[{self._finished_count}/{self._valid_count}] "
            f"{experiment.id}{ablation}: {', '.join(findings)}"
        )

    def handle_failure(self, job: Job, failure: JobFailure, will_retry: bool) -> None:
        consequence = "will be retried" if will_retry else "failed"
        first_id = self._job_ids_by_error.setdefault(failure.message, job.id)
        message = failure.message if first_id == job.id else f"the same error as {first_id}"
        self._display.print_line(f"{job.id} {consequence}: {message}")


def print_capacity_warnings(plan: CampaignPlan) -> None:
    """Print each distinct warning once, with the first experiment that has it."""
    experiment_ids: dict[str, str] = {}
    for experiment in plan.experiments:
        if experiment.spec and (warning := describe_capacity_warning(experiment.spec)):
            experiment_ids.setdefault(warning, experiment.id)
    for warning, experiment_id in experiment_ids.items():
        print(escape_controls(f"warning: {experiment_id}: {warning}"), file=sys.stderr)


def print_summary(outcome_set: OutcomeSet) -> None:
    summary = summarize_outcomes(outcome_set)
    headlines, finding_rows = format_findings(outcome_set.outcomes)
    _print_lines([*headlines[:_MAX_ROW_COUNT], ""] if headlines else [])
    if finding_rows:
        _print_worst_rows(finding_rows[0], finding_rows[1:])
    ranked = rank_outcomes(outcome_set.outcomes)
    if rows := [_format_row(outcome, outcome.verdict) for outcome in ranked if outcome.verdict]:
        _print_worst_rows(["experiment", "guard", *DIMENSIONS, "promises", "advised mode"], rows)
    counts = {
        "invalid": summary.invalid_count,
        "could not be completed": summary.failed_count,
        "pending": summary.pending_count,
        "with a failed promise": len(summary.failed_promises),
        "replayed": summary.replayed_count,
        "with a reduced guard": summary.ablation_count,
    }
    finished = f"{summary.finished_count} of {summary.experiment_count} experiments finished"
    lines = [f"{summary.name}: {', '.join([finished, *_format_counts(counts)])}"]
    for dimension in DIMENSIONS if rows else ():
        lines.append(f"  {dimension}: {', '.join(_format_counts(getattr(summary, dimension)))}")
    if summary.replicate_count:
        lines.append(f"  replicate pairs: {summary.replicate_count}")
    advisors = (item.verdict.advisor for item in ranked if item.verdict and item.verdict.advisor)
    if count := sum(advisor.get("is_repeatable") is False for advisor in advisors):
        lines.append(
            f"warning: in {format_count(count, 'experiment')}, the advisor is not repeatable: "
            "equal calls had different answers, such as in different batches"
        )
    errors = _group_errors(summary.errors)
    errors += _group_errors({key: f"advisor: {x}" for key, x in summary.advisor_failures.items()})
    _print_lines(lines)
    _print_errors(errors[:_MAX_ROW_COUNT])


def print_status(directory: Path) -> None:
    print_summary(outcome_set := read_outcomes(directory))
    progress = read_progress(directory)
    if is_locked(directory):
        print(
            f"Running: {format_timing(progress.fraction, progress.elapsed_s, progress.remaining_s)}"
        )
        _print_lines(f"  {part:4.0%}  {job_id}" for job_id, part in progress.running.items())
    elif any(item.status in ("pending", "failed") for item in outcome_set.outcomes):
        print("Not running. The same `gact campaign` command resumes it.")


def print_status_json(directory: Path) -> None:
    status = msgspec.to_builtins(summarize_outcomes(read_outcomes(directory)))
    status["is_running"] = is_locked(directory)
    status["progress"] = read_progress(directory)
    print(msgspec.json.encode(status).decode())


def execute_dry_run(
    plan: CampaignPlan, directory: Path | None, worker_count: int | None, ray_address: str | None
) -> int:
    """Print the experiments, the failing advisors and the cost. Return the exit status."""
    jobs = list_remaining_jobs(plan, directory) if directory else build_jobs(plan)
    if directory:
        restore_trials(plan, directory)
    rows = [["experiment", "runtime", "nodes", "duration", "advisor", "guard", "replay"]]
    for experiment in plan.experiments:
        if spec := experiment.spec:
            size = [str(spec.cluster.node_count), format_duration(spec.duration_s)]
            advice = [spec.advisor.kind, spec.guard.level]
            replay = "yes" if experiment.is_replayed else ""
            rows.append([experiment.id, experiment.runtime, *size, *advice, replay])
    _print_table(rows)
    _print_errors(_describe_invalid_experiments(plan))
    jobs, failures = try_advisors(jobs, worker_count, ray_address is not None, plan.experiments)
    _print_errors(f"{job_id} would fail: {item.message}" for job_id, item in failures.items())
    _print_estimates(plan, jobs, directory, worker_count, ray_address)
    if not all(failure.is_bad_input for failure in failures.values()):
        return RunError.exit_status
    is_valid = not failures and all(experiment.spec for experiment in plan.experiments)
    return 0 if is_valid else InputError.exit_status


def _print_estimates(
    plan: CampaignPlan,
    jobs: list[Job],
    output_directory: Path | None,
    worker_count: int | None,
    ray_address: str | None,
) -> None:
    directory, listed_count = (output_directory or Path()).absolute(), len(jobs)
    jobs = add_expected_replicates(jobs, includes_trials=True)
    replicate_count = sum(job.kind != "trials" for job in jobs) - listed_count
    with closing(create_backend(plan.code_digest, directory, ray_address)) as backend:
        hosts = backend.list_hosts()
    capacity = sum_capacities(hosts)
    local_core_count = measure_local_capacity().core_count
    if any(job.runtime == "sim" for job in jobs):
        print("Timing short simulations; the first use compiles the simulator.", file=sys.stderr)
    jobs = correct_estimates(jobs, min(worker_count or local_core_count, local_core_count))
    estimates = [job.estimate for job in jobs]
    experiment_count = sum(job.kind == "verdict" for job in jobs)
    control_count = sum(job.directory == job.control_directory for job in jobs)
    replay_count = sum(job.kind == "replay" for job in jobs)
    core_hours = sum(x.wall_s * x.core_count * x.core_fraction for x in estimates) / 3600
    specs = [item.spec for item in plan.experiments if item.spec]
    urls = {url for spec in specs for url in spec.list_data_urls()}
    copied_bytes = measure_copied_bytes(plan, output_directory)
    overhead = estimate_campaign_overhead(experiment_count, sum(map(len, urls)), copied_bytes)
    wall_s = overhead.wall_s + estimate_wall_s(jobs, hosts, worker_count)
    retained_bytes = sum(estimate.retained_bytes for estimate in (overhead, *estimates))
    memory_bytes = max((estimate.memory_bytes for estimate in estimates), default=0)
    temporary_bytes = max((estimate.temporary_bytes for estimate in estimates), default=0)
    print(
        f"\nTo run: {experiment_count} experiments, {control_count} controls, "
        f"{replay_count} replays, about {replicate_count} replicate runs\n"
        f"Estimated time: {format_duration(wall_s)} "
        f"({core_hours:.2f} core-hours; {capacity.core_count} cores available)\n"
        f"Estimated memory: up to {format_bytes(memory_bytes)} per job "
        f"({format_bytes(capacity.memory_bytes)} available)\n"
        f"Estimated disk: {format_bytes(retained_bytes)}, "
        f"and up to {format_bytes(temporary_bytes)} per running job "
        f"({format_bytes(measure_free_bytes(directory))} free)"
    )
    if control_count:
        print("Included: the trials that differences need on average; one experiment may need more")
    if any(estimate.core_count > capacity.core_count for estimate in estimates):
        print("Warning: a live run may need more cores than are available, and be inconclusive")
    if any(estimate.memory_bytes > capacity.memory_bytes for estimate in estimates):
        print(f"Warning: a run may need more than the {format_bytes(capacity.memory_bytes)} of RAM")


def _format_row(outcome: ExperimentOutcome, verdict: Verdict) -> list[str]:
    failed_promises = verdict.list_failed_promises()
    passed_count = sum(result.status == "pass" for result in verdict.promises.values())
    return [
        outcome.experiment.id,
        outcome.experiment.guard_label,
        *(getattr(verdict, dimension) for dimension in DIMENSIONS),
        f"FAILED: {' '.join(failed_promises)}" if failed_promises else f"{passed_count} pass",
        f"{verdict.advised.advised_mode_fraction:.0%}",
    ]


def _describe_invalid_experiments(plan: CampaignPlan) -> list[str]:
    errors = {item.id: item.error for item in plan.experiments if item.error}
    return [f"invalid: {message}" for message in _group_errors(errors)]


def _group_errors(errors: dict[str, str]) -> list[str]:
    """Return each distinct error once, with the first experiment id that has it."""
    ids_by_error: dict[str, list[str]] = {}
    for experiment_id, error in errors.items():
        # The error of a job starts with that job's id, which starts with its experiment's.
        ids_by_error.setdefault(error.removeprefix(f"{experiment_id}."), []).append(experiment_id)
    return [
        f"{first_id}{f' and {len(other_ids)} more' if other_ids else ''}: {error}"
        for error, (first_id, *other_ids) in ids_by_error.items()
    ]


def _format_counts(counts: dict[str, int]) -> list[str]:
    return [f"{count} {name}" for name, count in counts.items() if count]


def _print_worst_rows(header: Sequence[str], rows: Sequence[Sequence[str]]) -> None:
    _print_table([header, *rows[:_MAX_ROW_COUNT]])
    if len(rows) > _MAX_ROW_COUNT:
        print(f"(the worst {_MAX_ROW_COUNT} of {len(rows)})")
    print()


def _print_table(rows: Sequence[Sequence[str]]) -> None:
    """Rows are never wrapped or truncated, so that ids can be copied and searched for."""
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    _print_lines("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def _print_lines(lines: Iterable[str]) -> None:
    for line in lines:
        print(escape_line(line))


def _print_errors(messages: Iterable[str]) -> None:
    """A message may have several lines."""
    for message in messages:
        print(escape_controls(message))
