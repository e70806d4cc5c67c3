"""Names each experiment's scenario, advisor and guard policy. Equal labels mean equal settings."""

import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import asdict, replace

from gact.campaign.plan import PlannedExperiment
from gact.campaign.results import describe_advisor
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec
from gact.spec.guard import GuardSpec
from gact.spec.loading import FILE_ADVISOR_KINDS
from gact.spec.plugins.table import get_plugin_name
from gact.spec.redaction import is_argv_key

# Effects are pooled across these keys, or a label has their value already.
_UNLISTED_PARAMETERS = (
    *("seed", "replicate", "cluster.node_count"),
    *("advisor.seed", "advisor.kind", "advisor.target"),
)
_DESIGN_PREFIXES = ("advisor.", "guard.", "plugins.rules", "plugins.baseline")
_Description = tuple[str, object]  # a label, and the settings that it stands for


class Labels(NamedTuple):
    """They have no value of `advisor.options` other than swept ones."""

    scenario: str
    advisor: str
    policy: str  # the guard's plug-ins, and the keys of `[guard]` that `guard_label` omits


def build_labels(experiments: Iterable[PlannedExperiment]) -> dict[str, Labels]:
    """Return the labels of the valid experiments, by id."""
    valid = [(item, item.spec) for item in experiments if item.spec]
    scenarios = _number_variants([_describe_scenario(*pair) for pair in valid])
    advisors = _number_variants([_describe_advisor(*pair) for pair in valid])
    policies = _number_variants([_describe_policy(spec) for _, spec in valid])
    ids = (experiment.id for experiment, _ in valid)
    return dict(zip(ids, map(Labels, scenarios, advisors, policies), strict=True))


def remove_design(spec: ExperimentSpec) -> dict[str, Any]:
    """Return the settings of `spec` other than its advisor and its guard policy."""
    plugins = spec.plugins.checkers, spec.plugins.metrics
    return asdict(spec) | {"advisor": None, "guard": None, "plugins": plugins}


def select_advisor_settings(advisor: AdvisorSpec) -> AdvisorSpec:
    """Reset the seed, the directory, and the keys that a built-in kind ignores."""
    if advisor.kind in FILE_ADVISOR_KINDS:
        return replace(advisor, seed=None, directory=".")
    keys = ("kind", "latency", "phases", "knows_byzantine")
    return AdvisorSpec(**{key: getattr(advisor, key) for key in keys})


def remove_variant_numbers(text: str) -> str:
    """The numbers follow the order of one campaign's entries, so they identify nothing outside."""
    return re.sub(r" \(variant \d+\)", "", text)


def _number_variants(descriptions: Sequence[_Description]) -> list[str]:
    """Append a number to each label that stands for several different settings."""
    variants: dict[str, dict[bytes, int]] = defaultdict(dict)
    numbered = []
    for label, settings in descriptions:
        key = msgspec.json.encode(settings, order="deterministic")
        numbered.append((label, variants[label].setdefault(key, len(variants[label]) + 1)))
    return [
        f"{label} (variant {number})" if len(variants[label]) > 1 else label
        for label, number in numbered
    ]


def _list_assignments(experiment: PlannedExperiment) -> list[str]:
    parameters = [item for item in experiment.parameters.items() if not is_argv_key(item[0])]
    return [f"{key} = {value}" for key, value in parameters if key not in _UNLISTED_PARAMETERS]


def _describe_scenario(experiment: PlannedExperiment, spec: ExperimentSpec) -> _Description:
    assignments = _list_assignments(experiment)
    swept = [text for text in assignments if not text.startswith(_DESIGN_PREFIXES)]
    settings = remove_design(spec) | dict.fromkeys(("seed", "replicate"))
    settings["cluster"] = asdict(spec.cluster) | {"node_count": None}
    return ", ".join([experiment.name, *swept]), settings


def _describe_advisor(experiment: PlannedExperiment, spec: ExperimentSpec) -> _Description:
    assignments = _list_assignments(experiment)
    swept = [text.removeprefix("advisor.") for text in assignments if text.startswith("advisor.")]
    digest = experiment.advisor_digest or spec.advisor.digest
    advisor = select_advisor_settings(replace(spec.advisor, digest=digest))
    name = experiment.labels.get("advisor") or describe_advisor(replace(advisor, options={}))
    return ", ".join([name, *swept]), advisor


def _describe_policy(spec: ExperimentSpec) -> _Description:
    policy, defaults = replace(spec.guard, level="full", disabled_rules=()), asdict(GuardSpec())
    parts = [
        f"{key} = {msgspec.json.encode(value).decode()}"
        for key, value in asdict(replace(policy, forbid=())).items()
        if value != defaults[key]
    ]
    parts += [f"forbid {rule.name}" for rule in policy.forbid]
    plugins = spec.plugins
    parts += [f"rule {get_plugin_name(target)}" for target in plugins.rules]
    parts += [f"baseline {get_plugin_name(target)}" for target in [plugins.baseline] if target]
    sources = plugins.sources if plugins.rules or plugins.baseline else ()
    return ", ".join(parts) or "default", (policy, sources)
