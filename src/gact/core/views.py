"""The arithmetic of rounds and views."""

VIEW_ROUND_COUNT = 4
RESERVED_VIEW_PERIOD = 4
_MAX_LOOKAHEAD_VIEW_COUNT = 64


def get_view(round_number: int) -> int:
    """Genesis is round 0 of view 0, and view 1 has rounds 1 to 4."""
    return (round_number + VIEW_ROUND_COUNT - 1) // VIEW_ROUND_COUNT


def get_last_round(view: int) -> int:
    return view * VIEW_ROUND_COUNT


def is_reserved_view(view: int) -> bool:
    return view % RESERVED_VIEW_PERIOD == 0


def get_probe_interval_us(base_timeout_us: int) -> int:
    return base_timeout_us // 2


def count_lookahead_views(wait_us: int, base_timeout_us: int, round_interval_us: int) -> int:
    """Return how many views before its turn a leader is probed, for a wait of `wait_us`.

    The wait ends before the nomination, even if the first probe leaves an interval later.
    """
    view_us = VIEW_ROUND_COUNT * round_interval_us
    view_count = -(-(wait_us + get_probe_interval_us(base_timeout_us)) // view_us) + 1
    return min(view_count, _MAX_LOOKAHEAD_VIEW_COUNT)
