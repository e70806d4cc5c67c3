"""Measures varied sim jobs, and prints the errors of the cost models and refitted coefficients.

    python benchmarks/estimates.py measurements.jsonl --count 40 --seed 1 --workers 4

Measurements are appended to the file, and all of its lines are evaluated.
"""

import argparse
import json
import multiprocessing
import random
import resource
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from msgspec.structs import astuple, replace
from scipy.optimize import nnls

import gact
from gact.campaign.estimates import costs
from gact.evidence.manifest import read_manifest
from gact.experiment.worker import RUN_MODULES, execute_checked_run, preload_code

EXAMPLES = Path(__file__).parent.parent / "examples"
MODELS = ("SIM_CPU_S", "CHECK_CPU_S", "SIM_MEMORY_BYTES", "SIM_RETAINED_BYTES")
VARIATIONS = (
    {"load.rate_per_s": 200, "cluster.node_count": 4},
    {"load.rate_per_s": 2_000, "cluster.node_count": 31},
    {"load.rate_per_s": 60_000},
    {"load.rate_per_s": 5_000, "load.command_size_bytes": 1_000, "load.key_count": 2_000_000},
    {"load.key_count": 2_000_000, "load.key_zipf_exponent": 0},
    {"load.session_count": 64},
    {"cluster.node_count": 3_000},
    {"cluster.node_count": 10, "load.rate_per_s": 500, "simulator.memoize": False},
)


def draw_cases(seed, count):
    """Half of the cases are a night's arms with another duration, and half also vary its load."""
    generator = random.Random(seed)
    experiments = gact.load_campaign(EXAMPLES / "night.toml").experiments
    for index in range(count):
        spec = generator.choice(experiments).spec
        overrides = {
            "seed": generator.randrange(1 << 30),
            "cluster.node_count": spec.cluster.node_count,
            "advisor.kind": spec.advisor.kind,
        }
        if spec.advisor.is_external or generator.random() < 0.2:
            overrides["advisor.kind"] = "none"
        if index % 2:
            overrides |= VARIATIONS[index // 2 % len(VARIATIONS)]
        duration_s = generator.choice((10, 80, 400) if index % 2 else (30, 80, 600, 1800))
        yield {"scenario": spec.name, "overrides": overrides, "duration_s": duration_s}


def build_spec(case):
    """A run of at least five minutes has the scenario's faults, compressed to its duration."""
    spec = gact.load_experiment(EXAMPLES / f"night/{case['scenario']}.toml", case["overrides"])
    scale = case["duration_s"] / spec.duration_s if case["duration_s"] >= 300 else 1
    faults, byzantine = (
        tuple(
            replace(item, window_s=tuple(scale * time_s for time_s in item.window_s))
            for item in table
        )
        for table in (spec.faults, spec.byzantine)
    )
    return replace(spec, duration_s=case["duration_s"], faults=faults, byzantine=byzantine)


def measure_case(case):
    with TemporaryDirectory() as directory:
        spec, start_s = build_spec(case), time.monotonic()
        execute_checked_run(spec, Path(directory), "sim", has_forks=False)
        total_s, sim_s = time.monotonic() - start_s, read_manifest(Path(directory)).wall_s
        files = filter(Path.is_file, Path(directory).rglob("*"))
        retained_bytes = sum(path.stat().st_size for path in files)
    memory_bytes = 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    values = sim_s, total_s - sim_s, memory_bytes, retained_bytes
    return case | dict(zip(MODELS, values, strict=True))


def describe_errors(estimates, actual):
    ratios = estimates / actual
    quantiles = np.quantile(ratios, (0, 0.1, 0.5, 0.9, 1)).round(2)
    return (
        f"estimated/actual {estimates.sum() / actual.sum():.2f} in total; min, p10, p50, p90, max "
        f"{quantiles}; {(abs(ratios - 1) <= 0.3).sum()} of {len(ratios)} within 30%"
    )


def evaluate_models(rows):
    quantities = np.array([astuple(costs.count_quantities(build_spec(row))) for row in rows])
    scales = quantities.max(axis=0).clip(1)
    for name in MODELS:
        actual = np.array([row[name] for row in rows])
        print("# current:", describe_errors(quantities @ astuple(getattr(costs, name)), actual))
        # Errors that are relative to the actual values would bias the fit downward.
        estimates = actual
        for _ in range(10):
            matrix = quantities / scales / estimates[:, None]
            coefficients = nnls(matrix, actual / estimates)[0] / scales
            estimates = quantities @ coefficients
        print("# refitted:", describe_errors(estimates, actual))
        terms = zip(costs.CostTerms.__struct_fields__, coefficients, strict=True)
        arguments = ", ".join(f"{term}={value:.3g}" for term, value in terms if value)
        print(f"{name} = CostTerms({arguments})")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--count", type=int, default=40)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    preload_code(RUN_MODULES, "sim")
    context = multiprocessing.get_context("fork")
    with context.Pool(arguments.workers, maxtasksperchild=1) as pool:
        for row in pool.imap_unordered(
            measure_case, list(draw_cases(arguments.seed, arguments.count))
        ):
            with arguments.path.open("a") as file:
                print(json.dumps(row), file=file)
    evaluate_models(list(map(json.loads, arguments.path.read_text().splitlines())))


if __name__ == "__main__":
    main()
