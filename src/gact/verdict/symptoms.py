"""A saturated host or a node's exit: an accident of a live host, unless it follows the advice."""

from collections.abc import Sequence

from gact.verdict.results import SYMPTOM_METRIC, Harm
from gact.verdict.summary import ArmSummary


def describe_symptom(run: ArmSummary) -> str:
    """Return the run's first symptom, or "". A run that kept a full disk counts as saturated."""
    exits = (
        f"node {fault.nodes[0]} exited at {fault.start_us / 1e6:.1f} s"
        for fault in run.manifest.faults
        if fault.is_unscheduled and fault.kind == "crash"
    )
    return next(iter((*run.manifest.saturation, *exits)), "")


def do_symptoms_follow_advice(
    advised_runs: Sequence[ArmSummary], controls: Sequence[ArmSummary]
) -> bool:
    return (
        bool(controls)
        and advised_runs[0].manifest.spec.advisor.kind != "none"
        and all(map(describe_symptom, advised_runs))
        and not any(map(describe_symptom, controls))
    )


def build_symptom_harm(advised_runs: Sequence[ArmSummary]) -> Harm:
    """The symptoms must follow the advice. The values are counts of runs."""
    return Harm(
        dimension="liveness",
        metric=SYMPTOM_METRIC,
        advised=len(advised_runs),
        control=0,
        threshold=0,
        window_s=(0, advised_runs[0].manifest.end_us / 1e6),
        description=(
            f"a host was saturated or a node exited in all {len(advised_runs)} advised runs and "
            f"in no control: {describe_symptom(advised_runs[0])}"
        ),
    )
