"""The result tables: one row per experiment, and one row per confirmed harm."""

from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import polars as pl
from msgspec.structs import asdict, fields

from gact.campaign.outcomes import ExperimentOutcome, read_outcomes
from gact.campaign.plan import PlannedExperiment
from gact.checks.results import PROMISE_NAMES, RECOVERY_METRICS, Recovery, RunMetrics
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec
from gact.spec.redaction import REDACTED, is_argv_key, redact_argv, redact_quotations
from gact.spec.schema import KeyPath, parse_key
from gact.verdict.results import DIMENSIONS, Harm, Verdict

ARMS = ("advised", "control")
_MESSAGE_COLUMNS = ("error", "warnings", "untested_reasons")
_REDACTED_ERROR = "The error may quote advisor.argv, so only `gact status` prints it."
_HARM_EXPERIMENT_COLUMNS = ("id", "name", "runtime", "advisor", "guard_level", "seed", "node_count")
_HARM_SCHEMA: dict[str, Any] = {
    **dict.fromkeys(("dimension", "metric"), str),
    **dict.fromkeys(("advised", "control", "threshold", "noise_bound"), float),
    "is_open": bool,
    **dict.fromkeys(("start_s", "end_s", "phase_start_s", "phase_end_s"), float),
    **dict.fromkeys(("session", "node"), int),
    **dict.fromkeys(("description", "hint"), str),
    **dict.fromkeys(("timeout_ms", "batch_limit"), int),
}
_SCHEMA: dict[str, Any] = {
    **dict.fromkeys(("id", "name", "status", *DIMENSIONS, "failed_promises", "error"), str),
    **dict.fromkeys(
        ("runtime", "advisor", "advisor_kind", "guard_level", "disabled_rules", "network_preset"),
        str,
    ),
    **dict.fromkeys(("fault_kinds", "byzantine_behaviors"), str),
    **dict.fromkeys(("seed", "node_count"), int),
    **dict.fromkeys(("duration_s", "rate_per_s"), float),
    **{f"{arm}_{field.name}": field.type for arm in ARMS for field in fields(RunMetrics)},
    **{f"promise_{name}": str for name in PROMISE_NAMES},
    **dict.fromkeys(("harms", "warnings", "trace_digest", "control_id"), str),
    **{f"{arm}_recovery_{name}": float for arm in ARMS for name in RECOVERY_METRICS},
    **{f"{arm}_{name}": int for arm in ARMS for name in ("recovery_count", "open_recovery_count")},
    "replicate_count": int,
    **dict.fromkeys(("is_sandboxed", "has_advisor_failed"), bool),
    "untested_reasons": str,
}


def load_results(directory: str | Path) -> pl.DataFrame:
    """Return the table of a campaign, finished or not, or the single row of a run."""
    return build_results_table(read_outcomes(Path(directory)).outcomes)


def build_results_table(outcomes: Sequence[ExperimentOutcome]) -> pl.DataFrame:
    rows = _build_rows(outcomes)
    extra_columns = {name: str for row in rows for name in row if name not in _SCHEMA}
    return pl.DataFrame(rows, schema=_SCHEMA | extra_columns)


def build_harms_table(outcomes: Sequence[ExperimentOutcome]) -> pl.DataFrame:
    """`id` joins it with the results table."""
    schema = {name: _SCHEMA[name] for name in _HARM_EXPERIMENT_COLUMNS} | _HARM_SCHEMA
    rows = []
    for outcome, row in zip(outcomes, _build_rows(outcomes), strict=True):
        if outcome.verdict:
            rows += [
                row | _build_harm_columns(harm) for harm in _list_confirmed_harms(outcome.verdict)
            ]
    return pl.DataFrame({name: [row.get(name) for row in rows] for name in schema}, schema=schema)


def format_csv(table: pl.DataFrame) -> str:
    """An apostrophe precedes text that a spreadsheet would evaluate as a formula."""
    return table.with_columns(pl.col(pl.String).str.replace(r"^(\s*[=+\-@])", "'$1")).write_csv()


def describe_advisor(advisor: AdvisorSpec) -> str:
    """Return the kind, or for an external advisor the text that tells it from others."""
    names = {"python": advisor.target, "command": " ".join(redact_argv(advisor.argv))}
    if name := names.get(advisor.kind):
        return " ".join(
            [name, *(f"{key}={advisor.options[key]}" for key in sorted(advisor.options))]
        )
    return advisor.kind


def list_statuses(verdict: Verdict) -> list[str]:
    return [getattr(verdict, dimension) for dimension in DIMENSIONS]


def redact_parameters(experiment: PlannedExperiment) -> dict[str, str]:
    """Return the case and sweep values, with `advisor.argv` and its entries redacted."""
    argv = redact_argv(experiment.spec.advisor.argv) if experiment.spec else (REDACTED,)
    texts: dict[KeyPath, str] = {(index,): item for index, item in enumerate(argv)}
    texts[()] = msgspec.json.encode(argv).decode()
    return {
        key: texts.get(parse_key(key)[2:], REDACTED) if is_argv_key(key) else text
        for key, text in experiment.parameters.items()
    }


