"""Opens one specification as a release stored it, in a result and in a standing cluster."""

from copy import deepcopy

import msgspec

from gact.checks.guard.rules import HintRules
from gact.evidence.upgrades import upgrade_spec_table
from gact.guard.policy import build_policy
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.spec.loading import override_stored_experiment


def assert_contained(stored, current, path="spec"):
    if isinstance(stored, dict):
        for key, value in stored.items():
            assert_contained(value, current[key], f"{path}.{key}")
    elif isinstance(stored, list):
        for index, pair in enumerate(zip(stored, current, strict=True)):
            assert_contained(*pair, f"{path}[{index}]")
    else:
        assert stored == current, path


def open_specification(stored):
    table = deepcopy(stored)
    upgrade_spec_table(table)
    spec = msgspec.convert(table, ExperimentSpec, str_keys=True)
    assert_contained(stored, msgspec.json.decode(msgspec.json.encode(spec)))
    HintRules(spec)
    table = deepcopy(stored)
    upgrade_spec_table(table, is_cluster=True)
    standing_spec = msgspec.convert(table, ExperimentSpec, str_keys=True)
    changed = override_stored_experiment(standing_spec, {"network.jitter_ms": 0.125}, "--set")
    assert changed.guard == standing_spec.guard and changed.network.jitter_ms == 0.125
    build_policy(changed.guard, build_cluster_config(changed))
