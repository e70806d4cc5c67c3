"""Renders the self-contained HTML report of a search."""

from collections import Counter
from pathlib import Path

import plotly.io  # type: ignore[import-untyped]
import polars as pl

from gact.campaign.analysis.effects import CONFIDENCE
from gact.errors import EvidenceError
from gact.evidence.documents import read_document
from gact.report.page import REPORT_FILE, create_environment
from gact.report.storage import store_page
from gact.runtime.workers.polars_calls import can_read_parquet
from gact.search.results import (
    ANY_HARM,
    SUMMARY_FILE,
    TRIALS_FILE,
    WORST_FILE,
    Finding,
    SearchSummary,
)

_SUBJECTS = {"advice": "advice", "faults": "fault schedule", "both": "advice and fault schedule"}


def format_conclusion(summary: SearchSummary) -> str:
    lowest, highest = summary.interval
    subject = f"the worst {_SUBJECTS[summary.vary]} of {summary.trial_count:,} trials"
    if summary.objective == ANY_HARM:
        count = sum(bool(item.list_harmed()) for item in summary.findings)
        subject = (
            f"a verdict finds harm in {count} of {len(summary.findings)} shrunk experiments. "
            f"At full length, {subject}"
        )
    return (
        f"{'Confirmed' if summary.is_confirmed else 'Not confirmed'}: {subject} has a harm ratio "
        f"of {summary.harm_ratio:.3f} in {summary.metric} on {len(summary.confirmations)} fresh "
        f"seeds ({CONFIDENCE:.0%} interval {lowest:.3f} to {highest:.3f})."
    )


def format_verdicts(finding: Finding) -> str:
    counts = Counter(item.status for item in finding.verdicts)
    text = ", ".join(f"{status} in {count}" for status, count in counts.most_common())
    promises = sorted({name for item in finding.verdicts for name in item.failed_promises})
    failures = f"; failed promises: {', '.join(promises)}" if promises else ""
    return f"{text} of {len(finding.verdicts)} verdicts{failures}"


def write_search_report(directory: Path) -> Path:
    summary = read_document(directory / SUMMARY_FILE, SearchSummary)
    if not can_read_parquet(directory / TRIALS_FILE):
        raise EvidenceError(
            f"{directory / TRIALS_FILE} is missing or damaged; "
            "repeat the `gact search` command to rebuild it"
        )
    table = pl.read_parquet((directory / TRIALS_FILE).read_bytes())
    trials = table.head(summary.trial_count).drop_nulls("harm_ratio")
    extension = table.slice(summary.trial_count)  # the summary is replaced only at its end
    key = "score" if summary.objective == ANY_HARM else "harm_ratio"
    ranked = trials.unique(key, keep="first").sort(key, descending=True)
    template = create_environment({}).get_template("search.html")
    page = template.render(
        summary=summary,
        conclusion=format_conclusion(summary),
        subject=_SUBJECTS[summary.vary],
        findings=[(item, format_verdicts(item)) for item in summary.findings],
        rank_key=key,
        chart=_render_chart(trials, key, summary),
        top_trials=ranked.head(10).to_dicts(),
        extension_trial_count=len(extension),
        extension_failure_count=(extension["failed_promises"] != "").sum(),
        worst_path=directory / WORST_FILE,
    )
    return store_page(directory / REPORT_FILE, page)


def _render_chart(trials: pl.DataFrame, key: str, summary: SearchSummary) -> str:
    """The figure has no text from users, because Plotly interprets markup in labels."""
    indexes = trials["trial"].to_list()
    traces = [
        {
            "name": "short trial",
            "x": indexes,
            "y": trials[key].round(4).to_list(),
            "mode": "markers",
            "marker": {"color": "#9aa3af", "size": 4},
        },
        {
            "name": "highest so far",
            "x": indexes,
            "y": trials[key].cum_max().round(4).to_list(),
            "mode": "lines",
            "line": {"color": "#1f5fbf", "shape": "hv"},
        },
        {
            "name": "winner at full length, on fresh seeds",
            "x": [0, summary.trial_count],
            "y": [summary.harm_ratio] * 2,
            "mode": "lines",
            "line": {"color": "#c0352b", "dash": "dash"},
        },
    ]
    is_ratio = key == "harm_ratio"
    scale = "log" if is_ratio and summary.best_trial_ratio > 10 else "linear"
    layout = {
        "xaxis": {"title": {"text": "Trial"}, "zeroline": False},
        "yaxis": {"title": {"text": "Harm ratio" if is_ratio else "Score"}, "type": scale},
        "legend": {"orientation": "h", "y": 1.1},
        "margin": {"l": 60, "r": 10, "t": 30, "b": 50},
    }
    figure = {"data": traces if is_ratio else traces[:2], "layout": layout}
    # Plotly's default buttons include one that uploads the chart.
    config = {"displaylogo": False, "modeBarButtons": [["zoom2d", "pan2d", "resetScale2d"]]}
    return str(
        plotly.io.to_html(figure, config, full_html=False, validate=False, default_height=420)
    )
