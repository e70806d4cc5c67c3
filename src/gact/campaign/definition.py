"""The campaign file, and the expansion of its entries into sets of overrides."""

import re
from collections.abc import Sequence
from itertools import product
from math import prod
from typing import Annotated, Any

from msgspec import Meta, Struct, field

from gact.errors import InputError
from gact.spec.experiment import Runtime
from gact.spec.overrides import flatten_overrides
from gact.spec.schema import Table, format_value, parse_key

MAX_EXPERIMENT_COUNT = 100_000
_INTEGER_RANGE = re.compile(r"([0-9]{1,18}) *- *([0-9]{1,18})(?: */ *([1-9][0-9]{0,17}))?")
_Name = Annotated[str, Meta(min_length=1, max_length=1000)]
_Timeout = Annotated[float, Meta(gt=0, le=1e8)]


class EntrySpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One `[[experiments]]` table. It expands to each case with each combination of the sweep."""

    file: str | None = None  # None: an experiment file with no keys
    name: _Name | None = None
    runtime: Runtime | None = None
    timeout_s: _Timeout | None = None
    labels: dict[str, str] = field(default_factory=dict)
    overrides: Table = field(default_factory=dict, name="set")
    cases: tuple[Table, ...] = ()
    sweep: Table = field(default_factory=dict)


class CampaignSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """docs/guide/campaigns.md describes each key."""

    name: _Name = "campaign"
    runtime: Runtime = "live"
    replay_fraction: Annotated[float, Meta(ge=0, le=1)] = 0.0
    retry_count: Annotated[int, Meta(ge=0, le=100)] = 2
    timeout_s: _Timeout | None = None  # None: derived from each experiment's estimated cost
    overrides: Table = field(default_factory=dict, name="set")
    experiments: tuple[EntrySpec, ...] = ()

    def __post_init__(self) -> None:
        if not self.experiments:
            raise ValueError("expected at least one [[experiments]] table")


def expand_entry(entry: EntrySpec, source: str, previous_count: int) -> list[Table]:
    """Return each experiment's case and sweep values. Earlier entries gave `previous_count`."""
    axes = {
        key: _list_sweep_values(key, values, source)
        for key, values in flatten_overrides(entry.sweep).items()
    }
    cases = [flatten_overrides(case) for case in entry.cases or ({},)]
    axis_paths = set(map(parse_key, axes))
    if shared_keys := {key for case in cases for key in case if parse_key(key) in axis_paths}:
        raise InputError(
            f"{source}: {min(shared_keys)} is in a case and in the sweep; expected one"
        )
    count = previous_count + len(cases) * prod(map(len, axes.values()))
    if count > MAX_EXPERIMENT_COUNT:
        raise InputError(f"{source}: {count} experiments; expected at most {MAX_EXPERIMENT_COUNT}")
    return [
        flatten_overrides(case, dict(zip(axes, values, strict=True)))
        for case in cases
        for values in product(*axes.values())
    ]


def _list_sweep_values(key: str, values: object, source: str) -> Sequence[Any]:
    result = values
    if isinstance(values, str) and (match := _INTEGER_RANGE.fullmatch(values.strip())):
        result = range(int(match[1]), int(match[2]) + 1, int(match[3] or 1))
    if not isinstance(result, list | range) or not result:
        raise InputError(
            f"{source}: sweep.{key} = {format_value(values)}: expected a non-empty array, "
            'or an integer range such as "1-20" or "100-1000/100"'
        )
    return result
