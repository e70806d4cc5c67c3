"""Measures how often the verdict finds a real harm.

Each pair of a scenario of verdict/missed-harms.toml is screened in turn, and the next eight are its
replicate pairs. The other 20 show whether it has a real harm: a statistic whose mean is worse than
1.2 times its material threshold. The harm is rare if each such statistic is material in at most
half of those pairs.
"""

from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean
from typing import Annotated

import typer
from run_pool import (
    Pool,
    count_outcome,
    evaluate_pools,
    iterate_rotations,
    load_scenarios,
    print_table,
)

from gact.verdict.assessment import assess_arms
from gact.verdict.comparison import Screening

SCENARIO_FILE = Path(__file__).parent / "verdict" / "missed-harms.toml"
REPLICATE_COUNT = 8
REFERENCE_COUNT = 20
REAL_HARM_FACTOR = 1.2


def classify_harm(reference_pairs):
    """Return the kind of harm and its metrics. Each pair is a list of comparisons."""
    by_statistic = defaultdict(list)
    for comparisons in reference_pairs:
        for item in comparisons:
            by_statistic[item.statistic].append(item)
    material_shares = {}
    for statistic, items in by_statistic.items():
        metric = items[0].metric
        bound = REAL_HARM_FACTOR**metric.sign * fmean(item.threshold for item in items)
        if metric.is_worse(fmean(item.advised.value for item in items), bound):
            material_shares[statistic] = sum(item.is_material for item in items) / REFERENCE_COUNT
    metrics = {statistic.metric for statistic in material_shares}
    if not metrics:
        return "No real harm", metrics
    return "Real harm" if max(material_shares.values()) > 0.5 else "Rare harm", metrics


def count_findings(pool):
    """Return the counts by table title and row name."""
    thresholds, counts = pool.spec.verdict, defaultdict(Counter)
    pairs = [
        (pair, Screening(*pair, thresholds).comparisons)
        for pair in zip(*pool.read_arms(), strict=True)
    ]
    for (first, _), others in iterate_rotations(pairs):
        replicates, comparisons = zip(*others, strict=True)
        kind, metrics = classify_harm(comparisons[REPLICATE_COUNT:])
        outcome = count_outcome(assess_arms(*first, replicates[:REPLICATE_COUNT], thresholds))
        counts[kind, pool.spec.name] += outcome
        for metric in metrics:
            counts[f"{kind}, by metric", metric] += outcome
    return counts


def main(
    output: Annotated[Path, typer.Option()],
    first_seed: int = 2001,
    seeds: int = 1,
    scenarios: str = "*",
    workers: int = 4,
):
    pair_count = 1 + REPLICATE_COUNT + REFERENCE_COUNT
    pools = [
        Pool(spec, output / f"{spec.name}-{spec.seed}", pair_count, pair_count)
        for spec in load_scenarios(SCENARIO_FILE, scenarios, range(first_seed, first_seed + seeds))
    ]
    tables = defaultdict(lambda: defaultdict(Counter))
    for _, counts in evaluate_pools(pools, count_findings, workers):
        for (title, name), row in counts.items():
            tables[title][name] += row
    for title, rows in sorted(tables.items()):
        print_table(title, rows)


if __name__ == "__main__":
    typer.run(main)
