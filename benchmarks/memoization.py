"""Compare the traces and client records of runs with `simulator.memoize` on and off.

    python benchmarks/memoization.py --schedules 10000 --night-duration-s 90 --workers 32

The exit status is 1 if any pair differs. Without memoization each node executes every block and
holds its own state, so one night scenario takes minutes and several gigabytes.
"""

import argparse
import sys
import time
import tomllib
import traceback
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from gact.evidence.clients import get_evidence_path
from gact.evidence.compare import find_first_difference
from gact.evidence.manifest import read_manifest
from gact.explore.search import build_schedule
from gact.runtime.sim.experiment import run_sim
from gact.runtime.workers.pool import open_workers
from gact.spec.experiment import ExperimentSpec
from gact.spec.loading import build_experiment

NIGHT_DIRECTORY = Path(__file__).parent.parent / "examples" / "night"


def find_memoization_difference(spec: ExperimentSpec, directory: Path) -> str | None:
    """Run `spec` in the subdirectories `on` and `off`, and describe how the results differ."""
    on, off = directory / "on", directory / "off"
    for run_directory in (on, off):
        simulator = replace(spec.simulator, memoize=run_directory == on)
        run_sim(replace(spec, simulator=simulator), run_directory)
    if read_manifest(on).trace.digest != read_manifest(off).trace.digest:
        return f"the trace digests differ: {find_first_difference(on, off)}"
    if get_evidence_path(on).read_bytes() != get_evidence_path(off).read_bytes():
        return "the client records differ"
    return None


def shorten_scenario(path: Path, duration_s: float, seed: int) -> ExperimentSpec:
    """Scale all windows with the duration, so that each fault and burst still occurs."""
    table = tomllib.loads(path.read_text())
    factor = duration_s / table["duration_s"]
    bursts = table.get("load", {}).get("bursts", ())
    for event in (*table.get("faults", ()), *table.get("byzantine", ()), *bursts):
        event["window_s"] = [factor * time_s for time_s in event["window_s"]]
        if "period_s" in event:
            event["period_s"] *= factor
    table |= {"duration_s": duration_s, "seed": seed, "advisor": {"kind": "good"}}
    return build_experiment(table)


def compare_case(seed: int, night_duration_s: float, case: Path | int) -> str | None:
    """`case` is a night scenario's file or a schedule's index."""
    if isinstance(case, Path):
        spec = shorten_scenario(case, night_duration_s, seed)
    else:
        spec = build_schedule(seed, case, {})
    with TemporaryDirectory(prefix="gact-memoization-") as directory:
        try:
            return find_memoization_difference(spec, Path(directory))
        except Exception:
            return traceback.format_exc(limit=-2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--schedules", type=int, default=1000, help="the count of schedules")
    parser.add_argument("--night-duration-s", type=float, default=90, help="0 omits the night")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workers", type=int, default=1)
    arguments = parser.parse_args()
    scenarios = sorted(NIGHT_DIRECTORY.glob("*.toml")) if arguments.night_duration_s else []
    cases = [*scenarios, *range(arguments.schedules)]
    start_s, failure_count = time.monotonic(), 0
    with open_workers(arguments.workers) as map_cases:
        compare = partial(compare_case, arguments.seed, arguments.night_duration_s)
        for case, difference in zip(cases, map_cases(compare, cases), strict=True):
            failure_count += difference is not None
            if isinstance(case, Path):
                print(f"{case.stem}: {difference or 'equal'}", flush=True)
            elif difference is not None:
                print(f"schedule {case}: {difference}", flush=True)
    print(f"{failure_count} of {len(cases)} pairs failed in {time.monotonic() - start_s:.0f} s")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
