"""Whether a link of a given bandwidth is fast enough for an experiment."""

from msgspec.structs import replace

from gact.load.capacity import describe_capacity_warning
from gact.spec.experiment import ExperimentSpec, build_cluster_config
from gact.units import BYTES_PER_MEGABIT

# Upper bounds on a round's header and vote per node, and on the framing of a request and a command.
_CONTROL_BYTES = 1024
_REQUEST_OVERHEAD_BYTES = 256
_COMMAND_OVERHEAD_BYTES = 8


def is_bandwidth_sufficient(spec: ExperimentSpec, bandwidth_mbit_per_s: float) -> bool:
    """Whether it meets the capacity condition, and relays the peak load within a round interval."""
    config, load = build_cluster_config(spec), spec.load
    interval_s = config.round_interval_us / 1e6
    command_rate = load.rate_per_s * max(load.list_rate_segments(spec.duration_s)[1])
    request_rate = min(command_rate, 1e6 * load.session_count / load.get_request_interval_us())
    block_bytes = interval_s * (
        command_rate * (load.compute_mean_size_bytes() + _COMMAND_OVERHEAD_BYTES)
        + request_rate * _REQUEST_OVERHEAD_BYTES
    )
    round_bytes = config.node_count * _CONTROL_BYTES + max(
        2 * config.fan_out * block_bytes,
        min((config.node_count - 1) * block_bytes, config.direct_broadcast_bytes),
    )
    network = replace(spec.network, bandwidth_mbit_per_s=bandwidth_mbit_per_s)
    return (
        round_bytes <= interval_s * bandwidth_mbit_per_s * BYTES_PER_MEGABIT
        and describe_capacity_warning(replace(spec, network=network)) is None
    )