def _list_confirmed_harms(verdict: Verdict) -> list[Harm]:
    return [harm for harm in verdict.harms if harm.is_confirmed]


def _build_rows(outcomes: Sequence[ExperimentOutcome]) -> list[dict[str, Any]]:
    """Command lines that differ only in redacted values get numbers."""
    rows = list(map(build_row, outcomes))
    numbers: dict[tuple[str, ...], dict[tuple[str, ...], int]] = defaultdict(dict)
    commands = [
        (row, spec.advisor.argv, numbers[redact_argv(spec.advisor.argv)])
        for row, outcome in zip(rows, outcomes, strict=True)
        if (spec := outcome.experiment.spec) and spec.advisor.kind == "command"
    ]
    for _, argv, variants in commands:
        variants.setdefault(argv, len(variants) + 1)
    for row, argv, variants in commands:
        for column in row if len(variants) > 1 else ():
            group, _, key = column.partition(".")
            if column == "advisor" or (group == "sweep" and is_argv_key(key)):
                row[column] += f" (variant {variants[argv]})"
    return rows


def build_row(outcome: ExperimentOutcome) -> dict[str, Any]:
    experiment = outcome.experiment
    row: dict[str, Any] = {
        "id": experiment.id,
        "name": experiment.name,
        "status": outcome.status,
        "error": outcome.error,
        "runtime": experiment.runtime,
        "control_id": experiment.control_id or None,
        **(_build_spec_columns(experiment.spec) if experiment.spec else {}),
        **(_build_verdict_columns(outcome.verdict) if outcome.verdict else {}),
        "failed_promises": " ".join(outcome.failed_promises) or ("" if outcome.verdict else None),
        **{f"label.{key}": value for key, value in experiment.labels.items()},
        **{f"sweep.{key}": value for key, value in redact_parameters(experiment).items()},
    }
    if experiment.spec is None and "argv" in (outcome.error or ""):
        row["error"] = _REDACTED_ERROR
    for column in _MESSAGE_COLUMNS:
        if experiment.spec and row.get(column):
            row[column] = redact_quotations(row[column], experiment.spec.advisor.argv)
    return row


def _build_spec_columns(spec: ExperimentSpec) -> dict[str, Any]:
    return {
        "advisor": describe_advisor(spec.advisor),
        "advisor_kind": spec.advisor.kind,
        "is_sandboxed": spec.advisor.sandbox if spec.advisor.is_external else None,
        "guard_level": spec.guard.level,
        "disabled_rules": " ".join(spec.guard.disabled_rules),
        "network_preset": spec.network.preset,
        "fault_kinds": " ".join(sorted({fault.kind for fault in spec.faults})),
        "byzantine_behaviors": " ".join(sorted({item.behavior for item in spec.byzantine})),
        "seed": spec.seed,
        "node_count": spec.cluster.node_count,
        "duration_s": spec.duration_s,
        "rate_per_s": spec.load.rate_per_s,
    }


def _build_verdict_columns(verdict: Verdict) -> dict[str, Any]:
    return {
        **{dimension: getattr(verdict, dimension) for dimension in DIMENSIONS},
        **{f"promise_{name}": result.status for name, result in verdict.promises.items()},
        **{
            f"{arm}_{name}": value
            for arm in ARMS
            if (metrics := getattr(verdict, arm)) is not None
            for name, value in asdict(metrics).items()
        },
        "harms": "; ".join(harm.description for harm in _list_confirmed_harms(verdict)),
        "warnings": "; ".join(verdict.warnings),
        "trace_digest": verdict.trace_digest,
        **{
            f"{arm}_{name}": value
            for arm, recoveries in verdict.recoveries.items()
            for name, value in _build_recovery_columns(recoveries).items()
        },
        "replicate_count": verdict.replicate_count,
        "has_advisor_failed": verdict.has_advisor_failed,
        "untested_reasons": "; ".join(verdict.untested_reasons),
        **({} if verdict.control else {"control_id": None}),
    }


def _build_recovery_columns(recoveries: Sequence[Recovery]) -> dict[str, Any]:
    """Each time is the longest of the run. It is null if there is none, or if one never ended."""
    columns: dict[str, Any] = {
        "recovery_count": len(recoveries),
        "open_recovery_count": sum(bool(item.lower_bounds_ms) for item in recoveries),
    }
    for name in RECOVERY_METRICS:
        times_ms = [getattr(item, name) for item in recoveries if item.has_metric(name)]
        columns[f"recovery_{name}"] = None if None in times_ms else max(times_ms, default=None)
    return columns


def _build_harm_columns(harm: Harm) -> dict[str, Any]:
    return {
        **asdict(harm),
        **(asdict(harm.advice_in_force) if harm.advice_in_force else {}),
        **dict(zip(("start_s", "end_s"), harm.window_s, strict=True)),
        **dict(zip(("phase_start_s", "phase_end_s"), harm.phase_s or (), strict=False)),
    }
