"""Measures how often the verdict and a pooled finding are wrong, and what their trials cost.

Each scenario of verdict/false-alarms.toml and verdict/placebos.toml runs with its `placebos`, and
each other one with its own advice. Every experiment is a real one, with a new seed. With `--plain`
it is a single pair, so `inconclusive` counts material losses.
"""

import resource
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from enum import StrEnum
from multiprocessing import get_context
from pathlib import Path

import typer

import gact
from gact.campaign.analysis.findings import Experiment, decide_experiments
from gact.durable_files import open_unsynced_directory
from gact.evidence.manifest import read_manifest
from gact.spec.loading import build_experiment, read_table
from gact.spec.overrides import apply_overrides

SCENARIO_DIRECTORY = Path(__file__).parent / "verdict"
_PHASES = {
    "timeouts": {"timeout_ms": {"value": "baseline", "multiplier": 1.004}},
    "leaders": {"leader_order": "random"},
    "brief": {"leader_order": "random", "peers": "random", "window_s": [0, 15]},
    "unapplied": {"timeout_ms": 6000, "window_s": [0, 6]},  # it ends before the success streak
}
PLACEBOS = {
    name: {"advisor": {"kind": "scripted", "phases": [phase]}} for name, phase in _PHASES.items()
} | {"hung": {"advisor": {"kind": "hung"}}}
PLACEBOS["unapplied"]["guard"] = {"level": "envelope-only"}
STATUSES = ("harmed", "baseline_defect", "inconclusive", "unharmed")


class Suite(StrEnum):
    FALSE_ALARMS = "false-alarms"
    MISSED_HARMS = "missed-harms"
    PLACEBOS = "placebos"
    PLANTED = "planted"


def load_scenarios(suite, patterns, seeds, common_overrides):
    tables = read_table(SCENARIO_DIRECTORY / f"{suite}.toml")
    defaults = tables.pop("defaults")
    for seed in seeds:
        for index, (name, overrides) in enumerate(tables.items()):
            if not any(map(Path(name).match, patterns.split(","))):
                continue
            file = overrides.get("file")
            base = read_table(SCENARIO_DIRECTORY / file) if file else {}
            # Each scenario gets leader orders of its own.
            identity = {"name": name, "seed": 100 * seed + index}
            table = {}
            for layer in (defaults, base, overrides, identity, common_overrides):
                layer = {
                    key: value for key, value in layer.items() if key not in ("file", "placebos")
                }
                table = apply_overrides(table, layer, name)
            labels = (defaults | overrides).get("placebos", [])
            if not labels:
                yield build_experiment(table, name, SCENARIO_DIRECTORY)
            for label in labels:
                changes = {"name": f"{name}, {label}", "guard": {}} | PLACEBOS[label]
                yield build_experiment(table | changes, name)


def measure_cpu_s():
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return sum(usage.ru_utime + usage.ru_stime for usage in usages)


def measure_experiment(spec):
    """Return the verdict, the CPU time of its first pair's two runs, and that of everything."""
    start_s = measure_cpu_s()
    with open_unsynced_directory("gact-errors-") as directory:
        verdict = gact.run_experiment(spec, Path(directory, "output"), "sim")
        manifests = [read_manifest(Path(directory, "output", x)) for x in ("advised", "control")]
    first_s = sum(item.cpu_s - item.resources.get("fork_cpu_s", 0) for item in manifests)
    return verdict, first_s, measure_cpu_s() - start_s


def find_worst(statuses):
    return next(name for name in STATUSES if name in statuses)


def main(
    suite: Suite,
    first_seed: int = 2001,
    seeds: int = 1,
    scenarios: str = "*",
    node_count: int = 0,
    plain: bool = False,
    workers: int = 4,
):
    overrides = {"cluster": {"node_count": node_count}} if node_count else {}
    overrides |= {"verdict": {"max_replicate_count": 0}} if plain else {}
    specs = list(load_scenarios(suite, scenarios, range(first_seed, first_seed + seeds), overrides))
    rows, experiments = defaultdict(Counter), defaultdict(list)
    with ProcessPoolExecutor(workers, get_context("spawn")) as executor:
        results = executor.map(measure_experiment, specs)
        for spec, (verdict, first_s, total_s) in zip(specs, results, strict=True):
            status = find_worst((verdict.safety, verdict.liveness, verdict.recovery))
            reason = next(iter(verdict.reasons.values()), "")
            reason = verdict.harms[0].description if verdict.harms else reason
            print(
                spec.name,
                spec.seed,
                status,
                verdict.replicate_count,
                verdict.fork_pair_count,
                f"{total_s:.0f}s",
                reason,
                flush=True,
            )
            experiments[spec.name].append(Experiment(spec, verdict))
            costs = {"pairs": verdict.replicate_count, "first_s": first_s, "total_s": total_s}
            for name in (spec.name, "all"):
                rows[name].update({"count": 1, status: 1} | costs)
    print(f"\n| Scenario | {' | '.join(STATUSES)} | Finding | Pairs each | CPU / first pair's |")
    print("|---" * (len(STATUSES) + 4) + "|")
    for name in (*experiments, "all"):
        row, finding = rows[name], ""
        if name in experiments:
            finding = find_worst(decide_experiments(experiments[name])[0].statuses.values())
        cells = " | ".join(str(row[status]) for status in STATUSES)
        pair_count, ratio = row["pairs"] / row["count"], row["total_s"] / row["first_s"]
        print(f"| {name} | {cells} | {finding} | {pair_count:.1f} | {ratio:.1f} |")


if __name__ == "__main__":
    typer.run(main)
