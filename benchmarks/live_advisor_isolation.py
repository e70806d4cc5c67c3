"""Compare p99.9 commit latency under a slow, hung, flooding or dead advisor with no advisor.

    python benchmarks/live_advisor_isolation.py --nodes 31

The cases alternate. The spread of the "none" runs shows the machine's noise.
"""

import argparse
import json
import sys
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import gact
from gact.spec.loading import build_experiment

MODEL = f"{Path(__file__).with_name('failing_models.py')}:FailingModel"
ADVISORS = {
    "none": {"kind": "none"},
    "slow": {"kind": "slow"},
    "hung": {"kind": "hung"},
    "flooding": {"kind": "flood"},
    "dead": {"kind": "killed"},
} | {
    f"{failure}-replica": {"kind": "python", "target": MODEL, "options": {"failure": failure}}
    for failure in ("slow", "hung", "dead")
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=31)
    parser.add_argument("--duration", type=float, default=30, help="in seconds")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--advisors", nargs="+", choices=ADVISORS, default=ADVISORS)
    arguments = parser.parse_args()
    latencies_ms: dict[str, list[float]] = {name: [] for name in ("none", *arguments.advisors)}
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.repeats):
        for name in latencies_ms:
            table = {
                "seed": seed,
                "duration_s": arguments.duration,
                "cluster": {"node_count": arguments.nodes},
                "advisor": ADVISORS[name],
            }
            with TemporaryDirectory(dir=".") as directory:  # the default may be a tmpfs
                verdict = gact.run_experiment(build_experiment(table), directory, control=False)
            if verdict.has_failed_promise:
                sys.exit(f"a promise failed in {table}: {verdict.promises}")
            if name.endswith("replica") and not verdict.advisor["hint_count"]:
                sys.exit(f"the model gave no hint before it failed in {table}: {verdict.warnings}")
            latencies_ms[name].append(verdict.advised.latency_p999_ms)
    for name, values in latencies_ms.items():
        ratio = round(median(values) / median(latencies_ms["none"]), 3)
        print(json.dumps({"advisor": name, "latency_p999_ms": values, "median_ratio": ratio}))


if __name__ == "__main__":
    main()
