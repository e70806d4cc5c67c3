"""The order of a campaign's jobs if it may end early, so that every finding has an answer."""

import re
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from gact.campaign.analysis.labels import build_labels
from gact.campaign.jobs import Job, get_verdict_job_id
from gact.campaign.plan import CampaignPlan
from gact.errors import InputError
from gact.verdict.bounds import find_weakest_bound
from gact.verdict.results import OPEN_RESULTS, Verdict

_UNITS_S = {"h": 3600, "m": 60, "s": 1}
_DURATION = re.compile(r"(\d{1,9}(?:\.\d+)?) *(h|m|s)(?:in)? *")


class Deadline(NamedTuple):
    end_s: float  # on `time.monotonic`; no job runs after it
    seed_ranks: dict[str, int]  # by job id: how many experiments of its finding precede it


def parse_duration_s(text: str) -> float:
    parts = _DURATION.findall(normalized := text.strip().lower())
    duration_s = sum(float(number) * _UNITS_S[unit] for number, unit in parts)
    if _DURATION.sub("", normalized) or duration_s <= 0:
        raise InputError(f"--deadline {text!r}: expected a duration such as 8h, 1h30m or 90s")
    return duration_s


def rank_seeds(plan: CampaignPlan, jobs: Sequence[Job]) -> dict[str, int]:
    """The order depends on the plan alone, so a resumption continues it."""
    labels, counts = build_labels(plan.experiments), Counter[object]()
    dependency_ids = {job.id: job.dependency_ids for job in jobs}
    ranks = defaultdict[str, int](lambda: len(plan.experiments))
    for experiment in (item for item in plan.experiments if item.spec):
        key = labels[experiment.id], experiment.guard_label, experiment.runtime
        for job_id in dependency_ids.get(get_verdict_job_id(experiment), ()):
            ranks[job_id] = min(ranks[job_id], counts[key])
        counts[key] += 1
    return dict(ranks)


def find_tightened_bound(verdict: Verdict) -> float | None:
    """Return the weakest bound of a provisional verdict, or None if a difference is open."""
    bound = find_weakest_bound(verdict.bounds)
    is_open = any(item.result in OPEN_RESULTS for item in verdict.differences)
    return None if is_open or bound is None else bound.upper_bound
