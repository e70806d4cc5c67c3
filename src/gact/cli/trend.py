"""`gact trend`."""

from pathlib import Path
from typing import Annotated

import typer

from gact.cli.options import RegressionOption
from gact.errors import RunError
from gact.report.formatting import escape_line


def show_trend(
    directories: Annotated[list[Path], typer.Argument(help="One campaign directory per night.")],
    output_directory: Annotated[
        Path, typer.Option("--output", "-o", metavar="DIR", help="For trend.html and trend.csv.")
    ] = Path(),
    fail_on: RegressionOption = None,
) -> None:
    """Follow each finding through several nights.

    It lists the latest night's changes, and writes a page and a table.
    """
    from gact.cli.gate import apply_regression_gate, print_changes, print_skipped_paths
    from gact.series.gate import REGRESSION, parse_conditions
    from gact.series.trend import compute_trend
    from gact.series.trend_page import describe_night, describe_trend, write_trend

    conditions = parse_conditions(fail_on, [REGRESSION])
    trend = compute_trend(directories)
    print_skipped_paths(trend.skipped)
    page_path, latest = write_trend(trend, output_directory), trend.nights[-1]
    print(escape_line(describe_trend(trend)))
    for night in trend.nights:
        if night is latest or night.regressions:
            versions = ", ".join(night.summary.model_versions)
            title = f"{night.name}, {night.date}{versions and f', model {versions}'}"
            print(escape_line(f"{title}: {describe_night(night)}"))
            print_changes(night.changes if night is latest else night.regressions)
    print(escape_line(f"Trend: {page_path}"))
    if conditions:
        if failed := trend.failed_night:
            raise RunError(
                f"{failed.path} is the latest night, and has no readable results; "
                "--fail-on regression expects a finished campaign"
            )
        apply_regression_gate(latest.directory, latest.summary, latest.comparison)
