"""The input of a search: an experiment file with an optional `[search]` table."""

from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, field, inspect

from gact.errors import InputError
from gact.spec.experiment import ExperimentSpec
from gact.spec.loading import build_experiment, read_experiment_table
from gact.spec.output_directories import is_inside_result
from gact.spec.overrides import apply_overrides
from gact.spec.schema import Table, convert_table, list_types, parse_key

_Bound = Annotated[float, Meta(ge=-1e15, le=1e15)]
_FIXED_KEYS = ("advisor", "seed")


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


class SearchSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """docs/guide/search.md describes each key."""

    sampler: Literal["tpe", "random"] = "tpe"
    generation_size: Annotated[int, Meta(ge=1, le=10_000)] = 32
    trial_duration_s: Annotated[float, Meta(ge=1, le=604_800)] = 90.0
    finalist_count: Annotated[int, Meta(ge=1, le=1000)] = 8
    selection_seed_count: Annotated[int, Meta(ge=1, le=1000)] = 2
    confirmation_seed_count: Annotated[int, Meta(ge=2, le=1000)] = 20
    ranges: Annotated[tuple[RangeSpec, ...], Meta(max_length=100)] = ()

    def __post_init__(self) -> None:
        if len({parse_key(item.key) for item in self.ranges}) < len(self.ranges):
            keys = [item.key for item in self.ranges]
            raise ValueError(f"ranges has the keys {keys}: expected distinct keys")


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
        return build_experiment(
            table, str(self.path), self.path.parent, is_from_result=is_inside_result(self.path)
        )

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
    """The search replaces the file's advisor. Raises InputError."""
    path, source = Path(path), str(path)
    for key in overrides or ():
        if parse_key(key)[0] == "advisor":
            raise InputError(f"{source}: {key} has no effect, because the search sets the advisor")
    table = apply_overrides(read_experiment_table(path), overrides or {}, source)
    settings = convert_table(table, _SearchFile, source).search
    table = {key: value for key, value in table.items() if key not in ("advisor", "search")}
    search = SearchInput(path, table, settings, build_experiment(table, source, path.parent))
    search.list_extreme_scenarios()
    return search
