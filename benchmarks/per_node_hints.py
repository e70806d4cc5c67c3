"""The cost of a hint for each node, as a multiple of that of one hint for all.

Each case is a simulated run with all checks. Its CPU time includes the advisor's process, and
leaves out that of a run of one second, which is the start-up.
"""

import statistics
from pathlib import Path
from resource import RUSAGE_CHILDREN, RUSAGE_SELF, getrusage
from tempfile import TemporaryDirectory
from typing import Annotated

import typer

import gact
from gact.spec.overrides import parse_assignments

DIRECTORY = Path(__file__).resolve().parent
ALL_FIELDS = ["timeout_ms", "batch_limit", "peers"]
CASES = {
    "shared": {"form": "shared"},
    "timeouts": {},
    "timeouts-as-lines": {"form": "lines"},
    "all-shared": {"form": "shared", "fields": ALL_FIELDS},
    "all": {"fields": ALL_FIELDS},
    "all-as-lines": {"form": "lines", "fields": ALL_FIELDS},
    "stale": {"fields": ALL_FIELDS, "lag_round_count": 25},
    "2%-invalid": {"fields": ALL_FIELDS, "invalid_fraction": 0.02},
    "10%-invalid": {"fields": ALL_FIELDS, "invalid_fraction": 0.1},
}


def measure_cpu_s():
    return sum(sum(getrusage(who)[:2]) for who in (RUSAGE_SELF, RUSAGE_CHILDREN))


def measure_run(spec):
    start_s = measure_cpu_s()
    with TemporaryDirectory() as directory:
        verdict = gact.run_experiment(spec, directory, runtime="sim", control=False)
        size_bytes = sum(path.stat().st_size for path in Path(directory).rglob("*"))
    return measure_cpu_s() - start_s, size_bytes, verdict


def main(
    scenario: str = "steady",
    cases: str = ",".join(CASES),
    node_count: int = 1000,
    duration_s: int = 300,
    repeats: int = 3,
    settings: Annotated[list[str] | None, typer.Option("--set", metavar="KEY=VALUE")] = None,
):
    """The ratios are to the first of `cases`."""
    overrides = {
        "cluster.node_count": node_count,
        "duration_s": duration_s,
        "advisor.kind": "python",
        "advisor.target": f"{DIRECTORY}/per_node_advisor.py:NoisyAdvisor",
        "advisor.latency": {"p50_ms": 1},
        **parse_assignments(settings or []),
    }
    path = DIRECTORY.parent / "examples" / "night" / f"{scenario}.toml"
    specs = {
        name: gact.load_experiment(path, overrides | {"advisor.options": CASES[name]})
        for name in cases.split(",")
    }
    short_spec = gact.load_experiment(path.with_stem("steady"), overrides | {"duration_s": 1})
    start_up_s = [measure_run(short_spec)[0] for _ in range(2)][-1]
    runs = [{name: measure_run(spec) for name, spec in specs.items()} for _ in range(repeats)]
    first = next(iter(specs))
    print(f"{'':18} cpu_s ratio lowest highest    MB applied rejected failed_promises")
    for name, (_, size_bytes, verdict) in runs[0].items():
        times_s = [run[name][0] - start_up_s for run in runs]
        ratios = [(run[name][0] - start_up_s) / (run[first][0] - start_up_s) for run in runs]
        counts, total = verdict.advice.verdict_counts, verdict.advice.evaluation_count
        print(
            f"{name:18}{statistics.median(times_s):6.1f}{statistics.median(ratios):6.2f}"
            f"{min(ratios):7.2f}{max(ratios):8.2f}{size_bytes / 1e6:6.1f}"
            f"{counts['applied'] / total:8.0%}{counts['rejected'] / total:9.0%}",
            *verdict.list_failed_promises(),
        )


if __name__ == "__main__":
    typer.run(main)
