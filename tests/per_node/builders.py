"""Simulated runs with per-node advice, in each of its forms."""

import random

import msgspec

from gact.runtime.sim.experiment import SimRun
from gact.spec.loading import build_experiment
from gact.spec.overrides import apply_overrides

NODE_COUNT = 19
TABLE = {
    "duration_s": 24,
    "cluster": {"node_count": NODE_COUNT},
    "load": {"rate_per_s": 400, "session_count": 2, "key_count": 10},
    "guard": {"success_streak_round_count": 3},
    "advisor": {"kind": "silent"},
}
INVALID_VALUES = {
    "timeout_ms": [-5, 0, 499, 550, 6001, 2**63 - 1, -(2**62), -(2**63)],
    "batch_limit": [-1, 999, 65_537, 2**63 - 1, -(2**62)],
    "peers": [[1, 1], [2, -1], [NODE_COUNT, 3], [4, 2**40], [0, 5, 6, 7, 8, 0], [1] * 33],
}


def build_spec(overrides=None):
    return build_experiment(apply_overrides(TABLE, overrides or {}, "test"))


def draw_columns(observation, seed=0, invalid_fraction=0.0, absent_fraction=0.0, peer_counts=(6,)):
    """The values lie on both sides of the baseline's, and sometimes equal them."""
    generator = random.Random(f"{seed} {observation.round} {observation.trigger}")

    def draw_entry(name):
        if generator.random() < invalid_fraction:
            return generator.choice(INVALID_VALUES[name])
        if generator.random() < absent_fraction:
            return None
        if name == "peers":
            return generator.sample(range(NODE_COUNT), generator.choice(peer_counts))
        low, baseline, high = (900, 2000, 6000) if name == "timeout_ms" else (2000, 50_000, 65_536)
        return generator.choice([baseline, *[generator.randint(low, high) for _ in range(5)]])

    return {name: [draw_entry(name) for _ in range(NODE_COUNT)] for name in INVALID_VALUES}


def encode_arrays(observation, columns, **shared):
    return [msgspec.json.encode({"observed_round": observation.round, **shared, **columns})]


def encode_lines(observation, columns, **shared):
    """Return one ordinary hint per node, with its keys in the order of the trace."""
    tables = [
        {"observed_round": observation.round, "nodes": node}
        | {name: column[node] for name, column in columns.items() if column[node] is not None}
        | shared
        for node in range(NODE_COUNT)
    ]
    return list(map(msgspec.json.encode, tables))


def run_with_advice(spec, run_directory, build_lines, latency_us=1000):
    """`build_lines` maps an observation to its answer. Return the manifest and the observations."""
    observations = []
    with SimRun(spec, run_directory) as run:
        while observation := run.simulation.run_until_call():
            observations.append(observation)
            run.simulation.answer_call(build_lines(observation), latency_us)
        return run.run_to_end(), observations
