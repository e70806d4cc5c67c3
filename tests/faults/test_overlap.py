import time
from itertools import permutations

import pytest
from hypothesis import given
from hypothesis import strategies as st

from gact.faults.schedule import FaultSchedule
from tests.runtime.sim.runs import build_spec, run_and_check

NODES = st.sampled_from(["0", "0-1", "1-3", "2", "all"])
FAULTS = st.one_of(
    st.fixed_dictionaries({"kind": st.just(kind), "one_way": st.booleans(), **parameters})
    for kind, parameters in [
        ("partition", {"nodes": NODES}),
        ("partition", {"groups": st.lists(NODES, min_size=2, max_size=3)}),
        ("latency", {"nodes": NODES, "delay_ms": st.integers(0, 99)}),
    ]
) | st.fixed_dictionaries(
    {"kind": st.just("bandwidth"), "nodes": NODES, "bandwidth_mbit_per_s": st.sampled_from([8, 16])}
)


def is_affected(fault, source, destination):
    if fault.groups:
        sides = {node: index for index, group in enumerate(fault.groups) for node in group}
        if source not in sides or destination not in sides:
            return False
        distance = sides[destination] - sides[source]
        return distance > 0 if fault.spec.one_way else distance != 0
    if source in fault.nodes:
        return fault.spec.kind != "partition" or destination not in fault.nodes
    return destination in fault.nodes and not fault.spec.one_way


@given(st.lists(st.tuples(FAULTS, st.integers(0, 4), st.integers(1, 4)), max_size=8))
def test_incremental_conditions_equal_an_evaluation_of_each_active_fault(items):
    faults = [fault | {"window_s": [start, start + length]} for fault, start, length in items]
    spec = build_spec(faults=faults)
    schedule = FaultSchedule(spec)
    while schedule.next_time_us is not None:
        conditions = schedule.pop_transition(find_leader=None).conditions
        for pair in permutations(range(4), 2):
            specs = [fault.spec for fault in conditions.faults if is_affected(fault, *pair)]
            link = conditions.get_link_fault(*pair)
            assert link.is_blocked == any(item.kind == "partition" for item in specs)
            delay_ms = sum(item.delay_ms for item in specs if item.kind == "latency")
            assert link.is_blocked or link.delay_us == 1000 * delay_ms
            assert conditions.list_throttles("egress", pair[0]) == sorted(
                [fault.spec.bandwidth_mbit_per_s / 8, fault.end_us]
                for fault in conditions.faults
                if fault.spec.kind == "bandwidth" and pair[0] in fault.nodes
            )


def test_the_largest_number_of_overlapping_faults_adds_up(tmp_path):
    fault = {"kind": "latency", "nodes": "all"}
    faults = [fault | {"delay_ms": 0.01, "window_s": [index / 1e6, 5]} for index in range(10_000)]
    start_cpu_s = time.process_time()
    many = run_and_check(tmp_path / "many", duration_s=8, faults=faults).metrics
    assert time.process_time() - start_cpu_s < 120  # a Python loop over all pairs takes 400 s
    faults = [fault | {"delay_ms": 100, "window_s": [0.005, 5]}]
    one = run_and_check(tmp_path / "one", duration_s=8, faults=faults).metrics
    assert many.latency_p50_ms == pytest.approx(one.latency_p50_ms, rel=0.05)
