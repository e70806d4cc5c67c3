"""Whether the declared network can certify a block of one request within the largest timeout."""

from gact.load.workload import Workload
from gact.spec.experiment import ExperimentSpec, build_round_model


def estimate_request_round_ms(spec: ExperimentSpec, request_bytes: int) -> float:
    return build_round_model(spec).estimate_round_ms(request_bytes)


def describe_capacity_warning(spec: ExperimentSpec) -> str | None:
    """Return None if `progress` is promised for this network and load."""
    request_bytes = Workload(spec).estimate_largest_request_bytes()
    round_ms = estimate_request_round_ms(spec, request_bytes)
    timeout_ms = spec.guard.get_baseline_max_timeout_ms()
    if 3 * round_ms <= 2 * timeout_ms:
        return None
    key = "the maximum of guard.timeout_envelope_ms"
    if spec.guard.baseline_max_timeout_ms:
        key = "guard.baseline_max_timeout_ms"
    return (
        f"the cluster may stall without any fault: a round with one request of {request_bytes:,} "
        f"bytes can take {round_ms / 1000:.1f} s on this network, more than two thirds of the "
        f"largest timeout ({timeout_ms / 1000:g} s); raise {key} to "
        f"{round_ms * 1.5 + 1:.0f}, or lower cluster.max_run_bytes or the command size"
    )
