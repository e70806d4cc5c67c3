"""Simulate random clusters, links, command sizes and backlogs, and report each one that congests.

An experiment fails if a promise fails, if a load below capacity leaves a backlog, or if an
overload has less than 90% of the highest throughput that the same cluster has at a lower rate.
"""

import argparse
import sys
import time
from collections import Counter
from functools import partial
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import numpy as np
from msgspec import Struct

from gact.advisors.scripted.presets import PRESET_PHASES
from gact.checks.run import check_run
from gact.experiment.output import write_spec_file
from gact.explore.conditions import Conditions, draw_conditions, draw_log_uniform
from gact.load.capacity import describe_capacity_warning
from gact.load.outcomes import RequestOutcomes, read_request_outcomes
from gact.runtime.sim.experiment import run_sim
from gact.runtime.workers.pool import open_workers
from gact.spec.experiment import ExperimentSpec
from gact.spec.loading import build_experiment
from gact.spec.schema import Table

OVERLOAD_MULTIPLES = (1, 3, 20)
MIN_PEAK_FRACTION = 0.9
SCENARIOS = ("steady", "burst", "burst", "outage", "outage", "degradation", "overload")


class Result(Struct):
    spec: ExperimentSpec
    scenario: str
    failures: list[str]
    throughput_per_s: float
    view_change_count: int
    cpu_s: float
    peak_fraction: float = 1.0


