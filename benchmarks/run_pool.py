"""A pool of checked sim runs, from which false_alarms.py and missed_harms.py draw experiments.

Only each run's summary is kept. A second call with the same output directory resumes, and applies
the current verdict rules without repeating a run.
"""

from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from gact.durable_files import open_unsynced_directory
from gact.runtime.sim.experiment import run_sim
from gact.spec.experiment import ExperimentSpec, build_control_spec
from gact.spec.loading import build_experiment, read_table
from gact.spec.overrides import apply_overrides
from gact.verdict.summary import compute_summary, read_summary, write_summary


class Pool(NamedTuple):
    """The runs of one scenario and seed. They differ in their arm and in `replicate`."""

    spec: ExperimentSpec
    directory: Path
    advised_count: int
    control_count: int

    def list_runs(self):
        counts = {"advised": self.advised_count, "control": self.control_count}
        specs = {"advised": self.spec, "control": build_control_spec(self.spec)}
        return [
            (replace(specs[arm], replicate=index), self.directory / f"{arm}-{index}.json.zst")
            for arm, count in counts.items()
            for index in range(count)
        ]

    def read_arms(self):
        """Return the summaries of the advised runs and of the controls, by `replicate`."""
        summaries = [read_summary(path) for _, path in self.list_runs()]
        return summaries[: self.advised_count], summaries[self.advised_count :]


def load_scenarios(path, pattern, seeds, **replacements):
    """Yield a specification for each seed and each scenario whose name matches `pattern`.

    `replacements` has whole tables that replace those of each scenario.
    """
    tables = read_table(path)
    defaults = tables.pop("defaults")
    for seed in seeds:
        for index, (name, overrides) in enumerate(tables.items()):
            if Path(name).match(pattern):
                base = read_table(path.parent / overrides["file"]) if "file" in overrides else {}
                # Each scenario gets leader orders of its own.
                identity = {"name": name, "seed": 100 * seed + index}
                table = {}
                for layer in (defaults, base, overrides, identity):
                    layer = {key: value for key, value in layer.items() if key != "file"}
                    table = apply_overrides(table, layer, name)
                yield build_experiment(table | replacements, name)


def store_summary(spec, path):
    path.parent.mkdir(parents=True, exist_ok=True)
    with open_unsynced_directory("gact-pool-") as directory:
        run_sim(spec, Path(directory))
        write_summary(path, compute_summary(Path(directory)))


def evaluate_pools(pools, evaluate_pool, worker_count):
    """Execute the missing runs, and yield each pool with `evaluate_pool(pool)`."""
    runs = [run for pool in pools for run in pool.list_runs() if not run[1].exists()]
    with ProcessPoolExecutor(worker_count, get_context("spawn")) as executor:
        for future in [executor.submit(store_summary, *run) for run in runs]:
            future.result()
        yield from zip(pools, executor.map(evaluate_pool, pools), strict=True)


def iterate_rotations(pairs):
    """Yield each pair with the others, which start at its successor."""
    for index, pair in enumerate(pairs):
        yield pair, pairs[index + 1 :] + pairs[:index]


def count_outcome(assessment):
    """Return the table cells of one experiment. Its status is that of its worst dimension."""
    statuses = {result.status for result in assessment.results.values()}
    order = ("harmed", "baseline_defect", "inconclusive", "unharmed")
    status = next(name for name in order if name in statuses)
    screened_count = int(bool(assessment.differences))
    return Counter(
        {"experiments": 1, "screened": screened_count, status: 1, "pairs": assessment.pair_count}
    )


def print_table(title, rows):
    """`rows` has the sums of `count_outcome`, by name."""
    shares = ("screened", "harmed", "inconclusive", "baseline_defect")
    print(f"\n| {title} | experiments | {' | '.join(shares)} | pairs each |")
    print("|---" * (len(shares) + 3) + "|")
    for name, row in (rows | {"all": sum(rows.values(), Counter())}).items():
        if total := row["experiments"]:
            cells = " | ".join(f"{row[key]} ({row[key] / total:.1%})" for key in shares)
            print(f"| {name} | {total} | {cells} | {row['pairs'] / total:.2f} |")
