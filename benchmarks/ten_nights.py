"""Plays ten nights of a small campaign, whose model regresses in the seventh only.

It prints each night's gates, controls and added disk space. It exits with 1 unless the gates fail
exactly in that night, and no night runs a control that an earlier one has run.
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path

from gact.evidence.forks import list_trial_directories
from gact.evidence.manifest import read_manifest

NIGHT_COUNT = 10
REGRESSED_NIGHT = 7
MODEL = """
import gact

class Model(gact.Advisor):
    def setup(self, context):
        self.version = "checkpoint-{night}"

    def advise(self, observation):
        return {{"batch_limit": {batch_limit}}}
"""
CAMPAIGN = """
runtime = "sim"
[[experiments]]
name = "steady"
sweep = { seed = "1-3" }
[experiments.set]
duration_s = 20
load.rate_per_s = 1000
guard = { level = "envelope-only", batch_limit_envelope = [100, 50_000] }
advisor = { kind = "python", target = "model.py:Model", files = ["base.bin"], latency.p50_ms = 1 }
"""
BASE_MODEL_BYTES = 20_000_000  # a file that every checkpoint has


def run_gate(directory: Path, *arguments: str | Path) -> int:
    command = [sys.executable, "-m", "gact", *arguments]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    if result.returncode > 1:
        sys.exit(result.stderr)
    return result.returncode


def measure_used_bytes(directory: Path) -> int:
    statuses = (path.stat() for path in directory.rglob("*") if path.is_file())
    return sum({status.st_ino: status.st_size for status in statuses}.values())


def read_control_times(night_directory: Path) -> dict[str, float]:
    """Return the wall time of each control by its trace digest. A repetition has another time."""
    runs = [*night_directory.glob("controls/*/"), *night_directory.glob("replicates/*/")]
    runs += [trial for run in runs for trial in list_trial_directories(run)]
    manifests = map(read_manifest, runs)
    return {x.trace.digest: x.wall_s for x in manifests if x.spec.advisor.kind == "none"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--workers", default="2")
    arguments = parser.parse_args()
    (root := arguments.output.absolute()).mkdir(parents=True)
    (root / "night.toml").write_text(CAMPAIGN)
    (root / "base.bin").write_bytes(bytes(BASE_MODEL_BYTES))
    nights = [root / f"nights/night-{night:02}" for night in range(1, NIGHT_COUNT + 1)]
    known_times_s: dict[str, float] = {}
    used_bytes, is_correct = 0, True
    print("night  harm gate  regression gate  new controls  repeated  added MB  wall s")
    for night, directory in enumerate(nights, 1):
        batch_limit = 300 if night == REGRESSED_NIGHT else 20_000 + 100 * night
        (root / "model.py").write_text(MODEL.format(night=night, batch_limit=batch_limit))
        start_s = time.monotonic()
        options = "--workers", arguments.workers, "--explain", "0", "--fail-on", "harm,untested"
        statuses = (
            run_gate(root, "campaign", "night.toml", "-o", directory, *options),
            run_gate(root, "trend", *nights[:night], "-o", "trend", "--fail-on", "regression"),
        )
        times_s = read_control_times(directory)
        new_count = len(times_s.keys() - known_times_s.keys())
        repeated_count = sum(known_times_s.setdefault(x, y) != y for x, y in times_s.items())
        previous_bytes, used_bytes = used_bytes, measure_used_bytes(root / "nights")
        print(
            f"{night:5}  {statuses[0]:9}  {statuses[1]:15}  {new_count:12}  {repeated_count:8}  "
            f"{(used_bytes - previous_bytes) / 1e6:8.1f}  {time.monotonic() - start_s:6.1f}",
            flush=True,
        )
        is_correct &= set(statuses) == {int(night == REGRESSED_NIGHT)} and not repeated_count
    print(f"Trend: {root / 'trend/trend.html'}")
    sys.exit(int(not is_correct))


if __name__ == "__main__":
    main()
