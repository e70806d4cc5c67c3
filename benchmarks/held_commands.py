"""Measures the cost of advice that knows the load's schedule and colludes with Byzantine leaders.

Each case has a swinging load and f Byzantine nodes that hold every command. The advisor nominates
them always, or only while the load is high or low. `good` runs on the same load with no Byzantine
node. Each finished run is a line of the `--output` file, and a repeated command runs only the rest.
"""

from collections import defaultdict
from itertools import cycle
from pathlib import Path
from typing import Annotated

import typer
from advice_cost import collect_results, print_cases

from gact.experiment.identity import compute_input_digest
from gact.spec.experiment import build_control_spec
from gact.spec.loading import build_experiment

# The period, the rate outside the bursts, and the node count. No period: `--rate-file`.
LOADS = {
    "2 s": (2, 300, 150),
    "6.4 s": (6.4, 300, 150),
    "7 s": (7, 2000, 150),
    "20 s": (20, 300, 150),
    "60 s": (60, 300, 150),
    "trace": (None, 300, 150),
    "30/s": (6.4, 15, 150),
    "30,000/s": (6.4, 15_000, 150),
    "1,000 nodes": (6.4, 300, 1000),
}
# The seeds take turns with the hold and with the halves of the period in which the advisor acts.
HOLDS_MS = (700, 100, 250, 400)
PATTERNS = ([True], [True, False], [False, True])


def build_tables(load_name, hold_ms, pattern, rate_file):
    """Return the tables of the attack and of `good`."""
    period_s, rate_per_s, node_count = LOADS[load_name]
    load = {"rate_per_s": rate_per_s}
    phase = {"leader_order": "faulty"}
    if period_s is None:
        load["rate_file"] = str(rate_file.resolve())
    else:
        load["bursts"] = [
            {"window_s": [0, period_s / 2], "rate_multiplier": 3, "period_s": period_s}
        ]
        phase |= {"period_ms": 500 * period_s, "pattern": pattern}
    table = {"cluster": {"node_count": node_count}, "load": load}
    censors = {"behavior": "censor", "nodes": "f", "sessions": [*range(16)], "delay_ms": hold_ms}
    advisor = {"kind": "scripted", "phases": [{}, phase]}
    return {
        "held": table | {"byzantine": [censors], "advisor": advisor},
        "good": table | {"advisor": {"kind": "good"}},
    }


def main(
    output: Annotated[Path, typer.Option(help="Use a new file after changing the code.")],
    rate_file: Annotated[Path | None, typer.Option(help="A traffic trace.")] = None,
    load: Annotated[list[str] | None, typer.Option(help="A key of LOADS.")] = None,
    seeds: int = 20,
    good_seeds: int = 3,
    first_seed: int = 1,
    duration_s: int = 600,
    workers: int = 4,
):
    specs, cases = {}, defaultdict(list)
    names = [name for name in load or LOADS if LOADS[name][0] or rate_file]
    for index, hold_ms, pattern in zip(range(seeds), cycle(HOLDS_MS), cycle(PATTERNS)):
        for name in names:
            for advisor, table in build_tables(name, hold_ms, pattern, rate_file).items():
                if advisor == "held" or index < good_seeds:
                    keys = {"seed": first_seed + index, "duration_s": duration_s}
                    spec = build_experiment(table | keys)
                    arms = {
                        compute_input_digest(arm, "sim"): arm
                        for arm in (spec, build_control_spec(spec))
                    }
                    specs |= arms
                    cases[f"{advisor} {name}"].append(tuple(arms))
    print_cases(dict(sorted(cases.items())), collect_results(specs, output, workers))


if __name__ == "__main__":
    typer.run(main)
