"""Follows each finding through the nights."""

import os
from collections.abc import Sequence
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import Any
from urllib.parse import quote

import polars as pl
from msgspec import Struct
from msgspec.structs import replace

from gact.campaign.analysis.effects import METRICS
from gact.report.page import REPORT_FILE
from gact.series.changes import Change, list_changes, match_findings
from gact.series.nights import STATUS_ORDER, NightFinding, NightSummary, load_nights
from gact.verdict.results import DIMENSIONS

_KEY_COLUMNS = ("scenario", "advisor", "guard", "policy", "runtime")
_EFFECT_SUFFIXES = ("effect", "low", "high")


class Night(Struct, frozen=True, dict=True):
    directory: Path
    name: str
    summary: NightSummary
    changes: list[Change]  # since the previous night

    @property
    def date(self) -> str:
        return datetime.fromtimestamp(self.summary.start_time_s).strftime("%Y-%m-%d %H:%M")

    @cached_property
    def regressed_names(self) -> set[str]:
        return {change.finding.name for change in self.regressions}

    @property
    def regressions(self) -> list[Change]:
        return [change for change in self.changes if change.is_regression]

    def build_report_url(self, base_directory: Path) -> str:
        return quote(os.fsencode(os.path.relpath(self.directory / REPORT_FILE, base_directory)))


class Series(Struct, frozen=True):
    """One finding, by the index of each night that has it."""

    findings: dict[int, NightFinding]

    @property
    def latest(self) -> NightFinding:
        return self.findings[max(self.findings)]


class Trend(Struct, frozen=True):
    nights: list[Night]  # oldest first
    series: list[Series]  # those that regressed last come first


def compute_trend(directories: Sequence[Path]) -> Trend:
    unique = list(dict.fromkeys(directory.resolve() for directory in directories))
    root = os.path.commonpath([directory.parent for directory in unique])
    pairs = sorted(zip(unique, load_nights(unique), strict=True), key=lambda x: x[1].start_time_s)
    nights: list[Night] = []
    all_series: list[Series] = []
    regression_indexes: dict[int, int] = {}  # of the last such night, by `id` of the series
    reference: NightSummary | None = None
    for index, (directory, summary) in enumerate(pairs):
        changes = list_changes(reference, summary) if reference else []
        reference = _complete_summary(summary, reference)
        name = os.path.relpath(directory, root).encode(errors="backslashreplace").decode()
        nights.append(Night(directory, name, summary, changes))
        matches = match_findings([series.latest for series in all_series], summary.findings)
        for position, finding in enumerate(summary.findings):
            if position not in matches:
                all_series.append(Series({}))
            series = all_series[matches.get(position, -1)]
            series.findings[index] = finding
            if finding.name in nights[-1].regressed_names:
                regression_indexes[id(series)] = index
    all_series.sort(
        key=lambda x: (-regression_indexes.get(id(x), -1), STATUS_ORDER.index(x.latest.status))
    )
    return Trend(nights, all_series)


def _complete_summary(summary: NightSummary, earlier: NightSummary | None) -> NightSummary:
    """Complete an unfinished night with the `earlier` findings that it has for fewer seeds."""
    if earlier is None or not summary.unfinished_count:
        return summary
    findings = dict(enumerate(earlier.findings))
    matches = match_findings(earlier.findings, summary.findings)
    for index, finding in enumerate(summary.findings):
        key = matches.get(index, ~index)
        findings[key] = max(finding, findings.get(key, finding), key=_count_seeds)
    return replace(summary, findings=list(findings.values()))


def _count_seeds(finding: NightFinding) -> int:
    return max((len(effect.values_by_seed) for effect in finding.effects.values()), default=0)


def build_trend_table(trend: Trend) -> pl.DataFrame:
    """Return one row for each night and finding."""
    schema: dict[str, Any] = {
        **dict.fromkeys(("night", "date", "model_version", *_KEY_COLUMNS, *DIMENSIONS), str),
        **dict.fromkeys(("failed_promises", "experiment", "changes"), str),
        "is_regression": bool,
        "advised_mode_fraction": float,
        **{f"{metric.key}_{suffix}": float for metric in METRICS for suffix in _EFFECT_SUFFIXES},
    }
    rows = []
    for night in trend.nights:
        night_values = night.name, night.date, " ".join(night.summary.model_versions)
        for finding in night.summary.findings:
            changes = [change for change in night.changes if change.finding is finding]
            row: list[object] = [
                *night_values,
                *(finding.key[name] for name in _KEY_COLUMNS),
                *(finding.statuses[name] for name in DIMENSIONS),
                " ".join(finding.failed_promises),
                finding.worst_experiment_id,
                "; ".join(change.description for change in changes),
                any(change.is_regression for change in changes),
                finding.advised_mode_fraction,
            ]
            for effect in (finding.effects.get(metric.key) for metric in METRICS):
                row += effect and effect.value, *((effect and effect.interval) or (None, None))
            rows.append(row)
    return pl.DataFrame(rows, schema=schema, orient="row")
