"""Simulates rolling restarts in a fixed order, and prints each one's longest commit gap.

    python benchmarks/rolling_restarts.py --count 200 --seed 1

At most f nodes are down at once. A cycle is the time from one group's crash to the next group's.
"""

import json
import tempfile
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from random import Random

import typer

from gact.checks.run import check_run
from gact.runtime.sim.experiment import run_sim
from gact.spec.loading import build_experiment
from gact.system import count_available_cores

NODE_COUNTS = (4, 4, 5, 6, 7, 10, 16, 31, 64, 150)
CYCLES_S = (0.8, 1.2, 1.6, 2.0, 3.0, 4.0)
DURATION_S = 120


def draw_case(seed, max_node_count):
    random = Random(seed)
    node_count = random.choice([count for count in NODE_COUNTS if count <= max_node_count])
    f = (node_count - 1) // 3
    return {
        "seed": seed,
        "protocol": random.choice(["jolteon", "simplex"]),
        "preset": random.choice(["lan", "wan"]),
        "node_count": node_count,
        "group_size": random.randint((f + 1) // 2, f),
        "cycle_s": random.choice(CYCLES_S),
        "down_fraction": random.choice([0.25, 0.5, 0.75, 0.9]),
    }


def measure_case(case):
    cycle_s, group_count = case["cycle_s"], -(-case["node_count"] // case["group_size"])
    restarts = {
        "nodes": "all",
        "window_s": [2, round(2 + case["down_fraction"] * cycle_s, 3)],
        "rolling_interval_s": cycle_s,
        "rolling_node_count": case["group_size"],
        "period_s": round(group_count * cycle_s, 3),
    }
    table = {
        "seed": case["seed"],
        "duration_s": DURATION_S,
        "cluster": {"node_count": case["node_count"], "protocol": case["protocol"]},
        "network": {"preset": case["preset"]},
        "load": {"rate_per_s": 200, "session_count": 2},
        "advisor": {"kind": "none"},
        "faults": [restarts],
    }
    with tempfile.TemporaryDirectory() as directory:
        run_sim(build_experiment(table), Path(directory))
        run = check_run(Path(directory))
    return case | {
        "max_gap_s": round(run.metrics.max_commit_gap_ms / 1000, 1),
        "progress": run.promises["progress"].status,
        "failed": [name for name, result in run.promises.items() if result.status == "fail"],
    }


def main(count: int = 200, seed: int = 1, max_node_count: int = 150, workers: int = 0):
    cases = [draw_case(10_000 * seed + index, max_node_count) for index in range(count)]
    with ProcessPoolExecutor(workers or count_available_cores(), get_context("spawn")) as pool:
        for result in pool.map(measure_case, cases):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    typer.run(main)
