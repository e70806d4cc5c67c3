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
from gact.verdict.measurements import measure_pair
from gact.verdict.metrics import build_metrics

SCENARIO_FILE = Path(__file__).parent / "verdict" / "missed-harms.toml"
REPLICATE_COUNT = 8
REFERENCE_COUNT = 20
REAL_HARM_FACTOR = 1.2


def classify_harm(reference_pairs, metrics):
    """Return the kind of harm and its metrics. Each pair has its statistics by key."""
    material_shares = defaultdict(float)
    for key in set().union(*reference_pairs):
        items, metric = [pair[key] for pair in reference_pairs if key in pair], metrics[key[0]]
        bound = REAL_HARM_FACTOR**metric.sign * fmean(item.threshold for item in items)
        if metric.is_worse(fmean(item.advised for item in items), bound):
            count = sum(metric.is_worse(item.advised, item.threshold) for item in items)
            material_shares[key[0]] = max(material_shares[key[0]], count / REFERENCE_COUNT)
    if not material_shares:
        return "No harm on average", []
    return "Real harm" if max(material_shares.values()) > 0.5 else "Rare harm", [*material_shares]


def count_findings(pool):
    """Return the counts by table title and row name."""
    thresholds, counts = pool.spec.verdict, defaultdict(Counter)
    metrics = build_metrics(thresholds, pool.spec)
    pairs = [
        (pair, measure_pair(*pair, thresholds)) for pair in zip(*pool.read_arms(), strict=True)
    ]
    for (first, _), others in iterate_rotations(pairs):
        replicates, statistics = zip(*others, strict=True)
        kind, names = classify_harm(statistics[REPLICATE_COUNT:], metrics)
        outcome = count_outcome(assess_arms(*first, replicates[:REPLICATE_COUNT], thresholds))
        counts[kind, pool.spec.name] += outcome
        for name in names:
            counts[f"{kind}, by metric", name] += outcome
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
