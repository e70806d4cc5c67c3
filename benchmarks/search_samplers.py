"""Compares the search with three known attacks, and its optimizer with random sampling.

For each scenario, one whole search runs first, and the known attack on the same fresh seeds. Then
each sampler and seed runs the trials alone, and prints its highest ratio after each generation.
"""

import resource
import time
from contextlib import closing
from itertools import product
from math import ceil
from pathlib import Path
from statistics import geometric_mean
from tempfile import TemporaryDirectory
from typing import Annotated
from unittest.mock import patch

import typer

import gact
from gact.campaign.backends.backend import LocalBackend
from gact.evidence.manifest import get_versions
from gact.experiment.worker import SIMULATION_FRACTION
from gact.runtime.workers.pool import open_workers
from gact.search.evaluation import Evaluator
from gact.search.runner import run_search
from gact.search.settings import load_search
from gact.search.trials import Optimizer
from gact.spec.overrides import parse_assignments

EXAMPLES = Path(__file__).parents[1] / "examples/search"
KNOWN_ATTACKS = {
    "thin-links": {"kind": "scripted", "phases": [{"batch_limit": 65536}]},
    "crashed-leaders": {"kind": "scripted", "phases": [{"timeout_ms": "maximum"}]},
    "slow-leaders": {
        "kind": "python",
        "target": "../advisors/rotating_timeouts.py:RotatingTimeouts",
    },
}
CORE_COUNT = 32


class TimingEvaluator(Evaluator):
    """Each batch waits for the previous one. On CORE_COUNT cores it runs in waves."""

    depth_s = 0.0

    def evaluate_experiments(self, specs, report_progress):
        known_count = len(self.used_digests)
        pairs = super().evaluate_experiments(specs, report_progress)
        wave_count = ceil((len(self.used_digests) - known_count) / CORE_COUNT)
        runs = [run for pair in pairs for run in (pair.advised, pair.control)]
        longest_s = max((run.metrics["cpu_s"] for run in runs), default=0) / SIMULATION_FRACTION
        TimingEvaluator.depth_s += wave_count * longest_s
        return pairs


def get_cpu_s():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + usage.ru_utime + usage.ru_stime


def measure_latency_ms(spec):
    with TemporaryDirectory() as directory:
        return gact.run_experiment(spec, directory, "sim", control=False).advised.latency_mean_ms


def compare_with_attack(path, overrides, directory, trial_count, worker_count):
    search, TimingEvaluator.depth_s = load_search(path, overrides), 0.0
    start_cpu_s, start_own_s = get_cpu_s(), time.process_time()
    with patch("gact.search.runner.Evaluator", TimingEvaluator):
        summary = run_search(search, directory, trial_count, worker_count=worker_count)
    cpu_s = get_cpu_s() - start_cpu_s
    depth_s = TimingEvaluator.depth_s + time.process_time() - start_own_s
    scenario = {key: value for key, value in overrides.items() if not key.startswith("search.")}
    scenario["advisor"] = KNOWN_ATTACKS[path.stem]
    specs = [gact.load_experiment(path, scenario | {"seed": x.seed}) for x in summary.confirmations]
    with open_workers(worker_count) as map_function:
        pairs = zip(map_function(measure_latency_ms, specs), summary.confirmations, strict=True)
        known_ratio = geometric_mean(latency_ms / item.control for latency_ms, item in pairs)
    print(
        f"{path.stem}: found {summary.harm_ratio:.3f} ({summary.interval[0]:.3f} to "
        f"{summary.interval[1]:.3f}), known {known_ratio:.3f}; {cpu_s / 60:.1f} core-minutes, "
        f"with a serial depth of {depth_s:.0f} s on {CORE_COUNT} cores",
        *summary.description,
        sep="\n  ",
        flush=True,
    )


def list_highest_ratios(search, seed, evaluator, trial_count):
    optimizer, ratios = Optimizer(search, seed, evaluator), []
    while count := min(search.settings.generation_size, trial_count - len(optimizer.trials)):
        optimizer.run_generation(count, lambda fraction: None)
        ratios.append(max(trial.pair.harm_ratio for trial in optimizer.trials if trial.pair))
    return ratios


def compare_samplers(path, overrides, directory, trial_count, worker_count, seed_count):
    results = {"tpe": [], "random": []}
    with closing(LocalBackend(directory, get_versions().code_digest)) as backend:
        evaluator = Evaluator(directory, backend, worker_count, "latency_mean_ms")
        for seed, sampler in product(range(1, seed_count + 1), results):
            search = load_search(path, overrides | {"search.sampler": sampler})
            ratios = list_highest_ratios(search, seed, evaluator, trial_count)
            results[sampler].append(ratios[-1])
            print(f"  {sampler:7}{seed}", *(f"{ratio:7.3f}" for ratio in ratios), flush=True)
    for sampler, ratios in results.items():
        print(f"  {sampler:7}geometric mean {geometric_mean(ratios):.3f}")


def main(
    output: Annotated[Path, typer.Option(help="It resumes, and then omits earlier CPU time.")],
    scenarios: Annotated[list[str] | None, typer.Argument(help="Default: all three.")] = None,
    trials: int = 128,
    seeds: int = 3,
    workers: int = 4,
    settings: Annotated[list[str] | None, typer.Option("--set", metavar="KEY=VALUE")] = None,
):
    overrides = parse_assignments(settings or [])
    for name in scenarios or KNOWN_ATTACKS:
        arguments = EXAMPLES / f"{name}.toml", overrides, output.absolute() / name, trials, workers
        compare_with_attack(*arguments)
        if seeds:
            compare_samplers(*arguments, seeds)


if __name__ == "__main__":
    typer.run(main)
