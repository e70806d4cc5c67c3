import pytest
from msgspec.structs import replace

from gact.checks.run import check_run
from gact.runtime.sim.experiment import run_sim
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ADVICE_KEYS, build_control_spec
from gact.spec.plugins.table import PluginsSpec
from tests.runtime.sim.runs import build_spec

ADVICE_POLICY = {
    "level": "full",
    "disabled_rules": ["miss-window"],
    "budget_percent": 50,
    "advice_deadline_ms": 50,
    "fallback_round_count": 1,
    "success_streak_round_count": 1,
    "miss_window_round_count": 3,
    "miss_window_limit": 1,
    "max_hint_count": 1,
    "max_leader_order_length": 1,
    "max_peer_count": 1,
    "timeout_margin_percent": 0,
    "batch_margin_percent": 900,
    "command_cost_us": 1000,
    "forbid": [{"name": "late-rounds", "when": ["observation.round > 9"]}],
    "timeout_envelope_ms": [1900, 6000],
    "max_pending_age_ms": 1,
}


def test_policies_that_only_judge_hints_share_a_control_with_their_own_commit_times(tmp_path):
    faults = [
        {"nodes": "leader", "window_s": [3, 8]},
        {"nodes": "0-1", "window_s": [10, 16]},
        {"kind": "slow_disk", "nodes": "all", "delay_ms": 50},
    ]
    spec = build_spec(guard=ADVICE_POLICY, faults=faults)
    control = build_control_spec(build_spec(faults=faults))
    assert set(ADVICE_KEYS) <= ADVICE_POLICY.keys()
    assert build_control_spec(spec) == control
    commit_times_us = []
    for index, item in enumerate((control, replace(spec, advisor=AdvisorSpec(kind="none")))):
        (directory := tmp_path / str(index)).mkdir()
        run_sim(item, directory)
        commit_times_us.append(check_run(directory).commit_times_us.tolist())
    assert commit_times_us[0] == commit_times_us[1] != []


@pytest.mark.parametrize(
    "guard",
    [
        {"timeout_envelope_ms": [500, 3000]},
        {"batch_limit_envelope": [500, 65536]},
        {"slow_round_ms": 500},
        {"baseline_batch_limit": 2000},
        {"baseline_timeout_growth_percent": 50},
        {"baseline_max_timeout_ms": 2000},
    ],
)
def test_policy_that_changes_the_baseline_has_its_own_control(guard):
    assert build_control_spec(build_spec(guard=guard)) != build_control_spec(build_spec())


@pytest.mark.parametrize("guard", [{"timeout_envelope_ms": [900, 6000]}, {"max_pending_age_ms": 1}])
def test_plugin_baseline_and_the_keys_that_it_sees_identify_the_control(guard):
    plugins = PluginsSpec(baseline="lab.py:Baseline")
    specs = [
        build_spec(),
        *(replace(x, plugins=plugins) for x in (build_spec(), build_spec(guard=guard))),
    ]
    default, first, second = map(build_control_spec, specs)
    assert default != first != second
