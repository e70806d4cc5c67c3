"""Sets aside the experiments that an advisor's outage ended, so that a resumption repeats them."""

from itertools import count
from pathlib import Path

from gact.campaign.layout import ATTEMPTS_DIRECTORY, is_campaign_directory
from gact.campaign.outcomes import ExperimentOutcome, read_outcomes
from gact.campaign.results import list_statuses
from gact.campaign.run_links import follow_link
from gact.durable_files import sync_path


def archive_failed_attempts(directory: Path) -> None:
    """A harm or a failed promise is a result, even if the advisor failed afterwards."""
    for outcome in read_outcomes(directory).outcomes if is_campaign_directory(directory) else ():
        verdict = outcome.verdict
        if (
            verdict
            and verdict.has_advisor_failed
            and not (outcome.failed_promises or "harmed" in list_statuses(verdict))
        ):
            _archive_attempt(directory / ATTEMPTS_DIRECTORY, outcome)


def _archive_attempt(parent: Path, outcome: ExperimentOutcome) -> None:
    """The attempt takes its own advised replicates along, because they may have failed too."""
    name, source = outcome.experiment.id, outcome.directory
    links = {x.relative_to(source): follow_link(x) for x in source.rglob("*") if x.is_symlink()}
    parent.mkdir(exist_ok=True)
    attempt = next(path for index in count(1) if not (path := parent / f"{name}.{index}").exists())
    source.rename(attempt)
    for link, target in links.items():
        is_own = target.name.startswith(f"{name}-") and not target.parent.is_symlink()
        if is_own and target.exists():
            (attempt / link).unlink()
            target.rename(attempt / link)
    sync_path(parent)
    sync_path(source.parent)
