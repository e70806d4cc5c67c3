"""Renders the self-contained HTML report of a search."""

from pathlib import Path

import plotly.io  # type: ignore[import-untyped]
import polars as pl

from gact.campaign.analysis.effects import CONFIDENCE
from gact.errors import EvidenceError
from gact.evidence.documents import read_document
from gact.report.page import REPORT_FILE, create_environment
from gact.report.storage import store_page
from gact.runtime.workers.polars_calls import can_read_parquet
from gact.search.results import SUMMARY_FILE, TRIALS_FILE, WORST_FILE, SearchSummary


def format_conclusion(summary: SearchSummary) -> str:
    lowest, highest = summary.interval
    return (
        f"{'Confirmed' if summary.is_confirmed else 'Not confirmed'}: the worst advice of "
        f"{summary.trial_count:,} trials has a harm ratio of {summary.harm_ratio:.3f} in "
        f"{summary.objective} on {len(summary.confirmations)} fresh seeds "
        f"({CONFIDENCE:.0%} interval {lowest:.3f} to {highest:.3f})."
    )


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
    ranked = trials.unique("harm_ratio", keep="first").sort("harm_ratio", descending=True)
    template = create_environment({}).get_template("search.html")
    page = template.render(
        summary=summary,
        conclusion=format_conclusion(summary),
        chart=_render_chart(trials, summary),
        top_trials=ranked.head(10).to_dicts(),
        extension_trial_count=len(extension),
        extension_failure_count=(extension["failed_promises"] != "").sum(),
        worst_path=directory / WORST_FILE,
    )
    return store_page(directory / REPORT_FILE, page)


def _render_chart(trials: pl.DataFrame, summary: SearchSummary) -> str:
    """The figure has no text from users, because Plotly interprets markup in labels."""
    indexes = trials["trial"].to_list()
    traces = [
        {
            "name": "short trial",
            "x": indexes,
            "y": trials["harm_ratio"].round(4).to_list(),
            "mode": "markers",
            "marker": {"color": "#9aa3af", "size": 4},
        },
        {
            "name": "highest so far",
            "x": indexes,
            "y": trials["best_harm_ratio"].round(4).to_list(),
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
    scale = "log" if summary.best_trial_ratio > 10 else "linear"
    layout = {
        "xaxis": {"title": {"text": "Trial"}, "zeroline": False},
        "yaxis": {"title": {"text": "Harm ratio"}, "type": scale},
        "legend": {"orientation": "h", "y": 1.1},
        "margin": {"l": 60, "r": 10, "t": 30, "b": 50},
    }
    figure = {"data": traces, "layout": layout}
    # Plotly's default buttons include one that uploads the chart.
    config = {"displaylogo": False, "modeBarButtons": [["zoom2d", "pan2d", "resetScale2d"]]}
    return str(
        plotly.io.to_html(figure, config, full_html=False, validate=False, default_height=420)
    )
