"""Renders the self-contained HTML report."""

import time
from functools import partial
from importlib import resources
from itertools import chain
from math import asinh, log
from pathlib import Path
from typing import Any

import jinja2
from msgspec.structs import replace

from gact.campaign.analysis.effects import GROUPINGS, METRICS, compute_effect_groups, is_lower_bound
from gact.campaign.analysis.labels import Labels, build_labels
from gact.campaign.analysis.untested import list_untested_reasons
from gact.campaign.outcomes import ExperimentOutcome, OutcomeSet, read_outcomes
from gact.campaign.summary import summarize_outcomes
from gact.checks.results import RECOVERY_METRICS
from gact.confirm.results import read_confirmation
from gact.explain.results import read_explanation
from gact.report.commands import format_shell_path, format_trace_arguments, rank_differences
from gact.report.designs import compare_designs, list_baseline_keys, list_contrasts_by_baseline
from gact.report.effect_text import describe_harm, format_effect_change, format_interval
from gact.report.filters import build_filter_fields
from gact.report.formatting import (
    format_bound,
    format_count,
    format_duration,
    format_number,
    format_ratio,
)
from gact.report.fragments import compute_max_point_count, encode_payload, load_chart_payload
from gact.report.headline import get_displayed_status, get_finding_status
from gact.report.overview import build_overview
from gact.report.ranking import rank_harms, rank_outcomes
from gact.report.redaction import redact_outcome
from gact.report.storage import store_page
from gact.report.templating import create_template_environment
from gact.report.trade_off_figure import format_figure_csv, render_figure
from gact.runtime.workers.pool import open_workers
from gact.spec.data.embedding import abbreviate_data
from gact.spec.loading import format_experiment
from gact.spec.redaction import REDACTED
from gact.system import count_available_cores
from gact.verdict.bounds import describe_bounds
from gact.verdict.metrics import build_metrics
from gact.verdict.results import DIMENSIONS, RARELY_ADVISED_FRACTION, Verdict

REPORT_FILE = "report.html"
_METRIC_TITLES = {
    "acknowledged_count": "acknowledged commands",
    **{metric.key: metric.title for metric in METRICS},
    "max_session_mean_latency_ms": "worst session's mean latency",
    "max_window_latency_ms": "worst window's latency",
    "max_session_lag_ms": "longest session lag",
    # An effect takes the longest recovery of a run, but a verdict their mean.
    "failover_ms": "fail-over",
    "catch_up_ms": "catch-up after a fault",
    "first_commit_ms": "first commit after a fault",
    "drain_ms": "backlog drain after a fault",
}
# The axis of an effect is linear near zero and logarithmic beyond this size, in percent or counts.
_AXIS_LINEAR_RANGE = 5
_AXIS_LIMIT = 300
_EXPERIMENTS_PER_PROCESS = 40  # they take about as long as its start
Payloads = dict[str, str | None]  # of one experiment: "charts", and in a campaign "html"


def write_report(
    directory: Path, outcome_set: OutcomeSet | None = None, is_interim: bool = False
) -> Path:
    """Write the report of a run or of a campaign, finished or not, and return its path.

    An interim report takes only one core, and its page reloads itself.
    """
    outcome_set = outcome_set or read_outcomes(directory)
    labels = build_labels(outcome.experiment for outcome in outcome_set.outcomes)
    environment = create_environment(labels)
    if outcome_set.is_campaign:
        context = _build_campaign_context(
            outcome_set, labels, 1 if is_interim else count_available_cores()
        )
    else:
        outcome = redact_outcome(outcome_set.outcomes[0])
        charts = _load_charts(outcome, compute_max_point_count(1))
        context = {"outcome": outcome, "payloads": {"": {"charts": charts}}}
    page = environment.get_template("page.html").render(
        context,
        name=outcome_set.name,
        refresh_time=time.strftime("%Y-%m-%d %H:%M:%S %Z") if is_interim else None,
        is_campaign=outcome_set.is_campaign,
        plotly=encode_payload(
            (resources.files("plotly") / "package_data/plotly.min.js").read_bytes()
        ),
    )
    return store_page(directory / REPORT_FILE, page)


