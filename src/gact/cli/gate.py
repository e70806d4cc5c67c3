"""The output and the exit status of `--fail-on`."""

import sys
from collections.abc import Sequence
from pathlib import Path

import typer

from gact.errors import RunError
from gact.report.formatting import escape_line, format_count
from gact.series.changes import Change
from gact.series.nights import NightSummary


def print_changes(changes: Sequence[Change]) -> None:
    for change in changes:
        prefix = "regression: " if change.is_regression else ""
        print(escape_line(f"  {prefix}{change.finding.name}: {change.description}"))


def exit_on_failures(failures: Sequence[str]) -> None:
    for failure in failures:
        print(escape_line(f"failed: {failure}"), file=sys.stderr)
    if failures:
        raise typer.Exit(1)


def apply_regression_gate(directory: Path, night: NightSummary, changes: Sequence[Change]) -> None:
    """An incomplete night may hide a regression, so it does not pass."""
    regressions = [change for change in changes if change.is_regression]
    exit_on_failures([f"{x.finding.name}: regression: {x.description}" for x in regressions])
    if night.unfinished_count:
        raise RunError(
            f"{directory} has {format_count(night.unfinished_count, 'experiment')} without a "
            "result; --fail-on regression expects a finished campaign"
        )
