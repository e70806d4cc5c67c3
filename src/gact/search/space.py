"""Draws an advice policy, and a value of each declared range, from an Optuna trial.

A policy is a list of scripted phases. The first is neutral, and lets the guards complete their
streak. The second applies to all nodes from then on. Each further one overrides it for some nodes
or at some times.
"""

from collections.abc import Sequence
from typing import Any, TypeVar, get_args

from msgspec.structs import replace
from optuna.trial import BaseTrial

from gact.core.hint_fields import NUMBER_FIELDS
from gact.faults.windows import iterate_disturbed_windows_s
from gact.search.settings import RangeSpec
from gact.spec.advisor import (
    AdvisorSpec,
    Condition,
    HintField,
    NodePool,
    PhaseSpec,
    SelectionSpec,
    Threshold,
    ValueSpec,
)
from gact.spec.experiment import ExperimentSpec

NUMERIC_FIELDS = tuple(field.name for field in NUMBER_FIELDS)
BURST_CONDITIONS = ("during-burst", "between-bursts")
MAX_LEAD_S = 6.0  # a nominee leads up to two views after its hint, and its effect outlasts that
_MAX_OVERRIDE_COUNT = 2
_LARGE_POOLS = ("all", "correct", "advised")
_ROTATION_ROUND_COUNTS = (None, 1, 4, 16, 64)
# Draws beyond 0 and 1 are clipped, so that each end of an accepted range has a quarter of them.
_FRACTION_MARGIN = 0.5
_SIGNIFICANT_DIGIT_COUNT = 4

ChoiceT = TypeVar("ChoiceT")


def suggest_ranges(trial: BaseTrial, ranges: Sequence[RangeSpec]) -> dict[str, Any]:
    values = {}
    for item in ranges:
        name = f"scenario.{item.key}"
        if item.bounds is None:
            values[item.key] = item.values[trial.suggest_categorical(name, range(len(item.values)))]
            continue
        minimum, maximum = item.bounds
        if item.is_integer:
            values[item.key] = trial.suggest_int(name, int(minimum), int(maximum), log=item.log)
        else:
            value = trial.suggest_float(name, minimum, maximum, log=item.log)
            rounded = float(f"{value:.{_SIGNIFICANT_DIGIT_COUNT}g}")
            values[item.key] = rounded if minimum <= rounded <= maximum else value
    return values


def build_field_parameters(field: HintField) -> dict[str, str]:
    """Return the parameters that restrict a policy to `field`."""
    names = ["default", *(f"override{index}" for index in range(_MAX_OVERRIDE_COUNT))]
    return {
        f"{name}.{item}": "own" if item == field else "baseline"
        for name in names
        for item in get_args(HintField)
    }


