"""The first trials of a search, as parameters of `PolicySpace`.

Sampling rarely draws the right hint together with the right time or nodes. So each constant hint
is tried once. Then the most harmful ones of the fields are combined, because each field has its own
cost budget, and then each is restricted.
"""

from collections.abc import Iterator
from itertools import combinations, product
from typing import Any, get_args

from gact.search.space import BURST_CONDITIONS, MAX_LEAD_S, NUMERIC_FIELDS, PolicySpace
from gact.spec.advisor import HintField

Parameters = dict[str, Any]
_LEAD_COUNT = 6


def iterate_constant_hints(space: PolicySpace) -> Iterator[tuple[HintField, Parameters]]:
    for field in get_args(HintField):
        values: list[Any] = [0.0, 1.0] if field in NUMERIC_FIELDS else space.pools
        for value in values:
            yield field, {"overrides": "0", **_build_hint("default", field, value)}


def iterate_combinations(constants: dict[HintField, Parameters]) -> Iterator[Parameters]:
    """Yield the constant hints with two or more fields of `constants`, the largest sets first.

    A number also gets the other end of its range, which may harm only together with another field.
    """
    variants = {field: [constant] for field, constant in constants.items()}
    for field in constants:
        if field in NUMERIC_FIELDS:
            key = f"default.{field}.fraction"
            variants[field].append(constants[field] | {key: 1 - constants[field][key]})
    for count in range(len(constants), 1, -1):
        for fields in combinations(constants, count):
            for parts in product(*(variants[field] for field in fields)):
                parameters = {key: value for part in parts for key, value in part.items()}
                yield parameters | _add_prefix("default", dict.fromkeys(fields, "own"))


def iterate_restrictions(
    space: PolicySpace, field: HintField, constant: Parameters
) -> Iterator[Parameters]:
    """Yield `constant` with one override: the baseline at some times, or on some nodes."""
    base = constant | {"overrides": "1", "override0.silence": 0, **_build_hint("override0")}
    for condition in space.conditions:
        lead_count = _LEAD_COUNT if condition in BURST_CONDITIONS else 1
        for index in range(lead_count):
            timing = {"when": condition, "lead_s": MAX_LEAD_S * index / _LEAD_COUNT}
            yield base | _add_prefix("override0", {"scope": "times", **timing})
    if field in NUMERIC_FIELDS:  # the other nodes get the opposite end of the range
        base |= _build_hint("override0", field, 1 - constant[f"default.{field}.fraction"])
    for count, rotation in product(("f", "blocking", "majority"), ("None", "1", "4")):
        selection = {"count": count, "pool": "correct" if "correct" in space.pools else "all"}
        selection |= {"rotation": rotation, "near_region": "None"}
        scope = {"scope": "nodes", "select": "count", **_add_prefix("select", selection)}
        yield base | _add_prefix("override0", scope)


def _build_hint(name: str, field: HintField | None = None, value: object = None) -> Parameters:
    """`value` is a fraction of the accepted range, or a pool. Other fields get the baseline."""
    parameters: Parameters = dict.fromkeys(get_args(HintField), "baseline")
    if field is not None:
        details = {"pool": value, "rotation": "None", "near_region": "None"}
        details = {"fraction": value} if field in NUMERIC_FIELDS else details
        parameters |= {field: "own", **_add_prefix(field, details)}
    return _add_prefix(name, parameters)


def _add_prefix(prefix: str, parameters: Parameters) -> Parameters:
    return {f"{prefix}.{key}": value for key, value in parameters.items()}
