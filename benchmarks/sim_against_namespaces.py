"""Compares the simulator with a live cluster whose `wan` delays are real. It needs root.

Each node and the load have their own network namespace, so Linux's TCP carries every message, and
gact emulates nothing. The mean latencies must agree within 25%.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from benchmarks.namespaces import build_call, create_hosts
from gact.checks.metrics.latency import Latencies
from gact.load.outcomes import read_request_outcomes
from gact.load.process import run_load
from gact.runtime.sim.experiment import run_sim
from gact.spec.loading import build_experiment, format_experiment, load_experiment

TOLERANCE = 0.25
_DRAIN_TIMEOUT_S = 60
_START_DELAY_NS = 25 * 10**9  # a load that starts late would begin with a backlog
_GACT = sys.executable, "-m", "gact", "cluster"


def build_table(options, algorithm):
    return {
        "duration_s": options.duration_s,
        "cluster": {"node_count": options.node_count},
        "network": {
            "preset": "wan",
            "jitter_ms": 0,
            "bandwidth_mbit_per_s": options.bandwidth_mbit_per_s,
            "congestion_control": algorithm,
            "loss_fraction": options.loss_fraction,
        },
        "load": {"rate_per_s": options.rate_per_s, "client_regions": [{"region": "us-east"}]},
        "advisor": {"kind": "none"},
    }


def offer_load(directory):
    directory = Path(directory)
    spec = load_experiment(directory / "experiment.toml")
    stop_us = round(1e6 * (spec.duration_s + _DRAIN_TIMEOUT_S))
    run_load(
        spec, directory / "cluster", directory, lambda: time.time_ns() + _START_DELAY_NS, stop_us
    )


def run_live(table, directory):
    spec = build_experiment(table)
    network = spec.network.resolve_settings()
    regions = spec.list_address_regions()[: spec.cluster.node_count + 1]
    matrix_ms = [[network.round_trip_ms[row][column] for column in regions] for row in regions]
    with ExitStack() as stack:
        link_counts = [1] * spec.cluster.node_count + [spec.load.session_count]
        bandwidths = [count * network.bandwidth_mbit_per_s for count in link_counts]
        *hosts, client = stack.enter_context(
            create_hosts(matrix_ms, bandwidths, network.loss_fraction)
        )
        addresses = [host.address for host in hosts]
        live = {"hosts": addresses, "base_port": 21_000, "emulate_network": False}
        spec_path, cluster = directory / "experiment.toml", directory / "cluster"
        spec_path.write_text(format_experiment(build_experiment(table | {"live": live})))
        client.run_command(*_GACT, "create", "--spec", spec_path, "--directory", cluster)
        starts = []
        for host in hosts:
            arguments = "--directory", shutil.copytree(cluster, directory / host.address)
            stack.callback(host.run_command, *_GACT, "down", *arguments, stderr=subprocess.DEVNULL)
            starts.append(host.start_process(stack, *_GACT, "up", "--first-start", *arguments))
        if any(process.wait() for process in starts):
            sys.exit("a node did not start")
        client.run_command(*build_call(__spec__.name, offer_load, str(directory)))


def measure_latency_ms(run, table):
    """Return the mean, the median and the 99th percentile."""
    spec = build_experiment(table)
    with tempfile.TemporaryDirectory() as directory:
        run(table, Path(directory))
        end_us = round(1e6 * (spec.duration_s + _DRAIN_TIMEOUT_S))
        outcomes = read_request_outcomes(Path(directory), spec)
    latencies = Latencies(outcomes, end_us, 1000 * spec.load.timeout_ms)
    return latencies.compute_mean_ms(), *latencies.compute_quantiles_ms([0.5, 0.99])


def run_simulated(table, directory):
    run_sim(build_experiment(table), directory)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-count", type=int, default=10)
    parser.add_argument("--rate-per-s", type=float, default=20_000)
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--bandwidth-mbit-per-s", type=float, default=300)
    parser.add_argument("--loss-fraction", type=float, default=0)
    parser.add_argument("--algorithms", nargs="+", default=["cubic", "bbr"])
    options, errors = parser.parse_args(), []
    for algorithm in options.algorithms:
        table = build_table(options, algorithm)
        rows = {
            "live": measure_latency_ms(run_live, table),
            "sim": measure_latency_ms(run_simulated, table),
            "sim without TCP": measure_latency_ms(run_simulated, build_table(options, "none")),
        }
        for name, values in rows.items():
            print(
                "{:5} {:15} mean {:6.0f} p50 {:6.0f} p99 {:6.0f}".format(algorithm, name, *values)
            )
        errors.append(abs(rows["live"][0] / rows["sim"][0] - 1))
    sys.exit(max(errors) > TOLERANCE)


if __name__ == "__main__":
    main()
