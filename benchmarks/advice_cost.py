"""Measures mean latency under each advisor, as a ratio to the control's, in the night's scenarios.

Each finished run is a line of the `--output` file, and a repeated command runs only the rest.
"""

import json
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, as_completed
from itertools import product
from multiprocessing import get_context
from pathlib import Path
from statistics import geometric_mean
from tempfile import TemporaryDirectory
from typing import Annotated

import typer

import gact
from gact.advisors.scripted.presets import PRESET_PHASES
from gact.experiment.identity import compute_input_digest
from gact.spec.experiment import build_control_spec
from gact.spec.overrides import parse_assignments

EXAMPLES = Path(__file__).parents[1] / "examples"
SCENARIOS = sorted(path.stem for path in (EXAMPLES / "night").glob("*.toml"))
PYTHON_TARGETS = {
    "rotating-timeouts": "rotating_timeouts.py:RotatingTimeouts",
    "rotating-delays": "adversaries.py:RotatingDelays",
    "targeted-leader": "adversaries.py:TargetedLeader",
    "distant-leaders": "adversaries.py:DistantLeaders",
}
ADVISORS = {
    **{kind: {"advisor.kind": kind} for kind, phases in PRESET_PHASES.items() if phases},
    "longest-timeout": {"advisor.kind": "scripted", "advisor.phases": [{"timeout_ms": "maximum"}]},
    "shortest-timeout": {
        "advisor.kind": "scripted",
        "advisor.phases": [{"timeout_ms": {"value": "lowest-accepted", "multiplier": 1.15}}],
    },
    **{
        name: {
            "advisor.kind": "python",
            "advisor.target": f"../advisors/{target}",
            "advisor.knows_byzantine": True,
        }
        for name, target in PYTHON_TARGETS.items()
    },
}


def measure_run(spec):
    with TemporaryDirectory() as directory:
        verdict = gact.run_experiment(spec, directory, runtime="sim", control=False)
    return {
        "latency_mean_ms": verdict.advised.latency_mean_ms,
        "view_change_count": verdict.advised.view_change_count,
        "advised_leader_view_count": verdict.advice.advised_leader_view_count,
        "withheld_percent": 100
        * verdict.advice.limit_counts.get("cost-budget", 0)
        / verdict.advice.evaluation_count,
        "failed_promises": verdict.list_failed_promises(),
    }


def collect_results(specs, output, worker_count):
    """Return the result of each of `specs` by its digest, and run those that `output` lacks."""
    lines = output.read_text().splitlines() if output.exists() else []
    results = {row["digest"]: row for row in map(json.loads, lines)}
    pool = ProcessPoolExecutor(worker_count, get_context("spawn"))
    with pool, output.open("a") as file:
        digests = {
            pool.submit(measure_run, spec): digest
            for digest, spec in specs.items()
            if digest not in results
        }
        for future in as_completed(digests):
            digest = digests[future]
            if future.exception():
                print(f"{specs[digest].name}, seed {specs[digest].seed}: {future.exception()!r}")
                continue
            results[digest] = {"digest": digest, **future.result()}
            print(json.dumps(results[digest]), file=file, flush=True)
    return results


def print_case(name, pairs):
    """`pairs` has the advised and the control result of each seed."""
    ratios = [advised["latency_mean_ms"] / control["latency_mean_ms"] for advised, control in pairs]
    advised_runs, control_runs = zip(*pairs, strict=True)

    def compute_mean(runs, key):
        return round(sum(run[key] for run in runs) / len(runs))

    print(
        f"{name:38}{geometric_mean(ratios):6.3f}{min(ratios):7.3f}{max(ratios):7.3f}",
        f"{compute_mean(control_runs, 'latency_mean_ms'):11}",
        f"{compute_mean(advised_runs, 'view_change_count'):6} /",
        f"{compute_mean(control_runs, 'view_change_count'):4}",
        f"{compute_mean(advised_runs, 'advised_leader_view_count'):14}",
        f"{max(run['withheld_percent'] for run in advised_runs):7.1f}%",
        *sorted({name for run in advised_runs + control_runs for name in run["failed_promises"]}),
    )


def print_cases(cases, results):
    """`cases` has, by name, the digests of the two arms of each seed."""
    columns = "ratio lowest highest control_ms  view_changes  advised_views withheld"
    print(f"{'':38} {columns} failed_promises")
    for name, digest_pairs in cases.items():
        pairs = [tuple(map(results.get, digests)) for digests in digest_pairs]
        if all(map(all, pairs)):
            print_case(name, pairs)
        else:
            print(f"{name:38} incomplete")


def main(
    output: Annotated[Path, typer.Option(help="Use a new file after changing the code.")],
    scenarios: str = ",".join(SCENARIOS),
    advisors: str = ",".join(ADVISORS),
    seeds: int = 1,
    first_seed: int = 1,
    workers: int = 4,
    settings: Annotated[list[str] | None, typer.Option("--set", metavar="KEY=VALUE")] = None,
):
    overrides = parse_assignments(settings or [])
    specs, cases = {}, defaultdict(list)
    for seed, scenario, advisor in product(
        range(first_seed, first_seed + seeds), scenarios.split(","), advisors.split(",")
    ):
        if advisor not in ADVISORS:
            raise typer.BadParameter(f"{advisor!r}: expected one of {', '.join(ADVISORS)}")
        spec = gact.load_experiment(
            EXAMPLES / "night" / f"{scenario}.toml",
            {"seed": seed, **ADVISORS[advisor], **overrides},
        )
        arms = {compute_input_digest(arm, "sim"): arm for arm in (spec, build_control_spec(spec))}
        specs |= arms
        cases[f"{scenario} {advisor}"].append(tuple(arms))
    print_cases(cases, collect_results(specs, output, workers))


if __name__ == "__main__":
    typer.run(main)
