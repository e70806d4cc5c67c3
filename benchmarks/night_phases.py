"""Where a campaign's time went, from its files' times and from samples of the host's counters."""

import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil

from gact.campaign.progress import read_progress
from gact.evidence.layout import (
    ARM_SUMMARY_FILE,
    FORKS_DIRECTORY,
    MANIFEST_FILE,
    TRIALS_DIRECTORY,
    VERDICT_FILE,
)
from gact.evidence.manifest import read_manifest

CPU_STATES = ("user", "nice", "system", "softirq", "iowait", "idle", "steal")
LAST_JOB_COUNT = 5


class HostSample(NamedTuple):
    time_s: float
    cpu_s: dict[str, float]  # by state, summed over the cores
    written_bytes: int


class FinishedJob(NamedTuple):
    end_s: float
    name: str
    wall_s: float = 0  # these three are those of a run
    cpu_s: float = 0
    check_s: float = 0


def take_sample() -> HostSample:
    times = psutil.cpu_times()
    cpu_s = {state: getattr(times, state) for state in CPU_STATES}
    return HostSample(time.time(), cpu_s, psutil.disk_io_counters().write_bytes)


def list_jobs(directory: Path, start_s: float) -> dict[str, list[FinishedJob]]:
    """Return the jobs by phase. A run's job ends with its summary, which follows its checks."""
    jobs = defaultdict(list)
    for path in directory.rglob(MANIFEST_FILE):
        if path.parent.parent.name in (FORKS_DIRECTORY, TRIALS_DIRECTORY):
            continue
        manifest, name = read_manifest(path.parent), path.parent.relative_to(directory)
        summary_path = path.with_name(ARM_SUMMARY_FILE)
        end_s = (summary_path if summary_path.exists() else path).stat().st_mtime
        times_s = manifest.wall_s, manifest.cpu_s, end_s - path.stat().st_mtime
        jobs[name.parts[0]].append(FinishedJob(end_s - start_s, str(name), *times_s))
    for path in directory.rglob(VERDICT_FILE):
        jobs["verdicts"].append(FinishedJob(path.stat().st_mtime - start_s, path.parent.name))
    return {phase: sorted(items) for phase, items in jobs.items()}


def describe_usage(first: HostSample, last: HostSample) -> dict[str, float]:
    """Return the share of the cores' time in each state, and the rate of disk writes."""
    times_s = {state: last.cpu_s[state] - first.cpu_s[state] for state in CPU_STATES}
    total_s, wall_s = max(sum(times_s.values()), 1e-9), max(last.time_s - first.time_s, 1e-9)
    return {
        "wall_s": round(wall_s, 1),
        **{state: round(time_s / total_s, 4) for state, time_s in times_s.items()},
        "written_mb_per_s": round((last.written_bytes - first.written_bytes) / 1e6 / wall_s, 1),
    }


def describe_trial_costs(directory: Path) -> dict[str, object]:
    """The share compares all that the verdicts add with the first pairs and their checks."""
    cpu_s = read_progress(directory).cpu_s
    first_runs = [*directory.glob("controls/*"), *directory.glob("experiments/*/advised")]
    resources = [read_manifest(run).resources for run in first_runs]
    for key in ("fork_cpu_s", "checkpoint_cpu_s"):
        cpu_s[key.removesuffix("_cpu_s")] = sum(item.get(key, 0) for item in resources)
    cpu_s["replicate"] = sum(read_manifest(run).cpu_s for run in directory.glob("replicates/*"))
    cpu_s["run"] -= sum(cpu_s[key] for key in ("fork", "checkpoint", "replicate"))
    added_s = sum(cpu_s.get(key, 0) for key in ("fork", "checkpoint", "replicate", "trials"))
    return {
        "cpu_s": {key: round(value) for key, value in cpu_s.items()},
        "trial_share": round(added_s / cpu_s["run"], 3),
        "later_trial_count": len(list(directory.rglob(f"{TRIALS_DIRECTORY}/*/{MANIFEST_FILE}"))),
    }


def describe_phases(directory: Path, samples: list[HostSample]) -> dict[str, object]:
    start_s = samples[0].time_s
    phases = list_jobs(directory, start_s)
    jobs = sorted(job for phase, items in phases.items() if phase != "verdicts" for job in items)
    # The tail starts when 90% of the runs' CPU time has been spent.
    totals_s = np.cumsum([job.cpu_s for job in jobs])
    tail_s = start_s + jobs[totals_s.searchsorted(0.9 * totals_s[-1])].end_s
    boundary = min(samples, key=lambda sample: abs(sample.time_s - tail_s))
    return {
        **describe_trial_costs(directory),
        "phases": {
            phase: {
                "count": len(items),
                "half_90_last_s": np.quantile([x.end_s for x in items], (0.5, 0.9, 1))
                .round()
                .tolist(),
                "simulation_cpu_s": round(sum(x.cpu_s for x in items)),
                "simulation_wall_s": round(sum(x.wall_s for x in items)),
                "check_wall_s": round(sum(x.check_s for x in items)),
            }
            for phase, items in phases.items()
        },
        "usage_before_tail": describe_usage(samples[0], boundary),
        "usage_in_tail": describe_usage(boundary, samples[-1]),
        "last_runs": [
            f"{job.name}: ended at {job.end_s:.0f} s, after {job.wall_s + job.check_s:.0f} s"
            for job in jobs[-LAST_JOB_COUNT:]
        ],
    }
