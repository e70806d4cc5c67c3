"""`gact search`."""

import sys
from contextlib import redirect_stdout
from itertools import chain
from pathlib import Path
from typing import Annotated, Any, cast

import typer

from gact.cli.options import OutputOption, RayOption, SetOption, WorkersOption
from gact.report.formatting import escape_line


def search_advice(
    file: Annotated[Path, typer.Argument(metavar="SPEC", help="The experiment file.")],
    output_directory: OutputOption,
    trial_count: Annotated[
        int, typer.Option("--trials", min=1, max=10_000, metavar="N", help="Candidates to try.")
    ] = 1000,
    vary: Annotated[
        str | None,
        typer.Option(
            metavar="WHAT", help="advice (the default), faults (around the file's advisor) or both."
        ),
    ] = None,
    objective: Annotated[
        str | None,
        typer.Option(
            metavar="METRIC",
            help="The metric to make worse than the control's. Default: latency_mean_ms, or "
            "any if faults vary.",
        ),
    ] = None,
    seed: Annotated[
        int, typer.Option(metavar="N", help="Seeds the optimizer and the fresh seeds.")
    ] = 1,
    worker_count: WorkersOption = None,
    ray_address: RayOption = None,
    assignments: SetOption = None,
) -> None:
    """Search for the advice and faults that do most harm.

    It writes trials.parquet, report.html and worst.toml, an experiment for `gact run`.
    """
    from gact.cli.progress import show_progress
    from gact.report.search import format_conclusion, format_verdicts, write_search_report
    from gact.search.results import WORST_FILE
    from gact.search.runner import run_search
    from gact.search.settings import load_search
    from gact.spec.overrides import parse_assignments

    overrides = parse_assignments(assignments or ()) | ({"search.vary": vary} if vary else {})
    search = load_search(file, overrides)
    with show_progress("searching") as display, redirect_stdout(sys.stderr):  # Ray prints
        summary = run_search(
            search,
            output_directory,
            trial_count,
            cast(Any, objective),
            seed,
            worker_count,
            ray_address,
            display,
        )
    report_path = write_search_report(output_directory)
    lines = [format_conclusion(summary), *(f"  {line}" for line in summary.description)]
    lines += [f"  {key} = {value}" for key, value in summary.scenario_values.items()]
    for finding in summary.findings:
        lines.append(f"{output_directory / finding.file}: {format_verdicts(finding)}")
        details = [(x.harm, *x.explanation) for x in finding.list_harmed()[:1]]
        lines += [f"  {line}" for line in chain(finding.description, *details)]
    lines.append(f"A promise failed in {summary.violating_run_count} of {summary.run_count} runs.")
    for violation in summary.violations:
        names = ", ".join(violation.messages) + (" (control)" if violation.is_control else "")
        lines.append(f"  {names}: {output_directory / violation.file}")
    lines += [f"Experiment: {output_directory / WORST_FILE}", f"Report: {report_path}"]
    print("\n".join(map(escape_line, lines)))
    raise typer.Exit(1 if summary.has_failed_promise else 0)
