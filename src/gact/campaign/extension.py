"""Whether and how a changed plan, such as one with more experiments, continues a stored one."""

from collections import defaultdict, deque
from collections.abc import Collection
from pathlib import Path

from msgspec.structs import replace

from gact.campaign.layout import is_campaign_directory
from gact.campaign.limits import find_relaxed_limit, remove_limits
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


def find_plan_change(
    previous: CampaignPlan, current: CampaignPlan, started_ids: Collection[str] | None = None
) -> str | None:
    """Describe a change that rules out resuming.

    Adding experiments or trials, or correcting an invalid one, does not. Nor does correcting an
    external advisor, as long as none of `started_ids`, the experiments with results, used its
    files. None stands for all ids.
    """
    if previous.code_digest != current.code_digest:
        return "the code of gact changed"
    if len(previous.experiments) > len(current.experiments):
        return (
            f"the number of experiments fell from {len(previous.experiments)} "
            f"to {len(current.experiments)}"
        )
    if started_ids is None:
        started_ids = {item.id for item in previous.experiments}
    used_digests = {item.advisor_digest for item in previous.experiments if item.id in started_ids}
    for old, new in zip(previous.experiments, current.experiments, strict=False):
        change = old.spec and new.spec and find_relaxed_limit(old.spec, new.spec, new.runtime)
        if change and old.id in started_ids:
            return f"{change} in {old.id}"
        if old.spec is None or (old.id, old.input_digest) == (new.id, new.input_digest):
            continue
        is_advisor_correction = (
            old.spec.advisor.is_external
            and old.id not in started_ids
            and old.control_id == new.control_id
            and (old.advisor_digest == new.advisor_digest or old.advisor_digest not in used_digests)
        )
        if not is_advisor_correction:
            is_same_spec = (old.id, old.spec, old.runtime) == (new.id, new.spec, new.runtime)
            subject = "advisor's files" if is_same_spec else "specification"
            return f"the {subject} of {old.id} changed" + (f" ({new.error})" if new.error else "")
    return None
