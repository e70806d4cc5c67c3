"""What changed between two runs, or between two campaigns."""

from collections.abc import Hashable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct, field

from gact.campaign.analysis.effects import is_lower_bound
from gact.campaign.outcomes import ExperimentOutcome, OutcomeSet, read_outcomes
from gact.campaign.results import ARMS, build_row
from gact.errors import InputError
from gact.evidence.documents import Document
from gact.evidence.layout import ADVISED_DIRECTORY
from gact.evidence.manifest import read_manifest
from gact.report.effect_changes import EffectChange, list_effect_changes
from gact.report.matching import KeyedExperiment, index_shared_findings, match_experiments
from gact.spec.data.urls import abbreviate_data_url, is_data_url
from gact.spec.overrides import flatten_table
from gact.spec.redaction import redact_argv
from gact.verdict.results import DIMENSIONS

Changes = dict[str, tuple[Any, Any]]
"""The first and the second value of each key whose values differ."""


class ExperimentComparison(Struct, frozen=True, kw_only=True):
    first_id: str
    second_id: str
    has_same_trace: bool
    inputs: Changes  # the specification, the runtime and the versions
    verdicts: Changes
    metrics: Changes
    lower_bounds: dict[str, tuple[bool, bool]] = field(default_factory=dict)  # by key of `metrics`


class ResultComparison(Document, kw_only=True):
    is_campaign: bool
    pairs: list[ExperimentComparison]
    only_in_first: list[str]
    only_in_second: list[str]
    effects: list[EffectChange]


def compare_directories(first_directory: Path, second_directory: Path) -> ResultComparison:
    first_set, second_set = read_outcomes(first_directory), read_outcomes(second_directory)
    if first_set.is_campaign != second_set.is_campaign:
        raise InputError(
            f"{first_directory} and {second_directory}: found a run and a campaign; "
            "expected two runs or two campaigns"
        )
    first, second = dict(enumerate(first_set.outcomes)), dict(enumerate(second_set.outcomes))
    matches = _match_outcomes(first_set, second_set)
    pairs = [(first.pop(old), second.pop(new)) for old, new in matches]
    return ResultComparison(
        is_campaign=first_set.is_campaign,
        pairs=[_compare_outcomes(*pair) for pair in pairs],
        effects=list_effect_changes(first_set.outcomes, second_set.outcomes, pairs),
        only_in_first=[outcome.experiment.id for outcome in first.values()],
        only_in_second=[outcome.experiment.id for outcome in second.values()],
    )


def _match_outcomes(first: OutcomeSet, second: OutcomeSet) -> list[tuple[int, int]]:
    """Match by finding, node count and seed, and then by name, labels and sweep values."""
    if not first.is_campaign:
        return [(0, 0)]
    finding_indexes = index_shared_findings(first.outcomes, second.outcomes)
    matches: list[tuple[int, int]] = []
    for is_by_seed in (True, False):
        sides: list[dict[int, KeyedExperiment]] = [{}, {}]
        for side, outcome_set in enumerate((first, second)):
            matched = {pair[side] for pair in matches}
            for index, outcome in enumerate(outcome_set.outcomes):
                item, spec = outcome.experiment, outcome.experiment.spec
                finding_index = finding_indexes[side].get(item.id)
                key: Hashable = (
                    (spec.cluster.node_count, spec.seed)
                    if is_by_seed and spec and finding_index is not None
                    else (
                        item.name,
                        frozenset(item.labels.items()),
                        frozenset(item.parameters.items()),
                    )
                )
                if index not in matched:
                    sides[side][index] = (finding_index if is_by_seed else None, key), item
        old_indexes, new_indexes = map(list, sides)
        found = match_experiments(*(list(items.values()) for items in sides))
        matches += [(old_indexes[old], new_indexes[new]) for old, new in found]
    return sorted(matches)


def _compare_outcomes(first: ExperimentOutcome, second: ExperimentOutcome) -> ExperimentComparison:
    changes = _find_changes(build_row(first), build_row(second))
    verdict_prefixes = ("status", "promise_", "failed_promises", *DIMENSIONS)
    metric_prefixes = tuple(f"{arm}_" for arm in ARMS)
    changes.pop("control_id", None)
    inputs = _find_changes(_read_inputs(first), _read_inputs(second))
    if pair := inputs.get("advisor.argv"):
        inputs["advisor.argv"] = redact_argv(pair[0] or ()), redact_argv(pair[1] or ())
    metrics = {key: pair for key, pair in changes.items() if key.startswith(metric_prefixes)}
    bounds = {key: (_is_open(first, key), _is_open(second, key)) for key in metrics}
    return ExperimentComparison(
        first_id=first.experiment.id,
        second_id=second.experiment.id,
        has_same_trace=first.verdict is not None and "trace_digest" not in changes,
        inputs=inputs,
        verdicts={key: pair for key, pair in changes.items() if key.startswith(verdict_prefixes)},
        metrics=metrics,
        lower_bounds={key: pair for key, pair in bounds.items() if any(pair)},
    )


def _is_open(outcome: ExperimentOutcome, column: str) -> bool:
    arm, _, key = column.partition("_")
    metrics = getattr(outcome.verdict, arm, None)
    return metrics is not None and is_lower_bound(metrics, key)


def _read_inputs(outcome: ExperimentOutcome) -> dict[str, Any]:
    inputs = msgspec.to_builtins(outcome.experiment.spec) or {}
    inputs["runtime"] = outcome.experiment.runtime
    with suppress(InputError, KeyError):  # the run has not finished, or is invalid
        manifest = read_manifest(outcome.directory / ADVISED_DIRECTORY)
        inputs["versions"] = msgspec.to_builtins(manifest.versions)
        inputs["versions"]["advisor"] = manifest.advisor_digest
        for key in ("latency", "version"):  # a campaign's plan lacks what a trial has set
            inputs["advisor"][key] = msgspec.to_builtins(getattr(manifest.spec.advisor, key))
    return {
        key: abbreviate_data_url(value) if is_data_url(value) else value
        for key, value in flatten_table(inputs).items()
    }


def _find_changes(first: Mapping[str, Any], second: Mapping[str, Any]) -> Changes:
    pairs = {key: (first.get(key), second.get(key)) for key in (*first, *second)}
    return {key: pair for key, pair in pairs.items() if pair[0] != pair[1]}
