"""Substitutes for the evidence that the first release did not record."""

from collections.abc import Collection
from pathlib import Path
from typing import Any

from msgspec.structs import asdict

from gact.advisors.answers import Answer
from gact.checks.guard.evaluation_groups import EvaluationGroup, iterate_evaluation_groups
from gact.checks.results import RunMetrics
from gact.evidence.layout import VERDICT_FILE
from gact.evidence.manifest import Manifest
from gact.load.outcomes import read_request_outcomes


def rebuild_observations(
    run_directory: Path, manifest: Manifest, answers: list[Answer], names: Collection[str]
) -> list[dict[str, Any]]:
    """Approximate each observation by the commonest evaluation of its round entry or timeout."""
    groups: dict[tuple[int, bool], EvaluationGroup] = {}
    for group in iterate_evaluation_groups(run_directory, manifest):
        key = group.observation.round, group.observation.trigger == "timeout"
        groups[key] = max(groups.get(key, group), group, key=lambda item: len(item.nodes))
    rows = []
    for answer in answers:
        row: dict[str, Any] = {"node_count": manifest.spec.cluster.node_count}
        keys = groups.keys() & {(answer.round, False), (answer.round, True)}
        if keys:
            group = min(
                map(groups.__getitem__, keys), key=lambda item: abs(item.time_us - answer.time_us)
            )
            values = asdict(group.observation) | asdict(group.outcome)
            row |= {name: values[name] for name in values.keys() & names}
            row["previous_round_us"] = group.previous_round_us
        rows.append(row | {"time_us": answer.time_us, "round": answer.round})
    return rows


def list_count_mismatches(
    run_directory: Path, manifest: Manifest, stored: RunMetrics | None
) -> list[str]:
    """Detect changed client records of a run whose manifest has no digest of them."""
    if stored is None:
        return []
    outcomes = read_request_outcomes(run_directory, manifest.spec)
    counts = {
        "offered_count": outcomes.command_count.sum(),
        "acknowledged_count": outcomes.command_count[outcomes.acknowledged_us >= 0].sum(),
    }
    return [
        f"{run_directory}: {name} is {count}, but {VERDICT_FILE} has {getattr(stored, name)}"
        for name, count in counts.items()
        if count != getattr(stored, name)
    ]
