"""`gact explore` and `gact shrink`."""

import shlex
from contextlib import closing
from pathlib import Path
from typing import Annotated

import typer

from gact.cli.options import ExperimentArgument, OutputOption, SetOption, WorkersOption
from gact.errors import InputError, RunError
from gact.report.formatting import escape_controls
from gact.spec.experiment import Runtime
from gact.system import count_available_cores


def explore_schedules(
    count: Annotated[int, typer.Option(min=1, help="The number of schedules.")] = 2_000,
    seed: Annotated[int, typer.Option(help="Selects the sequence of schedules.")] = 1,
    output_directory: OutputOption = Path("results/explore"),
    harm: Annotated[bool, typer.Option(help="Also run controls, and report harm.")] = False,
    max_findings: Annotated[int, typer.Option(min=1, help="Stop after this many.")] = 10,
    assignments: SetOption = None,
    worker_count: WorkersOption = None,
) -> None:
    """Search small random schedules for violations or harm."""
    from gact.cli.progress import show_progress
    from gact.explore.findings import ADVISOR_FAILURE, HARM_PREFIX, INCONCLUSIVE
    from gact.explore.search import build_schedule, save_schedule, search_schedules
    from gact.spec.overrides import parse_assignments

    overrides = parse_assignments(assignments or ())
    finished_count = finding_count = violation_count = harm_count = 0
    inconclusive_count = advisor_failure_count = 0
    results = search_schedules(
        seed, count, overrides, harm, worker_count or count_available_cores()
    )
    with closing(results), show_progress("exploring") as display:
        for index, findings in results:
            finished_count += 1
            display(finished_count / count)
            is_inconclusive = findings.pop(INCONCLUSIVE, None) is not None
            names = findings.keys() - {ADVISOR_FAILURE}
            if any(not name.startswith(HARM_PREFIX) for name in names):
                violation_count += 1
            elif names:
                harm_count += 1
            elif is_inconclusive or findings:
                inconclusive_count += 1
            if not findings:
                continue
            spec = build_schedule(seed, index, overrides)
            path = save_schedule(spec, findings, output_directory)
            for name, description in findings.items():
                print(escape_controls(f"{path}: {name}: {description}"), flush=True)
            finding_count += 1
            advisor_failure_count += ADVISOR_FAILURE in findings
            if finding_count == max_findings:
                break
    details = f", {harm_count} with harm only" if harm else ""
    details += f", {inconclusive_count} inconclusive" if inconclusive_count else ""
    print(f"{finished_count} schedules, {violation_count} with a violation{details}")
    if violation_count:
        raise typer.Exit(1)
    if advisor_failure_count:
        raise RunError(
            f"the advisor failed in {advisor_failure_count} of {finished_count} schedules, "
            "so they did not test its advice"
        )


def shrink_run(
    directory: ExperimentArgument,
    finding: Annotated[
        str | None, typer.Option(help="What to keep, such as agreement or harm:liveness.")
    ] = None,
    output_file: Annotated[
        Path | None, typer.Option("--output", "-o", help="The default is DIRECTORY/shrunk.toml.")
    ] = None,
    runtime: Annotated[Runtime, typer.Option(help="Where the candidates run.")] = "sim",
    worker_count: WorkersOption = None,
) -> None:
    """Reduce a run to the fewest faults and hints.

    The result is an experiment file that still shows the run's failed promise or harm.
    """
    from gact.cli.progress import show_progress
    from gact.explore.reductions import describe_size
    from gact.explore.shrink import format_shrunk_spec, load_shrink_target, shrink_spec

    spec, finding = load_shrink_target(directory, finding)
    path = output_file or directory / "shrunk.toml"
    if path.exists() or not path.parent.is_dir():
        raise InputError(f"{path}: expected a new file in an existing directory; see --output")
    with show_progress("reproducing") as display:
        reduced = shrink_spec(
            spec,
            finding,
            runtime,
            worker_count or count_available_cores(),
            lambda fraction, best: display(fraction, f"reducing {describe_size(best)}"),
        )
    text = format_shrunk_spec(reduced, path)
    path.write_text(text, encoding="utf-8")
    print(escape_controls(text))
    for label, item in (("Before", spec), ("After", reduced)):
        print(f"{label}: {describe_size(item)}")
    command = f"gact run {shlex.quote(str(path))} --runtime {runtime} -o DIR"
    print(escape_controls(f"{finding} recurs with: {command}"))
