"""Matrices of round-trip times between regions."""

from collections import Counter
from collections.abc import Sequence
from difflib import get_close_matches
from functools import lru_cache
from math import isqrt
from textwrap import shorten
from typing import Annotated, Literal

from msgspec import Meta, Struct

from gact.spec.data.urls import decode_data_url
from gact.spec.schema import format_value

MAX_REGION_COUNT = 1_000
MAX_ROUND_TRIP_MS = 1e6
_MAX_UNMERGED_REGION_COUNT = 8

RoundTripUnit = Literal["s", "ms", "us", "ns"]


class RoundTrips(Struct, frozen=True):
    regions: Annotated[tuple[str, ...], Meta(min_length=1, max_length=MAX_REGION_COUNT)]
    round_trip_ms: tuple[tuple[Annotated[float, Meta(ge=0, le=MAX_ROUND_TRIP_MS)], ...], ...]

    def __post_init__(self) -> None:
        check_matrix(self.regions, self.round_trip_ms)


@lru_cache(4)
def decode_round_trips(url: str) -> RoundTrips:
    return decode_data_url(url, RoundTrips, "round_trip_file")


def check_matrix(
    regions: Sequence[str], matrix: Sequence[Sequence[float]], key: str = "round_trip_ms"
) -> None:
    """Raise ValueError unless the names are distinct and each has a row and a column."""
    count = len(regions)
    if len(set(regions)) != count:
        name = format_value(Counter(regions).most_common(1)[0][0])
        raise ValueError(f"regions has {name} more than once: expected distinct names")
    expectation = f"expected {count} rows of {count} values, one for each of regions"
    if len(matrix) != count:
        raise ValueError(f"{key} has {len(matrix)} rows: {expectation}")
    for index, row in enumerate(matrix):
        if len(row) != count:
            raise ValueError(
                f"{key}[{index}], the row of {format_value(regions[index])}, "
                f"has {len(row)} values: {expectation}"
            )


def suggest_region(name: str, regions: Sequence[str]) -> str:
    """Return the end of an error message about the unknown region `name`."""
    nearest = get_close_matches(name[:100], regions, n=1)
    suggestion = f"did you mean {format_value(nearest[0])}? " if nearest else ""
    return f"{suggestion}expected one of {shorten(', '.join(regions), 200)}"


def assign_relay_zones(
    node_regions: Sequence[int], round_trip_ms: Sequence[Sequence[float]]
) -> list[int]:
    """Return each node's zone: nearby regions that together fit one group of the relay tree.

    A leader sends one copy of a payload per group, so many small regions must share groups.
    """
    node_counts = Counter(node_regions)
    if len(node_counts) <= _MAX_UNMERGED_REGION_COUNT:
        return list(node_regions)
    zones: dict[int, int] = {}
    # Remote regions choose first; otherwise they would be left to form a zone with each other.
    for center in sorted(node_counts, key=lambda region: -sum(round_trip_ms[region])):
        if center in zones:
            continue
        zones[center] = center
        free_count = isqrt(len(node_regions) - 1) + 1 - node_counts[center]
        candidates = (region for region in node_counts if region not in zones)
        for region in sorted(candidates, key=round_trip_ms[center].__getitem__):
            free_count -= node_counts[region]
            if free_count < 0:
                break
            zones[region] = center
    return [zones[region] for region in node_regions]
