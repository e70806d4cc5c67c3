"""`gact cluster` and `gact node`: a standing live cluster."""

from contextlib import ExitStack
from operator import attrgetter
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gact.cli.options import SetOption
from gact.errors import InputError
from gact.report.formatting import escape_controls

if TYPE_CHECKING:
    from gact.spec.experiment import ExperimentSpec

cluster_app = typer.Typer(no_args_is_help=True, help="Manage a standing live cluster.")

_Directory = Annotated[Path, typer.Option("--directory", help="The cluster directory.")]
_NodeCount = Annotated[int | None, typer.Option("--nodes", help="Sets cluster.node_count.")]
_Advisor = Annotated[str | None, typer.Option(metavar="KIND", help="Sets advisor.kind.")]
_SpecPath = Annotated[
    Path | None, typer.Option("--spec", help="An experiment file with the cluster's settings.")
]
_Host = Annotated[
    str | None,
    typer.Option(metavar="ADDRESS", help="One of live.hosts; by default, this machine's."),
]
_FirstStart = Annotated[
    bool,
    typer.Option(
        "--first-start",
        help="Declare that these nodes have never run. Never use it to replace a host or a disk.",
    ),
]


@cluster_app.command("up")
def start_standing_cluster(
    directory: _Directory,
    node_count: _NodeCount = None,
    advisor: _Advisor = None,
    spec_path: _SpecPath = None,
    assignments: SetOption = None,
    host: _Host = None,
    wait: Annotated[
        bool,
        typer.Option(help="Return only once the cluster commits and lost disks have rejoined."),
    ] = True,
    is_first_start: _FirstStart = False,
    should_unfence: Annotated[
        bool,
        typer.Option(
            "--unfence", help="Undo `down --fence` on the only host, or beside a running quorum."
        ),
    ] = False,
) -> None:
    """Create a cluster and start it, or start an existing cluster's stopped nodes."""
    from gact.runtime.launcher import inspection
    from gact.spec.advisor_consent import require_cluster_consent
    from gact.standing import cluster as standing
    from gact.standing.advisor import list_advisor_warnings, prepare_advisor
    from gact.standing.creation import create_standing_cluster
    from gact.standing.directory import lock_cluster, read_settings
    from gact.transport.congestion_control import list_algorithm_warnings
    from gact.transport.membership import is_cluster_directory

    with ExitStack() as locks:
        if is_new := not is_cluster_directory(directory):
            spec = _build_spec(directory, None, node_count, advisor, spec_path, assignments)
            cluster = create_standing_cluster(directory, spec, locks)
            spec = read_settings(cluster).spec
        else:
            cluster = lock_cluster(directory, locks)
            stored_spec = read_settings(cluster).spec
            spec = _build_spec(directory, stored_spec, node_count, advisor, spec_path, assignments)
            if spec_path is None and spec.advisor != stored_spec.advisor:  # it is tried at once
                require_cluster_consent(spec.advisor, stored_spec.advisor, cluster.path)
            spec = prepare_advisor(cluster, spec)
        nodes = inspection.list_local_nodes(cluster, host)
        standing.start_cluster(cluster, spec, nodes, is_new, wait, is_first_start, should_unfence)
    typer.echo(f"{len(nodes)} of {cluster.config.node_count} nodes are up on this host.", err=True)
    _print_warnings(list_advisor_warnings(cluster, should_verify_copy=True))
    _print_warnings(list(filter(None, [spec.describe_simulated_hardware()])))
    if spec.live.has_real_links:
        _print_warnings(list_algorithm_warnings(spec.network.congestion_control))


@cluster_app.command("create")
def create_directory(
    directory: _Directory,
    node_count: _NodeCount = None,
    advisor: _Advisor = None,
    spec_path: _SpecPath = None,
    assignments: SetOption = None,
) -> None:
    """Create a cluster directory without starting it, to copy it to several hosts."""
    from gact.standing.creation import create_standing_cluster

    spec = _build_spec(directory, None, node_count, advisor, spec_path, assignments)
    create_standing_cluster(directory, spec)


@cluster_app.command("status")
def show_cluster_status(
    directory: _Directory,
    as_json: Annotated[bool, typer.Option("--json", help="Print a JSON list.")] = False,
    host: _Host = None,
) -> None:
    """Show this host's nodes."""
    import msgspec

    from gact.runtime.launcher.inspection import inspect_nodes, list_local_nodes
    from gact.standing.advisor import list_advisor_warnings
    from gact.standing.health import HALT_PREFIX, describe_halt, list_node_warnings
    from gact.transport.membership import ClusterDirectory

    cluster = ClusterDirectory(directory)
    reports = inspect_nodes(cluster, list_local_nodes(cluster, host))
    halt = describe_halt(cluster, reports)
    _print_warnings(list_advisor_warnings(cluster) + list_node_warnings(cluster, reports))
    if as_json:
        reports = [msgspec.structs.replace(report, halt=halt) for report in reports]
        print(msgspec.json.format(msgspec.json.encode(reports).decode()))
        return
    format_row = "{:>5} {:>8} {:>8} {:>8}  {:<9} {}".format
    print(format_row("node", "pid", "round", "height", "mode", "state"))
    for report in reports:
        role = "leader" if report.leader == report.node else "follower"
        state = role if report.is_caught_up else "catching up" if report.pid else "stopped"
        if report.pid and halt:
            state = "halted" if halt.startswith(HALT_PREFIX) else "stalled"
        if report.disk != "intact":
            state += f", {report.disk} disk"
        numbers = (report.node, report.pid or "-", report.round, report.committed_height)
        print(format_row(*numbers, report.mode, state))
    if halt:
        print(halt)


