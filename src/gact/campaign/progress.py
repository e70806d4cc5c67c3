"""The state of a campaign that its directory does not show: running jobs and failures."""

from pathlib import Path

from msgspec import field

from gact.campaign.jobs import JobFailure
from gact.campaign.layout import PROGRESS_FILE
from gact.errors import GactError
from gact.evidence.documents import Document, read_document


class CampaignProgress(Document, kw_only=True):
    """Covers the latest invocation of the campaign."""

    format_version: int = 3  # earlier versions have fewer keys
    elapsed_s: float = 0.0
    remaining_s: float | None = None  # an estimate, once a job has made progress
    fraction: float = 0.0  # of the elapsed and the remaining time; it never decreases
    running: dict[str, float] = field(default_factory=dict)  # completed fraction by job id
    failures: dict[str, JobFailure] = field(default_factory=dict)  # by job id; not retried again
    retry_count: int = 0
    cpu_s: dict[str, float] = field(default_factory=dict)  # of the ended jobs, by kind
    has_reached_deadline: bool = False
    interrupted_ids: tuple[str, ...] = ()  # of the runs that any invocation began, but not finished
    unfinished_verdict_ids: tuple[str, ...] = ()


def read_progress(campaign_directory: Path) -> CampaignProgress:
    """A damaged file counts as an absent one: no finished result depends on it."""
    try:
        return read_document(campaign_directory / PROGRESS_FILE, CampaignProgress)
    except GactError:
        return CampaignProgress()
