"""The output and the exit status of `--fail-on`."""

import sys
from collections.abc import Sequence
from pathlib import Path
from typing import TextIO

import typer

from gact.errors import RunError
from gact.report.formatting import escape_line, format_count
from gact.series.changes import Change, NightChanges
from gact.series.nights import NightSummary, SkippedPath


def print_changes(changes: Sequence[Change], file: TextIO | None = None) -> None:
    for change in changes:
        prefix = "" if change.kind == "change" else f"{change.kind}: "
        print(escape_line(f"  {prefix}{change.finding.name}: {change.description}"), file=file)


def print_skipped_paths(skipped: Sequence[SkippedPath]) -> None:
    for item in skipped:
        print(escape_line(f"skipped: {item.error}"), file=sys.stderr)


def exit_on_failures(failures: Sequence[str]) -> None:
    for failure in failures:
        print(escape_line(f"failed: {failure}"), file=sys.stderr)
    if failures:
        raise typer.Exit(1)


def apply_regression_gate(directory: Path, night: NightSummary, comparison: NightChanges) -> None:
    """An incomplete night may hide a regression, so it does not pass."""
    regressions = [change for change in comparison.changes if change.is_regression]
    exit_on_failures([f"{x.finding.name}: regression: {x.description}" for x in regressions])
    if night.unfinished_count:
        raise RunError(
            f"{directory} has {format_count(night.unfinished_count, 'experiment')} without a "
            "result; --fail-on regression expects a finished campaign"
        )
    if not (comparison.compared_count or comparison.is_first):
        raise RunError(
            f"{directory} tested no finding that an earlier night tested; --fail-on regression "
            "expects one with an equal scenario, guard policy, runtime and node count"
        )
