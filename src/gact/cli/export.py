"""`gact export`."""

from pathlib import Path
from typing import Annotated

import typer

from gact.cli.options import ResultsArgument, WorkersOption
from gact.report.formatting import escape_line, format_count


def export_results(
    directory: ResultsArgument,
    output_path: Annotated[
        Path, typer.Option("--output", "-o", metavar="FILE.parquet", help="The file to write.")
    ],
    worker_count: WorkersOption = None,
) -> None:
    """Write one row per advisor call, for offline learning.

    A row has the observation, the hints, the guards' verdicts and what the clients saw next.
    """
    from gact.campaign.export import export_calls
    from gact.cli.progress import show_progress

    with show_progress("exporting") as display:
        result = export_calls(directory, output_path, worker_count, display)
    for note in result.notes:
        typer.echo(escape_line(f"note: {note}"), err=True)
    counts = format_count(result.row_count, "call"), format_count(result.experiment_count, "run")
    print(escape_line(f"{counts[0]} of {counts[1]}: {output_path}"))
    raise typer.Exit(1 if result.has_damaged_run else 0)
