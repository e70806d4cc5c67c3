"""Renders the images in docs/images from finished campaigns. It needs Chromium."""

import shutil
from contextlib import contextmanager
from pathlib import Path

import plotly.graph_objects as go
import polars as pl
import typer
from playwright.sync_api import sync_playwright
from plotly.subplots import make_subplots

from gact.report.page import write_report

IMAGE_DIRECTORY = Path(__file__).parents[1] / "docs" / "images"
PERCENT = 100 * (pl.col("effect") - 1)
SECONDS = (pl.col("advised") - pl.col("control")) / 1000
PANELS = {
    "Mean latency": (["latency_mean_ms"], PERCENT, "%"),
    "p99 latency": (["latency_p99_ms"], PERCENT, "%"),
    "Stall time": (["stall_time_ms"], PERCENT, "%"),
    "Fail-over or catch-up": (["failover_ms", "catch_up_ms"], SECONDS, " s"),
}
app = typer.Typer()


@contextmanager
def open_page(width, height):
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        yield browser.new_page(offline=True, viewport={"width": width, "height": height})


def read_effects(directory):
    return pl.read_parquet(directory / "effects.parquet").filter(grouping="scenario and advisor")


@app.command()
def results(night: Path, worst_case: Path):
    """Chart the outputs of examples/night.toml and examples/worst-case.toml."""
    night_effects = read_effects(night)
    series = {
        "good advice": (night_effects.filter(advisor="good"), "#14795a", "circle"),
        "the night's costliest advice": (night_effects, "#8a93a0", "circle"),
        "the costliest known advice": (read_effects(worst_case), "#c0352b", "diamond"),
    }
    scenarios = night_effects["scenario"].unique().sort(descending=True).to_list()
    figure = make_subplots(1, len(PANELS), shared_yaxes=True, subplot_titles=list(PANELS))
    for column, (metrics, cost, unit) in enumerate(PANELS.values(), 1):
        figure.update_xaxes(ticksuffix=unit, zerolinecolor="#5d6877", row=1, col=column)
        for name, (effects, color, symbol) in series.items():
            costs = effects.filter(pl.col("metric").is_in(metrics), pl.col("control") > 0)
            costs = costs.group_by("scenario").agg(cost=cost.max())
            figure.add_trace(
                go.Scatter(
                    x=costs["cost"].to_list(),
                    y=costs["scenario"].to_list(),
                    name=name,
                    mode="markers",
                    marker={"color": color, "symbol": symbol, "size": 10},
                    showlegend=column == 1,
                ),
                row=1,
                col=column,
            )
    figure.update_yaxes(categoryarray=scenarios)
    figure.update_layout(
        template="plotly_white",
        legend={"orientation": "h", "y": -0.1},
        margin={"l": 10, "r": 10, "t": 30, "b": 10},
    )
    with open_page(1100, 440) as page:
        page.set_content(figure.to_html(config={"staticPlot": True}))
        page.wait_for_selector(".legend")
        page.screenshot(path=IMAGE_DIRECTORY / "results.png")


@app.command()
def report(guard_study: Path, experiment_id: str = "0024-unguarded-seed1"):
    """Take screenshots of the report of examples/guard-study.toml."""
    uri = write_report(guard_study.absolute()).as_uri()
    with open_page(1366, 860) as page:
        page.goto(uri)
        page.screenshot(path=IMAGE_DIRECTORY / "report.png")
        page.goto(f"{uri}#{experiment_id}")
        page.wait_for_selector("#export-svg")
        page.locator("#timeline").screenshot(path=IMAGE_DIRECTORY / "report-experiment.png")


if __name__ == "__main__":
    app()