@cluster_app.command("paths")
def print_data_directories(directory: _Directory, host: _Host = None) -> None:
    """Print the current data directory of each of this host's nodes."""
    from gact.runtime.launcher.inspection import list_local_nodes
    from gact.transport.membership import ClusterDirectory

    cluster = ClusterDirectory(directory)
    print(*map(cluster.get_data_directory, list_local_nodes(cluster, host)), sep="\n")


@cluster_app.command("down")
def stop_standing_cluster(
    directory: _Directory,
    host: _Host = None,
    should_fence: Annotated[
        bool, typer.Option("--fence", help="Refuse to start these nodes until the next epoch.")
    ] = False,
) -> None:
    """Stop this host's processes. The data stays, and `up` restarts the cluster."""
    from gact.runtime.launcher.inspection import list_local_nodes
    from gact.standing.cluster import fence_cluster, stop_cluster
    from gact.transport.membership import ClusterDirectory

    cluster = ClusterDirectory(directory)
    nodes = list_local_nodes(cluster, host)
    process_count = (fence_cluster if should_fence else stop_cluster)(cluster, nodes)
    typer.echo(f"Stopped {process_count} processes.", err=True)


@cluster_app.command("recover")
def recover_standing_cluster(
    directory: _Directory,
    copy_paths: Annotated[
        list[Path] | None,
        typer.Option(
            "--from",
            exists=True,
            file_okay=False,
            help="A copy of a fenced host's cluster or data directory. Repeatable.",
        ),
    ] = None,
    backup_paths: Annotated[
        list[Path] | None,
        typer.Option(
            "--restore",
            exists=True,
            file_okay=False,
            help="Return to this backup, and ignore the current disks. Repeatable.",
        ),
    ] = None,
    accepts_loss: Annotated[
        bool,
        typer.Option("--accept-data-loss", help="Confirm that acknowledged commands may be lost."),
    ] = False,
) -> None:
    """Start a new epoch of a stopped cluster from its surviving disks, or from backups."""
    from gact.standing.recovery.commands import recover_cluster, restore_cluster
    from gact.transport.membership import MEMBERSHIP_FILE_NAME, ClusterDirectory

    if backup_paths and copy_paths:
        raise InputError("--restore reads only backups; expected no --from beside it")
    if backup_paths:
        result = restore_cluster(directory, backup_paths, accepts_loss)
    else:
        result = recover_cluster(ClusterDirectory(directory), copy_paths or (), accepts_loss)
    epoch = result.cluster.membership.epoch
    print(*result.summary, f"Epoch {epoch} is ready, and clients must reconnect.", sep="\n")
    if result.needs_first_start:
        print(
            f"Copy epochs/{epoch}/ and then {MEMBERSHIP_FILE_NAME} to every other copy of the "
            "directory. Then run `gact cluster up --first-start` on every host."
        )
    else:
        print("Run `gact cluster up`.")


def run_node(
    directory: _Directory,
    node: Annotated[int, typer.Option("--id", help="The node's id.")],
    is_first_start: _FirstStart = False,
) -> None:
    """Run one node of a standing cluster in the foreground."""
    from gact.standing.cluster import run_foreground_node
    from gact.transport.membership import ClusterDirectory

    run_foreground_node(ClusterDirectory(directory), node, is_first_start)


def _print_warnings(warnings: list[str]) -> None:
    for warning in warnings:
        typer.echo(escape_controls(f"warning: {warning}"), err=True)


def _build_spec(
    directory: Path,
    stored_spec: "ExperimentSpec | None",
    node_count: int | None,
    advisor: str | None,
    spec_path: Path | None,
    assignments: list[str] | None,
) -> "ExperimentSpec":
    """Apply the options to the file at `spec_path`, or else to `stored_spec`."""
    from gact.spec.advisor import AdvisorSpec
    from gact.spec.advisor_consent import grant_disabled_advisor_consent
    from gact.spec.loading import (
        build_experiment,
        load_experiment,
        override_stored_experiment,
        resolve_advisor_directory,
    )
    from gact.spec.output_directories import is_inside_result
    from gact.spec.overrides import apply_overrides, parse_assignments

    options = {"cluster.node_count": node_count, "advisor.kind": advisor}
    overrides = parse_assignments(assignments or ())
    overrides |= {key: value for key, value in options.items() if value is not None}
    if spec_path is not None:
        spec = load_experiment(spec_path, overrides)
    elif stored_spec is not None:
        spec = override_stored_experiment(stored_spec, overrides, "command line")
    else:
        spec = build_experiment(apply_overrides({}, overrides, "command line"), "command line")
    base = stored_spec.advisor if stored_spec and spec_path is None else AdvisorSpec()
    get_program = attrgetter("target", "argv", "directory")
    if get_program(spec.advisor) != get_program(base):
        # A disabled advisor may be enabled later, from another working directory.
        spec = resolve_advisor_directory(spec, spec_path.parent if spec_path else Path())
    if not is_inside_result(spec_path) if spec_path else stored_spec is None:
        grant_disabled_advisor_consent(spec.advisor, directory)
    return spec
