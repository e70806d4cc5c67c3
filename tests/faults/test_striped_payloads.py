"""Byzantine behaviors against striped payloads, in the simulator."""

from typing import get_args

import pytest

from benchmarks.memoization import find_memoization_difference
from gact.checks.run import check_run
from gact.evidence.entries import RecordedEvent, SentPieces
from gact.spec.faults import Behavior
from tests.runtime.sim.runs import build_spec
from tests.trace.builders import read_records


@pytest.mark.parametrize("behavior", get_args(Behavior))
def test_behavior_breaks_no_promise_and_memoization_changes_nothing(tmp_path, behavior):
    spec = build_spec(
        duration_s=14,
        cluster={"node_count": 20, "direct_broadcast_bytes": 0, "min_striped_bytes": 1},
        network={"preset": "wan"},
        byzantine=[{"behavior": behavior, "nodes": "f"}],
        faults=[{"kind": "crash", "nodes": "19", "window_s": [4, 7]}],
    )
    assert find_memoization_difference(spec, tmp_path) is None
    run = check_run(tmp_path / "on")
    assert [item.violations for item in run.promises.values() if item.status == "fail"] == []
    assert run.metrics.acknowledged_count == run.metrics.offered_count
    entries = [entry for items in read_records(tmp_path / "on").values() for entry, _ in items]
    assert RecordedEvent("byzantine_action", 0) in entries
    assert any(isinstance(entry, SentPieces) for entry in entries)
