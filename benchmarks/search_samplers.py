"""Compares the search's optimizer with random sampling, by the trials alone.

It prints the highest harm ratio after each generation, for each sampler and seed.
"""

import time
from contextlib import closing
from itertools import product
from pathlib import Path
from statistics import geometric_mean
from tempfile import TemporaryDirectory
from typing import Annotated

import typer

from gact.campaign.backends.backend import LocalBackend
from gact.evidence.manifest import get_versions
from gact.search.evaluation import Evaluator
from gact.search.settings import load_search
from gact.search.trials import Optimizer
from gact.spec.overrides import parse_assignments


def list_highest_ratios(search, seed, evaluator, generation_count):
    optimizer, ratios = Optimizer(search, seed, evaluator), []
    for _ in range(generation_count):
        optimizer.run_generation(search.settings.generation_size, lambda fraction: None)
        ratios.append(max(trial.pair.harm_ratio for trial in optimizer.trials if trial.pair))
    return ratios


def main(
    file: Path,
    generations: int = 5,
    seeds: int = 3,
    workers: int = 4,
    settings: Annotated[list[str] | None, typer.Option("--set", metavar="KEY=VALUE")] = None,
):
    overrides, results = parse_assignments(settings or []), {"tpe": [], "random": []}
    with (
        TemporaryDirectory() as directory,
        closing(LocalBackend(Path(directory), get_versions().code_digest)) as backend,
    ):
        evaluator = Evaluator(Path(directory), backend, workers, "latency_mean_ms")
        for seed, sampler in product(range(1, seeds + 1), results):
            search = load_search(file, overrides | {"search.sampler": sampler})
            start_s = time.monotonic()
            ratios = list_highest_ratios(search, seed, evaluator, generations)
            results[sampler].append(ratios[-1])
            cells = [f"{ratio:7.3f}" for ratio in ratios]
            print(f"{sampler:7}{seed}", *cells, f"{time.monotonic() - start_s:5.0f} s", flush=True)
    for sampler, ratios in results.items():
        print(f"{sampler:7}geometric mean {geometric_mean(ratios):.3f}")


if __name__ == "__main__":
    typer.run(main)
