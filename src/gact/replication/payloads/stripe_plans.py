"""Whether to stripe a payload, and in how many pieces. journal/striped-payloads.md has the data.

More stripes spread the bytes over more links and shorten slow start, but each costs n messages.
"""

from bisect import bisect
from collections.abc import Sequence
from functools import lru_cache
from math import sqrt
from statistics import median_low
from typing import NamedTuple

from gact.core.config import ClusterConfig
from gact.core.tcp_model import INITIAL_WINDOW_BYTES, MAX_WINDOW_BYTES
from gact.replication.payloads.stripe_layout import StripeLayout

MIN_STRIPE_COUNT = 4  # each group has as many. With fewer, one faulty root would cost too much.
MIN_EXPANSION_LIMIT, MAX_EXPANSION = 2, 6  # of `sent_count` over `data_count`

_PIECE_OVERHEAD_BYTES = 1 << 10  # the header, the signature and the frame
_PARITY_DEVIATION_COUNT = 0.5
_MAX_SLOWDOWN, _MAX_LOSSY_SLOWDOWN = 2.0, 1.05  # against the fastest number of stripes


class StripePlan(NamedTuple):
    data_count: int  # the pieces that restore the payload
    sent_count: int
    is_packed: bool = False


class StripePlanner:
    """Its estimates use the declared links, and omit the propagation delay."""

    def __init__(self, config: ClusterConfig, layout: StripeLayout) -> None:
        self._config, self.layout, groups = config, layout, layout.groups
        self._copy_count = len(groups) + max(map(len, groups)) - 2  # that one root sends
        # A few slower relays count as lost, unless the quorum needs every group.
        rank = 0 if layout.is_packed else len(groups) // 4
        self._rates = [  # by stripe
            sorted(config.get_link_bytes_per_s(group[stripe]) for group in groups)[rank]
            for stripe in range(layout.stripe_count)
        ]
        rates = [config.get_link_bytes_per_s(node) for node in range(config.node_count)]
        slowest_rate = min(rates)
        self._slowest_round_bytes = slowest_rate * config.round_interval_us // 1_000_000
        self._slowest_bits = sum((rate == slowest_rate) << node for node, rate in enumerate(rates))
        self._round_trip_us = 0 if config.congestion_control == "none" else config.max_round_trip_us
        self._stripe_counts = self._list_stripe_counts(rates)
        self._count_stripes = lru_cache(64)(self._compute_stripe_count)
        self.estimate_path_us = lru_cache(4)(self._estimate_path_us)
        self.min_striped_bytes = config.min_striped_bytes or bisect(
            range(config.max_block_bytes + 1), False, key=self._is_worth_striping
        )

    def select_plan(
        self,
        payload_bytes: int,
        leader: int,
        loss_fraction: float = 0,
        is_idle: bool = True,
        max_expansion: int = MAX_EXPANSION,
    ) -> StripePlan:
        """`is_idle` tells that the roots' connections have closed. CUBIC's are always cold.

        The leader's own stripe is left out, and not replaced: another one would be cold.
        """
        is_cold = is_idle or self._config.congestion_control == "cubic"
        is_cold &= 8 * self.estimate_slow_start_us(payload_bytes) > self._config.round_interval_us
        # Sizes are rounded up to an eighth of an octave, so most rounds find their count cached.
        shift = max(payload_bytes.bit_length() - 4, 0)
        expected_counts = _list_expected_counts(self.layout.stripe_count, loss_fraction)
        cold_bytes = is_cold * -(-payload_bytes >> shift) << shift
        count = self._count_stripes(cold_bytes, expected_counts)
        sent_count = count - (self.layout.stripes[leader] < count)
        sent_count = min(sent_count, self.layout.stripe_count - 1)
        data_count = expected_counts[sent_count]
        min_count = -(-sent_count // max_expansion)
        if max_expansion < MAX_EXPANSION and sent_count < 2 * MIN_STRIPE_COUNT:
            min_count = max(min_count, sent_count - 1)  # a second piece would add up to a half
        return StripePlan(
            min(max(data_count, min_count), sent_count), sent_count, self.layout.is_packed
        )

    def limit_expansion(self, payload_bytes: int, voters: bytes) -> int:
        """Return what the slowest links carry if their nodes miss the QC, or else MAX_EXPANSION.

        Every node receives the parity. More of it for an overloaded relay would starve that node.
        """
        signed_count = (int.from_bytes(voters, "little") & self._slowest_bits).bit_count()
        if 3 * signed_count >= self._slowest_bits.bit_count():
            return MAX_EXPANSION
        expansion = self._slowest_round_bytes // max(payload_bytes, 1)
        return min(max(expansion, MIN_EXPANSION_LIMIT), MAX_EXPANSION)

    def _estimate_path_us(self, payload_bytes: int, leader: int) -> int:
        """Return the time from the proposal to the last piece, on cold connections."""
        plan = self.select_plan(payload_bytes, leader)
        piece_bytes = payload_bytes // plan.data_count + _PIECE_OVERHEAD_BYTES
        leader_bytes_per_s = self._config.get_link_bytes_per_s(leader)
        last_stripe = self.layout.get_stripe(plan.sent_count - 1, leader)
        return (
            1_000_000 * plan.sent_count * piece_bytes // leader_bytes_per_s
            + self.estimate_stripe_us(piece_bytes, last_stripe)
            + self.estimate_slow_start_us(piece_bytes)
        )

    def estimate_stripe_us(self, piece_bytes: int, stripe: int) -> int:
        """Return the time that one piece takes on the links of its root and of a relay."""
        return 1_000_000 * self._copy_count * piece_bytes // self._rates[stripe]

    def estimate_slow_start_us(self, size_bytes: int) -> int:
        """Return what slow start adds to a message on a cold connection between distant zones."""
        flight_count = (-(-size_bytes // INITIAL_WINDOW_BYTES)).bit_length()
        return max(flight_count - 1, 0) * self._round_trip_us

    def _list_stripe_counts(self, rates: Sequence[int]) -> range:
        """Return the candidates. On long round trips, BBR and a packed layout use all fast relays.

        A few relays are easily overloaded, and a stripe that is first used during a fault is cold.
        """
        config, layout = self._config, self.layout
        min_count, is_distant = 0, 8 * self._round_trip_us > config.round_interval_us
        if is_distant and (layout.is_packed or config.congestion_control == "bbr"):
            slow_rate = median_low(rates) // 2
            relays = (group[: layout.usable_count] for group in layout.groups)
            min_count = min(sum(rates[node] > slow_rate for node in nodes) for nodes in relays)
        # Only some leaders could use the last stripe, so it would be cold.
        min_count = max(min(min_count, layout.stripe_count - 1), MIN_STRIPE_COUNT)
        return range(min_count, max(layout.usable_count, min_count) + 1)

    def _compute_stripe_count(self, cold_bytes: int, data_counts: tuple[int, ...]) -> int:
        """Return the fewest stripes that are nearly the fastest for a payload of `cold_bytes`.

        With 0, the count suits any size on warm connections, so each round uses the same ones.
        """
        times_us = self._list_times_us(cold_bytes, data_counts)
        best_us = min(times_us.values(), default=0)
        if cold_bytes:
            limit_us = max(best_us + self._round_trip_us / 2, 0.75 * self._config.round_interval_us)
        else:
            lossless_us = min(self._list_times_us(0, range(len(data_counts))).values())
            limit_us = max(_MAX_SLOWDOWN * lossless_us, _MAX_LOSSY_SLOWDOWN * best_us)
        counts = (count for count, time_us in times_us.items() if time_us <= limit_us)
        return next(counts, self._stripe_counts[-1])

    def _list_times_us(self, cold_bytes: int, data_counts: Sequence[int]) -> dict[int, int]:
        """Return the time of each number of stripes that is expected to deliver a piece."""
        times_us, leader_bytes_per_s = {}, self._rates[len(self._rates) // 2]
        for count in self._stripe_counts:
            if (data_count := data_counts[count]) > 0:
                piece_bytes = (cold_bytes or MAX_WINDOW_BYTES) // data_count + _PIECE_OVERHEAD_BYTES
                window_us = self._round_trip_us * piece_bytes // MAX_WINDOW_BYTES
                times_us[count] = (
                    1_000_000 * count * piece_bytes // leader_bytes_per_s
                    + self.estimate_stripe_us(piece_bytes, count - 1)
                    + (self.estimate_slow_start_us(piece_bytes) if cold_bytes else window_us)
                )
        return times_us

    def _is_worth_striping(self, payload_bytes: int) -> bool:
        """Whole copies cost far fewer messages, so they may take half of the round interval."""
        config = self._config
        whole_us = 2_000_000 * config.fan_out * payload_bytes // config.egress_bytes_per_s
        whole_us += self.estimate_slow_start_us(payload_bytes)
        if whole_us <= config.round_interval_us // 2:
            return False
        return 4 * whole_us > 5 * self.estimate_path_us(payload_bytes, self.layout.groups[0][-1])


@lru_cache(64)
def _list_expected_counts(stripe_count: int, loss_fraction: float) -> tuple[int, ...]:
    """Return, by the number of sent pieces, how many reach most groups.

    Rounding down makes any past loss cost one piece of parity, which is too much among a few.
    """
    margin = _PARITY_DEVIATION_COUNT * sqrt(loss_fraction * (1 - loss_fraction))
    counts = range(stripe_count + 1)
    return tuple(round(count * (1 - loss_fraction) - margin * sqrt(count)) for count in counts)
