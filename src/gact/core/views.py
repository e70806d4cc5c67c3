"""The arithmetic of rounds and views. A view is the rounds of one leader."""

from typing import Literal

from msgspec import Struct

RESERVED_VIEW_PERIOD = 4
_MAX_LOOKAHEAD_VIEW_COUNT = 64


class ViewLayout(Struct, frozen=True, gc=False):
    """Genesis is round 0 of view 0, and view 1 has rounds 1 to `round_count`."""

    round_count: int

    def get_view(self, round_number: int) -> int:
        return (round_number + self.round_count - 1) // self.round_count

    def get_last_round(self, view: int) -> int:
        return view * self.round_count

    def get_round_index(self, round_number: int) -> int:
        """Return the index of the round within its view."""
        return (round_number - 1) % self.round_count

    def starts_view(self, round_number: int) -> bool:
        return self.get_round_index(round_number) == 0

    def ends_view(self, round_number: int) -> bool:
        return round_number % self.round_count == 0

    def count_lookahead_views(
        self, wait_us: int, base_timeout_us: int, round_interval_us: int
    ) -> int:
        """Return how many views before its turn a leader is probed, for a wait of `wait_us`.

        The wait ends before the nomination, even if the first probe leaves an interval later.
        """
        view_us = self.round_count * round_interval_us
        view_count = -(-(wait_us + get_probe_interval_us(base_timeout_us)) // view_us) + 1
        return min(view_count, _MAX_LOOKAHEAD_VIEW_COUNT)


ProtocolName = Literal["jolteon", "simplex"]
JOLTEON_VIEWS = ViewLayout(4)
VIEW_LAYOUTS: dict[ProtocolName, ViewLayout] = {"jolteon": JOLTEON_VIEWS, "simplex": ViewLayout(1)}

VIEW_ROUND_COUNT = JOLTEON_VIEWS.round_count
"""Stored clusters and results embed plug-ins that copy a built-in rule which imported this."""

SPAN_ROUND_COUNT = 4
"""The guard and the clients judge delays over a span of rounds, whatever the length of a view."""


def is_reserved_view(view: int) -> bool:
    return view % RESERVED_VIEW_PERIOD == 0


def get_probe_interval_us(base_timeout_us: int) -> int:
    return base_timeout_us // 2
