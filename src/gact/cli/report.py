"""`gact report` and `gact compare`."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from gact.cli.options import RegressionOption, ResultsArgument
from gact.errors import InputError
from gact.report.formatting import escape_controls, escape_line


def create_report(directory: ResultsArgument) -> None:
    """Write report.html for a run, a campaign or a search."""
    from gact.report.page import write_report
    from gact.report.search import write_search_report
    from gact.search.results import IDENTITY_FILE

    write_page = write_search_report if (directory / IDENTITY_FILE).exists() else write_report
    print(escape_line(f"Report: {write_page(directory)}"))


def compare_results(
    first_directory: ResultsArgument,
    other_directories: Annotated[
        list[Path] | None,
        typer.Argument(help="One; with --by any number, and with --by policy searches too."),
    ] = None,
    by: Annotated[
        str | None,
        typer.Option(
            metavar="advisor|policy|KEY",
            help="Compare the advisors, the guard policies or a key's values, paired by seed.",
        ),
    ] = None,
    baseline: Annotated[
        str | None,
        typer.Option(metavar="LABEL", help="With --by: the reference. The default is the first."),
    ] = None,
    svg_path: Annotated[
        Path | None,
        typer.Option("--svg", metavar="FILE", help="With --by policy: plot benefit against harm."),
    ] = None,
    csv_path: Annotated[
        Path | None,
        typer.Option("--csv", metavar="FILE", help="With --by policy: write that plot's values."),
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print every change as JSON.")] = False,
    fail_on: RegressionOption = None,
) -> None:
    """Compare runs, campaigns, advisors or guard policies."""
    import msgspec

    from gact.cli.gate import apply_regression_gate, print_changes
    from gact.report.comparison import compare_directories
    from gact.report.comparison_text import format_comparison
    from gact.report.designs import compare_design_directories
    from gact.report.designs_text import format_designs
    from gact.report.trade_off_figure import write_figure
    from gact.series.changes import compare_nights
    from gact.series.gate import REGRESSION, parse_conditions
    from gact.series.nights import load_nights

    directories = [first_directory, *(other_directories or ())]
    if parse_conditions(fail_on, [REGRESSION]) and by:
        raise InputError("with --fail-on, expected two directories and no --by")
    has_figure = bool(svg_path or csv_path)
    if has_figure and by != "policy":
        raise InputError("with --svg or --csv, expected --by policy")
    result: object
    if by:
        result = designs = compare_design_directories(directories, by, baseline)
        if has_figure:
            write_figure(designs.trade_offs, designs.version_count, svg_path, csv_path)
        elif not designs.contrasts:
            raise InputError(
                f"--by {by}: expected finished experiments that differ only in their {by}, "
                "with the same scenario, runtime, seed and version of gact. --by takes advisor, "
                "policy, or a key of the scenario such as cluster.base_timeout_ms"
            )
        text = format_designs(designs)
    elif len(directories) == 2 and baseline is None:
        result = comparison = compare_directories(*directories)
        text = format_comparison(comparison)
    else:
        raise InputError(
            "with --baseline, or with other than two directories, expected --by advisor or "
            "--by policy"
        )
    print(msgspec.json.encode(result).decode() if as_json else escape_controls(text))
    if fail_on:
        first, second = load_nights(directories)
        gated = compare_nights(first, second)
        omitted = [x for x in gated.changes if x.kind in ("unconfirmed", "not compared")]
        print_changes(omitted, sys.stderr)
        apply_regression_gate(directories[1], second, gated)
