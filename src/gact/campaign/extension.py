"""Lets a plan with more experiments continue a stored campaign."""

from collections import defaultdict, deque
from pathlib import Path

from msgspec.structs import replace

from gact.campaign.layout import is_campaign_directory
from gact.campaign.limits import remove_limits
from gact.campaign.plan import CampaignPlan, PlannedExperiment, build_experiment_id, read_plan
from gact.experiment.identity import compute_input_digest


def align_plan(plan: CampaignPlan, directory: Path) -> CampaignPlan:
    """Give the experiments that `directory` has their stored ids and order. New ones follow.

    The others replace the stored ones without an equal, in order. `find_plan_change` judges those.
    """
    stored = read_plan(directory).experiments if is_campaign_directory(directory) else []
    if not 0 < len(stored) <= len(plan.experiments):
        return plan
    indexes_by_key: dict[str, deque[int]] = defaultdict(deque)
    for index, experiment in enumerate(plan.experiments):
        indexes_by_key[_build_key(experiment)].append(index)
    matches = [
        indexes.popleft() if (indexes := indexes_by_key[_build_key(item)]) else None
        for item in stored
    ]
    others = deque(sorted(index for indexes in indexes_by_key.values() for index in indexes))
    experiments = []
    for position, match in enumerate(matches + [None] * (len(plan.experiments) - len(stored))):
        experiment = plan.experiments[others.popleft() if match is None else match]
        name = build_experiment_id(position, experiment) if match is None else stored[position].id
        experiments.append(replace(experiment, id=name))
    return replace(plan, experiments=experiments)


def _build_key(experiment: PlannedExperiment) -> str:
    """It omits the advisor's files, whose change a resumption reports by itself."""
    if experiment.spec is None:
        return repr((experiment.name, experiment.parameters))
    return compute_input_digest(remove_limits(experiment.spec), experiment.runtime)
