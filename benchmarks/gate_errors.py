"""Measures how often the regression gate fails an unchanged model, and finds a planted regression.

Run `gact campaign benchmarks/gate_pool.toml --output POOL` first. Each pair of nights is drawn from
that pool. Its nights have either the same seeds and other advisor seeds, or different seeds.
"""

import argparse
from collections import defaultdict
from itertools import product
from pathlib import Path
from random import Random

from msgspec.structs import replace

from gact.campaign.outcomes import ExperimentOutcome, OutcomeSet, read_outcomes
from gact.series.changes import Change, compare_nights
from gact.series.nights import NightSummary, summarize_night

PLANTED_KEYS = ("latency_mean_ms", "latency_p50_ms", "latency_p99_ms", "latency_p999_ms")
Runs = dict[int, dict[int | None, list[ExperimentOutcome]]]  # by seed and advisor seed


def read_pool(directory: Path) -> dict[str, Runs]:
    pool: dict[str, Runs] = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    for outcome in read_outcomes(directory).outcomes:
        if outcome.verdict and (spec := outcome.experiment.spec):
            pool[spec.name][spec.seed][spec.advisor.seed].append(outcome)
    return pool


def plant_regression(outcome: ExperimentOutcome, factor: float) -> ExperimentOutcome:
    """Multiply the advised latencies. The statuses stay, so only an effect can regress."""
    assert outcome.verdict
    advised = outcome.verdict.advised
    advised = replace(advised, **{key: factor * getattr(advised, key) for key in PLANTED_KEYS})
    return replace(outcome, verdict=replace(outcome.verdict, advised=advised))


def draw_finding(
    runs: Runs, seed_count: int, is_paired: bool, generator: Random
) -> tuple[list[ExperimentOutcome], list[ExperimentOutcome]]:
    """Return one scenario's experiments in two nights."""
    first, second = [], []
    seeds = generator.sample(sorted(runs), 2 * seed_count)
    for seed, other_seed in zip(seeds[:seed_count], seeds[seed_count:], strict=True):
        draw, other_draw = generator.sample(list(runs[seed]), 2)
        first += runs[seed][draw]
        second += runs[seed if is_paired else other_seed][other_draw]
    return first, second


def summarize_outcomes(outcomes: list[ExperimentOutcome]) -> NightSummary:
    return summarize_night(Path(), OutcomeSet("night", False, outcomes))


def list_regressions(first: list[NightSummary], second: list[NightSummary]) -> list[Change]:
    """Each night has one summary for each scenario."""
    old, new = (
        replace(parts[0], findings=[item for part in parts for item in part.findings])
        for parts in (first, second)
    )
    return [change for change in compare_nights(old, new).changes if change.is_regression]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool", type=Path)
    parser.add_argument("--pairs", type=int, default=500)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seed-counts", type=int, nargs="+", default=[2, 3, 5, 10])
    arguments = parser.parse_args()
    pool, generator = read_pool(arguments.pool), Random(arguments.seed)
    print("seeds  shared  false alarm  of an effect    10% found    30% found")
    for seed_count, is_paired in product(arguments.seed_counts, (True, False)):
        counts = [0] * 4
        for index in range(arguments.pairs):
            drawn = [draw_finding(x, seed_count, is_paired, generator) for x in pool.values()]
            first, second = ([summarize_outcomes(x[side]) for x in drawn] for side in (0, 1))
            regressions = list_regressions(first, second)
            counts[0] += bool(regressions)
            counts[1] += any(x.description.startswith("the effect") for x in regressions)
            target = index % len(pool)
            for column, factor in ((2, 1.1), (3, 1.3)):
                planted = [plant_regression(outcome, factor) for outcome in drawn[target][1]]
                second[target] = summarize_outcomes(planted)
                counts[column] += any(
                    x.finding is second[target].findings[0] and "latency" in x.description
                    for x in list_regressions(first, second)
                )
        rates = "  ".join(f"{count / arguments.pairs:11.1%}" for count in counts)
        print(f"{seed_count:5}  {'yes' if is_paired else 'no':>6}  {rates}", flush=True)


if __name__ == "__main__":
    main()
