"""`gact check`."""

from pathlib import Path
from typing import Annotated

import typer

from gact.cli.options import ExperimentArgument
from gact.errors import InputError, RunError
from gact.report.formatting import escape_line
from gact.spec.verdict import VerdictSpec


def check_experiment(
    directory: ExperimentArgument,
    assignments: Annotated[
        list[str] | None,
        typer.Option(
            "--set",
            metavar="verdict.KEY=VALUE",
            help="Use another threshold, and store nothing. Repeatable.",
        ),
    ] = None,
) -> None:
    """Verify the recorded evidence, and recompute the verdict."""
    from gact.cli.progress import show_progress
    from gact.cli.verdict_output import print_verdict
    from gact.evidence.layout import ADVISED_DIRECTORY
    from gact.evidence.manifest import read_manifest
    from gact.experiment.recheck import recheck_experiment

    thresholds = _build_thresholds(directory, assignments) if assignments else None
    with show_progress("checking") as display:
        recheck = recheck_experiment(directory, thresholds, display)
    spec = read_manifest(directory / ADVISED_DIRECTORY).spec
    print_verdict(recheck.verdict, spec.plugins.list_metric_names())
    for note in recheck.notes:
        print(escape_line(f"note: {note}"))
    if recheck.command:
        print(escape_line(recheck.command))
    # Under other thresholds, such as another progress deadline, only the printed verdict counts.
    if (recheck.verdict if assignments else recheck).has_failed_promise:
        raise typer.Exit(1)
    if not recheck.is_finished:
        raise typer.Exit(RunError.exit_status)


def _build_thresholds(directory: Path, assignments: list[str]) -> VerdictSpec:
    import msgspec

    from gact.evidence.layout import ADVISED_DIRECTORY
    from gact.evidence.manifest import read_manifest
    from gact.experiment.recheck import read_stored_verdict
    from gact.spec.experiment import ExperimentSpec
    from gact.spec.overrides import apply_overrides, flatten_table, parse_assignments
    from gact.spec.schema import convert_table

    overrides = flatten_table(parse_assignments(assignments))
    for key in overrides:
        if not key.startswith("verdict."):
            raise InputError(f"--set {key}: expected verdict.KEY; other keys need a new run")
    # A campaign may have raised the limits of the run's own table.
    stored, _ = read_stored_verdict(directory)
    recorded = stored.thresholds if stored else None
    recorded = recorded or read_manifest(directory / ADVISED_DIRECTORY).spec.verdict
    table = apply_overrides({"verdict": msgspec.to_builtins(recorded)}, overrides, "--set")
    return convert_table(table, ExperimentSpec, "--set").verdict
