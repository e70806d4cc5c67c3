"""Latency and simulator cost of large payloads on `wan`, at 20,000 commands/s without advice.

A case is a name of CASES, optionally with a night scenario: unequal-150/withheld-data.
"""

import argparse
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from unittest.mock import patch

from gact.checks.run import check_run
from gact.core.effects import Broadcast, Multicast
from gact.faults.byzantine import build
from gact.faults.byzantine.omission import PayloadWithholder
from gact.runtime.sim.experiment import run_sim
from gact.spec.loading import build_experiment, read_table
from gact.spec.overrides import apply_overrides

NIGHT_DIRECTORY = Path(__file__).parents[1] / "examples/night"
COLUMNS = "Case", "Seed", "Acknowledged", "p50 ms", "p99 ms", "Gap ms", "View changes", "CPU s"
COLUMNS += "CPU ms per block", "Failed"
BBR = {"network.congestion_control": "bbr"}
LARGE_COMMANDS = BBR | {"load.command_size_bytes": 1024}
WITHHOLDING = LARGE_COMMANDS | {
    "byzantine": [{"behavior": "withhold-payload", "nodes": "random:f"}]
}


def build_link(mbit_per_s, **keys):
    return {"bandwidth_mbit_per_s": mbit_per_s, "ingress_mbit_per_s": mbit_per_s, **keys}


def build_unequal_case(node_count):
    overrides = [build_link(300, nodes="random:15%"), build_link(1000, nodes="random:60%")]
    return BBR | {
        "cluster.node_count": node_count,
        "load.command_size_bytes": 512,
        "network.overrides": overrides,
        **{f"network.{key}": value for key, value in build_link(10_000).items()},
    }


CASES = {
    "default": {},
    "1kb": LARGE_COMMANDS,
    "1kb-withholding-relays": WITHHOLDING,
    "1kb-withholding-leaders-too": WITHHOLDING,
    "100mbit": BBR | {"network.bandwidth_mbit_per_s": 100},
    **{f"unequal-{count}": build_unequal_case(count) for count in (150, 450, 1000)},
}


def build_case(case, seed, duration_s):
    name, _, scenario = case.partition("/")
    table = read_table(NIGHT_DIRECTORY / f"{scenario}.toml") if scenario else {}
    overrides = {"seed": seed, "duration_s": duration_s, "advisor": {"kind": "none"}}
    overrides |= {"cluster.node_count": 1000, "network.preset": "wan", **CASES[name]}
    table = apply_overrides(table, overrides, case)
    return build_experiment(table)


class WithholdingRelay(PayloadWithholder):
    """It sends its own payloads. Otherwise failed views would hide the relays' cost."""

    def may_rewrite(self, effect):
        return not isinstance(effect, Broadcast | Multicast) and super().may_rewrite(effect)


def measure_case(duration_s, case_and_seed):
    spec = build_case(*case_and_seed, duration_s)
    behaviors = {"withhold-payload": WithholdingRelay} if "relays" in case_and_seed[0] else {}
    with tempfile.TemporaryDirectory() as directory, patch.dict(build._BEHAVIORS, behaviors):
        start_s = time.process_time()
        run_sim(spec, Path(directory))
        run = check_run(Path(directory))
        cpu_s, metrics = time.process_time() - start_s, run.metrics
    failed = [name for name, result in run.promises.items() if result.status == "fail"]
    return (
        f"| {' | '.join(map(str, case_and_seed))} "
        f"| {metrics.acknowledged_count / metrics.offered_count:.2%} "
        f"| {metrics.latency_p50_ms:.0f} | {metrics.latency_p99_ms:.0f} "
        f"| {metrics.max_commit_gap_ms:.0f} | {metrics.view_change_count} "
        f"| {cpu_s:.0f} | {1000 * cpu_s / metrics.block_count:.1f} | {', '.join(failed)} |"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--duration-s", type=float, default=1800)
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    print(f"| {' | '.join(COLUMNS)} |")
    with ProcessPoolExecutor(arguments.workers) as executor:
        runs = product(arguments.cases, arguments.seeds)
        for row in executor.map(partial(measure_case, arguments.duration_s), runs):
            print(row, flush=True)


if __name__ == "__main__":
    main()
