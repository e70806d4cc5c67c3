"""`gact run`."""

import sys
from contextlib import redirect_stdout
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from gact.cli.options import OutputOption, RayOption, SetOption
from gact.cli.recorded_failures import report_recorded_failures
from gact.spec.experiment import Runtime


def run_experiment_file(
    spec: Annotated[Path, typer.Argument(help="The experiment file.")],
    output_directory: OutputOption,
    runtime: Annotated[Runtime, typer.Option(help="Real processes, or virtual time.")] = "live",
    assignments: SetOption = None,
    control: Annotated[bool, typer.Option(help="Also run without the advisor.")] = True,
    ray_address: RayOption = None,
) -> None:
    """Run one experiment and its control, and print the verdict."""
    from gact.campaign.estimates.resources import can_overlap_runs
    from gact.cli.progress import show_progress
    from gact.cli.verdict_output import print_verdict
    from gact.experiment.runner import run_experiment
    from gact.load.capacity import describe_capacity_warning
    from gact.report.formatting import escape_line
    from gact.spec.loading import load_experiment
    from gact.spec.overrides import parse_assignments

    experiment = load_experiment(spec, parse_assignments(assignments or ()))
    if warning := describe_capacity_warning(experiment):
        print(escape_line(f"warning: {warning}"), file=sys.stderr)
    overlap_runs = can_overlap_runs(experiment, runtime)
    with (
        report_recorded_failures(partial(_list_failures, output_directory)),
        show_progress("starting") as display,
        redirect_stdout(sys.stderr),  # Ray prints
    ):
        verdict = run_experiment(
            experiment, output_directory, runtime, control, ray_address, display, overlap_runs
        )
    print_verdict(verdict, experiment.plugins.list_metric_names())
    print(escape_line(f"Results: {output_directory}"))
    if verdict.has_failed_promise:
        raise typer.Exit(1)


def _list_failures(directory: Path) -> list[str]:
    """Check the runs that an unfinished experiment has completed."""
    from gact.campaign.run_summaries import list_linked_runs
    from gact.evidence.layout import MANIFEST_FILE
    from gact.verdict.recorded import list_violations, read_violations
    from gact.verdict.summary import load_summary

    failures = []
    for name in list_linked_runs(directory):
        if (run := directory / name).joinpath(MANIFEST_FILE).exists():
            violations = read_violations([run]) | list_violations(load_summary(run).promises)
            failures += [f"{x} fails in the {name} run: {text}" for x, text in violations.items()]
    return failures
