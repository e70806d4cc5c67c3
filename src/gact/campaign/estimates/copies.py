"""The size of the copies that a campaign will make of its advisors."""

from pathlib import Path

from gact.advisors.hosting.copies import COPIES_DIRECTORY, describe_program
from gact.campaign.plan import CampaignPlan
from gact.pinning.sources import find_sources
from gact.spec.advisor import COPY_NAME_LENGTH


def measure_copied_bytes(plan: CampaignPlan, directory: Path | None) -> int:
    """Omit the copies that `directory` has. A file of several advisors is stored once."""
    advisors = {
        item.advisor_digest[:COPY_NAME_LENGTH]: item.spec.advisor
        for item in plan.experiments
        if item.spec and item.spec.advisor.is_external
    }
    paths = {
        path
        for name, advisor in advisors.items()
        if not (directory and (directory / COPIES_DIRECTORY / name).exists())
        for path in find_sources(describe_program(advisor), directory).paths_by_name.values()
    }
    return sum(path.stat().st_size for path in paths)
