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

from gact.campaign.analysis.effects import METRICS
from gact.report.page import REPORT_FILE
from gact.series.changes import Change, History, NightChanges
from gact.series.history import Series
from gact.series.nights import STATUS_ORDER, NightSummary, SkippedPath, select_nights
from gact.verdict.results import DIMENSIONS

_KEY_COLUMNS = ("scenario", "advisor", "guard", "policy", "runtime")
_EFFECT_SUFFIXES = ("effect", "low", "high")


class Night(Struct, frozen=True, dict=True):
    directory: Path
    name: str
    summary: NightSummary
    comparison: NightChanges  # with the earlier nights

    @property
    def changes(self) -> list[Change]:
        return self.comparison.changes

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


class Trend(Struct, frozen=True):
    nights: list[Night]  # oldest first
    series: list[Series]  # those that regressed last come first
    skipped: list[SkippedPath]

    @property
    def failed_night(self) -> SkippedPath | None:
        """A night without readable results that started after all others."""
        latest_s = self.nights[-1].summary.start_time_s
        return next((item for item in self.skipped if (item.start_time_s or 0) > latest_s), None)


def compute_trend(paths: Sequence[Path]) -> Trend:
    summaries, skipped = select_nights(paths)
    root = os.path.commonpath([directory.parent for directory in summaries])
    history, nights = History(), []
    for directory, summary in sorted(summaries.items(), key=lambda item: item[1].start_time_s):
        name = os.path.relpath(directory, root).encode(errors="backslashreplace").decode()
        nights.append(Night(directory, name, summary, history.add_night(name, summary)))

    def rank_series(series: Series) -> tuple[int, int]:
        indexes = (x for x, y in series.findings.items() if y.name in nights[x].regressed_names)
        return -max(indexes, default=-1), STATUS_ORDER.index(series.latest.status)

    all_series = sorted((item for item in history.series if item.findings), key=rank_series)
    return Trend(nights, all_series, skipped)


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
                "; ".join(change.text for change in changes),
                any(change.is_regression for change in changes),
                finding.advised_mode_fraction,
            ]
            for effect in (finding.effects.get(metric.key) for metric in METRICS):
                row += effect and effect.value, *((effect and effect.interval) or (None, None))
            rows.append(row)
    return pl.DataFrame(rows, schema=schema, orient="row")
