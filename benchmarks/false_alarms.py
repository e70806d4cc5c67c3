"""Measures how often the verdict reports harm where there is none.

Two placebos run in each scenario of verdict/false-alarms.toml. In one, every arm of every pair is a
control with its own `replicate`. In the other, the advice is a timeout within 0.5% of the baseline.
"""

import random
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace
from run_pool import (
    Pool,
    count_outcome,
    evaluate_pools,
    iterate_rotations,
    load_scenarios,
    print_table,
)

from gact.spec.advisor import AdvisorSpec, PhaseSpec, ValueSpec
from gact.verdict.assessment import assess_arms

SCENARIO_FILE = Path(__file__).parent / "verdict" / "false-alarms.toml"
PAIR_COUNT = 9  # the screening pair and the most that can follow it
TIMEOUT_MULTIPLIERS = (0.995, 1.005, 1.004)


def mark_as_advised(control):
    """Bypass the rule that advice which moved no parameter did no harm."""
    return replace(control, advice=replace(control.advice, effect_counts={"timeout_ms": 1}))


def count_placebos(draw_count, pool):
    """Return the counts of the drawn controls, and of the advised runs."""
    advised_runs, controls = pool.read_arms()
    generator, drawn, advised = random.Random(pool.spec.seed), Counter(), Counter()
    for _ in range(draw_count):
        sample = generator.sample(controls, 2 * PAIR_COUNT)
        first, *others = zip(map(mark_as_advised, sample[::2]), sample[1::2], strict=True)
        drawn += count_outcome(assess_arms(*first, others, pool.spec.verdict))
    for first, others in iterate_rotations(list(zip(advised_runs, controls, strict=False))):
        advised += count_outcome(assess_arms(*first, others, pool.spec.verdict))
    return drawn, advised


def build_pool(spec, output_directory, control_count, with_advice):
    multiplier = TIMEOUT_MULTIPLIERS[spec.seed % len(TIMEOUT_MULTIPLIERS)]
    phase = PhaseSpec(timeout_ms=ValueSpec(multiplier=multiplier))
    spec = replace(spec, advisor=AdvisorSpec(kind="scripted", phases=(phase,)))
    directory = output_directory / f"{spec.name}-{spec.seed}"
    return Pool(spec, directory, PAIR_COUNT * with_advice, control_count)


def main(
    output: Annotated[Path, typer.Option()],
    first_seed: int = 2001,
    seeds: int = 2,
    scenarios: str = "*",
    control_count: Annotated[int, typer.Option(min=2 * PAIR_COUNT)] = 2 * PAIR_COUNT,
    draw_count: int = 200,
    with_advice: bool = True,
    workers: int = 4,
):
    seed_range = range(first_seed, first_seed + seeds)
    specs = load_scenarios(SCENARIO_FILE, scenarios, seed_range, advisor={}, guard={})
    pools = [build_pool(spec, output, control_count, with_advice) for spec in specs]
    tables = {"Drawn controls": defaultdict(Counter), "Timeouts within 0.5%": defaultdict(Counter)}
    for pool, counts in evaluate_pools(pools, partial(count_placebos, draw_count), workers):
        for rows, row in zip(tables.values(), counts, strict=True):
            rows[pool.spec.name] += row
    for title, rows in tables.items():
        print_table(title, rows)


if __name__ == "__main__":
    typer.run(main)
