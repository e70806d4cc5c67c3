"""Remove one congestion control mechanism at a time, and simulate the scenarios that need them.

Each cell is: acknowledged share / mean latency in s / longest commit gap in s / view changes.
"""

import argparse
from contextlib import ExitStack
from itertools import product
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any
from unittest.mock import patch

from msgspec.structs import replace

from gact.checks.run import check_run
from gact.guard.window import decrease_window
from gact.runtime.sim.experiment import run_sim
from gact.runtime.workers.pool import open_workers
from gact.spec.loading import build_experiment, load_experiment

CASES = Path(__file__).parents[1] / "tests/faults/congestion"
SCENARIOS: dict[str, dict[str, Any] | None] = {  # None: the file of that name in CASES
    "short-burst": None,
    "large-commands": None,
    "slow-disks": None,
    "withholding": {
        "cluster": {"node_count": 31},
        "network": {"preset": "wan"},
        "byzantine": [{"behavior": "withhold-payload", "nodes": "f"}],
    },
    "one-session": {
        "cluster": {"node_count": 9, "max_run_bytes": 16_384},
        "network": {"bandwidth_mbit_per_s": 10},
        "load": {"rate_per_s": 5000, "command_size_bytes": 512, "session_count": 1},
    },
    "large-reads": {
        "cluster": {"node_count": 16},
        "network": {"bandwidth_mbit_per_s": 20},
        "load": {
            "rate_per_s": 4,
            "command_size_bytes": 500_000,
            "key_count": 4,
            "read_fraction": 0.7,
        },
    },
    "throttled": {
        "cluster": {"node_count": 31},
        "load": {"rate_per_s": 5000},
        "faults": [{"kind": "bandwidth", "bandwidth_mbit_per_s": 10, "window_s": [20, 1000]}],
    },
}
ABLATIONS: dict[str, dict[str, Any]] = {
    "nothing": {},
    "window": {"guard.baseline.compute_window_bytes": lambda *arguments: 1 << 30},
    "delay estimate": {
        "guard.window.estimate_delay_ms": lambda limits, samples: limits.fast_round_ms,
        "guard.baseline.estimate_delay_ms": lambda limits, samples: limits.fast_round_ms,
        "guard.window._find_small_block_duration_ms": lambda samples, sample: 0,
    },
    "probe": {"guard.window.PROBE_STEP_COUNT": 0},
    "confirmation": {
        "guard.window.decrease_window": lambda limits, state, samples, sample, step: (
            decrease_window(limits, state, samples, replace(sample, is_own=True), step)
        )
    },
    "bounded decrease": {"guard.window.MAX_DECREASE_STEP_COUNT": 100},
    "bulk class": {"runtime.sim.translation.BULK_TYPES": frozenset()},
    "send limit": {"client.pacing.MIN_LIMIT_BYTES": 1 << 40},
    "pacing": {
        "client.router.Router._submit_payload": lambda router, now_us, *arguments: (
            router._submit_runs(*arguments)
        )
    },
    "small submits": {"client.pacing.MAX_SUBMIT_BYTES": 1 << 40},
    "retry bound": {
        "client.router.RETRY_BYTES_PER_S": 1 << 60,
        "client.router.MAX_WITNESS_BYTES": 1 << 60,
    },
}


def measure_cell(names: tuple[str, str]) -> str:
    ablation, scenario = names
    table = SCENARIOS[scenario]
    if table is None:
        spec = load_experiment(CASES / f"{scenario}.toml", {"advisor.kind": "none"})
    else:
        spec = build_experiment({"duration_s": 180, "advisor": {"kind": "none"}, **table})
    with ExitStack() as stack, TemporaryDirectory() as directory:
        for target, value in ABLATIONS[ablation].items():
            stack.enter_context(patch(f"gact.{target}", value))
        run_sim(spec, Path(directory))
        metrics = check_run(Path(directory)).metrics
    return (
        f"{metrics.acknowledged_count / metrics.offered_count:.1%} / "
        f"{metrics.latency_mean_ms / 1000:.2f} / {metrics.max_commit_gap_ms / 1000:.1f} / "
        f"{metrics.view_change_count}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1)
    print("| Without |", " | ".join(SCENARIOS), "|\n" + "|---" * (len(SCENARIOS) + 1) + "|")
    with open_workers(parser.parse_args().workers) as map_function:
        cells = map_function(measure_cell, product(ABLATIONS, SCENARIOS))
        for ablation in ABLATIONS:
            print("|", " | ".join([ablation, *(next(cells) for _ in SCENARIOS)]), "|", flush=True)


if __name__ == "__main__":
    main()
