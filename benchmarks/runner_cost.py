"""Measures the CPU time that a campaign's runner spends per experiment, with very short runs.

    python benchmarks/runner_cost.py --ray HEAD:6379 --experiments 2000

The cluster's hosts do the runs, so the time is that of the runner's process and its children.
"""

import argparse
import os
import time
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil

import gact
from gact.campaign.scheduling.supervisor import CampaignObserver
from gact.report.fragments import compute_max_point_count, store_chart_fragment
from gact.report.page import write_report

CAMPAIGN = """
runtime = "sim"
replay_fraction = 0.05
[[experiments]]
set = {{ duration_s = 2, "load.rate_per_s" = 100 }}
sweep = {{ seed = "1-{seed_count}", "advisor.kind" = ["good", "neutral", "silent", "stale"] }}
"""


class PhaseTimer(CampaignObserver):
    def __init__(self, experiment_count):
        self._experiment_count, self._verdict_count = experiment_count, 0
        self._has_started = False
        self._previous_s = self._read_clocks_s()

    def end_phase(self, name):
        previous_s, self._previous_s = self._previous_s, self._read_clocks_s()
        wall_s, cpu_s = (now - then for now, then in zip(self._previous_s, previous_s, strict=True))
        cpu_ms = 1000 * cpu_s / self._experiment_count
        print(f"{name:8}{wall_s:8.1f} s{cpu_ms:8.1f} CPU-ms per experiment", flush=True)

    def handle_progress(self, progress):
        if not self._has_started:
            self._has_started = True
            self.end_phase("start")

    def handle_verdict(self, experiment_directory):
        self._verdict_count += 1
        if self._verdict_count == self._experiment_count:
            self.end_phase("jobs")

    def _read_clocks_s(self):
        children = psutil.Process().children()  # a fork server has the time of its workers
        running_s = sum(sum(child.cpu_times()[:4]) for child in children)
        return time.monotonic(), sum(os.times()[:4]) + running_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ray", required=True)
    parser.add_argument("--experiments", type=int, default=2000)
    arguments = parser.parse_args()
    with TemporaryDirectory() as directory:
        path, output = Path(directory, "campaign.toml"), Path(directory, "output")
        path.write_text(CAMPAIGN.format(seed_count=arguments.experiments // 4))
        timer = PhaseTimer(arguments.experiments // 4 * 4)
        point_count = compute_max_point_count(arguments.experiments // 4 * 4)
        store_fragment = partial(store_chart_fragment, max_point_count=point_count)
        plan = gact.load_campaign(path)
        summary = gact.run_campaign(plan, output, None, arguments.ray, timer, store_fragment)
        timer.end_phase("tables")
        write_report(output)
        timer.end_phase("report")
    raise SystemExit(summary.exit_status)


if __name__ == "__main__":
    main()
