"""How often the simulator runs the parts of the guard in Python."""

from collections import Counter

from gact.guard import accounting, controllers, decision
from tests.runtime.sim.runs import run_and_check

TABLES = {"cluster": {"node_count": 31}, "advisor": {"kind": "good"}}


def count_calls(monkeypatch, run_directory, **tables):
    counts = Counter()

    def wrap_function(patch, module, name):
        original = getattr(module, name)

        def count_call(*arguments):
            counts[name] += 1
            return original(*arguments)

        patch.setattr(module, name, count_call)

    with monkeypatch.context() as patch:
        wrap_function(patch, decision, "advance_history")
        wrap_function(patch, controllers, "advance_baselines")
        wrap_function(patch, accounting, "charge_budgets")
        counts["round"] = run_and_check(run_directory, **TABLES | tables).metrics.block_count
    return counts


def test_accounting_is_recorded_once_per_run_and_the_decision_once_per_class(tmp_path, monkeypatch):
    short = count_calls(monkeypatch, tmp_path / "short", duration_s=60)
    added = count_calls(monkeypatch, tmp_path / "long", duration_s=180) - short
    assert added["round"] > 290
    assert added["charge_budgets"] < added["round"] / 20
    assert added["round"] <= added["advance_history"] < 1.5 * added["round"]


def test_nodes_with_different_round_times_and_backlogs_share_an_evaluation(tmp_path, monkeypatch):
    load = {"rate_per_s": 20_000, "session_count": 4}
    counts = count_calls(monkeypatch, tmp_path, duration_s=60, load=load, network={"preset": "wan"})
    assert counts["advance_baselines"] > 3 * counts["round"] > 300
    assert counts["advance_history"] < counts["advance_baselines"] / 2
