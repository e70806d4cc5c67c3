"""Random links and command sizes from the whole range in which `progress` is promised."""

from math import isqrt, log2
from random import Random
from typing import get_args

from msgspec import Struct
from msgspec.structs import replace

from gact.spec.capacity import RoundModel
from gact.spec.network import PRESETS, CongestionControl
from gact.spec.schema import Table
from gact.state.commands import COMMAND_OVERHEAD_BYTES, REQUEST_OVERHEAD_BYTES
from gact.units import BYTES_PER_MEGABIT

_DEFAULT_MAX_TIMEOUT_MS = 6000
_MIN_REQUEST_BYTES = 1024
_MAX_REQUEST_BYTES = 2 << 20


class Conditions(Struct, frozen=True):
    node_count: int
    bandwidth_mbit_per_s: int
    round_trip_ms: int
    command_size_bytes: int
    max_timeout_ms: int
    congestion_control: CongestionControl
    loss_fraction: float
    has_regions: (
        bool  # those of the "wan" preset, scaled to a longest round trip of `round_trip_ms`
    )

    @property
    def block_bytes_per_s(self) -> float:
        """The rate at which a payload crosses both levels of the relay tree."""
        copy_count = 2 * (isqrt(self.node_count - 1) + 1)
        return self.bandwidth_mbit_per_s * BYTES_PER_MEGABIT / copy_count

    @property
    def max_run_bytes(self) -> int:
        """The largest request whose round fits into two thirds of `max_timeout_ms`."""
        model = RoundModel(
            node_count=self.node_count,
            bytes_per_s=self.bandwidth_mbit_per_s * BYTES_PER_MEGABIT,
            round_trip_ms=self.round_trip_ms,
            congestion_control=self.congestion_control,
            loss_fraction=self.loss_fraction,
            retransmit_timeout_ms=PRESETS["lan"].retransmit_timeout_ms,
        )
        return min(model.find_capacity_bytes(self.max_timeout_ms) - 1, _MAX_REQUEST_BYTES)

    def build_network_table(self) -> Table:
        preset = "wan" if self.has_regions else "lan"
        longest_ms = PRESETS[preset].get_longest_round_trip_ms()
        return {
            "preset": preset,
            "round_trip_ms": [
                [time_ms / longest_ms * self.round_trip_ms for time_ms in row]
                for row in PRESETS[preset].round_trip_ms
            ],
            "jitter_ms": self.round_trip_ms / 50,
            "bandwidth_mbit_per_s": self.bandwidth_mbit_per_s,
            "congestion_control": self.congestion_control,
            "loss_fraction": self.loss_fraction,
        }


def draw_log_uniform(random: Random, minimum: int, maximum: int) -> int:
    """Each bound itself has a probability of about a tenth."""
    exponent = log2(minimum) + log2(maximum / minimum) * random.uniform(-0.125, 1.125)
    return min(max(round(2**exponent), minimum), maximum)


def draw_conditions(random: Random, node_count: int) -> Conditions:
    """A round trip of 1.9 s or more needs, and gets, a longer timeout than the default."""
    while True:
        round_trip_ms = random.choice(
            [draw_log_uniform(random, 1, 3000)] * 3 + [random.randint(1, 3000)]
        )
        conditions = Conditions(
            node_count=node_count,
            bandwidth_mbit_per_s=draw_log_uniform(random, 10, 10_000),
            round_trip_ms=round_trip_ms,
            command_size_bytes=draw_log_uniform(random, 16, 1 << 20),
            max_timeout_ms=_DEFAULT_MAX_TIMEOUT_MS * (1 if round_trip_ms < 1900 else 2),
            has_regions=random.random() < 0.3,
            congestion_control=random.choice(get_args(CongestionControl)),
            loss_fraction=random.choice([0, 0, 0, 0.001, 0.01, 0.05]),
        )
        fitting_bytes = conditions.max_run_bytes - REQUEST_OVERHEAD_BYTES - COMMAND_OVERHEAD_BYTES
        if conditions.max_run_bytes >= _MIN_REQUEST_BYTES:
            size_bytes = min(conditions.command_size_bytes, fitting_bytes)
            return replace(conditions, command_size_bytes=size_bytes)
