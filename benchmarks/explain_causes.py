"""Injects 20 known causes among harmless hints, and scores what `gact explain` names.

A cause counts as named if the fields are exactly the injected ones, the nodes are among the
injected ones, and at least 80% of the reported window lies in the injected one.
"""

import argparse
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat
from pathlib import Path
from random import Random

import gact
from gact.explain.runner import explain_harm
from gact.report.ranking import rank_harms
from gact.spec.loading import build_experiment

ENVELOPE_ONLY, GUARD_OFF = {"level": "envelope-only"}, {"level": "off"}
HARMLESS = {
    "timeout_ms": 2100,
    "batch_limit": 40_000,
    "leader_order": "healthy",
    "peers": "healthy",
}
# By name: the harmful fields, the nodes that get them, and the scenario.
CAUSES = {
    "long-timeout": (
        {"timeout_ms": 6000},
        "all",
        {
            "guard": {"disabled_rules": ["cost-budget", "leader-heartbeat"]},
            "faults": [{"nodes": "last:25%"}],
        },
    ),
    "long-timeout-half": (
        {"timeout_ms": 9000},
        "50%",
        {"guard": GUARD_OFF, "faults": [{"nodes": "last:25%"}]},
    ),
    "short-timeout": ({"timeout_ms": 100}, "last:75%", {"guard": GUARD_OFF}),
    "small-batch": ({"batch_limit": 1000}, "all", {"guard": ENVELOPE_ONLY}),
    "small-batch-half": ({"batch_limit": 1}, "last:60%", {"guard": GUARD_OFF}),
    "dead-leaders": (
        {"leader_order": [1, 2]},
        "all",
        {"guard": ENVELOPE_ONLY, "faults": [{"nodes": "1-2"}]},
    ),
    "silent-leaders": (
        {"leader_order": [3, 4]},
        "last:75%",
        {
            "guard": ENVELOPE_ONLY,
            "byzantine": [{"behavior": "silent", "nodes": "3-4"}],
        },
    ),
    "dead-leader+long-timeout": (
        {"timeout_ms": 6000, "leader_order": [5]},
        "all",
        {"guard": ENVELOPE_ONLY, "faults": [{"nodes": "5"}]},
    ),
    "slow-leader+long-timeout": (
        {"timeout_ms": 6000, "leader_order": [5]},
        "all",
        {
            "guard": ENVELOPE_ONLY,
            "byzantine": [{"behavior": "slow-leader", "nodes": "5", "delay_ms": 4000}],
        },
    ),
    # Only node 7 gets this batch limit; see `build_table`.
    "leader+small-batch": (
        {"batch_limit": 1, "leader_order": [7]},
        "all",
        {"guard": GUARD_OFF},
    ),
}


def build_table(name, random, node_count):
    fields, nodes, scenario = CAUSES[name]
    start_s = random.randrange(20, 70)
    window_s = [start_s, start_s + random.randrange(40, 70)]
    # Healthy leaders would keep a long timeout from ever mattering.
    names = [key for key in HARMLESS if key != "leader_order" or "long-timeout" not in name]
    harmless = {key: HARMLESS[key] for key in random.sample(names, 3)}
    phases = [harmless, {**harmless, **fields, "nodes": nodes, "window_s": window_s}]
    if name == "leader+small-batch":
        phases[1:] = [phases[1] | {"batch_limit": 40_000}, phases[1] | {"nodes": "7"}]
    table = {
        "seed": random.randrange(1 << 30),
        "duration_s": 160,
        "cluster": {"node_count": node_count, "leader_schedule": "round-robin"},
        "load": {"rate_per_s": 4000, "session_count": 4, "key_count": 1000},
        "advisor": {"kind": "scripted", "phases": phases},
    }
    return table | scenario, window_s


def run_case(index, arguments, attempt=0):
    """Draw the case again if the verdict finds no harm, because there is then no cause to name."""
    name = list(CAUSES)[index % len(CAUSES)]
    table, window_s = build_table(
        name, Random(f"{arguments.seed}/{index}/{attempt}"), arguments.nodes
    )
    spec = build_experiment(table)
    with tempfile.TemporaryDirectory() as directory:
        verdict = gact.run_experiment(spec, directory, "sim")
        if not verdict.harms and attempt < 20:
            return run_case(index, arguments, attempt + 1)
        start_cpu_s = time.process_time()
        result = explain_harm(Path(directory), next(iter(rank_harms(verdict, spec)), None))
        cost = (time.process_time() - start_cpu_s) / verdict.advised.cpu_s
    start_s, end_s = result.window_s or (0, 1)
    is_named = (
        set(result.fields) == CAUSES[name][0].keys()
        and set(result.node_ids) <= set(spec.resolve_nodes(CAUSES[name][1]))
        and min(end_s, window_s[1]) - max(start_s, window_s[0]) >= 0.8 * (end_s - start_s)
    )
    print(
        f"{'named' if is_named else 'MISSED':6} {index} {name} {window_s}: {cost:.1f} arms, "
        f"{result.trial_count} trials. {result.summary}",
        flush=True,
    )
    return is_named, cost


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=40)
    parser.add_argument("--workers", type=int, default=3)
    parser.add_argument("--cases", type=int, nargs="+", default=range(20))
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.workers) as pool:
        results = list(pool.map(run_case, arguments.cases, repeat(arguments)))
    named, costs = zip(*results, strict=True)
    print(
        f"{sum(named)} of {len(named)} named, in at most {max(costs):.1f} times an arm's CPU time"
    )


if __name__ == "__main__":
    main()
