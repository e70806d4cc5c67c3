"""A window that was a local integer reaches the trace as a plain one does."""

import pytest

from gact.core.parameters import UNLIMITED_BYTES
from tests.runtime.sim.runs import build_spec, compute_digest


@pytest.mark.parametrize(
    ("disabled_rules", "slot_count"), [([], 4096), ([], 1), (["congestion-window"], 4096)]
)
def test_windows_of_any_size_give_equal_runs(tmp_path, monkeypatch, disabled_rules, slot_count):
    def compute_window_bytes(limits, state, is_first_round):
        return UNLIMITED_BYTES + len(state.samples) + is_first_round

    monkeypatch.setattr("gact.guard.baseline.compute_window_bytes", compute_window_bytes)
    monkeypatch.setattr("gact.runtime.sim.window_rows._SLOT_COUNT", slot_count)
    tables = {
        "duration_s": 10,
        "cluster": {"node_count": 7},
        "advisor": {"kind": "good"},
        "guard": {"disabled_rules": disabled_rules},
    }
    recorded, plain = (
        compute_digest(build_spec(simulator={"memoize": item}, **tables), tmp_path / str(item))
        for item in (True, False)
    )
    assert recorded == plain