def estimate_capacity_per_s(conditions: Conditions) -> float:
    """Assume three blocks per view, each with half a second of transfer."""
    command_bytes = conditions.command_size_bytes + 6
    block_bytes = min(conditions.block_bytes_per_s / 2, 50_000 * command_bytes, 8 << 20)
    command_count = max(block_bytes // command_bytes, 1)
    return 0.75 * command_count / estimate_round_s(conditions, command_count * command_bytes)


def estimate_round_s(conditions: Conditions, block_bytes: float) -> float:
    header_s = conditions.node_count * 800 * 8e-6 / conditions.bandwidth_mbit_per_s
    delay_s = 1.5e-3 * conditions.round_trip_ms + 1.5 * header_s
    return max(delay_s + block_bytes / conditions.block_bytes_per_s, 0.4)


def draw_fault(random: Random, scenario: str, window_s: list[float]) -> Table:
    outages: list[Table] = [
        {"kind": "partition", "groups": ["50%", "50%-100%"]},
        {"kind": "power_loss", "nodes": "all"},
        {"kind": "crash", "nodes": "f"},
        {"kind": "pause", "nodes": "50%"},
    ]
    nodes = random.choice(["all", "f"])
    degradations: list[Table] = [
        {"kind": "bandwidth", "nodes": nodes, "bandwidth_mbit_per_s": 10},
        {"kind": "latency", "nodes": nodes, "delay_ms": 500},
        {"kind": "slow_disk", "nodes": nodes, "delay_ms": 600},
    ]
    return random.choice(outages if scenario == "outage" else degradations) | {"window_s": window_s}


def draw_advisor(random: Random) -> Table:
    presets = [name for name in PRESET_PHASES if name != "good"]
    advisors: list[Table] = [
        {"kind": "none"},
        {"kind": random.choice(presets)},
        {"kind": "scripted", "phases": [{"batch_limit": 65536}]},
        {"kind": "scripted", "phases": [{"batch_limit": 65536, "timeout_ms": "lowest-accepted"}]},
    ]
    return random.choices(advisors, weights=[4, 4, 1, 1])[0]


def draw_experiments(seed: int, index: int) -> tuple[str, list[ExperimentSpec]]:
    """Return the scenario, and one cluster's experiments by ascending rate."""
    random = Random(f"congestion/{seed}/{index}")
    conditions = draw_conditions(random, draw_log_uniform(random, 4, 1000))
    scenario = random.choice(SCENARIOS)
    round_s = estimate_round_s(conditions, conditions.max_run_bytes)
    duration_s = round(max(60, (100 if scenario == "overload" else 40) * round_s))
    start_s = random.uniform(0.1, 0.4) * duration_s
    window_s = [start_s, start_s + random.uniform(4, 30)]
    # Requests have a fixed overhead, of which thin links can carry only so many.
    session_count = random.choice([1, 4, 16, 16, 64])
    min_interval_ms = 1000 * session_count * 128 / (0.02 * conditions.block_bytes_per_s)
    if scenario == "overload" and random.random() < 0.5:
        min_interval_ms = 0
    load: Table = {
        "command_size_bytes": conditions.command_size_bytes,
        "key_count": max(4, min(10_000, (4 << 20) // conditions.command_size_bytes)),
        "read_fraction": random.choice([0, 0.1, 0.1, 0.5]),
        "session_count": session_count,
        "run_interval_ms": max(100, round(min_interval_ms)),
        "timeout_ms": 10_000 if scenario == "overload" else 10**9,
    }
    if scenario == "burst":
        load["bursts"] = [{"window_s": [start_s, start_s + 5], "rate_multiplier": 20}]
    table: Table = {
        "seed": random.randrange(1 << 31),
        "duration_s": duration_s,
        "drain_timeout_s": 0 if scenario == "overload" else 120 + duration_s,
        "cluster": {"node_count": conditions.node_count, "max_run_bytes": conditions.max_run_bytes},
        "network": conditions.build_network_table(),
        "guard": {"timeout_envelope_ms": [500, conditions.max_timeout_ms]},
        "advisor": draw_advisor(random),
    }
    if scenario in ("outage", "degradation"):
        table["faults"] = [draw_fault(random, scenario, window_s)]
    multiples = OVERLOAD_MULTIPLES if scenario == "overload" else [random.choice([0.05, 0.2, 0.5])]
    specs = []
    for multiple in multiples:
        table["name"] = f"{scenario}-{seed}-{index}-x{multiple}"
        table["load"] = load | {"rate_per_s": multiple * estimate_capacity_per_s(conditions)}
        specs.append(build_experiment(table))
    return scenario, specs


def measure_throughput_per_s(outcomes: RequestOutcomes, duration_s: float) -> float:
    """Return the slope of the acknowledged count over the last two thirds of the load."""
    order = outcomes.acknowledged_us.argsort()
    times_s, counts = outcomes.acknowledged_us[order] / 1e6, outcomes.command_count[order]
    grid_s = np.linspace(duration_s / 3, duration_s, 1000)
    totals = np.append(0, counts.cumsum())[times_s.searchsorted(grid_s)]
    return float(np.polyfit(grid_s, totals, 1)[0])


def run_experiment(spec: ExperimentSpec, scenario: str) -> Result:
    if warning := describe_capacity_warning(spec):
        raise ValueError(f"{spec.name}: {warning}")
    start_cpu_s = time.process_time()
    with TemporaryDirectory() as directory:
        run_sim(spec, Path(directory))
        run = check_run(Path(directory))
        outcomes = read_request_outcomes(Path(directory), spec)
    failures = [
        f"{name}: {result.violations[0]}"
        for name, result in run.promises.items()
        if result.status == "fail"
    ]
    backlog_count = run.metrics.offered_count - run.metrics.acknowledged_count
    if scenario != "overload" and backlog_count:
        failures.append(f"{backlog_count} of {run.metrics.offered_count} commands unacknowledged")
    throughput_per_s = measure_throughput_per_s(outcomes, spec.duration_s)
    cpu_s = time.process_time() - start_cpu_s
    return Result(spec, scenario, failures, throughput_per_s, run.metrics.view_change_count, cpu_s)


def run_cluster(seed: int, index: int) -> list[Result]:
    scenario, specs = draw_experiments(seed, index)
    results = [run_experiment(spec, scenario) for spec in specs]
    for count, result in enumerate(results[1:], 2):
        peak_per_s = max(earlier.throughput_per_s for earlier in results[:count])
        result.peak_fraction = result.throughput_per_s / max(peak_per_s, 1e-6)
        if result.peak_fraction < MIN_PEAK_FRACTION:
            result.failures.append(f"{result.peak_fraction:.0%} of {peak_per_s:.4g} commands/s")
    return results


def describe_result(result: Result) -> str:
    spec, network = result.spec, result.spec.network.resolve_settings()
    return (
        f"{spec.name}: {spec.cluster.node_count} nodes, {network.bandwidth_mbit_per_s:g} Mbit/s, "
        f"{network.get_longest_round_trip_ms():g} ms, {spec.load.command_size_bytes} B, "
        f"{spec.load.session_count} sessions, advisor {spec.advisor.kind}, "
        f"{result.view_change_count} view changes: {'; '.join(result.failures)}"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=500, help="the minimum number of experiments")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--output", type=Path, help="a directory for the failed experiments' files")
    arguments = parser.parse_args()
    cluster_count = experiment_count = 0
    while experiment_count < arguments.count:
        experiment_count += len(draw_experiments(arguments.seed, cluster_count)[1])
        cluster_count += 1
    results: list[Result] = []
    with open_workers(arguments.workers) as map_function:
        for batch in map_function(partial(run_cluster, arguments.seed), range(cluster_count)):
            results += batch
            for result in batch:
                if result.failures:
                    print(describe_result(result), flush=True)
                    if arguments.output:
                        directory = arguments.output / result.spec.name
                        directory.mkdir(parents=True, exist_ok=True)
                        write_spec_file(directory, result.spec)
    failed_count = sum(bool(result.failures) for result in results)
    print(f"scenarios: {dict(Counter(result.scenario for result in results))}")
    print(f"lowest share of peak throughput: {min(item.peak_fraction for item in results):.1%}")
    print(f"core-hours: {sum(result.cpu_s for result in results) / 3600:.2f}")
    print(f"{failed_count} of {len(results)} experiments failed")
    return int(failed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
