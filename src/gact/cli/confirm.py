"""`gact confirm`."""

import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import redirect_stdout
from itertools import islice
from math import inf
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from gact.campaign.layout import EXPERIMENTS_DIRECTORY, is_campaign_directory
from gact.cli.options import RayOption, ResultsArgument, reject_search
from gact.errors import GactError, InputError
from gact.report.formatting import escape_controls, format_number

if TYPE_CHECKING:
    from gact.campaign.outcomes import ExperimentOutcome
    from gact.confirm.cases import CaseLimits
    from gact.confirm.results import Confirmation

_DEFAULT_COUNT = 3
_RESERVED_S = 300  # for one confirmation before a campaign's deadline


def confirm_results(
    directory: ResultsArgument,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
    metric: Annotated[
        str | None, typer.Option(metavar="NAME", help="Confirm the harm in this metric or promise.")
    ] = None,
    count: Annotated[
        int | None,
        typer.Option(min=1, metavar="N", help="Of a campaign's worst cases. Default: 3."),
    ] = None,
    max_node_count: Annotated[
        int | None,
        typer.Option(
            "--max-nodes", min=4, metavar="N", help="Default: as many as the hosts can carry."
        ),
    ] = None,
    max_duration_s: Annotated[
        int, typer.Option("--max-duration", min=1, metavar="SECONDS", help="Of each live run.")
    ] = 300,
    output_directory: Annotated[
        Path | None,
        typer.Option("--output", "-o", metavar="DIR", help="Default: DIRECTORY/confirmation."),
    ] = None,
    ray_address: RayOption = None,
) -> None:
    """Repeat the worst simulated harm on live nodes.

    It runs only its episode, with fewer nodes if the hosts need that, and shows both results.
    """
    import msgspec

    from gact.campaign.outcomes import read_outcomes
    from gact.confirm.cases import CaseLimits

    reject_search(directory)
    limits = CaseLimits(max_node_count, max_duration_s)
    result: Confirmation | dict[str, Confirmation]
    if is_campaign_directory(directory):
        if metric or output_directory:
            raise InputError(
                f"{directory} is a campaign; with --metric or --output, expected one experiment, "
                f"{directory / EXPERIMENTS_DIRECTORY}/ID"
            )
        outcomes = read_outcomes(directory).outcomes
        result = confirm_worst_harms(outcomes, count or _DEFAULT_COUNT, ray_address, limits)
        confirmations = list(result.values())
        lines = [x for name, item in result.items() for x in (name, *_format_lines(item), "")]
    elif count:
        raise InputError(f"{directory} is one experiment; with --count, expected a campaign")
    else:
        result = _confirm_experiment(directory, ray_address, limits, metric, output_directory)
        confirmations, lines = [result], list(_format_lines(result))
    if as_json:
        print(msgspec.json.format(msgspec.json.encode(result)).decode())
    else:
        print(escape_controls("\n".join(lines).strip() or "No simulated harm was confirmed."))
    if any(item.failed_promises for item in confirmations):
        raise typer.Exit(1)


def confirm_worst_harms(
    outcomes: Sequence["ExperimentOutcome"],
    count: int,
    ray_address: str | None,
    limits: "CaseLimits | None" = None,
    end_s: float | None = None,
) -> dict[str, "Confirmation"]:
    """Confirm the report's first `count` simulated harms in turn. The keys are experiment ids.

    With `end_s`, a campaign's deadline by `time.monotonic`, an error only skips its case.
    """
    from gact.campaign.analysis.labels import build_labels
    from gact.campaign.results import list_statuses
    from gact.confirm.cases import CaseLimits
    from gact.report.worst_cases import list_worst_cases

    cases = list_worst_cases(outcomes, build_labels(item.experiment for item in outcomes))
    harmed = (
        outcome
        for outcome in (case.outcome for case in cases)
        if outcome.experiment.runtime == "sim"
        and outcome.verdict
        and "harmed" in list_statuses(outcome.verdict)
    )
    confirmations = {}
    for outcome in islice(harmed, count):
        name = outcome.experiment.id
        try:
            if (end_s or inf) - time.monotonic() < _RESERVED_S:
                raise GactError("it was not confirmed, because the deadline is too near")
            confirmations[name] = _confirm_experiment(
                outcome.directory, ray_address, limits or CaseLimits()
            )
            note = confirmations[name].summary
        except GactError as error:
            if end_s is None:
                raise
            note = str(error)
        print(escape_controls(f"{name}: {note}"), file=sys.stderr)
    return confirmations


def _confirm_experiment(
    directory: Path,
    ray_address: str | None,
    limits: "CaseLimits",
    metric: str | None = None,
    output_directory: Path | None = None,
) -> "Confirmation":
    from gact.cli.progress import show_progress
    from gact.confirm.results import CONFIRMATION_DIRECTORY
    from gact.confirm.runner import confirm_harm
    from gact.evidence.layout import ADVISED_DIRECTORY
    from gact.evidence.manifest import read_manifest
    from gact.report.ranking import rank_harms
    from gact.verdict.experiment import read_verdict

    harms = rank_harms(read_verdict(directory), read_manifest(directory / ADVISED_DIRECTORY).spec)
    harm = next((item for item in harms if metric in (None, item.metric)), None)
    if metric and not harm:
        names = ", ".join(dict.fromkeys(item.metric for item in harms)) or "it has none"
        raise InputError(f"--metric {metric}: expected a harm of the verdict: {names}")
    output_directory = output_directory or directory / CONFIRMATION_DIRECTORY
    with show_progress("confirming") as display, redirect_stdout(sys.stderr):  # Ray prints
        return confirm_harm(
            directory, harm, output_directory, ray_address, limits, display.print_line
        )


def _format_lines(confirmation: "Confirmation") -> Iterator[str]:
    if confirmation.harm:
        yield f"Harm: {confirmation.harm.description}"
    yield f"{confirmation.status}: {confirmation.summary}"
    if confirmation.harm and confirmation.pairs:
        yield f"\n{confirmation.harm.metric:<28}{'simulated':>20}{'live':>20}"
        yield " " * 28 + f"{'advised':>10}{'control':>10}" * 2
    for pair in confirmation.pairs:
        values = (value for x in (pair.simulated, pair.live) for value in (x.advised, x.control))
        row = "".join(f"{format_number(value):>10}" for value in values)
        yield f"  {pair.directory:<26}{row}" + "  loss" * pair.live.is_loss
    yield from (f"{name} failed in a live run" for name in confirmation.failed_promises)
    yield from (f"note: {note}" for note in confirmation.notes)
