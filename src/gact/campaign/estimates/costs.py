"""Linear models of a run's cost. `python benchmarks/estimates.py` fits and tests the sim's."""

from collections.abc import Iterable
from itertools import pairwise
from operator import mul

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from gact.faults.windows import iterate_single_behaviors, iterate_single_faults
from gact.spec.experiment import ExperimentSpec
from gact.spec.load import LoadSpec
from gact.trace.archive import compute_segment_decision_count

_RETAINED_ROUND_COUNT = 25  # whose payloads are in memory at once


class CostTerms(Struct, frozen=True, kw_only=True):
    """Either the quantities in one run, or the cost of one of each."""

    runs: float = 0
    nodes: float = 0
    node_pairs: float = 0
    rounds: float = 0
    node_rounds: float = 0
    advised_rounds: float = 0
    advised_node_rounds: float = 0
    faulty_rounds: float = 0  # in the window of a fault
    faulty_node_rounds: float = 0
    byzantine_rounds: float = 0
    byzantine_node_rounds: float = 0
    multi_region_rounds: float = 0
    multi_region_node_rounds: float = 0
    unmemoized_node_rounds: float = 0
    buffered_node_rounds: float = 0  # in one segment of the trace
    restarts: float = 0
    requests: float = 0
    commands: float = 0
    command_bytes: float = 0
    buffered_command_bytes: float = 0
    node_commands: float = 0  # a large command counts as several
    state_bytes: float = 0

    def compute_cost(self, quantities: "CostTerms") -> float:
        return float(sum(map(mul, astuple(self), astuple(quantities))))


SIM_CPU_S = CostTerms(
    runs=0.0532,
    rounds=0.00195,
    node_rounds=4.78e-06,
    advised_rounds=0.00124,
    faulty_rounds=0.000554,
    faulty_node_rounds=3.93e-06,
    byzantine_node_rounds=1.52e-05,
    multi_region_rounds=0.00232,
    multi_region_node_rounds=2.06e-06,
    unmemoized_node_rounds=0.000692,
    restarts=0.02,
    requests=8.16e-06,
    commands=1.08e-07,
    command_bytes=9.2e-12,
    node_commands=8.81e-11,
    state_bytes=8.01e-09,
)
CHECK_CPU_S = CostTerms(
    runs=0.164,
    node_pairs=1.07e-08,
    node_rounds=3.45e-07,
    advised_rounds=9.37e-05,
    advised_node_rounds=4.87e-07,
    byzantine_rounds=0.00011,
    multi_region_rounds=4.69e-05,
    unmemoized_node_rounds=6.98e-05,
    buffered_node_rounds=3.86e-07,
    requests=3.97e-06,
    commands=1.13e-08,
    buffered_command_bytes=1.17e-09,
    state_bytes=7.96e-10,
)
SIM_MEMORY_BYTES = CostTerms(
    runs=9.88e07,
    nodes=6.06e03,
    node_pairs=15.4,
    advised_rounds=7.69e03,
    faulty_rounds=1.62e04,
    byzantine_node_rounds=71,
    multi_region_node_rounds=34.6,
    unmemoized_node_rounds=1.19e04,
    buffered_node_rounds=767,
    restarts=9.17e04,
    requests=93,
    buffered_command_bytes=0.0101,
    node_commands=0.000116,
    state_bytes=2.63,
)
SIM_RETAINED_BYTES = CostTerms(
    runs=1.66e04,
    nodes=87.9,
    rounds=131,
    node_rounds=1.08,
    advised_rounds=156,
    advised_node_rounds=0.132,
    multi_region_rounds=119,
    multi_region_node_rounds=0.73,
    unmemoized_node_rounds=2.12,
    buffered_node_rounds=0.0243,
    requests=4.47,
    commands=0.00902,
    command_bytes=6.7e-06,
    state_bytes=0.000161,
)
# journal/campaign-scheduling.md says how these were obtained.
LIVE_CPU_S = CostTerms(rounds=20e-3, node_rounds=9e-3, node_commands=0.8e-6)
LIVE_RETAINED_BYTES = CostTerms(runs=1e6, rounds=15_000, node_rounds=400)


def count_quantities(spec: ExperimentSpec) -> CostTerms:
    node_count, load, duration_s = spec.cluster.node_count, spec.load, spec.duration_s
    rounds_per_s = 1000 / spec.cluster.min_round_interval_ms
    rounds = duration_s * rounds_per_s
    advised_rounds = rounds * (spec.advisor.kind != "none")
    multi_region_rounds = rounds * (len(spec.network.resolve_settings().regions) > 1)
    faulty_rounds, byzantine_rounds = (
        rounds_per_s * _measure_union_s((item.window_s for item in table), duration_s)
        for table in (iterate_single_faults(spec), iterate_single_behaviors(spec))
    )
    times_s, multipliers = load.list_rate_segments(duration_s)
    lengths_s = (end_s - start_s for start_s, end_s in pairwise(times_s))
    commands = load.rate_per_s * sum(map(mul, lengths_s, multipliers))
    size_bytes = load.compute_mean_size_bytes()
    return CostTerms(
        runs=1,
        nodes=node_count,
        node_pairs=node_count**2,
        rounds=rounds,
        node_rounds=node_count * rounds,
        advised_rounds=advised_rounds,
        advised_node_rounds=node_count * advised_rounds,
        faulty_rounds=faulty_rounds,
        faulty_node_rounds=node_count * faulty_rounds,
        byzantine_rounds=byzantine_rounds,
        byzantine_node_rounds=node_count * byzantine_rounds,
        multi_region_rounds=multi_region_rounds,
        multi_region_node_rounds=node_count * multi_region_rounds,
        unmemoized_node_rounds=node_count * rounds * (not spec.simulator.memoize),
        buffered_node_rounds=min(node_count * rounds, compute_segment_decision_count(node_count)),
        restarts=sum(
            len(fault.nodes) or 1
            for fault in spec.draw_schedule().faults
            if fault.spec.kind in ("crash", "power_loss") and fault.window_s[1] < duration_s
        ),
        requests=min(
            commands, load.session_count * duration_s * 1e6 / load.get_request_interval_us()
        ),
        commands=commands,
        command_bytes=commands * size_bytes,
        buffered_command_bytes=commands * size_bytes * min(1, _RETAINED_ROUND_COUNT / rounds),
        node_commands=node_count * commands * max(1, size_bytes / 128),
        state_bytes=_estimate_key_count(load, commands) * (size_bytes + 40),
    )


def _estimate_key_count(load: LoadSpec, command_count: float) -> float:
    """Sum the probability that a key is written, over geometric ranges of Zipf ranks."""
    if load.preload_keys:
        return load.key_count
    ranks = np.geomspace(0.5, load.key_count + 0.5, 100)
    key_counts, weights = np.diff(ranks), ranks[1:] ** -load.key_zipf_exponent
    write_counts = command_count * (1 - load.read_fraction) * weights / (key_counts @ weights)
    return float(key_counts @ -np.expm1(-write_counts))


def _measure_union_s(windows_s: Iterable[tuple[float, float]], duration_s: float) -> float:
    total_s = covered_s = 0.0
    for start_s, end_s in sorted(windows_s):
        total_s += max(0, min(end_s, duration_s) - max(start_s, covered_s))
        covered_s = max(covered_s, end_s)
    return total_s
