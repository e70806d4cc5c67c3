"""Measures the error rates of a campaign's pooled findings.

It reads the runs that false_alarms.py or missed_harms.py stored. A finding is drawn from the runs
of one scenario: each of its seeds is an experiment with a screening pair that no other seed has,
and with replicate pairs from the remaining runs.
"""

import random
from collections import Counter, defaultdict
from functools import cache, partial
from itertools import compress
from pathlib import Path
from typing import Annotated

import typer
from false_alarms import mark_as_advised
from msgspec.structs import replace

from gact.campaign.analysis.findings import Experiment, decide_experiments
from gact.runtime.workers.pool import open_workers
from gact.verdict.assessment import assess_arms
from gact.verdict.document import build_verdict
from gact.verdict.summary import read_summary

LAYOUTS = {"3 seeds": (3,), "4 seeds": (4,), "4 + 3 + 2 seeds at three node counts": (4, 3, 2)}
COLUMNS = ("harmed", "by an experiment", "by pooling", "by pooling alone", "inconclusive")


def read_runs(directory, arm):
    return [read_summary(path) for path in sorted(directory.glob(f"{arm}-*.json.zst"))]


def count_findings(is_placebo, draw_count, max_replicate_count, directory):
    """Return the counts by layout."""
    controls, generator = read_runs(directory, "control"), random.Random(directory.name)
    advised_runs = read_runs(directory, "advised")
    spec = controls[0].manifest.spec
    thresholds = replace(spec.verdict, max_replicate_count=max_replicate_count)

    def draw_pairs(excluded_indexes=()):
        indexes = [index for index in range(len(controls)) if index not in excluded_indexes]
        generator.shuffle(indexes)
        arms = (indexes[::2], indexes[1::2]) if is_placebo else (indexes, indexes)
        return list(zip(*arms, strict=False))

    def get_pair(indexes):
        advised, control = indexes
        run = mark_as_advised(controls[advised]) if is_placebo else advised_runs[advised]
        return run, controls[control]

    @cache
    def decide_verdict(indexes):
        replicates = map(get_pair, draw_pairs(indexes))
        return build_verdict(assess_arms(*get_pair(indexes), replicates, thresholds))

    counts = defaultdict(Counter)
    for name, layout in LAYOUTS.items():
        node_counts = [4 + index for index, count in enumerate(layout) for _ in range(count)]
        specs = [
            replace(spec, seed=seed, cluster=replace(spec.cluster, node_count=node_count, f=None))
            for seed, node_count in enumerate(node_counts)
        ]
        for _ in range(draw_count):
            verdicts = list(map(decide_verdict, draw_pairs()[: len(specs)]))
            decision, _ = decide_experiments(list(map(Experiment, specs, verdicts)))
            statuses = decision.statuses.values()
            has_harm = any("harmed" in (item.liveness, item.recovery) for item in verdicts)
            flags = (
                "harmed" in statuses,
                has_harm,
                bool(decision.harms),
                bool(decision.harms) and not has_harm,
                "inconclusive" in statuses and "harmed" not in statuses,
            )
            counts[name].update(["findings", *compress(COLUMNS, flags)])
    return counts


def main(
    directory: Annotated[Path, typer.Argument(help="The --output of the other benchmark.")],
    placebo: Annotated[bool, typer.Option(help="Draw both arms from the controls.")] = True,
    draw_count: int = 500,
    max_replicate_count: int = 8,
    workers: int = 4,
):
    pools, tables = sorted(directory.iterdir()), defaultdict(lambda: defaultdict(Counter))
    function = partial(count_findings, placebo, draw_count, max_replicate_count)
    with open_workers(workers) as map_function:
        for pool, counts in zip(pools, map_function(function, pools), strict=True):
            for layout, row in counts.items():
                tables[layout][pool.name.rpartition("-")[0]].update(row)
    for layout, rows in tables.items():
        print(f"\n| {layout} | findings | {' | '.join(COLUMNS)} |")
        print("|---" * (len(COLUMNS) + 2) + "|")
        for name, row in (rows | {"all": sum(rows.values(), Counter())}).items():
            cells = " | ".join(f"{row[key] / row['findings']:.2%}" for key in COLUMNS)
            print(f"| {name} | {row['findings']} | {cells} |")


if __name__ == "__main__":
    typer.run(main)
