"""Options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from gact.campaign.layout import EXPERIMENTS_DIRECTORY, is_campaign_directory
from gact.errors import InputError


def reject_search(directory: Path) -> None:
    from gact.search.results import IDENTITY_FILE, WORST_FILE

    if (directory / IDENTITY_FILE).exists():
        raise InputError(
            f"{directory} is a search; expected one experiment, such as the "
            f"output of `gact run {directory / WORST_FILE} --runtime sim --output DIR`"
        )


def _require_experiment(directory: Path) -> Path:
    reject_search(directory)
    if is_campaign_directory(directory):
        raise InputError(
            f"{directory} is a campaign; expected one experiment, "
            f"{directory / EXPERIMENTS_DIRECTORY}/ID (`gact status` lists the worst ones)"
        )
    return directory


OutputOption = Annotated[
    Path, typer.Option("--output", "-o", metavar="DIR", help="The directory for the results.")
]
SetOption = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="Override a key, such as seed=2. Repeatable."),
]
RayOption = Annotated[
    str | None, typer.Option("--ray", metavar="ADDRESS", help="Use the hosts of this Ray cluster.")
]
WorkersOption = Annotated[
    int | None,
    typer.Option("--workers", min=1, metavar="N", help="Concurrent jobs. Default: all cores."),
]
RegressionOption = Annotated[
    list[str] | None,
    typer.Option(metavar="regression", help="Exit with 1 if the latest result regressed."),
]
ResultsArgument = Annotated[
    Path, typer.Argument(help="The output directory of a run or of a campaign.")
]
ExperimentArgument = Annotated[
    Path,
    typer.Argument(help="The output directory of one experiment.", callback=_require_experiment),
]
TraceArgument = Annotated[
    Path,
    typer.Argument(
        help="The directory of one experiment, or of a standing cluster.",
        callback=_require_experiment,
    ),
]
