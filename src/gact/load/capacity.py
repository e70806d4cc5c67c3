"""Whether the declared network can certify a block of one request within the largest timeout."""

from gact.core.config import MIN_SUPPORTED_BYTES_PER_S
from gact.load.workload import Workload
from gact.spec.experiment import ExperimentSpec, build_round_model
from gact.units import BYTES_PER_MEGABIT


def estimate_request_round_ms(spec: ExperimentSpec, request_bytes: int) -> float:
    return build_round_model(spec).estimate_round_ms(request_bytes)


def describe_capacity_warning(spec: ExperimentSpec) -> str | None:
    """Return None if `progress` is promised for this network and load."""
    request_bytes = Workload(spec).estimate_largest_request_bytes()
    round_ms = estimate_request_round_ms(spec, request_bytes)
    timeout_ms = spec.guard.get_baseline_max_timeout_ms()
    if 3 * round_ms <= 2 * timeout_ms:
        return _describe_bandwidth_warning(spec)
    key = "the maximum of guard.timeout_envelope_ms"
    if spec.guard.baseline_max_timeout_ms:
        key = "guard.baseline_max_timeout_ms"
    return (
        f"the cluster may stall without any fault: a round with one request of {request_bytes:,} "
        f"bytes can take {round_ms / 1000:.1f} s on this network, more than two thirds of the "
        f"largest timeout ({timeout_ms / 1000:g} s); raise {key} to "
        f"{round_ms * 1.5 + 1:.0f}, or lower cluster.max_run_bytes or the command size"
    )


def _describe_bandwidth_warning(spec: ExperimentSpec) -> str | None:
    if (bytes_per_s := build_round_model(spec).bytes_per_s) >= MIN_SUPPORTED_BYTES_PER_S:
        return None
    return (
        f"a lagging node may never catch up: the slowest link has "
        f"{bytes_per_s / BYTES_PER_MEGABIT:g} Mbit/s, and the supported minimum is "
        f"{MIN_SUPPORTED_BYTES_PER_S / BYTES_PER_MEGABIT:g} Mbit/s"
    )
