"""`gact campaign` and `gact status`."""

import sys
import time
from contextlib import redirect_stdout, suppress
from functools import partial
from math import inf
from pathlib import Path
from typing import Annotated

import typer

from gact.cli.options import RayOption, ResultsArgument, SetOption, WorkersOption
from gact.cli.recorded_failures import report_recorded_failures
from gact.errors import InputError, RunError
from gact.report.formatting import escape_line
from gact.spec.experiment import Runtime


def run_campaign_file(
    file: Annotated[Path, typer.Argument(help="The campaign file.")],
    output_directory: Annotated[
        Path | None,
        typer.Option("--output", "-o", metavar="DIR", help="Required, except for a dry run."),
    ] = None,
    worker_count: WorkersOption = None,
    ray_address: RayOption = None,
    dry_run: Annotated[
        bool,
        typer.Option("--dry-run", help="List, try the advisors, estimate time and disk."),
    ] = False,
    fail_on: Annotated[
        list[str] | None,
        typer.Option(
            metavar="harm,inconclusive,untested",
            help="Exit with 1 if a finding meets one of these, and 3 if an advisor died or hung.",
        ),
    ] = None,
    min_advised_fraction: Annotated[
        float,
        typer.Option(min=0, max=1, help="With less time in advised mode, a run is untested."),
    ] = 0.1,
    retry_failed: Annotated[
        bool, typer.Option("--retry-failed", help="Repeat experiments whose advisor died or hung.")
    ] = False,
    deadline: Annotated[
        str | None,
        typer.Option(metavar="8h", help="Report what is known after this time. It can be resumed."),
    ] = None,
    store_directory: Annotated[
        Path | None,
        typer.Option(
            "--store",
            metavar="DIR",
            help="Share equal controls and advisor files here. The default is beside the output.",
        ),
    ] = None,
    no_store: Annotated[
        bool, typer.Option("--no-store", help="Run every control, and share no file.")
    ] = False,
    runtime: Annotated[Runtime | None, typer.Option(help="Override every runtime.")] = None,
    assignments: SetOption = None,
    control: Annotated[bool, typer.Option(help="Also run without the advisor.")] = True,
    explanation_count: Annotated[
        int, typer.Option("--explain", min=0, metavar="N", help="Explain the N worst harms.")
    ] = 3,
    confirmation_count: Annotated[
        int,
        typer.Option("--confirm", min=0, metavar="N", help="Repeat the N worst harms live."),
    ] = 0,
) -> None:
    """Run many experiments, or resume them.

    It ends by explaining its worst harms, and writing the result tables and the report.
    """
    from gact.campaign.estimates.resources import estimate_campaign_overhead
    from gact.campaign.extension import align_plan
    from gact.campaign.outcomes import read_outcomes
    from gact.campaign.plan import load_campaign
    from gact.campaign.runner import run_campaign
    from gact.campaign.scheduling.deadline import parse_duration_s
    from gact.campaign.store import get_default_store_directory
    from gact.cli.campaign_output import (
        TerminalObserver,
        execute_dry_run,
        print_capacity_warnings,
        print_summary,
    )
    from gact.cli.confirm import confirm_worst_harms
    from gact.cli.gate import exit_on_failures
    from gact.cli.progress import show_progress
    from gact.report.explanations import MAX_EXPLANATION_S, explain_worst_harms
    from gact.report.fragments import compute_max_point_count, store_chart_fragment
    from gact.report.page import write_report
    from gact.report.refresh import refresh_report
    from gact.series.gate import (
        CAMPAIGN_CONDITIONS,
        list_gate_cases,
        list_gate_failures,
        parse_conditions,
        write_junit,
    )
    from gact.series.nights import summarize_night
    from gact.spec.overrides import parse_assignments

    end_s = inf if deadline is None else time.monotonic() + parse_duration_s(deadline)
    conditions = parse_conditions(fail_on, CAMPAIGN_CONDITIONS)
    if conditions and not control:
        raise InputError("--fail-on needs controls; expected it without --no-control")
    plan = load_campaign(file, parse_assignments(assignments or ()), runtime, control)
    plan = align_plan(plan, output_directory) if output_directory else plan
    print_capacity_warnings(plan)
    if dry_run:
        raise typer.Exit(execute_dry_run(plan, output_directory, worker_count, ray_address))
    if output_directory is None:
        raise InputError("missing option --output DIR")
    store_directory = store_directory or get_default_store_directory(output_directory)
    overhead_s = estimate_campaign_overhead(len(plan.experiments), 0).wall_s
    # A busy host takes longer. A short deadline still leaves most of its time to the jobs.
    report_s = max(overhead_s, min(10 * overhead_s, (end_s - time.monotonic()) / 10))
    has_live_runs = any(experiment.runtime == "live" for experiment in plan.experiments)

    def report_failures() -> list[str]:
        """An error has ended the command, so nothing else writes junit.xml."""
        outcome_set = read_outcomes(output_directory)
        cases = list_gate_cases(outcome_set, min_advised_fraction)
        with suppress(OSError):  # the disk may be full
            write_junit(output_directory, outcome_set, cases, conditions)
        return list_gate_failures(cases, conditions)

    with (
        report_recorded_failures(report_failures),
        show_progress(plan.name) as display,
        redirect_stdout(sys.stderr),  # Ray prints
        refresh_report(output_directory, worker_count, has_live_runs),
    ):
        observer = TerminalObserver(plan, display)
        store_fragment = partial(
            store_chart_fragment, max_point_count=compute_max_point_count(len(plan.experiments))
        )
        summary = run_campaign(
            plan,
            output_directory,
            worker_count,
            ray_address,
            observer,
            store_fragment,
            retry_failed,
            store_directory=None if no_store else store_directory,
            deadline_s=None if deadline is None else end_s - report_s - time.monotonic(),
        )
    outcome_set, failures = read_outcomes(output_directory), list[str]()
    cases = list_gate_cases(outcome_set, min_advised_fraction)
    with report_recorded_failures(lambda: failures + list_gate_failures(cases, conditions)):
        write_junit(output_directory, outcome_set, cases, conditions)
        has_time = end_s - report_s - time.monotonic() > explanation_count * MAX_EXPLANATION_S
        if summary.harmed and explanation_count and has_time:
            label = "explaining the worst harms"
            with show_progress(label) as display, redirect_stdout(sys.stderr):
                _, notes = explain_worst_harms(
                    outcome_set,
                    output_directory,
                    explanation_count,
                    worker_count,
                    ray_address,
                    display,
                )
                for note in notes:
                    display.print_line(f"note: {note}")
        if summary.harmed and confirmation_count:
            confirmations = confirm_worst_harms(
                outcome_set.outcomes, confirmation_count, ray_address, end_s=end_s - report_s
            )
            for name, item in confirmations.items():
                failures += [f"{name}: {x} failed in a live run" for x in item.failed_promises]
        report_path = write_report(output_directory, outcome_set)  # first: stdout may be closed
        summarize_night(output_directory, outcome_set)
    print_summary(outcome_set)
    if summary.pending_count:
        print("The deadline has stopped the campaign. The same command resumes it.")
    print(escape_line(f"Report: {report_path}"))
    if conditions:
        failures += list_gate_failures(cases, conditions)
    exit_on_failures(failures)
    if conditions and summary.lost_advisor:
        raise typer.Exit(RunError.exit_status)
    raise typer.Exit(summary.exit_status)


def show_status(
    directory: ResultsArgument,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Print the progress and the verdicts so far of a campaign."""
    from gact.cli.campaign_output import print_status, print_status_json

    (print_status_json if as_json else print_status)(directory)
