"""Run a campaign, and measure its wall time, core-hours, peak memory, retained bytes and phases.

    python benchmarks/night.py --output results/night

Further arguments go to `gact campaign`, such as `--workers 16` or `--set cluster.node_count=31`.
Only this machine is measured, and its shares of CPU time include any other process.
"""

import argparse
import json
import resource
import sys
import time
from contextlib import suppress
from pathlib import Path

import polars as pl
import psutil
from night_phases import describe_phases, take_sample

import gact

NIGHT_FILE = Path(__file__).parent.parent / "examples" / "night.toml"
SAMPLE_INTERVAL_S = 0.5


def measure_resident_bytes(root: psutil.Process) -> int:
    total_bytes = 0
    for process in (root, *root.children(recursive=True)):
        with suppress(psutil.NoSuchProcess):
            total_bytes += process.memory_info().rss
    return total_bytes


def compute_node_round_costs_us(results: pl.DataFrame, column: str) -> dict[str, float]:
    cost_us = 1e6 * pl.sum("advised_cpu_s") / pl.sum("advised_node_round_count")
    return dict(results.group_by(column).agg(cost_us.round(1)).sort(column).iter_rows())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--campaign", type=Path, default=NIGHT_FILE)
    parser.add_argument("--output", type=Path, required=True)
    arguments, campaign_options = parser.parse_known_args()
    directory = arguments.output
    if directory.exists():
        parser.error(f"--output {directory} exists; a resumed campaign would not be a measurement")

    command = [sys.executable, "-m", "gact", "campaign", arguments.campaign, "--output", directory]
    start_s = time.monotonic()
    process = psutil.Popen([*command, "--no-store", *campaign_options])  # it runs every control
    peak_bytes, samples = 0, [take_sample()]
    while process.poll() is None:
        peak_bytes = max(peak_bytes, measure_resident_bytes(process))
        time.sleep(SAMPLE_INTERVAL_S)
        samples.append(take_sample())
    wall_s = time.monotonic() - start_s
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)

    results = gact.load_results(directory).filter(status="finished")
    files = (path for path in directory.rglob("*") if path.is_file())
    measurements = {
        "exit_status": process.poll(),
        "finished_count": results.height,
        "control_count": results["control_id"].n_unique(),
        "replayed_count": results.filter(promise_replay="pass").height,
        "wall_s": round(wall_s, 1),
        "experiments_per_hour": round(3600 * results.height / wall_s, 1),
        "core_hours": round((usage.ru_utime + usage.ru_stime) / 3600, 3),
        "peak_total_resident_bytes": peak_bytes,
        "peak_process_resident_bytes": usage.ru_maxrss * 1024,
        "retained_bytes": sum(path.stat().st_size for path in files),
        **{
            f"advised_cpu_us_per_node_round_by_{key}": compute_node_round_costs_us(results, key)
            for key in ("node_count", "name", "advisor_kind")
        },
        **describe_phases(directory, samples),
    }
    text = json.dumps(measurements, indent=2)
    (directory / "benchmark.json").write_text(text + "\n")
    print(text)
    sys.exit(process.poll())


if __name__ == "__main__":
    main()
