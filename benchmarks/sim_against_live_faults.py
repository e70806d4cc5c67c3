"""Compares the runtimes under each fault kind and Byzantine behavior, on f nodes and on all.

A case agrees if the simulator's verdict is that of a live run, and if each of its figures is within
the tolerance of the live runs' median or within their range. A case that does not agree gets
another live run, up to three. The cases and tolerances were fixed before any result was seen.
"""

import argparse
import math
import statistics
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, as_completed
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
MAX_LIVE_RUN_COUNT = 3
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


def run_case(tables, runtime, output_directory, has_control=True):
    """Return the verdict and the figures. A time that never ended is infinite."""
    spec = build_experiment(COMMON_TABLES | tables)
    verdict = run_experiment(spec, output_directory, runtime, control=has_control)
    recovery_times_ms = [
        recovery.catch_up_ms if recovery.has_caught_up else math.inf
        for recovery in verdict.recoveries["advised"]
    ]
    return describe_verdict(verdict), (
        verdict.advised.advised_mode_fraction,
        measure_call_delay_ms(output_directory / "advised"),
        verdict.advised.latency_mean_ms or math.inf,
        statistics.fmean(recovery_times_ms or [0]),
    )


def is_within_tolerance(actual, live_values, absolute, relative):
    median = statistics.median(live_values)
    is_near = math.isfinite(median) and abs(actual - median) <= absolute + relative * median
    return is_near or min(live_values) <= actual <= max(live_values)


def compare_runtimes(output_directory, case):
    """Return one table row, and whether the runtimes agree."""
    name, tables = case
    verdict, figures = run_case(tables, "sim", output_directory / name / "sim")
    live_verdicts, live_figures, do_agree = [], [], False
    while not do_agree and len(live_figures) < MAX_LIVE_RUN_COUNT:
        directory = output_directory / name / f"live-{len(live_figures)}"
        has_control = verdict not in live_verdicts  # a verdict can take ten runs, and figures one
        live_verdict, values = run_case(tables, "live", directory, has_control)
        live_verdicts += [live_verdict] * has_control
        live_figures.append(values)
        columns = list(zip(figures, zip(*live_figures, strict=True), strict=True))
        do_agree = verdict in live_verdicts and all(
            is_within_tolerance(*column, *tolerance)
            for column, tolerance in zip(columns, TOLERANCES.values(), strict=True)
        )
    cells = [name, " / ".join(dict.fromkeys([*live_verdicts, verdict]))]
    for actual, live_values in columns:
        cells.append(f"{', '.join(f'{value:.4g}' for value in live_values)} / {actual:.4g}")
    return "| " + " | ".join([*cells, "yes" if do_agree else "no"]) + " |", do_agree


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--match", nargs="*", default=[""], help="run the cases with these prefixes"
    )
    parser.add_argument("--workers", type=int, default=1, help="each needs half an idle core")
    parser.add_argument("--output", type=Path, help="keep the results in this directory")
    options = parser.parse_args()
    cases = [case for case in list_cases() if case[0].startswith(tuple(options.match))]
    titles = ["Case (live / sim)", "Safety, liveness, recovery", *TOLERANCES, "Agree"]
    print("|", " | ".join(titles), "|\n" + "|---" * len(titles) + "|", flush=True)
    agreeing_count = 0
    with tempfile.TemporaryDirectory() as directory, ProcessPoolExecutor(options.workers) as pool:
        output_directory = options.output or Path(directory)
        futures = [pool.submit(compare_runtimes, output_directory, case) for case in cases]
        for future in as_completed(futures):
            row, do_agree = future.result()
            print(row, flush=True)
            agreeing_count += do_agree
    print(f"{agreeing_count} of {len(cases)} cases agree")
    sys.exit(0 if 0 < agreeing_count == len(cases) else 1)


if __name__ == "__main__":
    main()
