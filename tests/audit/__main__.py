"""A black-box audit of gact's promises. journal/audit.md describes it."""

import json
import os
import shutil
import time
import traceback
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from multiprocessing import get_context
from pathlib import Path
from typing import Annotated

import typer

from tests.audit.cli import read_specification, run_gact
from tests.audit.deployment import Deployment
from tests.audit.evaluation import evaluate_clients, evaluate_nodes, get_f
from tests.audit.faults import scan_disk
from tests.audit.history import DEFAULT_VALUE_BYTES, load_history
from tests.audit.history_checks import check_disk_copies
from tests.audit.recording import record_clients
from tests.audit.results import format_report
from tests.audit.runner import run_scenario
from tests.audit.scenarios import FULL_SCENARIOS

CLOCK_FILE_NAME = "clock-offset-ns"  # Unix time minus the record's monotonic time

app = typer.Typer(help=__doc__, no_args_is_help=True, pretty_exceptions_enable=False)
OutputDirectory = Annotated[Path, typer.Option("--output", help="A new directory.")]


@app.command("run")
def run_audit(
    output_directory: OutputDirectory,
    names: Annotated[list[str] | None, typer.Option("--scenario", help="Default: all.")] = None,
    worker_count: Annotated[int, typer.Option("--workers", help="Each needs two cores.")] = 6,
    seed: int = 1,
    previous_pythons: Annotated[
        list[Path] | None,
        typer.Option(
            "--previous-python",
            help="An earlier release's interpreter; adds the upgrades from it. Repeatable.",
        ),
    ] = None,
):
    """Run the scenarios on this machine. The files of failed scenarios are kept."""
    scenarios = dict(generate_scenarios(previous_pythons or []))
    names, failed_names = names or list(scenarios), []
    if unknown_names := set(names) - scenarios.keys():
        raise typer.BadParameter(f"--scenario {unknown_names}: expected one of {list(scenarios)}")
    with ProcessPoolExecutor(worker_count, get_context("spawn")) as executor:
        futures = {
            executor.submit(run_scenario, scenario, output_directory / name, seed, python): name
            for name, (scenario, python) in scenarios.items()
            if name in names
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


def generate_scenarios(previous_pythons):
    """Yield (name, (scenario, previous interpreter)). `upgrade-N` starts with the Nth release."""
    for scenario in FULL_SCENARIOS:
        if not scenario.is_upgrade:
            yield scenario.name, (scenario, None)
            continue
        for number, python in enumerate(previous_pythons, 1):
            base_port = scenario.base_port and scenario.base_port + number * scenario.node_count
            yield f"{scenario.name}-{number}", (replace(scenario, base_port=base_port), python)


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
        (output_directory / CLOCK_FILE_NAME).write_text(str(time.time_ns() - time.monotonic_ns()))
        time.sleep(duration_s)
    print(f"Recorded {output_directory}")


@app.command("scan")
def scan_host_disks(
    directory: Annotated[Path, typer.Option(help="This host's cluster directory.")],
    name: Annotated[str, typer.Option(help="Of this outage; the same on every host.")],
):
    """Record which puts this host's disks hold, while the nodes of all hosts are stopped."""
    scan = {"time_ns": time.time_ns()}
    rows = json.loads(run_gact("cluster", "status", "--directory", directory, "--json").stdout)
    scan["disks"] = [sorted(scan_disk(Path(row["data_directory"]))) for row in rows]
    (directory / "scans").mkdir(exist_ok=True)
    with (directory / "scans" / name).open("w") as file:
        json.dump(scan, file)
        file.flush()
        os.fsync(file)


@app.command("check")
def check_history(
    directories: Annotated[list[Path], typer.Argument(help="Each host's cluster directory.")],
    record_directory: Annotated[Path, typer.Option("--record", help="The output of `record`.")],
    outage_s: Annotated[float, typer.Option(help="The longest time without a quorum.")] = 0,
    other_command_count: Annotated[int, typer.Option(help="Committed by other clients.")] = 0,
):
    """Check a record. It needs only each host's cluster.json, standing.json, trace/ and scans/."""
    spec = read_specification(directories[0])
    results, figures = evaluate_nodes(directories, spec)
    committed_count = figures["committed_count"] - other_command_count
    history = load_history(record_directory)
    client_results, client_figures = evaluate_clients(history, spec, committed_count, outage_s)
    if scans := load_scans(directories, int((record_directory / CLOCK_FILE_NAME).read_text())):
        results["disk copies"] = check_disk_copies(history, scans, 2 * get_f(spec) + 1)
    has_passed = print_report("record", client_results | results, client_figures | figures)
    raise typer.Exit(0 if has_passed else 1)


def load_scans(directories, clock_offset_ns):
    """Return (time on the record's clock, put ids per disk) for each outage.

    The hosts' clocks must agree to within the time from an outage's last answer to its first scan.
    """
    scans_by_name = defaultdict(list)
    for directory in directories:
        for path in directory.glob("scans/*"):
            scans_by_name[path.name].append(json.loads(path.read_text()))
    return [
        (
            min(scan["time_ns"] for scan in scans) - clock_offset_ns,
            [disk for scan in scans for disk in scan["disks"]],
        )
        for scans in scans_by_name.values()
    ]


def print_report(name, results, figures):
    """Return whether every check passed."""
    print(format_report(name, results, figures), flush=True)
    return all(result.has_passed for result in results.values())


if __name__ == "__main__":
    app()