def _build_campaign_context(
    outcome_set: OutcomeSet, labels: dict[str, Labels], core_count: int
) -> dict[str, Any]:
    """`labels` precede the redaction, so they distinguish advisors with different options."""
    outcomes = rank_outcomes(map(redact_outcome, outcome_set.outcomes))
    finished = [outcome for outcome in outcomes if outcome.verdict]
    return {
        "outcomes": outcomes,
        "summary": summarize_outcomes(replace(outcome_set, outcomes=outcomes)),
        "overview": build_overview(outcomes, labels),
        "groupings": {
            title: compute_effect_groups(outcomes, labels, columns)
            for title, columns in GROUPINGS.items()
        },
        "design_comparisons": [
            (comparison, list_contrasts_by_baseline(outcome_set.outcomes, labels, kind))
            for kind in ("policy", "advisor", *list_baseline_keys(outcome_set.outcomes))
            if (comparison := compare_designs(outcome_set.outcomes, kind)).contrasts
        ],
        "filter_fields": {
            item.experiment.id: build_filter_fields(item, labels.get(item.experiment.id))
            for item in outcomes
        },
        "payloads": _encode_in_parallel(finished, labels, len(outcomes), core_count),
    }


def _encode_in_parallel(
    outcomes: list[ExperimentOutcome],
    labels: dict[str, Labels],
    planned_count: int,
    core_count: int,
) -> dict[str, Payloads]:
    encode_payloads = partial(_encode_payloads, compute_max_point_count(planned_count))
    count = min(core_count, len(outcomes) // _EXPERIMENTS_PER_PROCESS) or 1
    parts = [
        [(item, labels[item.experiment.id]) for item in outcomes[index::count]]
        for index in range(count)
    ]
    with open_workers(count) as map_function:
        return dict(sorted(chain.from_iterable(map_function(encode_payloads, parts))))


def _encode_payloads(
    max_point_count: int, items: list[tuple[ExperimentOutcome, Labels]]
) -> list[tuple[str, Payloads]]:
    environment = create_environment({outcome.experiment.id: labels for outcome, labels in items})
    template = environment.get_template("experiment.html")
    payloads = []
    for outcome, _ in items:
        html = template.render(outcome=outcome, is_campaign=True).encode(errors="backslashreplace")
        charts = _load_charts(outcome, max_point_count)
        payloads.append((outcome.experiment.id, {"html": encode_payload(html), "charts": charts}))
    return payloads


def _load_charts(outcome: ExperimentOutcome, max_point_count: int) -> str | None:
    spec, verdict = outcome.experiment.spec, outcome.verdict
    if spec is None or verdict is None:
        return None
    return load_chart_payload(outcome.directory, spec, verdict, max_point_count)


def _compute_axis_percent(value: float, scale: str) -> float:
    effect = 100 * log(value) if scale == "ratio" else value
    position = asinh(effect / _AXIS_LINEAR_RANGE) / asinh(_AXIS_LIMIT / _AXIS_LINEAR_RANGE)
    return round(50 + 50 * min(max(position, -1), 1), 1)


def create_environment(labels: dict[str, Labels]) -> jinja2.Environment:
    environment = create_template_environment()
    environment.filters.update(
        number=format_number,
        bound=format_bound,
        is_lower_bound=is_lower_bound,
        ratio=format_ratio,
        counted=format_count,
        duration=format_duration,
        axis_percent=_compute_axis_percent,
        shell_path=format_shell_path,
        toml=lambda spec: abbreviate_data(spec, format_experiment(spec)),
        displayed_status=get_displayed_status,
        finding_status=get_finding_status,
        change=format_effect_change,
        interval=format_interval,
        compared_metrics=lambda spec, verdict: build_metrics(
            verdict.thresholds or spec.verdict, spec
        ),
        untested_reasons=list_untested_reasons,
        trace_arguments=format_trace_arguments,
        described=describe_harm,
        described_bounds=describe_bounds,
        ranked_harms=rank_harms,
        ranked_differences=rank_differences,
        payload=lambda html: encode_payload(html.encode(errors="backslashreplace")),
        trade_off_svg=render_figure,
        trade_off_csv=format_figure_csv,
        explanation=lambda outcome: read_explanation(outcome.directory, outcome.verdict),
        confirmation=lambda outcome: read_confirmation(outcome.directory, outcome.verdict),
        failed_promises=Verdict.list_failed_promises,
    )
    environment.globals.update(
        labels=labels,
        REDACTED=REDACTED,
        DIMENSIONS=DIMENSIONS,
        METRICS=METRICS,
        METRIC_TITLES=_METRIC_TITLES,
        RECOVERY_METRICS=RECOVERY_METRICS,
        RARELY_ADVISED_FRACTION=RARELY_ADVISED_FRACTION,
    )
    return environment
