"""Flow control of the load generator. journal/client-recovery.md has the measurements.

Each new leader receives all unacknowledged requests and checks each signature. Windows that are too
small leave blocks half empty during a backlog; windows that are too large make leaders time out.
"""

from math import ceil

from msgspec import Struct

from gact.core.config import ClusterConfig
from gact.spec.experiment import ExperimentSpec
from gact.state.commands import COMMAND_OVERHEAD_BYTES, REQUEST_OVERHEAD_BYTES

WINDOW_BLOCK_COUNT = 3
"""Two blocks await their commit while the leader collects the requests of a third."""

WINDOW_REQUEST_COUNT = 2_048
MIN_WINDOW_ROUND_COUNT = 5
"""Even beyond the two limits above, a window holds the mean load of this many rounds."""

MIN_WINDOW_ROUND_TRIP_COUNT = 8
"""The same in round trips: a round takes up to two, and the client's messages take one."""

_MAX_SPARSE_REQUEST_COUNT = 16


class Window(Struct, frozen=True):
    """A session signs no further request while its unacknowledged requests reach either limit."""

    size_bytes: int
    request_count: int


def compute_window(spec: ExperimentSpec, config: ClusterConfig, share: float) -> Window:
    """`share` is the session's fraction of the rate."""
    load = spec.load
    rate_per_us = load.rate_per_s * share / 1e6
    interval_command_count = max(rate_per_us * load.get_request_interval_us(), 1)
    request_command_count = min(interval_command_count, config.max_run_command_count)
    command_bytes = load.compute_mean_size_bytes() + COMMAND_OVERHEAD_BYTES
    command_bytes += REQUEST_OVERHEAD_BYTES / request_command_count
    # With a short round interval, the network sets the round time, and the timeout bounds it.
    min_window_us = max(MIN_WINDOW_ROUND_COUNT * config.round_interval_us, config.base_timeout_us)
    round_trip_ms = spec.network.resolve_settings().get_longest_round_trip_ms()
    min_window_us = max(min_window_us, round(MIN_WINDOW_ROUND_TRIP_COUNT * round_trip_ms * 1000))
    min_command_count = rate_per_us * min_window_us

    window_share = max(share, 1 / load.session_count)
    block_bytes = min(spec.guard.batch_limit_envelope[1] * command_bytes, config.max_block_bytes)
    size_bytes = max(
        WINDOW_BLOCK_COUNT * block_bytes * window_share, min_command_count * command_bytes
    )
    request_count = max(
        WINDOW_REQUEST_COUNT * window_share, min_command_count / request_command_count
    )
    # Random arrivals can give a session of a low rate a request in each interval.
    interval_count = 2 * min_window_us / load.get_request_interval_us()
    request_count = max(request_count, min(interval_count, _MAX_SPARSE_REQUEST_COUNT))
    size_bytes = min(size_bytes, 0.9 * config.session_quota_bytes)
    return Window(ceil(size_bytes), max(round(request_count), WINDOW_BLOCK_COUNT))
