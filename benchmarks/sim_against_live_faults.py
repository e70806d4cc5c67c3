"""Compares the runtimes under each fault kind and Byzantine behavior, on f nodes and on all.

A case agrees if the verdicts are equal, and if the simulator's mean of each figure is within the
tolerance of the live mean. Both means are over the same replicates, because a single run's figures
depend on chance (journal/simulator-exactness.md). Equally many of their times must never have
ended. The cases and tolerances were fixed before any result was seen. Each run's figures go to
standard error.
"""

import argparse
import math
import statistics
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from typing import get_args

from sim_against_live import TIME_TOLERANCE, describe_verdict

from gact.advisors.answers import read_answers
from gact.evidence.entries import Observation
from gact.evidence.reader import iterate_segments
from gact.experiment.runner import run_experiment
from gact.spec.faults import Behavior, FaultKind
from gact.spec.loading import build_experiment

NODE_COUNT = 7
REPLICATE_COUNT = 8
RUNTIMES = ("live", "sim")
# By figure: the absolute tolerance, and the relative one.
TOLERANCES = {
    "Advised share": (0.1, 0),
    "Call delay p95 ms": (50, 0),
    "Mean latency ms": (0, TIME_TOLERANCE),
    "Mean recovery ms": (0, TIME_TOLERANCE),
}
COMMON_TABLES = {
    "duration_s": 60,
    "drain_timeout_s": 10,
    "cluster": {"node_count": NODE_COUNT, "direct_broadcast_bytes": 0},
    "load": {"rate_per_s": 2_000, "session_count": 4},
    "advisor": {"kind": "good"},
}
FAULT_KEYS = {
    "latency": {"delay_ms": 300},
    "packet_loss": {"loss_fraction": 0.2},
    "bandwidth": {"bandwidth_mbit_per_s": 2},
    "slow_disk": {"delay_ms": 600},
}
# One recovery time depends on where in a round or a timeout the fault ends, so use several.
FAULT_WINDOWS_S = [[10 + 12.1 * index, 15 + 12.2 * index] for index in range(4)]


def list_cases():
    for nodes in ("f", "all"):
        for kind in get_args(FaultKind):
            keys = {"kind": kind, "nodes": nodes, **FAULT_KEYS.get(kind, {})}
            if (kind, nodes) == ("partition", "all"):
                keys = {"kind": kind, "groups": [str(node) for node in range(NODE_COUNT)]}
            faults = [keys | {"window_s": window_s} for window_s in FAULT_WINDOWS_S]
            yield f"{kind}-{nodes}", {"faults": faults}
        for behavior in get_args(Behavior):
            entry = {"behavior": behavior, "nodes": nodes, "window_s": [10, 45]}
            yield f"{behavior}-{nodes}", {"byzantine": [entry]}


def measure_call_delay_ms(run_directory):
    """Return the 95th percentile of the times from a majority's round entry to the round's call."""
    entry_times_us, call_times_us = defaultdict(dict), {}
    for segment in iterate_segments(run_directory):
        for node, entry, time_us in segment.iterate_records(segment.find_rows(Observation)):
            if entry.trigger != "timeout":
                entry_times_us[entry.round].setdefault(node, time_us)
    for answer in read_answers(run_directory):
        call_times_us.setdefault(answer.round, answer.time_us)
    delays_ms = [
        (time_us - sorted(entry_times_us[round_number].values())[NODE_COUNT // 2]) / 1000
        for round_number, time_us in call_times_us.items()
        if len(entry_times_us[round_number]) > NODE_COUNT // 2
    ]
    return statistics.quantiles(delays_ms, n=20, method="inclusive")[-1]


def run_case(output_directory, job):
    """Return the verdict and the figures. A time that never ended is infinite."""
    replicate, runtime, name = job
    spec = build_experiment(COMMON_TABLES | dict(list_cases())[name] | {"replicate": replicate})
    directory = output_directory / name / f"{runtime}-{replicate}"
    # A verdict can take ten runs, so only the first replicate has one.
    verdict = run_experiment(spec, directory, runtime, control=replicate == 0)
    recovery_times_ms = [
        recovery.catch_up_ms if recovery.has_caught_up else math.inf
        for recovery in verdict.recoveries["advised"]
    ]
    figures = (
        verdict.advised.advised_mode_fraction,
        measure_call_delay_ms(directory / "advised"),
        verdict.advised.latency_mean_ms or math.inf,
        statistics.fmean(recovery_times_ms or [0]),
    )
    print(name, runtime, replicate, *figures, describe_verdict(verdict), file=sys.stderr)
    return describe_verdict(verdict), figures


def summarize_values(values):
    """Return the mean of the finite values, or 0, and the count of the others."""
    finite_values = list(filter(math.isfinite, values))
    return statistics.fmean(finite_values or [0]), len(values) - len(finite_values)


def compare_runtimes(name, results):
    """Print one table row, and return whether the runtimes agree."""
    verdicts = dict.fromkeys(results[0, runtime, name][0] for runtime in RUNTIMES)
    cells, do_agree = [name, " / ".join(verdicts)], len(verdicts) == 1
    for column, (absolute, relative) in enumerate(TOLERANCES.values()):
        (live, live_count), (sim, sim_count) = (
            summarize_values(
                [results[index, runtime, name][1][column] for index in range(REPLICATE_COUNT)]
            )
            for runtime in RUNTIMES
        )
        do_agree &= live_count == sim_count and abs(sim - live) <= absolute + relative * live
        suffix = f"; {live_count} / {sim_count} never ended" if live_count or sim_count else ""
        cells.append(f"{live:.4g} / {sim:.4g}{suffix}")
    print("|", " | ".join([*cells, "yes" if do_agree else "no"]), "|")
    return do_agree


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--match", nargs="*", default=[""], help="run the cases with these prefixes"
    )
    parser.add_argument("--workers", type=int, default=1, help="each needs one or two idle cores")
    parser.add_argument("--output", type=Path, help="keep the results in this directory")
    options = parser.parse_args()
    names = [name for name, _ in list_cases() if name.startswith(tuple(options.match))]
    jobs = list(product(range(REPLICATE_COUNT), RUNTIMES, names))
    with tempfile.TemporaryDirectory() as directory, ProcessPoolExecutor(options.workers) as pool:
        run_job = partial(run_case, options.output or Path(directory))
        results = dict(zip(jobs, pool.map(run_job, jobs), strict=True))
    titles = ["Case (live / sim)", "Safety, liveness, recovery", *TOLERANCES, "Agree"]
    print("|", " | ".join(titles), "|\n" + "|---" * len(titles) + "|")
    agreeing_count = sum(compare_runtimes(name, results) for name in names)
    print(f"{agreeing_count} of {len(names)} cases agree")
    sys.exit(0 if 0 < agreeing_count == len(names) else 1)


if __name__ == "__main__":
    main()
