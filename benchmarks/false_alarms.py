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
PLACEBOS = ("", "suspect", "risky", "risky with overruns")
TITLES = (
    *(f"Drawn controls, as {name or 'ordinary'} advice" for name in PLACEBOS),
    "Timeouts within 0.5%",
)


def mark_as_advised(control, placebo="", generator=random):
    """Make a control reach the rules that depend on an advisor and its trace.

    As suspect advice, one extreme value is a harm. As risky advice, all pairs run and screen.
    With overruns, the trace also charges long waits to half of the runs, at random.
    """
    manifest, series = control.manifest, control.series
    spec = replace(manifest.spec, advisor=AdvisorSpec(kind="good"))
    if placebo.startswith("risky"):
        names = ("effective_evaluation_count", "max_timeout_extension_ms")
        series = series | {name: [manifest.end_us] * len(series[name]) for name in names}
    has_overrun = placebo.endswith("overruns") and generator.random() < 0.5
    return replace(
        control,
        manifest=replace(manifest, spec=spec),
        series=series,
        max_budget_deficit_us=(placebo == "suspect") * manifest.end_us,
        timeout_overrun_us=has_overrun * manifest.end_us,
    )


def count_placebos(draw_count, pool):
    """Return the counts for each of TITLES."""
    advised_runs, controls = pool.read_arms()
    generator, counts = random.Random(pool.spec.seed), [Counter() for _ in TITLES]
    for _ in range(draw_count):
        sample = generator.sample(controls, 2 * PAIR_COUNT)
        for index, placebo in enumerate(PLACEBOS):
            marked = (mark_as_advised(control, placebo, generator) for control in sample[::2])
            first, *others = zip(marked, sample[1::2], strict=True)
            counts[index] += count_outcome(assess_arms(*first, others, pool.spec.verdict))
    for first, others in iterate_rotations(list(zip(advised_runs, controls, strict=False))):
        counts[-1] += count_outcome(assess_arms(*first, others, pool.spec.verdict))
    return counts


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
    tables = {title: defaultdict(Counter) for title in TITLES}
    for pool, counts in evaluate_pools(pools, partial(count_placebos, draw_count), workers):
        for rows, row in zip(tables.values(), counts, strict=True):
            rows[pool.spec.name] += row
    for title, rows in tables.items():
        print_table(title, rows)


if __name__ == "__main__":
    typer.run(main)
