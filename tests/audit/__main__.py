"""A black-box audit of gact's promises. journal/audit.md describes it."""

import shutil
import time
import traceback
from concurrent.futures import ProcessPoolExecutor, as_completed
from multiprocessing import get_context
from pathlib import Path
from typing import Annotated

import typer

from tests.audit.cli import read_specification
from tests.audit.deployment import Deployment
from tests.audit.evaluation import evaluate_clients, evaluate_nodes
from tests.audit.history import DEFAULT_VALUE_BYTES, load_history
from tests.audit.recording import record_clients
from tests.audit.results import format_report
from tests.audit.runner import run_scenario
from tests.audit.scenarios import FULL_SCENARIOS

app = typer.Typer(help=__doc__, no_args_is_help=True, pretty_exceptions_enable=False)
OutputDirectory = Annotated[Path, typer.Option("--output", help="A new directory.")]


@app.command("run")
def run_audit(
    output_directory: OutputDirectory,
    names: Annotated[list[str] | None, typer.Option("--scenario", help="Default: all.")] = None,
    worker_count: Annotated[int, typer.Option("--workers", help="Each needs two cores.")] = 6,
    seed: int = 1,
    previous_python: Annotated[
        Path | None, typer.Option(help="An earlier release's interpreter; adds the upgrades.")
    ] = None,
):
    """Run the scenarios on this machine. The files of failed scenarios are kept."""
    scenarios = {
        scenario.name: scenario
        for scenario in FULL_SCENARIOS
        if previous_python or not scenario.is_upgrade
    }
    names, failed_names = names or list(scenarios), []
    if unknown_names := set(names) - scenarios.keys():
        raise typer.BadParameter(f"--scenario {unknown_names}: expected one of {list(scenarios)}")
    with ProcessPoolExecutor(worker_count, get_context("spawn")) as executor:
        futures = {
            executor.submit(
                run_scenario, scenarios[name], output_directory / name, seed, previous_python
            ): name
            for name in names
        }
        for future in as_completed(futures):
            name = futures[future]
            if error := future.exception():
                print(f"{name}: FAIL", *traceback.format_exception(error), flush=True)
            if not error and print_report(name, *future.result()):
                shutil.rmtree(output_directory / name)
            else:
                failed_names.append(name)
    print(f"{len(failed_names)} of {len(names)} scenarios failed: {failed_names}")
    raise typer.Exit(1 if failed_names else 0)


@app.command("record")
def record_history(
    directory: Annotated[Path, typer.Option(help="A standing cluster with four free sessions.")],
    output_directory: OutputDirectory,
    duration_s: float = 120,
    rate_per_s: float = 20_000,
    read_fraction: float = 0.4,
    client_kill_interval_s: float = 15,
):
    """Record clients while you cause faults, and then read every key. This machine must stay up."""
    load = rate_per_s, read_fraction, DEFAULT_VALUE_BYTES, client_kill_interval_s
    with record_clients(Deployment(directory), output_directory, *load):
        time.sleep(duration_s)
    print(f"Recorded {output_directory}")


@app.command("check")
def check_history(
    directories: Annotated[list[Path], typer.Argument(help="Each host's cluster directory.")],
    record_directory: Annotated[Path, typer.Option("--record", help="The output of `record`.")],
    outage_s: Annotated[float, typer.Option(help="The longest time without a quorum.")] = 0,
    other_command_count: Annotated[int, typer.Option(help="Committed by other clients.")] = 0,
):
    """Check a record. Of each host, only cluster.json, standing.json and trace/ are needed."""
    spec = read_specification(directories[0])
    results, figures = evaluate_nodes(directories, spec)
    committed_count = figures["committed_count"] - other_command_count
    history = load_history(record_directory)
    client_results, client_figures = evaluate_clients(history, spec, committed_count, outage_s)
    has_passed = print_report("record", client_results | results, client_figures | figures)
    raise typer.Exit(0 if has_passed else 1)


def print_report(name, results, figures):
    """Return whether every check passed."""
    print(format_report(name, results, figures), flush=True)
    return all(result.has_passed for result in results.values())


if __name__ == "__main__":
    app()
