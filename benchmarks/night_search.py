"""Searches each scenario of the night under the full guard, and confirms the winners.

python benchmarks/night_search.py search results/searches
python benchmarks/night_search.py confirm results/searches/*/worst.toml --output results/confirmed

Both commands resume. Their exit status is 1 if a promise failed.
"""

from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from math import exp, log
from pathlib import Path
from statistics import fmean
from typing import Annotated

import typer

import gact
from gact.campaign.analysis.effects import compute_margin
from gact.campaign.backends.backend import LocalBackend
from gact.evidence.manifest import get_versions
from gact.report.search import write_search_report
from gact.search.comparison import compare_runs
from gact.search.description import describe_advisor
from gact.search.evaluation import Evaluator
from gact.search.runner import run_search
from gact.search.settings import load_search
from gact.spec.overrides import parse_assignments

NIGHT_FILES = sorted((Path(__file__).parents[1] / "examples/night").glob("*.toml"))
# `confirm` takes the place of each search's own confirmation.
SETTINGS = {
    "search.trial_duration_s": 60,
    "search.finalist_count": 3,
    "search.selection_seed_count": 1,
    "search.confirmation_seed_count": 2,
}
FIRST_CONFIRMATION_SEED = 2001  # a search draws its seeds from 1,000,000 upward
Assignments = Annotated[list[str] | None, typer.Option("--set", metavar="KEY=VALUE")]
app = typer.Typer(help=__doc__)


def search_scenario(path, output, trial_count, worker_count, overrides):
    directory = output / path.stem
    search = load_search(path, SETTINGS | overrides)
    summary = run_search(search, directory, trial_count, worker_count=worker_count)
    write_search_report(directory)
    print(
        f"{path.stem}: {summary.trial_count} trials; a promise failed in "
        f"{summary.violating_run_count} of {summary.run_count} runs; {summary.harm_ratio:.3f}",
        *summary.description,
        sep="\n  ",
        flush=True,
    )
    return summary.violating_run_count


@app.command("search")
def search_scenarios(
    output: Path,
    files: Annotated[list[Path] | None, typer.Argument(help="Default: the night's.")] = None,
    trials: int = 1000,
    workers: Annotated[int, typer.Option(help="For each search; all run at once.")] = 3,
    assignments: Assignments = None,
):
    files, overrides = files or NIGHT_FILES, parse_assignments(assignments or [])
    search = partial(
        search_scenario,
        output=output,
        trial_count=trials,
        worker_count=workers,
        overrides=overrides,
    )
    with ProcessPoolExecutor(len(files)) as pool:
        raise typer.Exit(int(sum(pool.map(search, files)) > 0))


@app.command("confirm")
def confirm_winners(
    files: list[Path],
    output: Annotated[Path, typer.Option()],
    seeds: Annotated[int, typer.Option(min=2)] = 20,
    workers: int | None = None,
    assignments: Assignments = None,
):
    overrides, output = parse_assignments(assignments or []), output.absolute()
    code_digest = get_versions().code_digest
    directory = output / code_digest[:12]  # stored results are keyed by their inputs alone
    directory.mkdir(parents=True, exist_ok=True)
    with closing(LocalBackend(directory, code_digest)) as backend:
        evaluator = Evaluator(directory, backend, workers)
        specs = [
            gact.load_experiment(path, overrides | {"seed": FIRST_CONFIRMATION_SEED + index})
            for path in files
            for index in range(seeds)
        ]
        arms = evaluator.run_arms(specs, lambda fraction: None)
    pairs = [compare_runs(x, *runs, "latency_mean_ms") for x, runs in zip(specs, arms, strict=True)]
    for start in range(0, len(pairs), seeds):
        print_ratios(pairs[start : start + seeds])
    print(f"A promise failed in {len(evaluator.violating_runs)} of {2 * len(pairs)} runs.")
    raise typer.Exit(int(bool(evaluator.violating_runs)))


def print_ratios(pairs):
    logs, spec = [log(pair.harm_ratio) for pair in pairs], pairs[0].spec
    mean, margin = fmean(logs), compute_margin(logs)
    print(
        f"{spec.name}, {spec.cluster.node_count} nodes, {len(pairs)} seeds: {exp(mean):.3f} "
        f"({exp(mean - margin):.3f} to {exp(mean + margin):.3f}), at most {exp(max(logs)):.3f}",
        *describe_advisor(spec.advisor),
        sep="\n  ",
    )


if __name__ == "__main__":
    app()
