"""`gact replay`."""

import typer

from gact.cli.options import ExperimentArgument
from gact.report.formatting import escape_controls


def replay_experiment(context: typer.Context, directory: ExperimentArgument) -> None:
    """Re-execute an experiment, and compare it byte for byte.

    It verifies the evidence, and replays the advised run, without the advisor, and the control.
    """
    from gact.campaign.estimates.resources import can_overlap_runs
    from gact.cli.progress import show_progress
    from gact.evidence.integrity import require_unpruned_run
    from gact.evidence.layout import ADVISED_DIRECTORY, CONTROL_DIRECTORY
    from gact.evidence.manifest import read_manifest
    from gact.experiment.control_worker import open_control_worker, wait_for_success
    from gact.experiment.integrity import list_mismatches
    from gact.experiment.recheck import read_stored_verdict, store_replay_results
    from gact.runtime.replay.experiment import replay_run

    stored, notes = read_stored_verdict(directory)
    mismatches = list_mismatches(directory, stored, allows_pruning=True)
    if any(mismatches.values()):
        for name, messages in mismatches.items():
            for message in messages:
                typer.echo(escape_controls(f"{name}: differs: evidence mismatch: {message}"))
        raise typer.Exit(1)
    for name in mismatches:
        require_unpruned_run(directory / name)
    names, worker = [ADVISED_DIRECTORY], None
    if CONTROL_DIRECTORY in mismatches:
        names.append(CONTROL_DIRECTORY)
        manifest = read_manifest(directory / CONTROL_DIRECTORY)
        if can_overlap_runs(manifest.spec, manifest.runtime):
            worker = context.with_resource(
                open_control_worker("replay", manifest.spec, directory / CONTROL_DIRECTORY)
            )
    results = {}
    for name in names:
        with show_progress(f"replay of the {name} run") as display:
            result = None
            if name == CONTROL_DIRECTORY and worker and wait_for_success(worker, display):
                result = worker.future.result()
            results[name] = result = result or replay_run(directory / name, display)
        if result.difference is None:
            typer.echo(f"{name}: identical ({result.checked_count:,} records compared)")
        else:
            typer.echo(f"{name}: differs: {escape_controls(result.difference)}")
    store_replay_results(directory, results)
    for note in notes:
        typer.echo(escape_controls(f"note: {note}"))
    if any(result.difference for result in results.values()):
        raise typer.Exit(1)
