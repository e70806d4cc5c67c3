"""A simulated node computes what a live `Node` does on the same inputs."""

from collections import defaultdict

import pytest
from msgspec.structs import replace

from gact.core.effects import Transmission
from gact.crypto.tokens import TokenScheme
from gact.evidence import entries
from gact.guard.hints import decode_hint
from gact.guard.records import Decision
from gact.node.inputs import Start
from gact.node.node import Node
from gact.node.step import CorrectLogic
from gact.replication.messages.rounds import Timeout, TimeoutSignal, Vote
from gact.runtime.sim.experiment import run_sim
from gact.runtime.sim.routines import CallEffects
from gact.runtime.sim.shares import resolve_share
from tests.runtime.sim.runs import build_spec
from tests.trace.builders import read_records


def record_steps(spec, run_directory):
    steps, original = defaultdict(list), CorrectLogic.step
    run_guard, guard_effects = CorrectLogic._run_guard, []

    def record_guard(*arguments):
        result = run_guard(*arguments)
        guard_effects.append(result[-1])
        return result

    def record_step(logic, state, event, environment):
        state, effects = original(logic, state, event, environment)
        expanded = []
        for effect in effects:
            expanded += guard_effects.pop(0) if isinstance(effect, CallEffects) else [effect]
        times_us = (environment.now_us, environment.deadline_us)
        steps[environment.node_id].append((logic, *times_us, environment.sender, event, expanded))
        return state, effects

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(CorrectLogic, "step", record_step)
        patch.setattr(CorrectLogic, "_run_guard", record_guard)
        run_sim(spec, run_directory)
    return steps


def resolve_placeholders(scheme, sender, item):
    if isinstance(item, Transmission):
        return replace(item, message=resolve_placeholders(scheme, sender, item.message))
    if isinstance(item, Vote | Timeout | TimeoutSignal):
        share, signature = resolve_share(scheme, sender, item.share, item.signature)
        return replace(item, share=share, signature=signature)
    return item


def deliver_hints(node, records):
    """Consume `records` through the next evaluation."""
    for entry, arrival_us in records:
        if isinstance(entry, entries.Observation):
            return
        if isinstance(entry, entries.Delivery):
            node.deliver_hint(arrival_us, decode_hint(entry.raw))


@pytest.mark.parametrize("advisor", ["good", "slow", "flood"])
def test_effects_and_deadlines_equal_those_of_a_live_node(tmp_path, advisor):
    spec = build_spec(
        simulator={"memoize": False},
        cluster={"node_count": 7, "direct_broadcast_bytes": 0, "snapshot_interval_block_count": 8},
        network={"preset": "wan"},
        hardware={"clock_drift_ppm": 1_000},
        guard={"success_streak_round_count": 2},
        advisor={"kind": advisor},
        faults=[
            {"kind": "crash", "nodes": "leader", "window_s": [4, 12], "restart_disk": "empty"},
            {"kind": "pause", "nodes": "0-2", "window_s": [15, 18]},
        ],
    )
    scheme, steps = TokenScheme(spec.seed, 7), record_steps(spec, tmp_path)
    assert len(steps) == 7
    for node_id, records in read_records(tmp_path).items():
        remaining_records = iter(records)
        for logic, now_us, deadline_us, sender, event, effects in steps[node_id]:
            if isinstance(event, Start):
                node = Node(node_id, logic, scheme.get_signer(node_id))
            for _ in range(sum(isinstance(effect, Decision) for effect in effects)):
                deliver_hints(node, remaining_records)
            assert node.deadline_us == deadline_us
            actual = node._execute_step(now_us, sender, resolve_placeholders(scheme, sender, event))
            resolved = filter(None, map(node._resolve_effect, effects))
            assert actual == [resolve_placeholders(scheme, node_id, item) for item in resolved]