class PolicySpace:
    """It omits only the choices that refer to something that none of `scenarios` has."""

    def __init__(self, scenarios: Sequence[ExperimentSpec]) -> None:
        absent: set[str] = set()
        if not any(item.byzantine for item in scenarios):
            absent.add("byzantine")
        if not any(item.faults for item in scenarios):
            absent.add("fault-targets")
        if not any(item.byzantine or item.faults for item in scenarios):
            absent |= {"correct", "unresponsive", "faulty-leader", "correct-leader"}
        if not any(any(iterate_disturbed_windows_s(item)) for item in scenarios):
            absent |= {"before-fault", "during-fault", "after-fault", "between-faults"}
        if not any(item.load.list_burst_windows_s(item.duration_s) for item in scenarios):
            absent.update(BURST_CONDITIONS)
        self.pools = [pool for pool in get_args(NodePool) if pool not in absent]
        self.conditions = [item for item in get_args(Condition) if item not in absent]
        self._region_count = max(len(x.network.resolve_settings().regions) for x in scenarios)

    def suggest_advisor(self, trial: BaseTrial, scenario: ExperimentSpec) -> AdvisorSpec:
        round_count = scenario.guard.success_streak_round_count + 1
        streak_s = round_count * scenario.cluster.min_round_interval_ms / 1000
        start_s = 0.0 if scenario.guard.level == "off" else min(streak_s, scenario.duration_s)
        neutral, regions = PhaseSpec(), scenario.network.resolve_settings().regions
        default = replace(neutral, window_s=(start_s, neutral.window_s[1]))
        default = self._suggest_hint(trial, "default", default, regions)
        overrides = [
            self._suggest_override(trial, f"override{index}", default, regions)
            for index in range(_choose_value(trial, "overrides", range(_MAX_OVERRIDE_COUNT + 1)))
        ]
        return AdvisorSpec(kind="scripted", phases=(neutral, default, *overrides))

    def _suggest_override(
        self, trial: BaseTrial, name: str, phase: PhaseSpec, regions: Sequence[str]
    ) -> PhaseSpec:
        scope = _choose_value(trial, f"{name}.scope", ("nodes", "times", "both"))
        if scope != "times":
            phase = replace(phase, select=self._suggest_targets(trial, f"{name}.select", regions))
        if scope != "nodes":
            phase = self._suggest_timing(trial, name, phase)
        if trial.suggest_float(f"{name}.silence", 0, 1) > 0.9:
            return replace(phase, behavior="silent", **dict.fromkeys(get_args(HintField)))
        return self._suggest_hint(trial, name, phase, regions)

    def _suggest_targets(
        self, trial: BaseTrial, name: str, regions: Sequence[str]
    ) -> SelectionSpec:
        """Select a whole pool, or a number of nodes from a pool that is normally large enough."""
        if _choose_value(trial, name, ("pool", "count")) == "pool":
            return SelectionSpec(pool=_choose_value(trial, f"{name}.whole_pool", self.pools))
        pools = [pool for pool in self.pools if pool in _LARGE_POOLS]
        counts: list[Any] = [1, *get_args(Threshold)]
        count = _choose_value(trial, f"{name}.count", counts)
        return replace(self._suggest_selection(trial, name, pools, regions), count=count)

    def _suggest_timing(self, trial: BaseTrial, name: str, phase: PhaseSpec) -> PhaseSpec:
        choices = [*self.conditions, "advised", "baseline", "periodic"]
        condition = _choose_value(trial, f"{name}.when", choices)
        if condition in ("advised", "baseline"):
            return replace(phase, when_mode=condition)
        if condition == "periodic":
            round_count = trial.suggest_int(f"{name}.period_round_count", 1, 64, log=True)
            length = trial.suggest_int(f"{name}.pattern_length", 2, 4)
            offset = _choose_value(trial, f"{name}.pattern_offset", range(4)) % length
            pattern = tuple(index == offset for index in range(length))
            return replace(phase, period_round_count=round_count, pattern=pattern)
        if condition in ("before-fault", "after-fault"):
            margin_s = trial.suggest_int(f"{name}.fault_margin_s", 1, 30, log=True)
            phase = replace(phase, fault_margin_s=float(margin_s))
        if condition in BURST_CONDITIONS:
            lead_s = trial.suggest_float(f"{name}.lead_s", 0, MAX_LEAD_S)
            phase = replace(phase, lead_s=round(lead_s, 1))
        return replace(phase, when=condition)

    def _suggest_hint(
        self, trial: BaseTrial, name: str, phase: PhaseSpec, regions: Sequence[str]
    ) -> PhaseSpec:
        """Each field is left to the baseline, drawn anew or, in an override, inherited."""
        sources = ("baseline", "own") if name == "default" else ("baseline", "own", "inherited")
        values: dict[str, ValueSpec | SelectionSpec | None] = {}
        for field in get_args(HintField):
            key = f"{name}.{field}"
            source = _choose_value(trial, key, sources)
            if source == "baseline":
                values[field] = None
            elif source == "own" and field not in NUMERIC_FIELDS:
                values[field] = self._suggest_selection(trial, key, self.pools, regions)
            elif source == "own":
                margin = _FRACTION_MARGIN
                fraction = trial.suggest_float(f"{key}.fraction", -margin, 1 + margin)
                values[field] = ValueSpec(accepted_fraction=round(min(max(0.0, fraction), 1.0), 2))
        return replace(phase, **values)

    def _suggest_selection(
        self, trial: BaseTrial, name: str, pools: Sequence[NodePool], regions: Sequence[str]
    ) -> SelectionSpec:
        region = None
        if self._region_count > 1:
            index = _choose_value(trial, f"{name}.near_region", [None, *range(self._region_count)])
            region = None if index is None else regions[index % len(regions)]
        return SelectionSpec(
            pool=_choose_value(trial, f"{name}.pool", pools),
            near_region=region,
            rotation_round_count=_choose_value(trial, f"{name}.rotation", _ROTATION_ROUND_COUNTS),
        )


def _choose_value(trial: BaseTrial, name: str, choices: Sequence[ChoiceT]) -> ChoiceT:
    """The parameter is the choice's text, so that its column in a table has one type."""
    choices_by_text = {str(choice): choice for choice in choices}
    return choices_by_text[trial.suggest_categorical(name, list(choices_by_text))]
