"""The input of a search: an experiment file with an optional `[search]` table."""

from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, field, inspect
from msgspec.structs import replace

from gact.errors import InputError
from gact.search.disturbances import interpolate_log
from gact.search.results import ANY_HARM, Objective
from gact.spec.advisor import AdvisorSpec
from gact.spec.experiment import ExperimentSpec
from gact.spec.loading import build_experiment, read_experiment_table
from gact.spec.output_directories import is_inside_result
from gact.spec.overrides import apply_overrides
from gact.spec.schema import Table, convert_table, list_types, parse_key

_Bound = Annotated[float, Meta(ge=-1e15, le=1e15)]
_FIXED_KEYS = ("advisor", "seed")
_SIGNIFICANT_DIGIT_COUNT = 4


class RangeSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The values that the search may give to one key of the scenario."""

    key: str
    bounds: tuple[_Bound, _Bound] | None = None
    log: bool = False
    values: Annotated[tuple[Any, ...], Meta(max_length=1000)] = ()

    def __post_init__(self) -> None:
        if parse_key(self.key)[0] in _FIXED_KEYS:
            raise ValueError(f"key = {self.key!r}: the search itself sets advisor and seed")
        if (self.bounds is None) == (not self.values):
            raise ValueError(f"key = {self.key!r}: expected either bounds or values")
        if self.bounds and not self.bounds[0] < self.bounds[1]:
            raise ValueError(f"bounds = {list(self.bounds)}: expected [minimum, maximum]")
        if self.log and not (self.bounds and self.bounds[0] > 0):
            raise ValueError(f"key = {self.key!r}: log = true needs positive bounds")
        if self.is_integer and any(bound % 1 for bound in self.bounds or ()):
            raise ValueError(f"key = {self.key!r} is an integer: expected integer bounds")

    @property
    def is_integer(self) -> bool:
        types = list_types(ExperimentSpec, parse_key(self.key))
        return any(isinstance(info, inspect.IntType) for info in types)

    def select_value(self, fraction: float) -> Any:
        """Return the value at `fraction`, from 0 to 1."""
        if self.bounds is None:
            return self.values[min(int(fraction * len(self.values)), len(self.values) - 1)]
        minimum, maximum = self.bounds
        value = minimum + fraction * (maximum - minimum)
        value = interpolate_log(minimum, maximum, fraction) if self.log else value
        if self.is_integer:
            return round(value)
        return min(max(minimum, float(f"{value:.{_SIGNIFICANT_DIGIT_COUNT}g}")), maximum)


class SearchSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """docs/guide/search.md describes each key."""

    vary: Literal["advice", "faults", "both"] = "advice"
    sampler: Literal["guided", "tpe", "random"] = "guided"  # "tpe" is another name of "guided"
    generation_size: Annotated[int, Meta(ge=1, le=10_000)] = 32
    trial_duration_s: Annotated[float, Meta(ge=1, le=604_800)] | None = None
    finalist_count: Annotated[int, Meta(ge=1, le=1000)] = 8
    selection_seed_count: Annotated[int, Meta(ge=1, le=1000)] = 2
    confirmation_seed_count: Annotated[int, Meta(ge=2, le=1000)] = 20
    finding_count: Annotated[int, Meta(ge=0, le=100)] = 5
    verdict_seed_count: Annotated[int, Meta(ge=1, le=100)] = 2
    ranges: Annotated[tuple[RangeSpec, ...], Meta(max_length=100)] = ()

    def __post_init__(self) -> None:
        if len({parse_key(item.key) for item in self.ranges}) < len(self.ranges):
            keys = [item.key for item in self.ranges]
            raise ValueError(f"ranges has the keys {keys}: expected distinct keys")

    @property
    def varies_advice(self) -> bool:
        return self.vary != "faults"

    @property
    def varies_faults(self) -> bool:
        return self.vary != "advice"

    @property
    def default_objective(self) -> Objective:
        return ANY_HARM if self.varies_faults else "latency_mean_ms"

    def get_trial_duration_s(self, objective: Objective) -> float:
        return self.trial_duration_s or (30.0 if objective == ANY_HARM else 90.0)


class _SearchFile(Struct):
    search: SearchSpec = field(default_factory=SearchSpec)


class SearchInput(Struct, frozen=True):
    path: Path
    table: Table  # without `[advisor]` and `[search]`
    settings: SearchSpec
    scenario: ExperimentSpec

    def build_scenario(self, values: Mapping[str, Any]) -> ExperimentSpec:
        """Apply one value of each range, by key. Raise InputError if they conflict."""
        if not values:
            return self.scenario
        table = apply_overrides(self.table, values, str(self.path))
        spec = build_experiment(
            table, str(self.path), self.path.parent, is_from_result=is_inside_result(self.path)
        )
        return replace(spec, advisor=self.scenario.advisor)

    def replace_advisor(self, advisor: AdvisorSpec) -> "SearchInput":
        return replace(self, scenario=replace(self.scenario, advisor=advisor))

    def list_extreme_scenarios(self) -> list[ExperimentSpec]:
        """Return the scenario, and its variant for each bound or value, or raise InputError."""
        scenarios = [self.scenario]
        for index, item in enumerate(self.settings.ranges):
            for value in item.values or map(int if item.is_integer else float, item.bounds or ()):
                try:
                    scenarios.append(self.build_scenario({item.key: value}))
                except InputError as error:
                    raise InputError(f"{error} (from search.ranges[{index}])") from None
        return scenarios


def load_search(path: str | Path, overrides: Mapping[str, Any] | None = None) -> SearchInput:
    """Unless `search.vary` is "faults", the search replaces the advisor. Raises InputError."""
    path, source = Path(path), str(path)
    table = apply_overrides(read_experiment_table(path), overrides or {}, source)
    settings = convert_table(table, _SearchFile, source).search
    scenario_table = {
        key: value for key, value in table.items() if key not in ("advisor", "search")
    }
    if settings.varies_advice:
        for key in overrides or ():
            if parse_key(key)[0] == "advisor":
                raise InputError(
                    f"{source}: {key} has no effect, because the search sets the advisor; "
                    "--vary faults keeps it"
                )
        table = {}
    table = scenario_table | {"advisor": table.get("advisor", {})}
    scenario = build_experiment(table, source, path.parent, is_from_result=is_inside_result(path))
    if scenario.advisor.kind == "none":
        raise InputError(f'{source}: advisor.kind = "none"; expected advice to search around')
    search = SearchInput(path, scenario_table, settings, scenario)
    search.list_extreme_scenarios()
    return search
