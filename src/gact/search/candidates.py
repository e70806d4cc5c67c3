"""What a search varies, and the experiments that a choice of it stands for."""

from functools import lru_cache
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from gact.errors import InputError
from gact.search.disturbances import (
    Disturbance,
    add_disturbances,
    compute_warmup_s,
    count_faulty_nodes,
)
from gact.search.results import ANY_HARM, Objective
from gact.search.rules import Rules, build_advisor
from gact.search.settings import SearchInput
from gact.search.shortening import cut_excerpt, shorten_scenario
from gact.spec.experiment import ExperimentSpec
from gact.spec.schema import validate_table

_LEAD_TIMEOUT_COUNT = 2  # from the end of an excerpt's warm-up to its transition
_CACHE_SIZE = 256


class Setting(Struct, frozen=True):
    """All that a candidate's control depends on."""

    range_fractions: tuple[float, ...] = ()  # from 0 to 1, for each of `search.ranges`
    focus_fraction: float = 0.0  # selects the transition of the scenario that a trial covers
    disturbances: tuple[Disturbance, ...] = ()


class Candidate(Struct, frozen=True):
    setting: Setting
    rules: Rules = ()  # empty if the search keeps the scenario's advisor


class ExperimentBuilder:
    """Its methods raise InputError if the values of the ranges conflict."""

    def __init__(self, search: SearchInput, objective: Objective) -> None:
        self.search = search
        self.trial_duration_s = search.settings.get_trial_duration_s(objective)
        self.has_excerpts = objective == ANY_HARM
        self._build_scenario = lru_cache(_CACHE_SIZE)(self._apply_ranges)
        self._build_trial_scenario = lru_cache(_CACHE_SIZE)(self._shorten_scenario)

    def get_scenario_values(self, setting: Setting) -> dict[str, Any]:
        items = zip(self.search.settings.ranges, setting.range_fractions, strict=True)
        return {item.key: item.select_value(fraction) for item, fraction in items}

    def build_full(self, candidate: Candidate, seed: int) -> ExperimentSpec:
        scenario = self._build_scenario(candidate.setting.range_fractions)
        return _apply_candidate(replace(scenario, seed=seed), candidate)

    def build_trial(self, candidate: Candidate, seed: int) -> ExperimentSpec:
        setting = replace(candidate.setting, disturbances=())
        return _apply_candidate(self._build_trial_scenario(setting, seed), candidate)

    def admits_disturbances(self, setting: Setting, seeds: list[int]) -> bool:
        """Whether they are valid, and leave at most f nodes faulty, or as many as the scenario."""
        plain = Candidate(replace(setting, disturbances=()))
        for build_spec, seed in [
            (self.build_full, seeds[0]),
            *((self.build_trial, x) for x in seeds),
        ]:
            try:
                scenario = build_spec(plain, seed)
            except InputError:  # a trial reports the conflict
                return True
            try:
                validate_table(spec := add_disturbances(scenario, setting.disturbances), scenario)
            except ValueError:
                return False
            if count_faulty_nodes(spec) > max(spec.cluster.get_f(), count_faulty_nodes(scenario)):
                return False
        return True

    def _apply_ranges(self, fractions: tuple[float, ...]) -> ExperimentSpec:
        return self.search.build_scenario(self.get_scenario_values(Setting(fractions)))

    def _shorten_scenario(self, setting: Setting, seed: int) -> ExperimentSpec:
        scenario = replace(self._build_scenario(setting.range_fractions), seed=seed)
        if not self.has_excerpts:
            return shorten_scenario(scenario, self.trial_duration_s)
        lead_s = _LEAD_TIMEOUT_COUNT * scenario.cluster.base_timeout_ms / 1000
        lead_s += compute_warmup_s(scenario)
        return cut_excerpt(scenario, setting.focus_fraction, lead_s, self.trial_duration_s)


def _apply_candidate(scenario: ExperimentSpec, candidate: Candidate) -> ExperimentSpec:
    spec = add_disturbances(scenario, candidate.setting.disturbances)
    return replace(spec, advisor=build_advisor(spec, candidate.rules)) if candidate.rules else spec
